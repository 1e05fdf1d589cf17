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

// withdraw takes the news that a peer no longer has a volume that it was to lend. It may have a longer one.
func (s *Shelf) withdraw(p *peer, lent wire.Volume) {
	p.overflow.volumes = slices.DeleteFunc(p.overflow.volumes, func(v wire.Volume) bool { return v == lent })
	s.askAgain(s.rows[0], p)
}

// refuse keeps readers from asking a peer again for a volume that has come without its proof.
func (s *Shelf) refuse(p *peer, v wire.Volume) {
	if p.withheld == nil || len(p.withheld) >= s.mostListed() {
		s.c.Env.Note("older events from a backup fail the edge's check, and are done without", "backup", p.node)
		p.withheld = map[wire.Volume]bool{}
	}
	p.withheld[v] = true
}
