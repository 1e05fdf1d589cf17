package steward

import "headroom/internal/core/ledger"

// Confirmation says whether an entry has been committed, or its leader has lost office first.
type Confirmation func() (committed, deposed bool)

// Confirm proposes an entry that changes no books. Its commit shows that all before it is committed, and that
// no later leader had committed anything when it was proposed. Only a leader may be asked.
func (s *Steward) Confirm() Confirmation {
	l := s.leader
	l.doWithin(ledger.Op{Tick: new(l.stopwatch())}, 0)
	entry := l.ahead.Applied
	return func() (committed, deposed bool) { return l.done >= entry, s.leader != l }
}
