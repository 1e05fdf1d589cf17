package rig

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"headroom/internal/core/plan"
)

// AdminKey is the signing key of the simulated admin whose token has a name.
func AdminKey(token string) plan.SigningKey { return sha256.Sum256([]byte(token)) }

// Sign does what a command does to the plan that it has made, unless that is signed already. It signs with the
// newest admin's key, and brings the first key with finish-upgrade. It returns its argument.
func (c *Cluster) Sign(next *plan.Plan) *plan.Plan {
	if next.Seal.Version != next.Version && !slices.Contains(c.reroutes, next) {
		sign(c.madeFrom(next), next)
	}
	return next
}

// FoundAt changes the feature version of a cluster that has yet to start.
func (c *Cluster) FoundAt(features plan.Features) { foundAt(c.Plan(), features) }

func foundAt(first *plan.Plan, features plan.Features) {
	first.Features, first.Signers, first.Seal = features, nil, plan.Seal{}
	first.KeepsDetours = first.KeepsDetours && first.Allows(plan.GrowthFeatures)
	sign(nil, first)
}

func sign(old, next *plan.Plan) {
	if !next.Allows(plan.GrowthFeatures) {
		return
	}
	key := AdminKey(plan.FoundingAdminToken)
	if !next.WantsSeal() {
		next.AddSigner(plan.FoundingAdminToken, key.Public(), key)
	}
	next.Sign(old, newestKey(next))
}

func newestKey(p *plan.Plan) plan.SigningKey {
	for _, s := range slices.Backward(p.Signers) {
		if !s.Dropped {
			return AdminKey(s.Token)
		}
	}
	panic("the plan has no admin")
}

// ReplaceAdmin has the newest admin add another, and revokes the former. The plan must not be shared yet.
func ReplaceAdmin(p *plan.Plan) {
	former, name := p.Signers[len(p.Signers)-1].Token, fmt.Sprint("admin-", len(p.Signers))
	p.AddSigner(name, AdminKey(name).Public(), AdminKey(former))
	p.DropSigners(former)
}

// madeFrom returns the plan that a command has read to make next. That is the newest, unless it asked a node which is behind.
func (c *Cluster) madeFrom(next *plan.Plan) *plan.Plan {
	precedes := func(p *plan.Plan) bool { return p.Version+1 == next.Version && p.Seal == next.Seal && !p.Outline }
	for _, m := range c.Machines {
		if n := NodeOn(m); n != nil && !precedes(c.Plan()) && precedes(n.Plan()) {
			return n.Plan()
		}
	}
	return c.Plan()
}
