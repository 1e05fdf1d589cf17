package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/unit"
)

// A discarded replica may have been the last to know something that the steward's next generation needs.
// Its tombstone keeps that in place of the machine's state.

// RemainsOf returns what Config.Remains kept of a steward's discarded replica, unless another has taken its place.
func (h *Host) RemainsOf(id unit.StewardID) []byte {
	if i, ok := h.find(id); ok && !h.slots[i].holdsData() {
		return h.slots[i].remains
	}
	return nil
}

// salvage takes the remains of a replica that is about to be discarded. Without one, those of the last stay.
func (s *slot) salvage() {
	switch {
	case s.host.Remains == nil:
	case s.dormant != nil:
		s.remains = s.host.Remains(s.dormant.snapshot.State, s.dormant.committed())
	case s.holdsData() && s.group.machine != nil:
		s.remains = s.host.Remains(s.group.machine.Snapshot(), nil)
	}
}

// committed lists what a machine would be given to apply after the snapshot.
func (d *durable) committed() [][]byte {
	return proposals(d.log.entries[:d.hard.Commit-d.log.base.Index])
}

// proposals leaves out the entries that are the library's own.
func proposals(entries []*pb.Entry) (proposed [][]byte) {
	for _, e := range entries {
		if e.GetType() != pb.EntryConfChange && len(e.GetData()) > 0 {
			proposed = append(proposed, e.GetData()[1:])
		}
	}
	return proposed
}
