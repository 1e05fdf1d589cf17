package node

import (
	"headroom/internal/core/ledger"
	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// InheritForfeits gives a steward that is about to be refounded on this node the forfeits that its old replicas knew of.
func (n *Node) InheritForfeits(id unit.StewardID, forfeits []lineage.LastRun) {
	n.inherited[id] = ledger.Inheritance{States: n.inherited[id].States, Forfeits: forfeits}
}

// InheritLinkStates gives it what they knew of its links.
func (n *Node) InheritLinkStates(id unit.StewardID, states []wire.LinkState) {
	n.inherited[id] = ledger.Inheritance{States: states, Forfeits: n.inherited[id].Forfeits}
}

func (n *Node) firstState(id unit.StewardID) []byte {
	if inheritance, ordered := n.inherited[id]; ordered {
		return inheritance.Snapshot()
	}
	return nil
}
