package replica

import (
	"cmp"
	"slices"

	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/trail"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A node remembers a little about every steward, whether or not it holds a replica. That has a log of one frame.
// Nothing waits for its sync, so that a full disk cannot hold up a canvass. The boot mark keeps the bars meanwhile.

var hostingLog = disk.LogID{Kind: disk.Hosting}

// Hosting is what that log holds.
type Hosting struct {
	// Born is when this disk's history began, or zero until the clock is trusted. A disk founds
	// only the groups that were ordered after that, since an earlier disk may have founded the others.
	Born     unit.Time      `pb:"1"`
	Served   bool           `pb:"2"` // It is only in logs of feature version 5, and means nothing now.
	Returns  int            `pb:"3"` // This is the node's plan.Node.Returns, as last seen.
	Stewards []Acquaintance `pb:"4"`
	Starts   uint64         `pb:"5"` // Each process counts one more.

	Obeyed disk.Finding `pb:"6" since:"8"` // Every replica that was here at this declaration of a put-back is discarded.

	// Came is what Born was before the disk was touched, or a witness found it out of date. That also befalls a machine which has been replaced, and makes it no newer.
	Came unit.Time `pb:"7" since:"9"`

	Promised []unit.Generation `pb:"8" since:"9"` // Orders to refound the Arbiter have had these, the latest last.

	// Came is just after that of the disk which this one is a copy of, or a guess for one that is damaged, until its edge has come to rest on it.
	// A machine that has been replaced can look like either, and its successor's edge never does.
	Unproven bool `pb:"9" since:"9"`
}

// Acquaintance is what a node knows of one generation of a steward.
type Acquaintance struct {
	Group  wire.Group   `pb:"1"`
	Bar    wire.Bar     `pb:"2"`
	Unmet  bool         `pb:"3"` // It is only in logs of feature version 5, and means nothing now.
	Missed bool         `pb:"4"` // It may have canvassed without this node, which was draining.
	Heard  wire.EntryID `pb:"5"` // Another edge has witnessed this entry.

	HeardProof proof.Tag `pb:"6" since:"6"`
}

// hostingStore is a Hosting, and how far it is saved.
type hostingStore struct {
	Hosting
	dirty          bool
	written, saved frameCount
}

// barKey is the boot mark's entry for a steward. The log's own has the count of starts.
func barKey(id unit.StewardID) disk.LogID { return disk.LogID{Kind: disk.Hosting, N: 1 + uint32(id)} }

// countStart also finds out whether some process has run on this disk since the boot mark was last written.
func (h *Host) countStart() {
	s, marked := &h.hosting, Hosting{}
	if entry, found := h.Boot.Marks[hostingLog]; found && codec.Unmarshal(entry, &marked) == nil {
		h.markOutdated = s.Starts > marked.Starts
	}
	s.Starts, s.dirty = max(s.Starts, marked.Starts)+1, true
	h.Env.Remember(hostingLog, codec.Marshal(&Hosting{Starts: s.Starts}))
}

// recoverHosting takes in the log as it was found at start. One that is damaged counts as empty, which claims the least.
func (h *Host) recoverHosting(c disk.Contents) error {
	s := &h.hosting
	if len(c.Frames) > 0 {
		if err := codec.Unmarshal(c.Frames[len(c.Frames)-1].Data, &s.Hosting); err != nil {
			return err
		}
	} else {
		s.Returns, s.dirty = h.node(h.Self).Returns, true
		if h.Disk.Origin == disk.Founder && !c.Damaged {
			s.Born = plan.FirstFounding - 1
		}
		if c.Damaged { // A machine that was replaced for its failing disk must not pass for the newer one.
			s.Came, s.Unproven = plan.FirstFounding, true
		}
	}
	h.countStart()
	h.recallObedience()
	wentBack := h.Origin.copied() || h.Origin == PutBack
	for id := range unit.StewardID(len(h.plan.Stewards)) {
		wentBack = wentBack || h.mark(id) == trail.Contradicts
		var marked Acquaintance
		if codec.Unmarshal(h.Boot.Marks[barKey(id)], &marked) == nil {
			h.bar(marked.Group, marked.Bar)
		}
	}
	if wentBack {
		switch s.Came = h.Came(); {
		case h.Origin == Overwritten: // That is still the same machine.
		case h.Origin == Foreign && !h.node(h.Self).StewardMachine:
			if s.Unproven = true; s.Came != 0 {
				s.Came = max(s.Came, plan.FirstFounding) + 1 // It outranks its original, even once that is damaged.
			}
		default:
			s.Came = 0
		}
		h.forgetAge()
	}
	return nil
}

// of returns what is known of a steward.
func (s *hostingStore) of(g wire.Group) Acquaintance {
	if i := slices.IndexFunc(s.Stewards, func(a Acquaintance) bool { return a.Group == g }); i >= 0 {
		return s.Stewards[i]
	}
	return Acquaintance{Group: g}
}

// set replaces what is known of a steward, and forgets its earlier generations.
func (s *hostingStore) set(a Acquaintance) {
	if a == s.of(a.Group) {
		return
	}
	replaced := func(old Acquaintance) bool {
		return old.Group.Steward == a.Group.Steward && old.Group.Generation <= a.Group.Generation
	}
	s.Stewards, s.dirty = append(slices.DeleteFunc(s.Stewards, replaced), a), true
}

// latestFrame is the frame that holds the present state.
func (s *hostingStore) latestFrame() frameCount { return s.written + frameCount(one(s.dirty)) }

func (h *Host) writeHosting() {
	h.noteObedience()
	if s := &h.hosting; s.dirty && s.saved == s.written {
		s.dirty, s.written = false, s.written+1
		saved := s.Hosting
		if !h.plan.Allows(plan.MendedFeatures) {
			saved.Came, saved.Promised, saved.Unproven = 0, nil, false
		}
		h.Env.Write(hostingLog, disk.Frame{Base: true, Trim: true, Data: codec.Marshal(&saved)})
	}
}

// SetStarted gives a time by which this process had begun, once the clock is trusted.
func (h *Host) SetStarted(at unit.Time) {
	if at == h.started {
		return
	}
	if h.started = at; h.hosting.Born == 0 {
		h.forgetAge()
	}
	h.SetPlan(h.plan)
}

// Came is when this disk became the node's, or zero if that is not known yet.
func (h *Host) Came() unit.Time { return cmp.Or(h.hosting.Came, h.hosting.Born) }

// Prove takes the news that the node's edge rests on this disk.
func (h *Host) Prove() {
	if s := &h.hosting; s.Unproven {
		s.Came, s.Unproven, s.dirty = 0, false, true
	}
}

// forgetAge makes the disk as old as this process.
func (h *Host) forgetAge() { h.hosting.Born, h.hosting.dirty = h.started, true }

// TakeOrder notes that an operator has shown a plan to this very process.
func (h *Host) TakeOrder(next *plan.Plan) {
	for _, st := range next.Refounded(h.plan) {
		h.ordered = append(h.ordered, st.FoundedAt)
	}
}

// mayFound reports whether no other disk of this node can have founded a steward. Two machines may both take themselves for one node,
// as when one that was replaced is booted again. So only the process that was given the order founds a steward that is refounded.
func (h *Host) mayFound(st *plan.Steward) bool {
	born := h.hosting.Born
	return born != 0 && born < st.FoundedAt && (st.Generation == 0 || slices.Contains(h.ordered, st.FoundedAt))
}
