package check

import (
	"slices"

	"headroom/internal/core/call"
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
	e.excused, e.excusedAt, e.settled = true, c.world.Time(), false
}

// Damaged notes that an edge's disk may have lost something. That alone excuses no doubt, but it does a doubt's minute.
func (c *Checker) Damaged(id unit.NodeID) {
	e := c.edge(id)
	e.mayLackReleases, e.damagedAt = true, c.world.Time()
}

// RestsOnTrust notes a reboot after which an edge has no proof but that its disk is trusted.
func (c *Checker) RestsOnTrust(id unit.NodeID) { c.edge(id).onTrust = true }

// excuseDistrusted covers the edges that a plan stops trusting before they have checked in after such a reboot.
func (c *Checker) excuseDistrusted(next *plan.Plan) {
	serving := func(p *process) bool { return p.at(recovery.Serving, recovery.InDoubt) }
	for _, e := range c.edges {
		if !e.onTrust || int(e.id) >= min(len(c.plan.Nodes), len(next.Nodes)) || slices.ContainsFunc(e.processes, serving) {
			continue
		}
		if c.plan.Nodes[e.id].TrustDisk == plan.TrustAlways && next.Nodes[e.id].TrustDisk != plan.TrustAlways {
			e.onTrust = false
			c.ExcusePowerLoss(e.id)
		}
	}
}

// checkBlindness allows the minute only after an Excuse, a proof that has been disproved, or a log that no steward can confirm.
// Those excuse nothing more once the edge has recovered.
func (c *Checker) checkBlindness(p *process, before *view.Edge) {
	e := p.edge
	hadProof := before.Proof != "" && before.Proof != recovery.NoProof.String()
	switch {
	case p.view.Blind > 0 && (hadProof && p.at(recovery.Restoring) || c.unknownToStewards(p, before)):
		c.Damaged(e.id)
	case p.machine.Replaced() && e.damagedAt != 0: // It may answer a Release that its successor never hears of.
		c.Damaged(e.id)
	case p.recovered(c.world.Time()):
		e.mayLackReleases = false
	}
	// A start that does not know the time cannot tell that an earlier minute is over.
	earlier := e.damagedAt != 0 && (!p.view.Clock.Trusted || p.view.Blind <= Allowance)
	if p.view.Blind > 0 && !e.mayLackReleases && !earlier {
		c.Fail(NeedlessMinute, "n%d has lost nothing, but admits no new id for %v: %s", e.id, p.view.Blind, p.view.Start)
	}
	p.strangers = slices.DeleteFunc(p.strangers, func(s unit.StewardID) bool {
		return slices.ContainsFunc(p.view.Accounts, func(a view.Account) bool { return a.Steward == s && a.Epoch != 0 })
	})
}

// recovered reports whether a process has left its edge's last damage behind: its doubt and its minute are over, and
// no witness is left to tell it of records that it lacks.
func (p *process) recovered(now unit.Time) bool {
	since := p.edge.damagedAt
	return p.edge.mayLackReleases && (p.began > since || now.Sub(since) > call.DeadTime) && p.at(recovery.Serving) && p.view.Blind == 0 &&
		!slices.ContainsFunc(p.view.Accounts, func(a view.Account) bool { return !a.CheckedIn }) &&
		!slices.ContainsFunc(p.view.Backups, func(b view.Backup) bool { return !b.CaughtUp })
}

// ToldUnknown notes that a process has heard a steward say that it has no account for the edge, perhaps in answer to an earlier process.
// That counts until the process has heard of an account there.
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
