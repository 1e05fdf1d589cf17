package shelf

import (
	"iter"
	"slices"

	"headroom/internal/core/wire"
)

// This file lets readers have the volumes that the edge's disk has no room for. They come from a peer, and stay in memory only.

// Readable yields the volumes on the edge's disk, and then any that it has no room for and that a peer may lend.
// They are valid until the shelf next changes.
func (s *Shelf) Readable() iter.Seq[*wire.Volume] {
	return func(yield func(*wire.Volume) bool) {
		own := s.rows[0]
		for i := range own.volumes {
			if !yield(&own.volumes[i]) {
				return
			}
		}
		for _, p := range own.peers {
			for i := range s.lendable(p) {
				if v := &p.overflow.volumes[i]; (len(p.withheld) == 0 || !p.withheld[*v]) && !yield(v) {
					return
				}
			}
		}
	}
}

// CountReadable bounds how many those are.
func (s *Shelf) CountReadable() int {
	count := len(s.rows[0].volumes)
	for _, p := range s.rows[0].peers {
		count += len(s.lendable(p))
	}
	return count
}

func (s *Shelf) lendable(p *peer) []wire.Volume {
	if !s.Squeezed() || p.overflow.silent || !s.canCheck(s.rows[0], p) {
		return nil
	}
	return p.overflow.volumes
}

// borrow returns such a volume if it is in memory. Otherwise it asks a peer for it, and another for each that has to be asked twice.
func (s *Shelf) borrow(v wire.Volume) (data []byte, ok bool) {
	own := s.rows[0]
	prompt := func(p *peer) bool { return p.sends(v) && p.fetching.tries <= 1 }
	if data, ok = s.recall(label{Owner: own.owner, Volume: v}); ok || slices.ContainsFunc(own.peers, prompt) {
		return data, ok
	}
	var lender *peer
	for _, p := range own.peers {
		if p.fetching == nil && !p.withheld[v] && slices.Contains(s.lendable(p), v) && (lender == nil || s.isHalf(p)) {
			lender = p
		}
	}
	if lender != nil {
		lender.fetching = &transfer{volume: v, data: make([]byte, 0, v.Bytes), borrowed: true}
		s.fetch(own, lender)
	}
	return nil, false
}

// takeBorrowed takes what a peer has sent for a reader. What it has failed to give is asked of the others.
func (s *Shelf) takeBorrowed(p *peer, t *transfer) {
	own := s.rows[0]
	switch {
	case !sound(t.volume, t.data): // It no longer has it, but may have a longer one.
		p.overflow.volumes = slices.DeleteFunc(p.overflow.volumes, func(v wire.Volume) bool { return v == t.volume })
		s.askAgain(own, p)
	case s.isHalf(p) || !s.forged(own, t.volume, t.data):
		s.keepOpen(label{Owner: own.owner, Volume: t.volume}, t.data)
	case p.withheld == nil || len(p.withheld) >= s.mostListed():
		p.withheld = map[wire.Volume]bool{t.volume: true}
	default:
		p.withheld[t.volume] = true
	}
}
