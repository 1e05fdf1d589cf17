package shelf

import (
	"slices"

	"headroom/internal/core/wire"
)

// This file has the backups keep the events that their edge's own disk has no room for. The edge fetches them once it has.

// Entrust offers the backups such a volume, and lends it from memory until the next Put.
func (s *Shelf) Entrust(v wire.Volume, data []byte) {
	if e := s.entrusted; e != nil && beginningOf(e.Volume) == beginningOf(v) && e.Volume.Next == v.Next {
		return
	}
	s.entrusted = &opened{label: label{Owner: s.c.Self, Volume: s.finished(v, data)}, data: slices.Clone(data)}
	for _, p := range s.rows[0].peers {
		s.offerEntrusted(s.rows[0], p)
	}
}

func (s *Shelf) entrusts(r *row, p *peer) bool { return s.entrusted != nil && s.backs(r, p) }

func (s *Shelf) offerEntrusted(r *row, p *peer) {
	if s.entrusts(r, p) && !s.BackedUp(s.entrusted.Volume) {
		s.c.Env.Send(p.node, s.catalogue(r, p, []wire.Volume{s.entrusted.Volume}))
		p.inquireBy(s.now.Add(firstPatience / 4))
	}
}

// BackedUp reports whether a backup has listed a volume that the edge lacks.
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
