package rig

import (
	"errors"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// This file tells the checker which events may rightly put an edge in doubt, and what an operator has attested.

// EdgeLog is the log of an edge's reservations.
var EdgeLog = disk.LogID{Kind: disk.Edge}

// Trusts reports whether a start after a reboot takes the machine's disk at its word.
func (c *Cluster) Trusts(m *world.Machine) bool { return trusts(c.Plan(), m) }

func trusts(p *plan.Plan, m *world.Machine) bool {
	return p.Nodes[m.ID].TrustDisk == plan.TrustAlways
}

// crashed excuses a process that ended after it had given up its run, but before its close was on disk.
func (c *Cluster) crashed(m *world.Machine) {
	if c.Check.View(m).Stage == recovery.Closed.String() && !c.closed[m] {
		c.Check.Excuse(m.ID)
		c.UnsavedCloses++
	}
	c.Check.Crashed(m)
}

// LostPlan is LostMark for a machine that starts from its folder's plan, which may not trust the disk although a later one does.
func (c *Cluster) LostPlan(m *world.Machine) {
	if c.LostMark(m); !trusts(c.folders[m.ID], m) && !c.closed[m] {
		c.Check.Excuse(m.ID)
	}
}

// LostMark excuses a machine that cannot resume its run, unless its log is closed or its disk is trusted.
func (c *Cluster) LostMark(m *world.Machine) {
	if !c.Trusts(m) && !c.closed[m] {
		c.Check.Excuse(m.ID)
	}
}

// Replace gives a node to a new machine with an empty disk. The old machine goes on as it was.
func (c *Cluster) Replace(id unit.NodeID) *world.Machine {
	c.Check.Excuse(id)
	c.Originals = append(c.Originals, c.Machines[id])
	return c.World.Replace(c.Machines[id])
}

// PowerOffOriginals cuts the power of every machine that once had the node.
func (c *Cluster) PowerOffOriginals(id unit.NodeID) {
	for _, m := range c.Originals {
		if m.ID == id {
			m.PowerOff()
		}
	}
}

// EndFences does as an operator who attests truthfully. The edge's old machines lose power, and all
// that they admitted is torn down, except what the edge lists if that is to be kept.
func (c *Cluster) EndFences(id unit.NodeID, keep bool, then func(error)) {
	c.PowerOffOriginals(id)
	m, order := c.Machines[id], recovery.FenceEnd{Start: c.Check.Edge(id).Saved.Incarnation, KeepRestored: keep}
	var kept []call.Reservation
	end := func() {
		if m.Replaced() {
			then(errors.New("the edge has moved"))
			return
		}
		err := NodeOn(m).EndDoubt(order)
		if c.Logf("an operator ends the fences of %v, keeping %d: %v", m, len(kept), err); err == nil {
			c.Check.Attested(m, kept)
		}
		then(err)
	}
	var list func(*call.Answer)
	list = func(a *call.Answer) {
		if a.Outcome != call.OK {
			then(errors.New(a.Cause))
		} else if kept = append(kept, a.Page.Reservations...); a.Page.Next != 0 {
			c.AskOn(m, call.Request{Op: call.List, Cursor: a.Page.Next}, list)
		} else {
			m.Do(end)
		}
	}
	if keep {
		c.AskOn(m, call.Request{Op: call.List}, list)
	} else {
		m.Do(end)
	}
}

// Forfeit has every steward's leader free the quota of an edge, for as long as all its machines are dark.
func (c *Cluster) Forfeit(id unit.NodeID, done func()) {
	c.PowerOffOriginals(id)
	dead := c.Machines[id]
	for s := range unit.StewardID(len(c.Plan().Stewards)) {
		leader, v, _ := c.Leader(s)
		for _, standing := range v.Edges {
			if standing.Node != id {
				continue
			}
			m := c.Machines[leader]
			m.Do(func() {
				if !dead.Booted() && !dead.Replaced() && NodeOn(m).Forfeit(s, id, standing.Epoch) == nil {
					c.Logf("an operator has s%d free the quota of n%d", s, id)
					c.Check.Forfeited(id)
					done()
				}
			})
		}
	}
}
