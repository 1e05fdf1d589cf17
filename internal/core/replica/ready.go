package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const (
	compactAfter  = 1 << 20 // bytes of entries, or compactFactor times the last snapshot if that is more
	compactFactor = 4
	keptEntries   = 256 // stay in memory after compaction, for followers that are a little behind
)

// saving tracks what has yet to reach the disk, and what waits for it.
type saving struct {
	dirty       bool
	unwritten   uint64 // the entries after this index are not in any frame
	restate     bool   // the next frame must hold a snapshot
	grown, size int    // bytes since the last snapshot, and of it

	termSaved   frameCount // holds the current term and vote
	rosterSaved frameCount // holds the commit index of the current roster
	held        []heldMessage
}

// heldMessage waits for a frame to be saved. It is for a peer, or else for the library.
type heldMessage struct {
	frame frameCount
	out   wire.RaftMessage
	local *pb.Message
}

// change notes that there is something to write, and returns the frame that will hold it.
func (g *Group) change() frameCount {
	g.dirty = !g.blank() // a blank replica promises nothing, and its id ends with the process
	return g.allSaved()
}

// allSaved is the frame that holds the replica's present state.
func (g *Group) allSaved() frameCount {
	if g.dirty {
		return g.slot.written + 1
	}
	return g.slot.written
}

