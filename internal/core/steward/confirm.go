package steward

import "headroom/internal/core/ledger"

// Confirmation says whether a Confirm has succeeded, or its leader has lost office first. It must be polled, as a call into the node.
type Confirmation func() (committed, deposed bool)

// Confirm proposes an entry that changes no books. Its commit shows that all before it is committed, and that
// no later leader had committed anything when it was proposed. Only a leader may be asked.
//
// A second such entry follows that commit, since members save a commit index only with their next entry.
// Most of them can then tell a refounding what was confirmed, even after a restart with no leader.
func (s *Steward) Confirm() Confirmation {
	l := s.leader
	propose := func() uint64 {
		l.doWithin(ledger.Op{Tick: new(l.stopwatch())}, 0)
		return l.ahead.Applied
	}
	entry, second := propose(), false
	return func() (committed, deposed bool) {
		if !second && l.done >= entry && s.leader == l {
			entry, second = propose(), true
		}
		return second && l.done >= entry, s.leader != l
	}
}
