package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/invariant"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file drives the Raft library. Its output is taken after every step, so that the group's
// fields are always current.

func (g *Group) step(m *pb.Message) {
	g.stepLater(m)
	g.absorb()
}

// stepLater feeds the library, and leaves its output for the next absorb.
func (g *Group) stepLater(m *pb.Message) {
	_ = g.raft.Step(m) // It refuses only answers from replicas that are no longer members.
	g.stirred = true
}

func (g *Group) stepPeer(m *wire.Raft) {
	g.answering = m
	g.step(fromWire(m))
	g.answering = nil
}

// stepTimer tells the library that one of its timers has fired.
func (g *Group) stepTimer(timer pb.MessageType) {
	g.step(&pb.Message{Type: timer.Enum(), From: new(raft.LocalAppendThread)})
}

// reachTerm moves on to a later term, with no leader and no vote cast.
func (g *Group) reachTerm(t unit.Term) {
	if t > g.Term() {
		g.step(&pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: new(uint64(t))})
	}
}

// commitTo raises a follower's commit index. The library takes that only from a leader, so one is made up and forgotten again.
func (g *Group) commitTo(index uint64) {
	g.stepLater(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(raft.LocalApplyThread), Term: new(uint64(g.Term())), Commit: new(index)})
	g.step(&pb.Message{Type: pb.MsgForgetLeader.Enum()})
}

// release goes on with whatever has waited for frames that are now saved.
func (g *Group) release() {
	if g.election.awaitingDisk && g.store.saved(g.store.termFrame) {
		g.election.termSaved()
	}
	if p := g.probe; p != nil && p.askAt == unit.Never && g.store.saved(p.claimFrame) {
		p.askAt = g.host.now
	}
	g.store.release(g.stepLater)
}

// absorb takes all of the library's output.
func (g *Group) absorb() {
	for g.state != Discarded && g.raft.HasReady() {
		rd := g.raft.Ready()
		g.takeState(&rd)
		if rd.Snapshot != nil {
			g.install(toWireSnapshot(rd.Snapshot))
		}
		if len(rd.Entries) > 0 {
			g.store.append(rd.Entries, g.applied)
			g.arrivals.add(rd.Entries[0].GetIndex(), g.host.nodeTime())
		}
		for _, e := range rd.CommittedEntries {
			g.apply(e)
		}
		for _, m := range rd.Messages {
			g.dispatch(m)
		}
	}
	g.stirred = false
}

func (g *Group) takeState(rd *raft.Ready) {
	if rd.SoftState != nil {
		g.role, g.leader = rd.RaftState, wire.ReplicaID(rd.Lead)
	}
	if hs := rd.HardState; hs != nil {
		if g.store.setHard(HardState{Term: unit.Term(hs.GetTerm()), Vote: wire.ReplicaID(hs.GetVote()), Commit: hs.GetCommit()}) {
			g.election.termChanged()
		}
	}
	if g.state == Leading && (g.role != raft.StateLeader || g.leadership.term != g.Term()) {
		g.follow()
	}
	if g.state != Leading && g.role == raft.StateLeader {
		g.enter(Leading)
		g.host.noteStrain()
		g.leadership, g.probe = newLeadership(g), nil
	}
}

// follow ends the replica's leadership, if it leads.
func (g *Group) follow() {
	if g.state != Leading {
		return
	}
	announced := g.leadership.announced
	g.enter(Following)
	g.leadership = nil
	g.election.heardLeader(false)
	if announced {
		g.machine.Follow()
	}
}

// install replaces the log and the machine by the leader's snapshot.
func (g *Group) install(s *wire.RaftSnapshot) {
	g.store.install(s)
	if g.state == Blank {
		g.enter(Following) // A new id has nothing to have forgotten.
		g.vouchedFor = true
	}
	g.arrivals = nil
	g.restore(s)
}

func (g *Group) restore(s *wire.RaftSnapshot) {
	g.applied, g.roster = s.Last.Index, s.Roster
	if g.machine == nil {
		g.machine = g.host.NewMachine(g)
		g.host.relist()
	}
	if s.Last.Index != foundingIndex || len(s.State) > 0 {
		mustUnderstand(g.machine.Restore(s.State))
	}
}

