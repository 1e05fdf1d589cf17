package rig

import (
	"slices"

	"headroom/internal/core/disk"
	"headroom/internal/core/node"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/world"
)

// This file tells the checker which events may rightly make an edge break.

// EdgeLog is the log of an edge's reservations.
var EdgeLog = disk.LogID{Kind: disk.Edge}

// Trusts reports whether a start after a reboot takes the machine's disk at its word.
func (c *Cluster) Trusts(m *world.Machine) bool { return trusts(c.Plan(), m) }

func trusts(p *plan.Plan, m *world.Machine) bool {
	return p.Nodes[m.ID].TrustDisk == plan.TrustAlways
}

// watchStop notes whether a machine's log is closed. A process with no verdict leaves it as it was.
func (c *Cluster) watchStop(m *world.Machine) {
	if v := c.Check.View(m); v.Verdict != view.Undecided || v.Stage == view.StandingBy {
		c.closed[m] = m.Stopping() && NodeOn(m).Stopped() && !NodeOn(m).LeavesLogOpen() && m.Disk.Unsynced(EdgeLog) == 0 && !m.Holding()
	}
}

func (c *Cluster) crashed(m *world.Machine) {
	c.Check.Crashed(m)
	if next, err := m.Rehearse(); err == nil { // A start that fails is reported when it is really tried.
		c.Check.Dormant(m, next.(*node.Node)) //nolint:forcetypeassert // open makes nothing else
	}
}

func (c *Cluster) rebooted(m *world.Machine) {
	c.Check.Forget(m)
	c.LostMark(m)
}

// starting excuses a machine for what its disk shows.
func (c *Cluster) starting(m *world.Machine) {
	if m.Disk.Damaged(disk.LogID{Kind: disk.Plan}) { // It stays so until a newer plan comes.
		c.LostPlan(m)
	}
	if found := m.Disk.Binding(); found.Origin == disk.PutBack || !found.Stayed() && !c.closed[m] {
		c.Check.ExcuseOn(m)
	}
	c.Check.Forget(m)
}

// LostPlan is LostMark for a machine that starts from its folder's plan, which may not trust the disk although a later one does.
func (c *Cluster) LostPlan(m *world.Machine) {
	if c.LostMark(m); !trusts(c.folders[m.ID], m) && !c.closed[m] {
		c.Check.ExcuseOn(m)
	}
}

// LostMark excuses a machine that cannot resume its run, unless its log is closed or its disk is trusted.
func (c *Cluster) LostMark(m *world.Machine) {
	switch {
	case c.closed[m]:
	case c.Trusts(m):
		c.Check.RestsOnTrust(m)
	default:
		c.Check.ExcuseOn(m)
	}
}

// Replace gives a node to a new machine with an empty disk. The old machine goes on as it was.
func (c *Cluster) Replace(id unit.NodeID) *world.Machine {
	old := c.Machines[id]
	m := c.World.Replace(old)
	c.Originals = append(c.Originals, old)
	c.Check.ExcuseOn(old)
	c.Check.ExcuseOn(m)
	return m
}

// Move starts a node that has stopped cleanly on a new machine, with a copy of its folder. That excuses nothing.
func (c *Cluster) Move(id unit.NodeID) *world.Machine {
	old := c.Machines[id]
	old.PowerOff()
	m := c.World.Replace(old)
	m.Disk.Restore(old.Disk.Image())
	c.closed[m] = c.closed[old]
	return m
}

// PowerOffOriginals cuts the power of every machine that once had the node.
func (c *Cluster) PowerOffOriginals(id unit.NodeID) {
	for _, m := range c.Originals {
		if c.Plan().EdgeOf(m.ID) == c.Plan().EdgeOf(id) {
			m.PowerOff()
		}
	}
}

// scrapOriginals sees to it that none of those machines starts again.
func (c *Cluster) scrapOriginals(id unit.NodeID) {
	for _, m := range c.Originals {
		if c.Plan().EdgeOf(m.ID) == c.Plan().EdgeOf(id) && !slices.Contains(c.scrapped, m) {
			c.scrapped = append(c.scrapped, m)
		}
	}
}
