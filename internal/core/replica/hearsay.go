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
// Any entry from after the disks' time will do, so neither the telling nor the saving need be prompt.

const (
	tellEvery        = time.Second
	saveHearsayEvery = 10 * time.Second
)

// hearsay is what a node has yet to tell its backups, and to save of what it was told.
type hearsay struct {
	untold         []wire.Group
	unsaved        bool
	tellAt, saveAt unit.Mono
}

// notePromise takes a statement that this node's edge is about to witness.
func (h *Host) notePromise(g wire.Group, w wire.Witness) {
	if s := &h.hearsay; !slices.Contains(s.untold, g) && w.Promise > h.witnessed(g).Promise {
		s.untold = append(s.untold, g)
	}
}

func (h *Host) witnessed(g wire.Group) wire.Witness {
	if h.Witnessed == nil {
		return wire.Witness{}
	}
	return h.Witnessed(g)
}

// Hear takes an edge's word on what its stewards have committed.
func (h *Host) Hear(m *wire.Hearsay) {
	for _, c := range m.Commits {
		if known := h.hosting.of(c.Group); h.planned(c.Group) && c.Entry.Term < maxCounter && compareLogs(c.Entry, known.Heard) > 0 {
			known.Heard, h.hearsay.unsaved = c.Entry, true
			h.hosting.keep(known)
		}
	}
}

// spreadHearsay does what is due, and returns when there will be more.
func (h *Host) spreadHearsay() unit.Mono {
	s, wake := &h.hearsay, unit.Never
	switch {
	case len(s.untold) == 0:
	case h.now < s.tellAt:
		wake = s.tellAt
	default:
		m := &wire.Hearsay{}
		for _, g := range s.untold {
			m.Commits = append(m.Commits, wire.Commit{Group: g, Entry: h.witnessed(g).Entry})
		}
		for _, backup := range h.node(h.Self).Backups {
			h.Env.Send(backup, m)
		}
		s.untold, s.tellAt = s.untold[:0], h.now.Add(tellEvery)
	}
	switch {
	case !s.unsaved:
	case h.now < s.saveAt && !h.leaving:
		wake = min(wake, s.saveAt)
	default:
		s.unsaved, s.saveAt, h.hosting.dirty = false, h.now.Add(saveHearsayEvery), true
	}
	return wake
}
