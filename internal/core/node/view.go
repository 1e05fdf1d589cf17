package node

import (
	"fmt"
	"time"

	"headroom/internal/core/edge/start"
	"headroom/internal/core/plan"
	"headroom/internal/core/stewards"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// This file holds what a node says of itself.

// Edge describes this node's edge.
func (n *Node) Edge() view.Edge {
	v := n.describe()
	if !v.Ready {
		v.Waiting += n.awaitedBars()
	}
	if moved := n.host.Aside(); len(moved) > 0 && !v.Ready {
		v.Waiting += fmt.Sprintf("; its folder was moved, so if steward %s has no majority without moved members, run 'headroom attest all'", n.Plan().Stewards[moved[0]].Name)
	}
	if n.host.Stalled() {
		v.DiskStalled, v.DiskCrowded = true, false
	}
	v.BootMark, v.FormerCopies, v.Memory = n.marked, n.keeper.Former(), n.memory
	v.EventsAwaited = n.shelf.Awaited()
	return v
}

func (n *Node) describe() view.Edge {
	if n.edge != nil {
		return n.edge.View()
	}
	var ended view.Stage
	if n.closing {
		ended = view.Closed
	}
	v := view.Edge{Node: n.self, Stage: view.Serving, Clock: n.clock.View(), DiskStalled: n.planStalled()}
	v.Hinder(ended, v.DiskStalled, n.clock.Disputed(), n.clock.Trusted())
	v.SetPlan(n.plan, n.news.believed)
	v.Conclude(start.Distrust(n.plan, n.self))
	v.PlanUnsure = !n.clock.Trusted() || v.PlanBehind
	return v
}

// Hosted lists the stewards that have a replica here.
func (n *Node) Hosted() (ids []unit.StewardID) {
	for _, g := range n.host.Groups() {
		ids = append(ids, g.ID())
	}
	return ids
}

// Applied is view.Steward's Generation and Applied, without the cost of the rest.
func (n *Node) Applied(id unit.StewardID) (unit.Generation, uint64) {
	g := n.host.Group(id)
	if g == nil {
		return 0, 0
	}
	return g.Generation(), stewards.On(g).Applied()
}

// Steward describes this node's replica of a steward, if it has one.
func (n *Node) Steward(id unit.StewardID, holders bool) (view.Steward, bool) {
	g := n.host.Group(id)
	if g == nil {
		return view.Steward{}, false
	}
	v := stewards.On(g).View(holders)
	v.Term, v.Voters, v.Learners = g.Term(), append(v.Voters, g.Voters()...), append(v.Learners, g.Learners()...)
	v.Leader, v.HasLeader = g.Leader()
	v.WaitsFor = g.Awaited()
	v.Needs, v.Holds = g.Needs()
	v.Roster, v.Missed = g.RosterIndex(), n.reach.missed(id, v.Voters)
	return v, true
}

// Features is the highest version that the node supports.
func (n *Node) Features() plan.Features { return n.features }

// Uses returns a page of what this node's edge has booked, route by route.
func (n *Node) Uses(cursor int) view.Uses {
	if n.edge == nil {
		return view.Uses{}
	}
	return n.edge.Uses(cursor)
}

// Witnessed returns what this node's edge remembers of a steward.
func (n *Node) Witnessed(g wire.Group) wire.Witness {
	if n.edge == nil {
		return wire.Witness{}
	}
	return n.edge.Witnessed(g)
}

// WallBehind is how far the present step's reading of the wall clock is behind the node's time, or zero unless peers have confirmed that.
func (n *Node) WallBehind(wall unit.Time) time.Duration {
	if !n.clock.Trusted() {
		return 0
	}
	return n.clock.Now().Sub(wall)
}
