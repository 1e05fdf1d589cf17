package shelf

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file has the backups and the standby keep the events that their edge's own disk has no room for. The edge fetches them once it has.

const (
	syncTime  = 20 * time.Millisecond // A peer takes about so long to save a volume that it has been sent.
	offerTime = firstPatience / 4     // One that has room asks for it within this time.
)

// Entrust offers them such a volume, and lends it from memory until the next Put.
func (s *Shelf) Entrust(v wire.Volume, data []byte) {
	if e := s.entrusted; e != nil && beginningOf(e.Volume) == beginningOf(v) && e.Volume.Next == v.Next {
		return
	}
	s.entrusted = &opened{label: label{Owner: s.c.Self, Volume: s.finished(v, data)}, data: slices.Clone(data)}
	s.takenBy = 0
	for _, p := range s.rows[0].peers {
		if s.offerEntrusted(s.rows[0], p); s.entrusts(s.rows[0], p) && s.isHalf(p) && (!p.unanswered || s.now.Sub(p.silentSince) < offerTime) {
			s.takenBy = s.now.Add(offerTime)
		}
	}
}

// TakenBy is until when the standby can be expected to save that volume. Backups are too far away to be waited for:
// a full disk renews nothing while its log waits, and only a pair can leave its callers to another.
func (s *Shelf) TakenBy() unit.Mono { return s.takenBy }

// noteLent follows the lending of a piece.
func (s *Shelf) noteLent(r *row, p *peer, v wire.Volume, last bool) {
	if !s.entrusts(r, p) || v != s.entrusted.Volume {
		return
	}
	if s.isHalf(p) {
		s.takenBy = s.now.Add(firstPatience)
	}
	if last {
		p.inquireBy(s.now.Add(syncTime))
	}
}

func (s *Shelf) entrusts(r *row, p *peer) bool { return s.entrusted != nil && s.relies(r, p) }

func (s *Shelf) offerEntrusted(r *row, p *peer) {
	if s.entrusts(r, p) && !s.BackedUp(s.entrusted.Volume) {
		s.c.Env.Send(p.node, s.catalogue(r, p, []wire.Volume{s.entrusted.Volume}))
		p.inquireBy(s.now.Add(offerTime))
	}
}

// BackedUp reports whether a peer has listed a volume that the edge lacks.
func (s *Shelf) BackedUp(v wire.Volume) bool {
	return slices.ContainsFunc(s.rows[0].peers, func(p *peer) bool { return p.has[beginningOf(v)] >= v.Next })
}

// inMemory returns a volume that the disk has no room for, or that has just given way. It is nil for any other.
func (s *Shelf) inMemory(r *row, v wire.Volume) []byte {
	for _, o := range append([]*opened{s.entrusted}, s.open...) {
		if o != nil && o.Owner == r.owner && o.Volume == v {
			return o.data
		}
	}
	return nil
}
