package replica

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// An edge may be put back along with a steward's members. Its backups' copies then have its last promise, but it reads them only once
// its home has a leader. So it tells its backups what it witnesses as it goes, and they bear witness in its place.
//
// Any entry from after the disks' time will do, so a backup need not save each one, and none is repeated.

const saveHearsayEvery = 10 * time.Second

// hearsay is what a node has yet to tell its backups, and to save of what it was told.
type hearsay struct {
	untold  map[unit.NodeID][]wire.Group
	unsaved bool
	saveAt  unit.Mono
}

// notePromise takes a statement that this node's edge is about to witness.
func (h *Host) notePromise(g wire.Group, w wire.Witness) {
	if w.Promise <= h.witnessed(g).Promise {
		return
	}
	for _, backup := range h.node(h.Self).Backups {
		if untold := h.hearsay.untold[backup]; !slices.Contains(untold, g) {
			h.hearsay.untold[backup] = append(untold, g)
		}
	}
}

// Tell returns what this node's edge has witnessed since a backup was last told.
func (h *Host) Tell(backup unit.NodeID) (commits []wire.Commit) {
	untold := h.hearsay.untold[backup]
	for _, g := range untold {
		commits = append(commits, wire.Commit{Group: g, Entry: h.witnessed(g).Entry})
	}
	h.hearsay.untold[backup] = untold[:0]
	return commits
}

func (h *Host) witnessed(g wire.Group) wire.Witness {
	if h.Witnessed == nil {
		return wire.Witness{}
	}
	return h.Witnessed(g)
}

// Hear takes an edge's word on what its stewards have committed.
func (h *Host) Hear(commits []wire.Commit) {
	for _, c := range commits {
		if known := h.hosting.of(c.Group); h.planned(c.Group) && c.Entry.Term < maxCounter && compareLogs(c.Entry, known.Heard) > 0 {
			known.Heard, h.hearsay.unsaved = c.Entry, true
			h.hosting.keep(known)
		}
	}
}

// saveHearsay has it saved if that is due, and returns when it will be.
func (h *Host) saveHearsay() unit.Mono {
	s := &h.hearsay
	if s.unsaved && h.now < s.saveAt && !h.leaving {
		return s.saveAt
	}
	if s.unsaved {
		s.unsaved, s.saveAt, h.hosting.dirty = false, h.now.Add(saveHearsayEvery), true
	}
	return unit.Never
}
