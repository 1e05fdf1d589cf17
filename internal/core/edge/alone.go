package edge

// A cluster of one has no witness. When it starts in doubt, its steward's ledger may be as old as its own log, and the fence may
// lack any grant since. So it takes on nothing new until the doubt ends. See journal/bug-cluster-of-one-is-put-back.md.

// leaveRoomForTheForgotten finds such an edge's links full for any choice but one that carries a reservation on at no higher rate.
// A caller that still renews one has not released it, in any history.
func (e *Edge) leaveRoomForTheForgotten(c *choice) {
	carriesOn := c.sentHome || c.entry.Restored && c.rate <= c.entry.Rate
	if carriesOn || len(e.plan.Nodes[e.self].Peers) > 0 || !e.recovery.Doubtful() {
		return
	}
	for i := range c.needs {
		c.needs[i].unbounded = true
	}
}
