package replica

import (
	"io"
	"log"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/codec"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// silent drops the library's chatter, and still panics when one of its invariants breaks.
type silent struct{ raft.Logger }

func newSilent() silent { return silent{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}} }

func (silent) Infof(string, ...any) {}

func toWire(m *pb.Message) *wire.Raft {
	w := &wire.Raft{
		Type:    uint8(m.GetType()),
		Term:    unit.Term(m.GetTerm()),
		Entry:   wire.EntryID{Term: unit.Term(m.GetLogTerm()), Index: m.GetIndex()},
		Commit:  m.GetCommit(),
		Reject:  m.GetReject(),
		Hint:    m.GetRejectHint(),
		Entries: toWireEntries(m.GetEntries()),
	}
	if s := m.GetSnapshot(); s != nil {
		w.Snapshot = toWireSnapshot(s)
	}
	return w
}

func fromWire(w *wire.Raft) *pb.Message {
	m := &pb.Message{
		Type:       pb.MessageType(w.Type).Enum(),
		From:       new(uint64(w.Route.From)),
		To:         new(uint64(w.Route.To)),
		Term:       new(uint64(w.Term)),
		LogTerm:    new(uint64(w.Entry.Term)),
		Index:      new(w.Entry.Index),
		Commit:     new(w.Commit),
		Reject:     new(w.Reject),
		RejectHint: new(w.Hint),
		Entries:    fromWireEntries(w.Entry.Index, w.Entries),
	}
	if w.Snapshot != nil {
		m.Snapshot = fromWireSnapshot(w.Snapshot)
	}
	return m
}

func toWireEntries(entries []*pb.Entry) []wire.RaftEntry {
	out := make([]wire.RaftEntry, len(entries))
	for i, e := range entries {
		out[i] = wire.RaftEntry{Term: unit.Term(e.GetTerm()), Change: e.GetType() == pb.EntryConfChange, Data: e.GetData()}
	}
	return out
}

func fromWireEntries(after uint64, entries []wire.RaftEntry) []*pb.Entry {
	out := make([]*pb.Entry, len(entries))
	for i, e := range entries {
		out[i] = &pb.Entry{Term: new(uint64(e.Term)), Index: new(after + 1 + uint64(i)), Data: e.Data}
		if e.Change {
			out[i].Type = pb.EntryConfChange.Enum()
		}
	}
	return out
}

// The library's snapshot carries ours whole, as it has no place for the roster's order and index.
func fromWireSnapshot(s *wire.RaftSnapshot) *pb.Snapshot {
	return &pb.Snapshot{
		Data:     codec.Marshal(s),
		Metadata: &pb.SnapshotMetadata{Term: new(uint64(s.Last.Term)), Index: new(s.Last.Index), ConfState: confState(s.Roster)},
	}
}

func toWireSnapshot(s *pb.Snapshot) *wire.RaftSnapshot {
	var out wire.RaftSnapshot
	if err := codec.Unmarshal(s.GetData(), &out); err != nil {
		panic(err) // This process encoded it, in fromWireSnapshot.
	}
	return &out
}

func confState(r wire.Roster) *pb.ConfState {
	numbers := func(ids []wire.ReplicaID) (out []uint64) {
		for _, id := range ids {
			out = append(out, uint64(id))
		}
		return out
	}
	return pb.EnsureConfState(&pb.ConfState{Voters: numbers(r.Voters), Learners: numbers(r.Learners)})
}
