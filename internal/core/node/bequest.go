package node

import (
	"headroom/internal/core/ledger"
	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Bequests returns the forfeits and last runs that this node's replica of a steward knows of, or did when it was discarded.
func (n *Node) Bequests(id unit.StewardID) (forfeits, runs []lineage.LastRun) {
	if g := n.host.Group(id); g != nil {
		return stewardOf(g).Bequests()
	}
	kept := ledger.KeptIn(n.host.RemainsOf(id))
	return kept.Forfeits, kept.Runs
}

// InheritForfeits gives a steward that is about to be refounded on this node the forfeits and last runs that its old replicas knew of.
// The runs are as lineage.Latest lists them.
func (n *Node) InheritForfeits(id unit.StewardID, forfeits, runs []lineage.LastRun) {
	n.inherited[id] = ledger.Inheritance{States: n.inherited[id].States, Forfeits: forfeits, Runs: runs}
}

// InheritLinkStates gives it what they knew of its links.
func (n *Node) InheritLinkStates(id unit.StewardID, states []wire.LinkState) {
	inheritance := n.inherited[id]
	inheritance.States = states
	n.inherited[id] = inheritance
}

func (n *Node) firstState(id unit.StewardID) []byte {
	if inheritance, ordered := n.inherited[id]; ordered {
		return inheritance.Snapshot()
	}
	return nil
}
