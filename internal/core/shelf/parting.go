package shelf

import (
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file has a node that is stopping ask its peers afresh what they have.

const (
	partingPeriod = 100 * time.Millisecond // A peer is asked again this long after each answer.
	lendPatience  = time.Second            // One that has asked for nothing in this time is not waited for.
)

type parting struct {
	begun  bool
	lentAt unit.Mono
	logged uint64 // The edge's log has the events from this one on.
}

// Leave begins a stop.
func (s *Shelf) Leave() {
	s.parting.begun, s.parting.lentAt = true, s.now
	for owner := range s.c.Plan.Nodes {
		if s.unlabelled() && len(s.partners(unit.NodeID(owner))) > 0 {
			s.row(unit.NodeID(owner))
		}
	}
	for _, r := range s.rows {
		for _, p := range r.peers {
			p.inquireAt, p.pages, p.has = 0, nil, nil
		}
	}
}

func (s *Shelf) hearWhileParting(r *row, p *peer, m *wire.Catalogue) {
	p.inquireBy(s.now.Add(partingPeriod))
	if r.owner != s.c.Self {
		p.released, p.complete = !m.Fetching, m.Complete
	}
	p.needs = m.Fetching
}

// Lending reports whether a stop should wait, since a peer is fetching what only this node has.
func (s *Shelf) Lending() bool {
	if s.now.Sub(s.parting.lentAt) > lendPatience {
		return false
	}
	_, found := s.OnlyCopy()
	return found
}
