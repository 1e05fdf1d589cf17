package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/invariant"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const (
	compactAfter  = 1 << 20  // A log is compacted after so many bytes of entries,
	compactFactor = 4        // or after this many times its last snapshot if that is more.
	keptEntries   = 256      // So many stay in memory after that, for followers that are a little behind,
	keptBytes     = 32 << 20 // unless they are larger than this, as whole plans are.
	maxHeld       = 4096     // So many messages may wait for the disk.
)

// store is all that a replica must remember, and the messages that wait until it is saved.
//
// Its invariants are these:
//  1. The term and the commit index never go back, and a vote is never changed within its term.
//  2. A committed entry is never replaced.
//  3. A message leaves only once the frame that it rests on is saved.
type store struct {
	slot       *slot
	generation unit.Generation
	id         wire.ReplicaID

	hard     HardState
	log      entryLog
	recovery RecoveryState

	blank         bool   // The replica has no data. It promises nothing, and its id ends with the process.
	dirty         bool   // Something is not in any frame.
	unwritten     uint64 // The entries after this index are not in any frame.
	needsSnapshot bool   // The next frame must hold a snapshot.
	needsRecovery bool   // The next frame must hold the RecoveryState.
	grown, size   int    // These are the bytes since the last snapshot, and of it.

	termFrame     frameCount // This frame holds the current term and vote.
	rosterFrame   frameCount // This frame holds the commit index of the current roster.
	recoveryFrame frameCount // This frame holds the current RecoveryState.
	floorFrame    frameCount // This frame holds the outcome of the recovery probe.
	installFrame  frameCount // This frame holds the last snapshot that a leader sent.
	held          []heldMessage
}

// heldMessage waits for a frame to be saved. It is for a peer, or else for the library.
type heldMessage struct {
	frame frameCount
	out   wire.RaftMessage
	local *pb.Message
}

func newStore(s *slot, d *durable) store {
	st := store{
		slot: s, generation: d.generation, id: d.id, hard: d.hard, log: d.log, recovery: d.recovery,
		blank: d.log.base.Index == 0, unwritten: d.log.last().Index, size: len(d.snapshot.State),
		termFrame: s.written, rosterFrame: s.written,
	}
	st.count(d.log.entries)
	return st
}

func (s *store) count(entries []*pb.Entry) {
	for _, e := range entries {
		s.grown += len(e.GetData()) + entryOverhead
	}
}

// change notes that there is something to write, and returns the frame that will hold it.
func (s *store) change() frameCount {
	s.dirty = !s.blank
	return s.latestFrame()
}

// latestFrame is the frame that holds the replica's present state.
func (s *store) latestFrame() frameCount {
	if s.dirty {
		return s.slot.written + 1
	}
	return s.slot.written
}

func (s *store) saved(frame frameCount) bool { return frame <= s.slot.saved }

// setHard reports whether the term or the vote has changed.
func (s *store) setHard(next HardState) bool {
	was := s.hard
	invariant.Check(next.Term >= was.Term && next.Commit >= was.Commit, "a replica's term and commit index never go back")
	invariant.Check(next.Term > was.Term || was.Vote == 0 || next.Vote == was.Vote, "a replica votes once in a term")
	s.hard = next
	if next.Term == was.Term && next.Vote == was.Vote {
		return false // A commit index alone is not worth a sync. It goes with the next frame.
	}
	s.termFrame = s.change()
	return true
}

// append replaces everything from the first of the entries on.
func (s *store) append(entries []*pb.Entry, applied uint64) {
	first := entries[0].GetIndex()
	invariant.Check(first > applied, "a committed entry is never replaced")
	s.log.append(entries)
	s.unwritten = min(s.unwritten, first-1)
	s.count(entries)
	s.change()
}

// install replaces the log by a leader's snapshot.
func (s *store) install(snapshot *wire.RaftSnapshot) {
	s.log.reset(snapshot.Last)
	wasBlank := s.blank
	s.blank, s.needsSnapshot, s.size = false, true, len(snapshot.State)
	s.rosterFrame = s.change()
	s.installFrame = s.rosterFrame
	if wasBlank {
		s.recoveryFrame, s.floorFrame = s.rosterFrame, s.rosterFrame
	}
}

func (s *store) recoveryChanged() {
	s.needsRecovery, s.recoveryFrame = true, s.change()
}

// hearOf notes that an entry is committed. If the log lacks it, that must outlast the process, since
// whoever said so may be the only one who knows, and may not be heard again.
func (s *store) hearOf(committed wire.EntryID) {
	r := &s.recovery
	if compareLogs(committed, r.HeardOf) <= 0 {
		return
	}
	r.HeardOf = committed
	if compareLogs(s.log.last(), committed) < 0 {
		if compareLogs(r.Floor.Log, committed) < 0 {
			r.Floor.Log = committed
		}
		s.recoveryChanged()
	}
}

// write puts everything that has changed into one frame.
func (s *store) write(applied uint64, snapshot func() *wire.RaftSnapshot) {
	f := Record{Generation: s.generation, ID: s.id, Hard: s.hard, After: s.unwritten}
	if s.needsSnapshot || s.grown > max(compactAfter, compactFactor*s.size) {
		f.Snapshot, f.After = snapshot(), applied
		s.needsSnapshot, s.needsRecovery, s.grown, s.size = false, true, 0, len(f.Snapshot.State)
		s.log.forget(s.log.keeping(applied, keptEntries, keptBytes))
	}
	if s.needsRecovery {
		f.Recovery = new(s.recovery)
	}
	f.Entries = toWireEntries(s.log.after(f.After))
	s.slot.write(&f)
	s.dirty, s.needsRecovery, s.unwritten = false, false, s.log.last().Index
}

func (s *store) backlogged() bool { return len(s.held) >= maxHeld }

// sendAfter sends a message once a frame is saved. It drops the message if too many are waiting.
func (s *store) sendAfter(frame frameCount, m wire.RaftMessage) {
	switch {
	case s.saved(frame):
		s.slot.host.Env.Send(m.Routing().To.Node(), m)
	case !s.backlogged():
		s.held = append(s.held, heldMessage{frame: frame, out: m})
	}
}

// stepAfter keeps a message from the library to itself until the present state is saved.
func (s *store) stepAfter(m *pb.Message, step func(*pb.Message)) {
	if frame := s.latestFrame(); s.saved(frame) && len(s.held) == 0 {
		step(m)
	} else {
		s.held = append(s.held, heldMessage{frame: frame, local: m})
	}
}

// release lets go of the messages whose frames are saved.
func (s *store) release(step func(*pb.Message)) {
	waiting := s.held[:0]
	for _, m := range s.held {
		switch {
		case !s.saved(m.frame):
			waiting = append(waiting, m)
		case m.out != nil:
			if w, ok := m.out.(*wire.Raft); ok {
				w.Sync = s.slot.admittedSync() // It must count the sync that it has waited for.
			}
			s.sendAfter(m.frame, m.out)
		default:
			step(m.local)
		}
	}
	clear(s.held[len(waiting):])
	s.held = waiting
}
