package rig

import (
	"slices"
	"strings"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// Forged is the violation of a node that has taken a thief's plan.
const Forged check.Name = "forged"

// thief is the author of every forged plan, by which the cluster knows one.
const thief = "thief"

var thiefsEdits = []func(p *plan.Plan){
	func(p *plan.Plan) {
		p.Tokens = []plan.Token{{Name: thief, Role: plan.RoleAdmin, Digest: strings.Repeat("0", 64)}}
	},
	func(p *plan.Plan) { p.Nodes[0].PeerAddr = "thief.invalid:7100" },
	func(p *plan.Plan) { p.Keys.Revocations = []plan.Revocation{{Count: p.Keys.RevocationsOf(0) + 1}} },
	func(p *plan.Plan) { p.Links[0].Capacity++ },
	func(p *plan.Plan) { p.Tenants = append(slices.Clip(p.Tenants), plan.Tenant{ID: "~thief"}) },
	func(p *plan.Plan) { p.Stewards[plan.Arbiter].Generation++ },
	func(p *plan.Plan) { p.Version = 1 << 60 },
}

var thiefsSeals = []func(old, p *plan.Plan){
	func(_, _ *plan.Plan) {}, // It keeps the true seal.
	func(_, p *plan.Plan) { p.Signers, p.Seal = nil, plan.Seal{} },
	func(old, p *plan.Plan) { p.Sign(old, AdminKey(thief)) },
	func(old, p *plan.Plan) {
		p.Sign(old, AdminKey(thief))
		p.Seal.By = old.Anchors().Valid[0]
	},
	func(old, p *plan.Plan) {
		p.AddSigner(thief, AdminKey(thief).Public(), AdminKey(thief))
		p.Signers[len(p.Signers)-1].AddedBy = old.Anchors().Valid[0]
		p.Sign(old, AdminKey(thief))
	},
	func(old, p *plan.Plan) { // The thief has the first admin's key, if that has been revoked.
		key := AdminKey(thief)
		if old.Signers[0].Dropped {
			key = AdminKey(old.Signers[0].Token)
		}
		p.AddSigner(thief, AdminKey(thief).Public(), key)
		p.Sign(old, AdminKey(thief))
	},
}

// Forgeries is how many kinds Forge knows.
var Forgeries = len(thiefsEdits) * len(thiefsSeals)

// Forge returns one kind of false successor of a signed plan, whole and as a change.
func Forge(old *plan.Plan, kind int) []*wire.NewPlan {
	forged := placement.Amend(old, thiefsEdits[kind%len(thiefsEdits)])
	thiefsSeals[kind/len(thiefsEdits)](old, forged)
	return offers(old, forged)
}

// Replay returns an earlier signed plan under a version that is later than old's.
func Replay(old, earlier *plan.Plan) []*wire.NewPlan {
	return offers(old, placement.Amend(earlier, func(p *plan.Plan) { p.Version = old.Version + 1 }))
}

func offers(old, forged *plan.Plan) []*wire.NewPlan {
	forged.Author = thief
	whole := &wire.NewPlan{Plan: forged}
	return []*wire.NewPlan{{Change: wire.ChangeOf(&wire.NewPlan{Plan: old}, whole)}, whole}
}
