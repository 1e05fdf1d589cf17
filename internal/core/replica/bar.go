package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A steward's only voter may be a clone whose original still leads, and there is no other member to silence that one.
// So the nodes that it canvasses do. Each promises to heed no leader below a new term, as it says what it has heeded so far.
//
// The invariant is that once such a voter has recovered, its log holds every promise that an edge has taken or will take from an
// earlier leader. A leader that meets a bar recovers in its turn.

// barStep puts a bar out of reach of the original, which gains a term at each restart that its boot mark proves.
const barStep = 1000

// barAbove is the term that a probe asks for, given the highest that it knows of. It is zero if it needs none.
func (g *Group) barAbove(term unit.Term) unit.Term {
	if g.state != Recovering || len(g.roster.Voters) > 1 || !g.votes() || g.aside() || len(g.host.plan.Unretired()) == 1 {
		return 0
	}
	return (term/barStep + 2) * barStep
}

// outbid reports whether a node has promised the probe's term, or a later one, to another process.
func (p *probe) outbid(theirs wire.Bar) bool {
	return p.bar != 0 && theirs.Term >= p.bar && theirs != wire.Bar{Term: p.bar, For: p.g.incarnation()}
}

// canvassAgain repeats the canvass once all have the bar. A node that was wiped after its answer may have asked some that lacked it.
func (p *probe) canvassAgain() {
	if p.bar != 0 && !p.barred && len(p.canvass) > 0 && p.tally().allAnswered && len(p.uncanvassed()) == 0 {
		p.barred, p.canvass, p.nonce, p.askAt = true, canvass{}, p.g.host.Rand.Uint64(), p.g.host.now
	}
}

// foundedByLoneMachine reports whether a steward's only founder is a steward machine, whose clone and original may each lead the Arbiter.
func (h *Host) foundedByLoneMachine(id unit.StewardID) bool {
	st := &h.plan.Stewards[id]
	return st.Generation == 0 && len(st.Founders) == 1 && h.node(st.Founders[0]).StewardMachine
}

// barNew gives a bar to each group that an older plan lacked, since this disk has been there for all of its canvasses.
//
// Such a machine's steward gets the Arbiter's, and begins in the term of the Arbiter that gave it leave.
// So a barred original founds none that is heeded, and no canvass need wait for a dark node.
func (h *Host) barNew(old *plan.Plan) {
	for id := range unit.StewardID(len(h.plan.Stewards)) {
		g, arbiter := h.present(id), h.hosting.of(h.present(plan.Arbiter))
		switch added := int(id) >= len(old.Stewards); {
		case added && h.foundedByLoneMachine(id):
			h.hosting.set(Acquaintance{Group: g, Missed: arbiter.Missed})
			h.bar(g, arbiter.Bar)
		case (added || h.plan.Refounds(old, id)) && h.hasBars():
			h.bar(g, leastBar)
		}
	}
}

// barsTwinsOf reports whether every node had this Arbiter's bar before it heard of such a steward. If not, another copy of this machine may have
// founded that and been heeded. A bound replica does not wait for every node.
func (g *Group) barsTwinsOf(added unit.StewardID) bool {
	return !g.bound && added >= g.founding.unbarredBelow
}

// knownBar bars every leader that a finished canvass has. It is zero if there may have been one without this disk.
func (h *Host) knownBar(g wire.Group) wire.Bar {
	bar := h.hosting.of(g).Bar
	if bar == leastBar { // A leader with other voters is heeded unasked, but its term is past any bar from before they joined.
		bar.Term = max(bar.Term, h.witnessed(g).Entry.Term)
	}
	return bar
}

// bar remembers a bar if it is higher than the last.
func (h *Host) bar(g wire.Group, asked wire.Bar) {
	if known := h.hosting.of(g); asked.Term > known.Bar.Term {
		known.Bar = asked
		h.hosting.set(known)
		h.Env.Remember(barKey(g.Steward), codec.Marshal(&known))
	}
}

// Bars reports whether this node must ignore a leader, which it then tells so.
func (h *Host) Bars(leader unit.NodeID, g wire.Group, term unit.Term) bool {
	barred := term < h.hosting.of(g).Bar.Term
	if barred {
		h.tellBarred(leader, g)
	}
	return barred
}

func (h *Host) tellBarred(leader unit.NodeID, g wire.Group) {
	h.Env.Send(leader, &wire.Barred{Group: g, Term: h.hosting.of(g).Bar.Term})
}

// barsEntries keeps such a leader from growing into a group that needs no canvass.
func (h *Host) barsEntries(g wire.Group, m wire.RaftMessage) bool {
	raft, ok := m.(*wire.Raft)
	return ok && (pb.MessageType(raft.Type) == pb.MsgApp || pb.MessageType(raft.Type) == pb.MsgSnap) && raft.Term < h.hosting.of(g).Bar.Term
}

// Barred deposes a leader that a node no longer heeds. If it has other voters, the bar was for a disk from before they joined.
func (h *Host) Barred(by unit.NodeID, m *wire.Barred) {
	g := h.Group(m.Group.Steward)
	if g == nil || g.generation != m.Group.Generation || g.state != Leading || m.Term <= g.Term() || m.Term >= maxCounter {
		return
	}
	switch {
	case len(g.roster.Voters) == 1:
		g.reachTerm(m.Term)
		g.canvassAfresh()
	case h.plan.HasAuthority(by), g.mayBeBarred(m.Term):
		g.reachTerm(m.Term)
	}
}

// mayBeBarred reports whether a leader with other voters takes an edge's word for a bar. A false one must neither use up the terms nor keep it from serving.
func (g *Group) mayBeBarred(term unit.Term) bool {
	const mostBars = 1 << 20
	stayed := 0
	for _, id := range g.steward().Founders {
		founder := g.host.node(id)
		stayed += one(founder.StewardMachine && founder.State == plan.Active && founder.Returns == 0)
	}
	neverAlone := stayed >= 2
	return !neverAlone && term-g.Term() <= mostBars*barStep && g.since(g.leadership.began) >= minTenure
}

// outgrownBy reports whether a message shows that a twin has given the group other members, while this replica could still
// elect itself alone. It must not just take that term, which may lie above its bar.
func (g *Group) outgrownBy(m *wire.Raft) bool {
	if len(g.roster.Voters) != 1 || m.Term <= g.Term() || isMember(g.roster, m.Route.From) {
		return false
	}
	return g.votes() && len(g.pendingRosters()) == 0 && g.store.recovery.Floor.allows(m.Term, g.store.log.last())
}

// canvassAfresh is for an only voter that has met proof of a twin.
func (g *Group) canvassAfresh() {
	g.metTwin = true
	g.doubtDisk()
	g.yieldToTwin()
}

// overtakenIn reports whether such a voter is shown a commit that its twin has made, after which it can never lead.
// Its process is still needed while it may be the only one with the latest plan.
func (g *Group) overtakenIn(m *wire.RaftTestimony) bool {
	lacks := func(c wire.Commit) bool {
		genuine, _ := g.machine.Recognises(c)
		return genuine && compareLogs(c.Entry, g.store.log.last()) > 0
	}
	return g.metTwin && g.probe.bar != 0 && !g.host.plan.Rank().After(m.Plan) && slices.ContainsFunc(m.Witnessed, lacks)
}

// Overtaken reports whether another copy of this machine has taken a steward over, of which this was the only voter.
func (h *Host) Overtaken() bool { return h.overtaken }
