package steward

import (
	"slices"

	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// noteVoters keeps the ledger's list of voters up to date. It leaves out the extra one of an exchange.
func (l *leader) noteVoters() {
	if voters := l.group.Voters(); len(voters) <= plan.Members && !slices.Equal(voters, l.ahead.Voters) {
		l.tick()
		l.do(ledger.Op{Seat: &ledger.Seating{Voters: voters, Lasts: l.reach()}})
	}
}

// ageSnapshots makes an idle log grow as often as one edge's renewals would. Only a log that has shrunk shows that a disk went back alone.
func (l *leader) ageSnapshots() {
	if now := l.site.Clock.Mono(); l.ahead.Applied != l.grewTo {
		l.grewTo, l.grewAt = l.ahead.Applied, now
	} else if now.Sub(l.grewAt) >= l.plan.Renewal() {
		l.tick()
	}
}

// longestReach is how long a declaration counts if the leader may have gone back too. Its plan may then lack a raise of max_ttl and the lease, to any value.
const longestReach = 2 * plan.MaxDuration

// Disown implements replica.Machine.
func (s *Steward) Disown(node unit.NodeID, witnessed bool) (committed bool) {
	l := s.leader
	if l.plan == nil {
		return false
	}
	l.noteVoters()
	l.tick()
	lasts := longestReach
	if witnessed {
		lasts = l.reach()
	}
	if l.do(ledger.Op{Disown: &ledger.Disowning{Node: node, Seating: ledger.Seating{Voters: l.group.Voters(), Lasts: lasts}}}) {
		l.disownedAt = l.ahead.Applied
	}
	return l.done >= l.disownedAt
}

// Believed implements replica.Machine.
func (s *Steward) Believed() []unit.NodeID { return s.leader.ahead.Believed(s.leader.stopwatch()) }
