package replica

import (
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A node that is new, or whose disk was lost or put back, may lack a bar that the others have given. So each process asks some
// of them for theirs, before it first heeds a steward machine that is the only voter.
//
// It waits only briefly for those that are dark, if some bar is known by then, or if its disk was there for every canvass of that steward.
// Otherwise it needs most of them. Either way it first catches up with the plan, which says who they are.

// leastBar bars no leader. It shows that its holder has asked, or has served and so need not.
var leastBar = wire.Bar{Term: 1}

// waitForStrangers is how long a wiped node waits whose plan names nobody to ask. Its peers in any later plan ping it by then.
const waitForStrangers = 5 * time.Second

// inquiry is a node's question about one generation of a steward. The leader's repeated messages drive it.
type inquiry struct {
	generation unit.Generation
	nonce      uint64 // It is zero until the question is put.
	began      unit.Mono
	askAt      unit.Mono // It is not put again before then, however often the leader speaks.
	answered   []unit.NodeID
	silent     []unit.NodeID // These had not answered when it was last put.
	searched   int           // So many questions have gone beyond the informants.
	least      unit.Term     // This is the highest of the bars that may be outdated.
	over       bool
}

// outdatesInquiries reports whether a plan puts this node to use after draining, so that a canvass may have gone on without it.
// One that skips a version may do so unseen. It also reports whether there are new nodes to ask.
func (h *Host) outdatesInquiries(next *plan.Plan) bool {
	unseen := next.Version > h.plan.Version+1 || next.Rank().Arbiter != h.plan.Rank().Arbiter
	return next.Nodes[h.Self].State == plan.Active && (h.node(h.Self).State == plan.Draining || unseen || len(next.Nodes) > len(h.plan.Nodes))
}

func (h *Host) askAgain() {
	for _, s := range h.slots {
		s.inquiry = inquiry{}
	}
}

// Inquires reports whether this node must yet ignore a message from a steward's leader, and then asks the others about that leader.
func (h *Host) Inquires(leader unit.NodeID, g wire.Group, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Standing:
		return len(m.Voters) == 1 && h.inquires(leader, g, m.Epoch != 0)
	case *wire.Register:
		return len(m.Voters) == 1 && h.inquires(leader, g, m.Heard != unit.Mark{})
	case *wire.Statement:
		if m.Lone {
			if asking := h.inquires(leader, g, false); asking {
				return true
			}
		}
		if h.hasPeersPlan() {
			h.learnBar(g, leastBar) // The leader's term is past any bar, and the edge is about to witness it.
		}
		h.notePromise(g, m.Witness)
	}
	return false
}

// InquireAhead is for a standby, which no steward speaks to before its takeover. By then its leader could no longer answer.
// It is called in every full step, and each reply to its pings makes one, so it keeps its own pace.
func (h *Host) InquireAhead() {
	if len(h.hosts) != 1 || h.now < h.aheadAt {
		return
	}
	h.aheadAt = h.now.Add(askEvery / 2)
	for id := range unit.StewardID(len(h.plan.Stewards)) {
		h.inquires(h.hosts[0], h.present(id), true)
	}
}

// noteReturn looks whether the node has been put to use after draining. No canvass waits for a node that drains.
func (h *Host) noteReturn() {
	if returns := h.node(h.Self).Returns; returns != h.hosting.Returns {
		h.hosting.Returns, h.hosting.dirty = returns, true
		for i := range h.hosting.Stewards {
			h.hosting.Stewards[i].Missed = true
		}
	}
}

// knowsBar reports whether no canvass of a steward can have ended without this node's hearing of it.
func (h *Host) knowsBar(g wire.Group) bool {
	known := h.hosting.of(g)
	return known.Bar.Term != 0 && !known.Missed
}

// hasBars reports whether this disk has taken part in the cluster, and so is there for every later canvass.
func (h *Host) hasBars() bool {
	return slices.ContainsFunc(h.hosting.Stewards, func(a Acquaintance) bool { return a.Bar.Term != 0 })
}

// learnBar takes a bar that is up to date.
func (h *Host) learnBar(g wire.Group, bar wire.Bar) {
	h.bar(g, bar)
	known := h.hosting.of(g)
	known.Missed = false
	h.hosting.set(known)
}

// HeardPlan says which is the newest plan that a peer is believed to have.
func (h *Host) HeardPlan(theirs plan.Rank) { h.heardPlan = theirs }

