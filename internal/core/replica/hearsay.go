package replica

import (
	"slices"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// An edge may be put back along with a steward's members. Its backups' copies then have its last promise, but it reads them only once
// its home has a leader. So it tells its backups what it witnesses as it goes, and they bear witness in its place.
//
// The disks may be only moments old, so a backup saves each at once, as it does the log.

// hearsay is what a node has yet to tell its backups.
type hearsay struct {
	untold map[unit.NodeID][]wire.Commit
}

// notePromise takes a statement that this node's edge is about to witness.
func (h *Host) notePromise(g wire.Group, w wire.Witness) {
	if w.Promise > h.witnessed(g).Promise {
		h.passOn(commitOf(g, w))
	}
}

func commitOf(g wire.Group, w wire.Witness) wire.Commit {
	return wire.Commit{Group: g, Entry: w.Entry, Proof: w.EntryProof}
}

// Witness takes a commit that is no promise, but on which this node's edge is about to rely.
func (h *Host) Witness(c wire.Commit) {
	h.Hear([]wire.Commit{c})
	h.passOn(c)
}

func (h *Host) passOn(c wire.Commit) {
	for _, backup := range h.node(h.plan.EdgeOf(h.Self)).Backups {
		untold := slices.DeleteFunc(h.hearsay.untold[backup], func(old wire.Commit) bool { return old.Group == c.Group })
		h.hearsay.untold[backup] = append(untold, c)
	}
}

// Tell returns what this node's edge has witnessed since a backup was last told.
func (h *Host) Tell(backup unit.NodeID) []wire.Commit {
	if len(h.hearsay.untold) == 0 {
		return nil
	}
	untold := h.hearsay.untold[backup]
	delete(h.hearsay.untold, backup)
	return untold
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
			known.Heard, known.HeardProof = c.Entry, c.Proof
			h.hosting.set(known)
		}
	}
}
