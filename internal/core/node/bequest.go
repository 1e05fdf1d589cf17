package node

import (
	"cmp"

	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
)

// Legacy returns what this node's replica of a steward has for a later generation, or had when it was discarded.
// Its debts are those that some plan overlooks. Nil means the node's own.
func (n *Node) Legacy(id unit.StewardID, under *plan.Plan) ledger.Inheritance {
	legacy := ledger.KeptIn(n.host.RemainsOf(id))
	if g := n.host.Group(id); g != nil {
		legacy = stewardOf(g).Legacy()
	}
	legacy.Debts = legacy.Debts.OverlookedBy(cmp.Or(under, n.Plan()))
	return legacy
}

// Inherit gives a steward that is about to be refounded on this node what its old replicas knew.
func (n *Node) Inherit(id unit.StewardID, i ledger.Inheritance) { n.inherited[id] = i }

func (n *Node) firstState(id unit.StewardID, secret proof.Secret) []byte {
	if inheritance, ordered := n.inherited[id]; ordered {
		return inheritance.Snapshot()
	}
	if secret != (proof.Secret{}) {
		return ledger.Inheritance{Secret: secret}.Snapshot()
	}
	return nil
}
