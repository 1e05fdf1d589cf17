package shelf

import (
	"cmp"
	"math"
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file says which volumes give way, and when.

// surplusPart of a row may be surplus before that goes ahead of older volumes, so that a reader can still follow a short flood.
const surplusPart = 4

// excess is by how much the volumes take more than they leave to the edge's log, beyond what that needs already.
func (s *Shelf) excess() (bytes int) {
	if s.c.Space == nil {
		return math.MinInt / 2
	}
	for _, r := range s.rows {
		bytes += r.bytes
	}
	space := s.c.Space()
	if bytes = (bytes + s.c.LogWants() - space.Unused()) / 2; space.Lacking > 0 { // What the log has unused may all be in its own files.
		return max(bytes, space.Lacking)
	}
	return bytes
}

func (s *Shelf) roomOf(r *row) int { return min(s.c.Plan.CopySize(), r.bytes-s.excess()) }

// Room is how many bytes the volumes of the node's edge may take.
func (s *Shelf) Room() int { return max(s.roomOf(s.rows[0]), 0) }

// Spare is how many of those are unused.
func (s *Shelf) Spare() int { return s.Room() - s.rows[0].bytes }

// Squeezed reports whether the edge does without volumes, for want of room on the disk.
func (s *Shelf) Squeezed() bool { return s.rows[0].squeezed }

// expired reports whether a row goes although there is room. A former backup has it for as long as a start may take its
// copy of the log, and then while the edge or the new backups may be fetching.
func (s *Shelf) expired(r *row) bool { return s.now.Sub(r.neededAt) > call.KeptEventsFor }

func (s *Shelf) keeps(owner unit.NodeID) bool {
	return owner == s.c.Self || len(s.partners(owner)) > 0 && slices.Contains(s.c.Plan.Nodes[owner].Backups, s.c.Self)
}

// firstToGo returns the volume that gives way if a row which has some is short of room.
func (r *row) firstToGo() wire.Volume {
	if r.surplus > r.bytes/surplusPart {
		return r.volumes[slices.IndexFunc(r.volumes, func(v wire.Volume) bool { return v.Surplus() })]
	}
	return r.volumes[0]
}

// displaces reports whether a row has a volume that would give way before this one.
func (r *row) displaces(v wire.Volume) bool {
	if len(r.volumes) == 0 {
		return false
	}
	first := r.firstToGo()
	return byAge(first, v) < 0 || first.Surplus() && !v.Surplus()
}

// wants reports whether a volume would be added to a row, and would not be the first to give way.
func (s *Shelf) wants(r *row, v wire.Volume) bool {
	if !r.lacks(v) || v.Bytes < 0 || v.Bytes > MaxBytes || len(v.Flooders) > MaxFlooderBytes {
		return false
	}
	return r.bytes+v.Bytes <= s.roomOf(r) || r.displaces(v)
}

// takes is wants for a peer's volume. One that a short disk declines is asked for again as soon as there is room.
func (s *Shelf) takes(r *row, v wire.Volume) bool {
	wanted := s.wants(r, v)
	if !wanted && r.lacks(v) && s.excess() > -MaxBytes {
		s.squeeze(r)
	}
	return wanted
}

func (s *Shelf) squeeze(r *row) {
	if s.tidyAt = min(s.tidyAt, s.now.Add(tidyPeriod)); !r.squeezed {
		r.squeezed = true
		s.judgeOverflow()
	}
}

// relieved reports whether a row has room again for volumes that it gave up, and that its peers may have.
func (s *Shelf) relieved(r *row) bool {
	return r.squeezed && s.excess() <= -MaxBytes
}

// tidy lets volumes give way. If the disk is short, the edge that has most gives way first.
func (s *Shelf) tidy() {
	const most = 64
	left := most
	for _, r := range s.rows {
		if s.keeps(r.owner) || s.c.HasCopy(r.owner) {
			r.neededAt = s.now
		}
		for ; left > 0 && len(r.volumes) > 0 && s.expired(r); left-- {
			s.erase(r, r.volumes[0])
		}
		for ; left > 0 && r.bytes > s.c.Plan.CopySize(); left-- {
			s.erase(r, r.firstToGo())
		}
	}
	for ; left > 0; left-- {
		fullest := slices.MaxFunc(s.rows, func(a, b *row) int { return cmp.Compare(a.bytes, b.bytes) })
		if fullest.bytes == 0 || s.excess() <= 0 {
			break
		}
		v := fullest.firstToGo()
		if s.erase(fullest, v); fullest.owner == s.c.Self {
			s.spill(v)
		}
		fullest.squeezed = true
	}
	if s.Squeezed() {
		s.judgeOverflow()
	}
	for _, r := range s.rows {
		if s.relieved(r) {
			r.squeezed = false
			s.askAfresh(r)
		}
	}
	s.tidyAt = unit.Never
	if slices.ContainsFunc(s.rows, func(r *row) bool { return len(r.volumes) > 0 || r.squeezed }) {
		s.tidyAt = s.now.Add(tidyPeriod)
	}
}
