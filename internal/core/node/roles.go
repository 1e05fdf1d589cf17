package node

import (
	"headroom/internal/core/clock"
	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge"
	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/steward"
	"headroom/internal/core/stewards"
	"headroom/internal/core/trail"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file is all that passes between a node's two roles, and what they share. Neither role calls the other.
// A steward machine has no edge. See journal/two-roles.md.

var clockKey = disk.LogID{Kind: disk.Clock}

func (n *Node) openRoles(c *Config, logs map[disk.LogID]disk.Contents, now unit.Instant) (err error) {
	verdict := n.env.Judge(c.Disk, c.Boot)
	if n.pacer.Dedicated = n.plan.Nodes[n.self].StewardMachine; n.pacer.Dedicated {
		n.resumeClock(c, now, 0)
	} else {
		reached, begin, err := edge.Replay(edge.Config{
			Self: n.self, Plan: n.plan, Trail: n.env, Shelf: n.shelf, Boot: c.Boot, Disk: verdict, Pacer: &n.pacer, Rand: c.Rand, Features: c.Features,
			Memory: c.Memory, Space: c.Space, PlanStalled: n.planStalled, Came: func() unit.Time { return n.host.Came() },
		}, logs)
		if err != nil {
			return err
		}
		n.resumeClock(c, now, reached)
		n.edge = begin(n.clock)
	}
	n.setClockPeers(n.plan)
	if n.host, err = stewards.Open(stewards.Config{
		Self: n.self, Plan: n.plan, Clock: n.clock, Pacer: &n.pacer, Trail: n.env, Disk: verdict, Boot: c.Boot, Rand: c.Rand, Features: c.Features,
		FirstSecret: c.FirstSecret, Edge: n.edgeNews(), MissedBy: n.reach.missedBy,
	}, logs); err != nil {
		return err
	}
	if n.post.host = n.host; n.edge != nil {
		n.edge.SetUnwitnessed(n.host.Unwitnessed())
	}
	return nil
}

func (n *Node) resumeClock(c *Config, now unit.Instant, floor unit.Time) {
	n.memo = trail.Recall[clock.Memo](c.Boot, clockKey)
	n.clock = clock.Resume(now, floor, n.memo, c.Rand)
	n.clock.SetStopwatch(c.Boot.Stopwatch)
}

// markClock leaves the time for the next process of this boot, but not a time that has leapt before the edge's log says so.
func (n *Node) markClock() {
	var memo clock.Memo
	if n.edge == nil || n.edge.TimeSaved() {
		memo = n.clock.Memo()
	}
	if memo != n.memo {
		n.memo = memo
		n.env.Remember(clockKey, codec.Marshal(&n.memo))
	}
}

func (n *Node) edgeNews() stewards.EdgeNews {
	if n.edge == nil {
		return stewards.EdgeNews{}
	}
	news := n.edge.News()
	n.promises = n.promises[:0]
	for _, w := range news.Witnessed {
		n.promises = append(n.promises, stewards.Promise(w))
	}
	return stewards.EdgeNews{OwnEdge: steward.OwnEdge{InDoubt: news.InDoubt, BrokeAt: news.BrokeAt}, Promises: n.promises, WentBack: news.WentBack}
}

// tellStewards follows whatever may have changed the edge's news: a message, a plan, an order or a full flush.
func (n *Node) tellStewards() { n.host.HearEdge(n.edgeNews()) }

// tellEdge passes on the little that the edge must know of the stewards.
func (n *Node) tellEdge() {
	if n.edge == nil {
		return
	}
	n.edge.SetUnwitnessed(n.host.Unwitnessed())
	if bytes, changed := n.host.Memory(); changed { // The edge must not fill what the replicas would need to lead.
		n.edge.SetStewardMemory(bytes)
	}
}

func (n *Node) toEdge(from unit.NodeID, m wire.Message) {
	if n.edge != nil {
		n.edge.Receive(from, m)
		n.tellStewards()
	}
}

// leaderOf returns a steward's leader, if the edge is in touch with it.
func (n *Node) leaderOf(g wire.Group) (unit.NodeID, bool) {
	if n.edge == nil {
		return 0, false
	}
	return n.edge.Leader(g)
}

// membersOf lists the nodes that may be members of a steward that the edge deals with.
func (n *Node) membersOf(g wire.Group) []unit.NodeID {
	if n.edge == nil {
		return nil
	}
	return n.edge.Members(g)
}

// nextLeaders lists the nodes that are next in line to lead the edge's stewards.
func (n *Node) nextLeaders() []unit.NodeID {
	if n.edge == nil {
		return nil
	}
	return n.edge.NextLeaders()
}

func (n *Node) logWants() int {
	if n.edge == nil {
		return 0
	}
	return n.edge.SpaceWanted()
}

func (n *Node) logKey() (key *wire.LogKey, known bool) {
	if n.edge == nil {
		return nil, !n.plan.WantsProof()
	}
	return n.edge.LogKey()
}

// Legacy returns what this node's replica of a steward has for a later generation, or had when it was discarded.
// Its debts are those that some plan overlooks. Nil means the node's own.
func (n *Node) Legacy(id unit.StewardID, under *plan.Plan) ledger.Inheritance {
	return n.host.Legacy(id, under)
}

// Inherit gives a steward that is about to be refounded on this node what its old replicas knew.
func (n *Node) Inherit(id unit.StewardID, i ledger.Inheritance) { n.host.Inherit(id, i) }

// Saturated reports whether this is a steward machine whose last Flush left work undone.
func (n *Node) Saturated() bool { return n.pacer.Dedicated && n.pacer.Behind() }
