package server

import "sync/atomic"

// planNews says whether the node has heard, since it started, that its plan is the current one. Before that its disk may
// be empty or old, and so lack any token that was added since.
type planNews struct {
	backend Backend
	known   atomic.Bool
}

func (n *planNews) heard() bool {
	if !n.known.Load() {
		n.backend.Do(func(c Core) { n.known.CompareAndSwap(false, !c.Edge().PlanUnsure) })
	}
	return n.known.Load()
}
