package steward

import (
	"time"

	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// A leader announces itself to the edges that are out of touch, at these shortest and longest intervals.
const (
	firstAnnouncement = 250 * time.Millisecond
	slowAnnouncement  = 2 * time.Second
)

// patrol looks for edges that have gone quiet, and for quota whose horizon has passed.
func (l *leader) patrol(now unit.Mono) {
	if l.patrolAt = now.Add(patrolPeriod); l.plan == nil {
		return
	}
	waiting := len(l.ahead.Fences) > 0
	l.lapseFences()
	l.acceptOffers()
	for _, s := range l.roster {
		if s.inTouch && now.Sub(s.heardAt) > 2*l.plan.Renewal()+time.Second {
			l.loseTouch(s)
		}
		if a := l.ahead.Account(s.node); a != nil && a.Open {
			waiting = waiting || !s.inTouch
			l.reclaim(s, a)
			l.keep(s)
		}
		if !s.inTouch && now >= s.announceAt && int(s.node) < len(l.plan.Nodes) && l.plan.Nodes[s.node].State != plan.Retired {
			l.sendStanding(s)
			s.announceAt = now.Add(min(firstAnnouncement<<min(s.announcements, 3), slowAnnouncement))
			s.announcements++
		}
	}
	// Saving the stopwatch as it runs keeps restarts from putting a reclaim off for ever.
	if waiting && l.stopwatch()-l.ahead.Stopwatch >= stopwatchSave {
		l.tick()
	}
}

// passed reports whether a deadline is certainly over, by the agreed time and by the stopwatch.
func (l *leader) passed(d ledger.Deadline) bool {
	return l.site.Clock.Trusted() && d.Left(l.site.Clock.Earliest(), l.stopwatch()) <= 0
}

// reach is the longest that any plan has let a horizon lie ahead.
func (l *leader) reach() time.Duration { return max(l.plan.Reach, l.plan.MaxTTL+l.plan.Lease) }

func (l *leader) reclaim(s *session, a *ledger.Account) {
	if !l.passed(a.Deadline) {
		return
	}
	l.tick()
	if l.do(ledger.Op{Reclaim: &ledger.Reclaim{Node: s.node, Horizon: a.Deadline.Horizon, Now: l.site.Clock.Earliest()}}) {
		l.site.Env.Note("reclaiming a silent edge's quota", "steward", l.name.Steward, "holder", s.node)
		l.loseTouch(s)
	}
}

func (l *leader) loseTouch(s *session) {
	s.inTouch, s.announceAt = false, 0
	l.resetHolders(s)
}