// mustUnderstand stops the process if the machine cannot read what is committed, as when a later
// version wrote it. Skipping it would let replicas differ, and discarding the replica on every
// such node could lose the ledger.
func mustUnderstand(err error) {
	if err != nil {
		invariant.Check(false, "a replica understands all that its steward has committed (does this node run an older version?): "+err.Error())
	}
}

func (g *Group) snapshot() *wire.RaftSnapshot {
	last, _ := g.store.log.id(g.applied)
	return &wire.RaftSnapshot{Last: last, Roster: g.roster, State: g.machine.Snapshot()}
}

func (g *Group) apply(e *pb.Entry) {
	invariant.Check(e.GetIndex() == g.applied+1, "a replica applies every entry, in order")
	g.applied = e.GetIndex()
	g.arrivals.dropBefore(g.applied)
	switch {
	case e.GetType() == pb.EntryConfChange:
		if next, change := changed(g.roster, e); change != nil {
			g.roster, g.store.rosterFrame = next, g.store.change()
			if g.state == Leading {
				g.leadership.rosterChanged(change)
			}
			g.raft.ApplyConfChange(change)
		}
	case len(e.GetData()) > 0:
		if g.state == Leading && g.leadership.announced {
			g.leadership.unapplied--
		}
		mustUnderstand(g.machine.Apply(e.GetData()[1:]))
	case g.state == Leading && unit.Term(e.GetTerm()) == g.leadership.term:
		g.leadership.announce()
	}
}

// dispatch passes on one of the library's messages once what it rests on is saved.
func (g *Group) dispatch(m *pb.Message) {
	switch m.GetTo() {
	case raft.LocalApplyThread:
		for _, done := range m.GetResponses() {
			g.stepLater(done)
		}
	case raft.LocalAppendThread:
		for _, answer := range m.GetResponses() {
			if answer.GetTo() == uint64(g.id) {
				g.store.stepAfter(answer, g.stepLater)
			} else {
				g.send(g.store.latestFrame(), answer)
			}
		}
	default:
		g.send(g.store.termFrame, m) // A leader's entries thus travel while it syncs them.
	}
}

// send sends one of the library's messages to a peer once a frame is saved.
func (g *Group) send(frame frameCount, m *pb.Message) {
	w := toWire(m)
	w.Route, w.Roster, w.Incarnation = g.route(wire.ReplicaID(m.GetTo())), g.roster.Index, g.incarnation()
	w.Fitness, w.Sync, w.Calm, w.Strained = uint8(g.fitness()), g.slot.admittedSync(), g.election.calm, g.host.strained()
	// Nothing counts as committed until the leader has saved it too, which it has if it is applied.
	// So the leader's reply to a probe shows every entry that a forgotten ack has helped to commit.
	w.Commit = min(w.Commit, g.applied)
	if spreadsIncarnations(w) {
		w.Known = g.store.recovery.Incarnations
	}
	switch m.GetType() {
	case pb.MsgVote:
		// Were the request to wait for a slow disk, all the others would campaign meanwhile. If the term
		// is lost in a crash, the nonce keeps the next process from counting this one's votes.
		frame, w.VoteNonce = 0, g.election.voteNonce
	case pb.MsgVoteResp:
		if g.answering != nil {
			w.VoteNonce = g.answering.VoteNonce
		}
	case pb.MsgHeartbeatResp:
		if g.answering.Quiet || !g.store.saved(frame) {
			return
		}
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap, pb.MsgTimeoutNow:
		if g.state == Leading {
			g.leadership.send(frame, w)
			return
		}
		if m.GetType() == pb.MsgHeartbeat || m.GetType() == pb.MsgApp && len(w.Entries) == 0 {
			return
		}
	}
	g.store.sendAfter(frame, w)
}

// arrivals says when the entries that are not yet applied were put in the log, oldest first.
type arrivals []arrival

// arrival is the time for the entries from an index on, up to the next arrival.
type arrival struct {
	first uint64
	at    unit.Mono
}

func (a *arrivals) add(first uint64, at unit.Mono) {
	*a = append(slices.DeleteFunc(*a, func(old arrival) bool { return old.first >= first }), arrival{first, at})
}

func (a *arrivals) dropBefore(index uint64) {
	for len(*a) > 1 && (*a)[1].first <= index {
		*a = (*a)[1:]
	}
}
