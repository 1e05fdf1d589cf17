package replica

import (
	"slices"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// rollCall asks the other voters of a stopping node's group whether they could do without it. If one was moved
// just before, the group needs this node until it has replaced that one.
type rollCall struct {
	nonce   uint64
	answers map[wire.ReplicaID]uint64 // Each member that has recovered has applied the roster with this index.
	askAt   unit.Mono
	moved   bool // Some member has answered that it is set aside.
}

// Leave begins a clean stop. The node goes on as a member until Spared.
func (h *Host) Leave() {
	h.leaving = true
	for _, s := range h.slots {
		if !s.holdsData() {
			s.group = nil // It withdraws an offer to join.
		}
	}
}

// Spared reports whether each group that could do without this node has shown that it can, since Leave.
// A node that then comes back on another machine needs no operator, however soon the next one stops.
func (h *Host) Spared() bool {
	return !slices.ContainsFunc(h.groups, func(g *Group) bool { return !g.spared() })
}

func (g *Group) spared() bool {
	return g.host.size <= 2 && len(g.roster.Voters) <= 2 || !g.indispensable()
}

// indispensable reports whether too few have answered the roll call, in some roster in which this replica votes or is about to.
func (g *Group) indispensable() bool {
	return slices.ContainsFunc(append(g.pendingRosters(), g.roster), func(r wire.Roster) bool {
		others, present := without(r.Voters, g.id), 0
		for _, id := range others {
			present += one(g.present(id))
		}
		return isMember(r, g.id) && present < majority(len(others)+1)
	})
}

// callRoll asks the voters that have not answered, and returns when to ask again.
func (g *Group) callRoll() unit.Mono {
	r, h := &g.rollCall, g.host
	if !h.leaving || g.state != Following && g.state != Leading || g.spared() {
		return unit.Never
	}
	if h.now < r.askAt {
		return r.askAt
	}
	if r.nonce == 0 {
		r.nonce, r.answers = h.Rand.Uint64()|1, map[wire.ReplicaID]uint64{}
	}
	for _, id := range without(g.roster.Voters, g.id) {
		if !g.present(id) {
			h.Env.Send(id.Node(), &wire.RaftProbe{Route: g.route(id), Incarnation: g.incarnation(), Nonce: r.nonce, Roster: g.roster.Index})
		}
	}
	r.askAt = h.now.Add(askEvery / 4)
	return r.askAt
}

// Replacing reports whether a group that cannot yet spare this node is about to, because a member that was moved is rejoining.
func (h *Host) Replacing() bool {
	return slices.ContainsFunc(h.groups, func(g *Group) bool { return !g.spared() && (g.rollCall.moved || len(g.roster.Learners) > 0) })
}

func (r *rollCall) hear(m *wire.RaftProbeReply) {
	r.moved = r.moved || m.Aside && m.Nonce == r.nonce
	if r.nonce != 0 && m.Nonce == r.nonce && m.Recovered {
		r.answers[m.Route.From] = max(r.answers[m.Route.From], m.Settled.Roster.Index)
	}
}

// shirks reports whether a probe may be a roll call, and this replica's vote is not to be counted on.
// It answers all the same, since a follower may need its log to lower a vote floor.
func (g *Group) shirks(m *wire.RaftProbe) bool {
	return !m.Recovering && g.slot.fitness() == Unfit
}

// present reports whether a member has answered, and knows the same roster. Otherwise it would go by another majority.
func (g *Group) present(id wire.ReplicaID) bool { return g.rollCall.answers[id] == g.roster.Index }

// Indispensable lists the stewards that have not shown a majority without this node, since Leave.
// If its folder is moved or replaced, they may need an operator.
func (h *Host) Indispensable() (ids []unit.StewardID) {
	for _, g := range h.groups {
		if g.indispensable() {
			ids = append(ids, g.ID())
		}
	}
	return ids
}
