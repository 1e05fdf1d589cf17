package stewards

import (
	"cmp"

	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
)

// Legacy returns what this node's replica of a steward has for a later generation, or had when it was discarded.
// Its debts are those that some plan overlooks. Nil means the node's own.
func (r *Role) Legacy(id unit.StewardID, under *plan.Plan) ledger.Inheritance {
	legacy := ledger.KeptIn(r.RemainsOf(id))
	if g := r.Group(id); g != nil {
		legacy = On(g).Legacy()
	}
	legacy.Debts = legacy.Debts.OverlookedBy(cmp.Or(under, r.site.Plan))
	return legacy
}

// Inherit gives a steward that is about to be refounded on this node what its old replicas knew.
func (r *Role) Inherit(id unit.StewardID, i ledger.Inheritance) { r.inherited[id] = i }

func (r *Role) firstState(id unit.StewardID, secret proof.Secret) []byte {
	if inheritance, ordered := r.inherited[id]; ordered {
		return inheritance.Snapshot()
	}
	if secret != (proof.Secret{}) {
		return ledger.Inheritance{Secret: secret}.Snapshot()
	}
	return nil
}
