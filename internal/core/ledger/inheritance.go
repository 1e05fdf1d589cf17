package ledger

import (
	"headroom/internal/core/lineage"
	"headroom/internal/core/wire"
)

// Inheritance is what the replicas that outlived a steward's last generation knew. It is in a founder's first snapshot, and so
// on disk before the first election. No operation reads it, since two founders may have been told different things: a leader proposes what it holds.
type Inheritance struct {
	States   []wire.LinkState  `cbor:",omitempty"`
	Forfeits []lineage.LastRun `cbor:",omitempty"`
	Runs     []lineage.LastRun `cbor:",omitempty"` // Each edge's account had got this far. They are sorted by edge.
}

// Snapshot encodes a ledger that holds nothing else.
func (i Inheritance) Snapshot() []byte {
	l := New()
	l.Inherited = i
	return l.Snapshot()
}
