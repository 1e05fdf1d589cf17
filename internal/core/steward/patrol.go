package steward

import (
	"time"

	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// A leader announces itself to the edges that are out of touch, at these shortest and longest intervals.
const (
	firstAnnouncement = 250 * time.Millisecond
	slowAnnouncement  = 2 * time.Second

	quickAnnouncements = 3 // So many come before the interval is the longest.
)

// patrol looks for edges that have gone quiet, and for charges whose deadline has passed. It returns when to call it
// again. Many edges may fall silent at once, so it visits them in slices.
func (l *leader) patrol(now unit.Mono) unit.Mono {
	if l.patrolling == nil && now >= l.patrolAt {
		l.patrolAt = now.Add(patrolPeriod)
		if l.plan != nil {
			l.noteVoters()
			l.patrolling = l.round()
		}
	}
	if l.patrolling != nil && l.site.Pacer.Run(l.patrolling) {
		l.patrolling = nil
	}
	if l.patrolling != nil {
		return unit.Never // The pacer wakes the node.
	}
	return l.patrolAt
}

func (l *leader) round() work.Job {
	waiting := false
	visit := func(s *session) { waiting = l.visit(s) || waiting }
	return work.InOrder(work.Each(l.roster, visit), func() bool {
		// Saving the stopwatch as it runs keeps restarts from putting a reclaim off for ever.
		if waiting && l.stopwatch()-l.ahead.Stopwatch >= stopwatchSave {
			l.tick()
		}
		l.ageSnapshots()
		return true
	})
}

// visit reports whether anything that is held for the edge waits for its deadline.
func (l *leader) visit(s *session) (waiting bool) {
	l.site.Pacer.Spend(work.Lookup)
	now := l.site.Clock.Mono()
	l.lapseFences(s)
	l.ageCount(s)
	l.acceptOffer(s)
	if s.inTouch && now.Sub(s.heardAt) > 2*l.plan.Renewal()+time.Second {
		l.loseTouch(s)
	}
	if a := l.ahead.Account(s.node); a != nil && a.Holds() {
		waiting = !s.inTouch
		l.reclaim(s, a)
		l.shrink(s, a)
		l.keep(s)
	}
	if !s.inTouch && (now >= s.announceAt || now < l.hurriedUntil) && int(s.node) < len(l.plan.Nodes) && l.plan.Nodes[s.node].State != plan.Retired {
		l.sendStanding(s)
		s.announceAt = now.Add(min(firstAnnouncement<<min(s.announcements, quickAnnouncements), slowAnnouncement))
		s.announcements++
	}
	return waiting || len(l.ahead.FencesOf(s.node)) > 0
}

// noteStart brings the slow announcements forward when an edge returns from a long silence. The edges that went
// dark with it may be starting too, and have only each other to ask who leads.
func (l *leader) noteStart(s *session) {
	now := l.site.Clock.Mono()
	if s.announcements > quickAnnouncements && now >= l.hurriedUntil.Add(slowAnnouncement) {
		l.hurriedUntil = now.Add(2 * firstAnnouncement)
	}
}

// passed reports whether a deadline is certainly over, by the agreed time and by the stopwatch.
func (l *leader) passed(d ledger.Deadline) bool {
	return l.site.Clock.Trusted() && d.Left(l.site.Clock.Earliest(), l.stopwatch()) <= 0
}

// reach is the longest that any plan still lets a horizon lie ahead.
func (l *leader) reach() time.Duration {
	var earliest unit.Time
	if l.site.Clock.Trusted() {
		earliest = l.site.Clock.Earliest()
	}
	return max(l.plan.EarlierReach(earliest), l.plan.MaxTTL+l.plan.Lease)
}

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
	l.resetHolders(s, true)
}
