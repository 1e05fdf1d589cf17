package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// entryOverhead is roughly what an entry takes in memory besides its data.
const entryOverhead = 160

// entryLog is a replica's log in memory, saved or not.
type entryLog struct {
	base    wire.EntryID // This is the entry before the first.
	entries []*pb.Entry
}

func (l *entryLog) reset(base wire.EntryID) { *l = entryLog{base: base} }

func (l *entryLog) last() wire.EntryID {
	id, _ := l.id(l.base.Index + uint64(len(l.entries)))
	return id
}

// id identifies the entry at an index. The term is zero if the log does not have it.
func (l *entryLog) id(index uint64) (wire.EntryID, bool) {
	switch {
	case index == l.base.Index:
		return l.base, true
	case index < l.base.Index || index-l.base.Index > uint64(len(l.entries)):
		return wire.EntryID{Index: index}, false
	}
	return wire.EntryID{Term: unit.Term(l.entries[index-l.base.Index-1].GetTerm()), Index: index}, true
}

// lacks tells whether the log is without an entry, rather than only having compacted it.
func (l *entryLog) lacks(entry wire.EntryID) bool {
	own, ok := l.id(entry.Index)
	return entry.Index > l.last().Index || ok && entry.Term != 0 && own != entry
}

func (l *entryLog) after(index uint64) []*pb.Entry { return l.entries[index-l.base.Index:] }

// append replaces everything from the first of the entries on.
func (l *entryLog) append(entries []*pb.Entry) {
	if keep := int(entries[0].GetIndex() - l.base.Index - 1); keep < len(l.entries) {
		l.entries = slices.Clip(l.entries[:keep]) // The library may still hold the old ones.
	}
	l.entries = append(l.entries, entries...)
}

// keeping returns the index after which the entries up to last are as many as both bounds allow.
func (l *entryLog) keeping(last, most uint64, bytes int) uint64 {
	index := last
	for ; index > l.base.Index && last-index < most; index-- {
		if bytes -= len(l.after(index - 1)[0].GetData()); bytes < 0 {
			break
		}
	}
	return index
}

// forget drops the entries up to an index.
func (l *entryLog) forget(index uint64) {
	if base, ok := l.id(index); ok {
		*l = entryLog{base: base, entries: slices.Clone(l.after(index))}
	}
}

// compareLogs orders logs by their last entries, as a Raft voter does.
func compareLogs(a, b wire.EntryID) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

func later(a, b wire.EntryID) wire.EntryID { return slices.MaxFunc([]wire.EntryID{a, b}, compareLogs) }
func earlier(a, b wire.EntryID) wire.EntryID {
	return slices.MinFunc([]wire.EntryID{a, b}, compareLogs)
}

// storage shows a group to the library. Unlike raft.MemoryStorage it keeps no copy of the machine:
// a snapshot is made when one is wanted, and so always names the learner that it is for.
type storage struct{ g *Group }

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	h := s.g.store.hard
	return &pb.HardState{Term: new(uint64(h.Term)), Vote: new(uint64(h.Vote)), Commit: new(h.Commit)}, confState(s.g.roster), nil
}

func (s storage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo <= s.g.store.log.base.Index {
		return nil, raft.ErrCompacted
	}
	entries := s.g.store.log.after(lo - 1)[:hi-lo]
	var size uint64
	for i, e := range entries {
		size += uint64(len(e.GetData())) + entryOverhead
		if size > maxSize && i > 0 {
			return slices.Clip(entries[:i]), nil
		}
	}
	return slices.Clip(entries), nil
}

func (s storage) Term(index uint64) (uint64, error) {
	id, ok := s.g.store.log.id(index)
	switch {
	case ok:
		return uint64(id.Term), nil
	case index < s.g.store.log.base.Index:
		return 0, raft.ErrCompacted
	}
	return 0, raft.ErrUnavailable
}

func (s storage) LastIndex() (uint64, error)  { return s.g.store.log.last().Index, nil }
func (s storage) FirstIndex() (uint64, error) { return s.g.store.log.base.Index + 1, nil }

func (s storage) Snapshot() (*pb.Snapshot, error) { return fromWireSnapshot(s.g.snapshot()), nil }
