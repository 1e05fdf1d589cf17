package ledger

import (
	"headroom/internal/core/lineage"
	"headroom/internal/core/wire"
)

// Inheritance is what the replicas that outlived a steward's last generation knew. It is in a founder's first snapshot, and so
// on disk before the first election. No operation reads it, since two founders may have been told different things: a leader proposes what it holds.
type Inheritance struct {
	States   []wire.LinkState  `pb:"1"`
	Forfeits []lineage.LastRun `pb:"2"`
	Runs     []lineage.LastRun `pb:"3"` // Each edge's account had got this far. They are sorted by edge.
}

// Snapshot encodes a ledger that holds nothing else.
func (i Inheritance) Snapshot() []byte {
	l := New()
	l.Inherited = i
	return l.Snapshot()
}
