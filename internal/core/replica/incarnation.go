package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/wire"
)

// A replica that starts on an unproven disk may be a clone whose original still runs. Two processes
// under one id could each vote and acknowledge, so the later must silence the earlier. It draws a
// higher incarnation, and members ignore all lower ones of that id.
//
// The invariant is that nobody counts the word of an incarnation, once a later one has recovered,
// unless that one's vote floor covers it. It holds for these reasons:
//  1. Each member that answers a recovery probe has saved the prober's incarnation first, and every
//     majority includes such a member.
//  2. A leader or candidate of that time has either answered, or been deposed by the second round.
//  3. Every vote carries what its voter knows, so each later leader knows it before it has won.
//  4. Every snapshot and change of members carries it too, so it outlasts the members who were told.

const (
	// Each incarnation is above the last by a random step of half of one of these to all of it, so two clones draw different ones.
	// An intact replica takes the small one: it asks too few members to silence a twin, and so must not pass one unawares.
	// A founder on a bound disk takes the large one while it is empty, which leaves a twin from the same files out of reach of the small steps that follow.
	intactStep = 1 << 17
	usualStep  = 1 << 33
	boundStep  = 1 << 45

	// A replica that has been superseded waits this long before it takes its id back, so that two twins
	// which both run do not keep the other members busy.
	supersededPause = time.Second
)

func incarnationOf(known wire.Incarnations, id wire.ReplicaID) wire.Incarnation {
	for _, k := range known {
		if k.Replica == id {
			return k.Incarnation
		}
	}
	return 0
}

// spreadsIncarnations tells whether a message must carry all the incarnations that its sender knows.
func spreadsIncarnations(m *wire.Raft) bool {
	return pb.MessageType(m.Type) == pb.MsgVoteResp || m.Snapshot != nil ||
		slices.ContainsFunc(m.Entries, func(e wire.RaftEntry) bool { return e.Change })
}

func (g *Group) incarnation() wire.Incarnation {
	return incarnationOf(g.store.recovery.Incarnations, g.id)
}

// setIncarnation makes a new list, since messages may hold the old one. The least recent entry of a
// former member gives way when the list is full.
func (g *Group) setIncarnation(id wire.ReplicaID, to wire.Incarnation) {
	known := slices.DeleteFunc(slices.Clone(g.store.recovery.Incarnations), func(k wire.ReplicaIncarnation) bool { return k.Replica == id })
	former := slices.IndexFunc(known, func(k wire.ReplicaIncarnation) bool { return k.Replica != g.id && !isMember(g.roster, k.Replica) })
	if len(known) >= maxMembers && former >= 0 {
		known = slices.Delete(known, former, former+1)
	}
	known = append(known, wire.ReplicaIncarnation{Replica: id, Incarnation: to})
	g.store.recovery.Incarnations = known
	if g.empty() {
		g.founding.cofounders = known
	}
	g.store.recoveryChanged()
}

func (g *Group) incarnationStep() uint64 {
	switch {
	case g.intact():
		return intactStep
	case g.bound && g.empty() && g.incarnation() < maxCounter/2: // Twins that pass each other by turns must not use the numbers up.
		return boundStep
	}
	return usualStep
}

// reincarnate draws an incarnation above a given one, and begins the recovery probe that announces it.
func (g *Group) reincarnate(above wire.Incarnation) {
	step := g.incarnationStep()
	g.setIncarnation(g.id, above+wire.Incarnation(step/2+g.host.Rand.Uint64N(step/2)))
	g.probe = newProbe(g, 0)
}

// knowsLater reports whether a sender is not the latest incarnation of its id.
func (g *Group) knowsLater(from wire.ReplicaID, own wire.Incarnation) bool {
	return own < incarnationOf(g.store.recovery.Incarnations, from)
}

func (g *Group) tellSuperseded(id wire.ReplicaID) {
	g.store.sendAfter(g.store.rosterFrame, &wire.RaftSuperseded{Route: g.route(id), Latest: incarnationOf(g.store.recovery.Incarnations, id)})
}

// learnIncarnations takes those that a message shows.
func (g *Group) learnIncarnations(from wire.ReplicaID, own wire.Incarnation, known wire.Incarnations) {
	g.learnIncarnation(from, own)
	for _, k := range known {
		if k.Replica != g.id {
			g.learnIncarnation(k.Replica, k.Incarnation)
		}
	}
}

// learnIncarnation stops counting on what an earlier incarnation has said in a vote or a probe under way.
func (g *Group) learnIncarnation(id wire.ReplicaID, latest wire.Incarnation) {
	if latest <= incarnationOf(g.store.recovery.Incarnations, id) {
		return
	}
	g.setIncarnation(id, latest)
	g.election.discount(id)
	if g.probe != nil {
		g.probe.discount(id)
	}
}

// superseded handles word that another process has run this replica, or has at least tried to.
// This one then lacks whatever that one promised, just as if its disk had been put back.
func (g *Group) superseded(latest wire.Incarnation) {
	g.doubtDisk()
	g.noticeMove(latest)
	switch g.state {
	case Recovering:
		if g.probe.asked {
			g.reincarnate(latest)
		}
	case Following, Leading:
		g.yieldToTwin()
	case Blank, Discarded:
	}
}

func (g *Group) yieldToTwin() {
	g.recoverAgain()
	g.probe.postpone(supersededPause)
	g.host.Env.Note("another process has run this replica; it will recover again", "steward", g.ID())
}
