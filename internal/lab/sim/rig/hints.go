package rig

import (
	"headroom/internal/core/call"
	"headroom/internal/core/node"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// Hint sends the hint for a Reserve. The checker is not told of the id, so it holds later answers to a history without the hint.
func (c *Cluster) Hint(m *world.Machine, reserve call.Request) {
	m.Ask(func() { c.submitHint(m, reserve) })
}

// HintAndAsk sends a Reserve straight after its hint, in one step.
func (c *Cluster) HintAndAsk(m *world.Machine, reserve call.Request) {
	m.Ask(func() {
		before := c.viewOf(m)
		c.submitHint(m, reserve)
		c.submit(m, reserve, nil)
		if after := c.viewOf(m); after.Admits > before.Admits && after.Hints.Standing > before.Hints.Standing {
			c.Check.Fail(check.BadHint, "%v keeps the hint for %s, which it has admitted", m, reserve.ID)
		}
	})
}

func (c *Cluster) submitHint(m *world.Machine, r call.Request) {
	var answer *call.Answer
	before := c.viewOf(m)
	hint := call.Request{Op: call.Hint, ID: r.ID, Path: r.Path, Links: r.Links, Rate: r.Rate, Class: r.Class, Group: r.Group, Owner: r.Owner}
	c.handOver(m, world.HintTicket, forNode(hint), asked{check: func(a *call.Answer) { answer = a }})
	c.Check.CheckHint(&before, new(c.viewOf(m)), answer)
}

func (c *Cluster) viewOf(m *world.Machine) (v view.Edge) {
	c.look(m, func(n *node.Node) { v = n.Edge() })
	return v
}
