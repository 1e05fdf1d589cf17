package rig

import (
	"headroom/internal/core/disk"
	"headroom/internal/core/node"
	"headroom/internal/core/plan"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// This file tells the checker which events may rightly put an edge in doubt.

// EdgeLog is the log of an edge's reservations.
var EdgeLog = disk.LogID{Kind: disk.Edge}

// Trusts reports whether a start after a reboot takes the machine's disk at its word.
func (c *Cluster) Trusts(m *world.Machine) bool { return trusts(c.Plan(), m) }

func trusts(p *plan.Plan, m *world.Machine) bool {
	return p.Nodes[m.ID].TrustDisk == plan.TrustAlways
}

// crashed notes a process that ended after it had given up its run, but before its close was on disk.
func (c *Cluster) crashed(m *world.Machine) {
	if c.Check.View(m).Stage == recovery.Closed.String() && !c.closed[m] {
		c.cutShort[m] = true
		c.UnsavedCloses++
	}
	c.Check.Crashed(m)
	if next, err := m.Rehearse(); err == nil { // A start that fails is reported when it is really tried.
		c.Check.Dormant(m, next.(*node.Node)) //nolint:forcetypeassert // open makes nothing else
	}
}

func (c *Cluster) rebooted(m *world.Machine) {
	c.Check.Forget(m)
	c.LostMark(m)
}

// LostPlan is LostMark for a machine that starts from its folder's plan, which may not trust the disk although a later one does.
func (c *Cluster) LostPlan(m *world.Machine) {
	c.Check.Damaged(m.ID)
	if c.LostMark(m); !trusts(c.folders[m.ID], m) && !c.closed[m] {
		c.Check.Excuse(m.ID)
	}
}

// LostMark excuses a machine that cannot resume its run, unless its log is closed, or its disk is trusted and has all that it shipped.
func (c *Cluster) LostMark(m *world.Machine) {
	switch {
	case c.cutShort[m]:
		c.Check.Excuse(m.ID)
	case c.closed[m]:
	case c.Trusts(m):
		c.Check.RestsOnTrust(m.ID)
	default:
		c.Check.ExcusePowerLoss(m.ID)
	}
}

// Replace gives a node to a new machine with an empty disk. The old machine goes on as it was.
func (c *Cluster) Replace(id unit.NodeID) *world.Machine {
	c.Check.Excuse(id)
	c.Originals = append(c.Originals, c.Machines[id])
	return c.World.Replace(c.Machines[id])
}

// Move starts a node that has stopped cleanly on a new machine, with a copy of its folder. That excuses nothing.
func (c *Cluster) Move(id unit.NodeID) *world.Machine {
	old := c.Machines[id]
	old.PowerOff()
	m := c.World.Replace(old)
	m.Disk.Restore(old.Disk.Image())
	return m
}

// PowerOffOriginals cuts the power of every machine that once had the node.
func (c *Cluster) PowerOffOriginals(id unit.NodeID) {
	for _, m := range c.Originals {
		if m.ID == id {
			m.PowerOff()
		}
	}
}