// hasPeersPlan reports whether a peer has named its plan, and none a later one than this node's.
func (h *Host) hasPeersPlan() bool {
	return h.heardPlan != plan.Rank{} && !h.heardPlan.After(h.plan.Rank())
}

// inquires is Inquires for a leader that is the only voter, which may show that this node has run before.
func (h *Host) inquires(leader unit.NodeID, g wire.Group, ranBefore bool) bool {
	if leader == h.Self || !h.node(leader).StewardMachine || !h.planned(g) {
		return false
	}
	for id := range unit.StewardID(len(h.plan.Stewards)) {
		if other := h.present(id); h.hasPeersPlan() && !h.knowsBar(other) && (id == plan.Arbiter || len(h.hosts) == 1) {
			h.inquire(leader, other, ranBefore) // Nothing waits for this bar, but a later plan may need it while most nodes are dark.
		}
	}
	return h.inquire(leader, g, ranBefore)
}

// inquire takes an inquiry one step further, and reports whether it goes on.
func (h *Host) inquire(leader unit.NodeID, g wire.Group, ranBefore bool) bool {
	q := &h.slot(g.Steward).inquiry
	if q.nonce == 0 || q.generation != g.Generation {
		*q = inquiry{generation: g.Generation, nonce: h.Rand.Uint64() | 1, began: h.now, askAt: h.now}
	}
	if q.over {
		return false
	}
	asked := slices.DeleteFunc(h.informants(), func(n unit.NodeID) bool { return n == leader })
	silent := slices.DeleteFunc(slices.Clone(asked), func(n unit.NodeID) bool { return slices.Contains(q.answered, n) })
	enough := h.knowsBar(g) || 2*len(silent) <= len(asked)
	listening := len(asked) == 0 && ranBefore && !h.hasBars() && h.now.Sub(q.began) < waitForStrangers
	if listening || !h.hasPeersPlan() {
		h.Env.Send(leader, &wire.Ping{Plan: h.plan.Rank()})
	} else if len(silent) == 0 || enough && h.now.Sub(q.began) >= waitForWitnesses {
		q.over = true
		h.learnBar(g, wire.Bar{Term: max(q.least, leastBar.Term)})
		return false
	}
	if q.silent = silent; h.now < q.askAt {
		return true
	}
	q.askAt = h.now.Add(askEvery / 2)
	if !enough && h.now.Sub(q.began) >= waitForWitnesses {
		silent = slices.Concat(silent, q.search(h.otherActive(), append(asked, leader)))
	}
	for _, node := range silent {
		route := wire.Route{Steward: g.Steward, Generation: g.Generation, From: anyReplicaOn(h.Self), To: anyReplicaOn(node)}
		h.Env.Send(node, &wire.RaftCanvass{Route: route, Nonce: q.nonce})
	}
	return true
}

// search returns the next few of the other nodes, since the sample may miss all that know the bar. The oldest are the likeliest, and come first.
func (q *inquiry) search(nodes, but []unit.NodeID) (next []unit.NodeID) {
	nodes = slices.DeleteFunc(nodes, func(n unit.NodeID) bool { return slices.Contains(but, n) })
	for range min(len(nodes), mostInformants) {
		next = append(next, nodes[q.searched%len(nodes)])
		q.searched++
	}
	return next
}

// Inquiring returns a steward whose leader this node does not heed yet, and the nodes that have not answered about it, if there are any.
func (h *Host) Inquiring() (unit.StewardID, []unit.NodeID) {
	for _, s := range slices.Backward(h.slots) { // The Arbiter's may hold nothing up.
		if q := &s.inquiry; !q.over && len(q.silent) > 0 && q.generation == h.plan.Stewards[s.steward].Generation {
			return s.steward, q.silent
		}
	}
	return 0, nil
}

// hearBar takes an answer to the inquiry.
func (s *slot) hearBar(m *wire.RaftTestimony) {
	q, node := &s.inquiry, m.Route.From.Node()
	if q.nonce == 0 || m.Nonce != q.nonce {
		return
	}
	if !slices.Contains(q.answered, node) {
		q.answered = append(q.answered, node)
	}
	if m.BarUnsure && !q.over { // If this node took it now, it would pass for one that is known.
		q.least = max(q.least, m.Bar.Term)
		return
	}
	if m.Bar.Term != 0 {
		s.host.learnBar(wire.Group{Steward: s.steward, Generation: s.generation}, m.Bar)
	}
}
