package check

import (
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/world"
)

// NeedlessMinute means that an edge refuses new ids as if it had lost releases, although nothing can have taken any.
const NeedlessMinute Name = "needless-minute"

// ExcusePowerLoss is Excuse for a reboot, which leaves every answer on the disk. The edge may be in doubt, but not blind.
func (c *Checker) ExcusePowerLoss(id unit.NodeID) {
	e := c.edge(id)
	was := e.mayLackReleases
	c.Excuse(id)
	e.mayLackReleases = was
}

// Damaged notes that an edge's disk has lost something other than its log. That alone excuses no doubt, but it does a doubt's minute.
func (c *Checker) Damaged(id unit.NodeID) { c.edge(id).mayLackReleases = true }

// excuseDistrusted covers the edges that a plan stops trusting before they have checked in after a power loss.
func (c *Checker) excuseDistrusted(next *plan.Plan) {
	serving := func(p *process) bool { return p.at(recovery.Serving, recovery.InDoubt) }
	for _, e := range c.edges {
		if int(e.id) >= min(len(c.plan.Nodes), len(next.Nodes)) || slices.ContainsFunc(e.processes, serving) {
			continue
		}
		if c.plan.Nodes[e.id].TrustDisk == plan.TrustAlways && next.Nodes[e.id].TrustDisk != plan.TrustAlways {
			c.ExcusePowerLoss(e.id)
		}
	}
}

// checkBlindness allows the minute only after an Excuse, a proof that has been disproved, or a log that no steward can confirm.
func (c *Checker) checkBlindness(p *process, before *view.Edge) {
	e := p.edge
	hadProof := before.Proof != "" && before.Proof != recovery.NoProof.String()
	if p.view.Blind > 0 && (hadProof && p.at(recovery.Restoring) || c.unknownToStewards(p, before)) {
		e.mayLackReleases = true
	}
	if p.view.Blind > 0 && !e.mayLackReleases {
		c.Fail(NeedlessMinute, "n%d has lost nothing, but admits no new id for %v: %s", e.id, p.view.Blind, p.view.Start)
	}
}

// ToldUnknown notes that a process has heard a steward say that it has no account for the edge, perhaps in answer to an earlier process.
func (c *Checker) ToldUnknown(m *world.Machine, steward unit.StewardID) {
	p := c.process(m)
	p.strangers = append(p.strangers, steward)
}

// unknownToStewards reports whether a process is checking in, and none of its stewards had an account for the edge when it began.
func (c *Checker) unknownToStewards(p *process, before *view.Edge) bool {
	starting := before.Stage != "" && before.Stage != recovery.Serving.String() && before.Stage != recovery.InDoubt.String()
	return starting && !slices.ContainsFunc(p.view.Accounts, func(a view.Account) bool {
		opened, known := c.stewards[a.Steward].opened[p.edge.id]
		return known && opened <= p.began && !slices.Contains(p.strangers, a.Steward)
	})
}
