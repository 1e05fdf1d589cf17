package replica

import (
	"slices"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A copy of a folder that was closed cleanly is, as a rule, a planned move. But it may be an old backup, and
// so may the folders of all the other members. So a moved replica keeps its id and its data, and is on trial.
//
// The invariant is that no replica's recovery rests on a moved one. A moved one recovers only from a majority that has
// a leader without it, or on an operator's word. The folder that it left is on trial too, once it hears of the move.
// See journal/planned-moves.md.

// moveLeap is what a move adds to a replica's incarnation. No number of mere restarts comes near it.
const moveLeap = 1 << 48

func (g *Group) moved() bool { return g.store.recovery.Suspicion == movedHere }

// answerAsMoved lets a prober go on as if this replica had lost its data.
func (g *Group) answerAsMoved(m *wire.RaftProbe) {
	reply := &wire.RaftProbeReply{Route: g.route(m.Route.From), Incarnation: g.incarnation(), Nonce: m.Nonce, Settled: g.settled(), Moved: true}
	g.store.sendAfter(g.store.recoveryFrame, reply)
}

// vouchesForMove reports whether an answer can end a moved replica's trial. The second round of
// a probe deposes the leader, but follows a first that found one.
func (p *probe) vouchesForMove(m *wire.RaftProbeReply) bool { return m.Led || p.jump != 0 }

// noticeMove puts a replica on trial that has been moved away from this disk. Otherwise the old machines
// of a cluster that was moved one by one would, if they were all started again, form a second group.
func (g *Group) noticeMove(latest wire.Incarnation) {
	if r := &g.store.recovery; latest-g.incarnation() >= moveLeap/2 && r.Suspicion == unsuspected {
		r.Suspicion = movedHere
		g.store.recoveryChanged()
	}
}

// rollCall asks the other voters of a stopping node's group whether they could do without it. If one is still on
// trial, it needs this node's answer first.
type rollCall struct {
	nonce   uint64
	present []wire.ReplicaID
	askAt   unit.Mono
}

// Leave begins a clean stop. The node goes on as a member until Spared.
func (h *Host) Leave() { h.leaving = true }

// Spared reports whether each group that can have a majority without this node has shown that it does, since Leave.
// A node that then comes back on another machine needs no operator, however soon the next one stops.
func (h *Host) Spared() bool {
	return !slices.ContainsFunc(h.groups, func(g *Group) bool { return !g.spared() })
}

func (g *Group) spared() bool {
	voters, present := g.roster.Voters, 0
	if !slices.Contains(voters, g.id) || majority(len(voters)) == len(voters) {
		return true
	}
	for _, id := range g.rollCall.present {
		present += one(slices.Contains(voters, id))
	}
	return g.state != Recovering && present >= majority(len(voters))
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
		r.nonce = h.Rand.Uint64() | 1
	}
	for _, id := range without(g.roster.Voters, g.id) {
		if !slices.Contains(r.present, id) {
			h.Env.Send(id.Node(), &wire.RaftProbe{Route: g.route(id), Incarnation: g.incarnation(), Nonce: r.nonce, Roster: g.roster.Index})
		}
	}
	r.askAt = h.now.Add(askEvery / 4)
	return r.askAt
}

func (r *rollCall) hear(m *wire.RaftProbeReply) {
	if m.Nonce == r.nonce && m.Recovered && !slices.Contains(r.present, m.Route.From) {
		r.present = append(r.present, m.Route.From)
	}
}

// OnTrial lists the stewards whose replicas were moved here, and have yet to recover.
func (h *Host) OnTrial() (ids []unit.StewardID) {
	for _, g := range h.groups {
		if g.moved() {
			ids = append(ids, g.ID())
		}
	}
	return ids
}

// Indispensable lists the stewards that have no majority without this node, and so none to vouch for its folder after a move.
func (h *Host) Indispensable() (ids []unit.StewardID) {
	for _, g := range h.groups {
		if voters := g.roster.Voters; slices.Contains(voters, g.id) && majority(len(voters)) == len(voters) {
			ids = append(ids, g.ID())
		}
	}
	return ids
}