// absorb takes all of the library's output.
func (g *Group) absorb() {
	for !g.dropped() && g.raft.HasReady() {
		rd := g.raft.Ready()
		g.takeState(&rd)
		if rd.Snapshot != nil && !g.install(toWireSnapshot(rd.Snapshot)) {
			return
		}
		if len(rd.Entries) > 0 {
			g.takeEntries(rd.Entries)
		}
		for _, e := range rd.CommittedEntries {
			if g.apply(e); g.dropped() {
				return
			}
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
		was := g.hard
		g.hard = hardState{Term: unit.Term(hs.GetTerm()), Vote: wire.ReplicaID(hs.GetVote()), Commit: hs.GetCommit()}
		// A commit index alone is not worth a sync. It goes with the next frame.
		if g.hard.Term != was.Term || g.hard.Vote != was.Vote {
			g.termSaved = g.change()
			g.termChanged()
		}
	}
	if g.office != nil && (g.role != raft.StateLeader || g.office.term != g.hard.Term) {
		g.follow()
	}
	if g.office == nil && g.role == raft.StateLeader {
		g.takeOffice()
	}
}

func (g *Group) takeEntries(entries []*pb.Entry) {
	g.log.append(entries)
	first := entries[0].GetIndex()
	g.arrivals = append(slices.DeleteFunc(g.arrivals, func(a arrival) bool { return a.first >= first }), arrival{first, g.host.nodeTime()})
	g.unwritten = min(g.unwritten, entries[0].GetIndex()-1)
	for _, e := range entries {
		g.grown += len(e.GetData()) + entryOverhead
	}
	g.change()
}

// install replaces the log and the machine by the leader's snapshot.
func (g *Group) install(s *wire.RaftSnapshot) bool {
	g.log.reset(s.Last)
	g.arrivals = nil
	if !g.restore(s) {
		return false
	}
	g.restate = true
	g.rosterSaved = g.change()
	return true
}

func (g *Group) restore(s *wire.RaftSnapshot) bool {
	g.applied, g.roster, g.size = s.Last.Index, s.Roster, len(s.State)
	if g.blank() {
		g.machine = g.host.NewMachine(g)
		g.host.relist()
	}
	if s.Last.Index == foundingIndex {
		return true
	}
	err := g.machine.Restore(s.State)
	if err != nil {
		g.slot.discard("its snapshot is unreadable: "+err.Error(), settledIn(s))
	}
	return err == nil
}

func (g *Group) snapshot() *wire.RaftSnapshot {
	last, _ := g.log.id(g.applied)
	return &wire.RaftSnapshot{Last: last, Roster: g.roster, State: g.machine.Snapshot()}
}

func (g *Group) apply(e *pb.Entry) {
	g.applied = e.GetIndex()
	for len(g.arrivals) > 1 && g.arrivals[1].first <= g.applied {
		g.arrivals = g.arrivals[1:]
	}
	o := g.office
	switch {
	case e.GetType() == pb.EntryConfChange:
		if next, change := changed(g.roster, e); change != nil {
			g.roster, g.rosterSaved = next, g.change()
			if o != nil {
				g.rosterChanged(change)
			}
			g.raft.ApplyConfChange(change)
		}
	case len(e.GetData()) > 0:
		if o != nil && o.announced {
			o.unapplied--
		}
		if err := g.machine.Apply(e.GetData()[1:]); err != nil {
			g.slot.discard("an entry is unreadable: "+err.Error(), g.settled())
		}
	case o != nil && !o.announced && unit.Term(e.GetTerm()) == o.term:
		o.announced = true
		g.host.Env.Note("leading", "steward", g.ID(), "term", o.term)
		g.machine.Lead(o.term)
	}
}

// dispatch passes on one of the library's messages once what it rests on is saved.
func (g *Group) dispatch(m *pb.Message) {
	switch m.GetTo() {
	case raft.LocalApplyThread:
		for _, done := range m.GetResponses() {
			_ = g.raft.Step(done)
		}
	case raft.LocalAppendThread:
		for _, answer := range m.GetResponses() {
			switch frame := g.allSaved(); {
			case answer.GetTo() != uint64(g.id):
				g.sendRaft(frame, answer)
			case frame <= g.slot.saved && len(g.held) == 0:
				_ = g.raft.Step(answer)
			default:
				g.held = append(g.held, heldMessage{frame: frame, local: answer})
			}
		}
	default:
		g.sendRaft(g.termSaved, m) // so a leader's entries travel while it syncs them
	}
}

func (g *Group) sendRaft(frame frameCount, m *pb.Message) {
	to, ballot := wire.ReplicaID(m.GetTo()), uint64(0)
	switch m.GetType() {
	case pb.MsgVote:
		// Were it to wait for a slow disk, all the others would stand meanwhile. If the term is
		// lost in a crash, the ballot keeps the next run from counting this one's votes.
		frame, ballot = 0, g.ballot
	case pb.MsgVoteResp:
		if g.answering != nil {
			ballot = g.answering.Ballot
		}
	case pb.MsgHeartbeatResp:
		if g.answering.Quiet || frame > g.slot.saved {
			return
		}
	case pb.MsgApp:
		if len(m.GetEntries()) == 0 && !g.office.wantsProbe(to) {
			return // it only announces a commit, which the next append or heartbeat does too
		}
	}
	w := toWire(m)
	w.Route, w.Roster, w.Ballot = g.route(to), g.roster.Index, ballot
	w.Fitness, w.Calm = uint8(g.slot.fitness()), g.calm
	// Nothing counts as committed until the leader has saved it too, which it has if it is applied.
	// So a survey that the leader answers shows every entry that a forgotten ack has helped to commit.
	w.Commit = min(w.Commit, g.applied)
	if m.GetType() == pb.MsgHeartbeat && !g.completeHeartbeat(w) {
		return
	}
	if g.office != nil {
		if p := g.office.peer(to); p != nil && g.keep(p, w) {
			return
		}
	}
	g.sendAfter(frame, w)
}

func (g *Group) sendAfter(frame frameCount, m wire.RaftMessage) {
	switch {
	case frame <= g.slot.saved:
		g.host.Env.Send(m.Routing().To.Node(), m)
	case len(g.held) < maxHeld:
		g.held = append(g.held, heldMessage{frame: frame, out: m})
	}
}

// release lets go of the messages whose frames are saved.
func (g *Group) release() {
	if g.awaitingDisk && g.termSaved <= g.slot.saved {
		g.termWasSaved()
	}
	waiting := g.held[:0]
	for _, m := range g.held {
		switch {
		case m.frame > g.slot.saved:
			waiting = append(waiting, m)
		case m.out != nil:
			g.host.Env.Send(m.out.Routing().To.Node(), m.out)
		default:
			_ = g.raft.Step(m.local)
			g.stirred = true
		}
	}
	clear(g.held[len(waiting):])
	g.held = waiting
}

// write puts everything that has changed into one frame.
func (g *Group) write() {
	if !g.dirty {
		return
	}
	r := record{Generation: g.generation, ID: g.id, Hard: g.hard, After: g.unwritten}
	if g.restate || g.grown > max(compactAfter, compactFactor*g.size) {
		r.Snapshot, r.After = g.snapshot(), g.applied
		g.restate, g.grown, g.size = false, 0, len(r.Snapshot.State)
		g.log.forget(g.applied - min(g.applied, keptEntries))
	}
	r.Entries = toWireEntries(g.log.after(r.After))
	g.slot.write(&r)
	g.dirty, g.unwritten = false, g.log.last().Index
}
