package shelf

import (
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file finds out, for a node that is stopping, whether events would go with its disk.

const (
	partingPeriod = 100 * time.Millisecond // A peer is asked again this long after each answer.
	lendPatience  = time.Second            // One that has asked for nothing in this time is not waited for.
)

type parting struct {
	begun  bool
	lentAt unit.Mono
	logged uint64 // The edge's log has the events from this one on.
}

// SetLogged says that the edge's log has the events from a number on, so that its copies have them too.
func (s *Shelf) SetLogged(first uint64) { s.parting.logged = first }

// Leave begins a stop.
func (s *Shelf) Leave() {
	s.parting.begun, s.parting.lentAt = s.c.Plan.Allows(plan.FrontDoorFeatures), s.now
	for _, r := range s.rows {
		for _, p := range r.peers {
			p.inquireAt = 0
		}
	}
}

func (s *Shelf) hearWhileParting(r *row, p *peer, m *wire.Catalogue) {
	p.inquireAt = min(p.inquireAt, s.now.Add(partingPeriod))
	if r.owner != s.c.Self {
		p.restoring = m.Fetching
		return
	}
	volumes := m.Volumes
	if m.Digest == r.digest {
		volumes = r.volumes
	}
	p.has = make(map[beginning]uint64, len(volumes))
	for _, v := range volumes {
		p.has[beginningOf(v)] = v.Next
	}
}

// OnlyCopy finds an edge of whose events this node may have the only copy. It is for a node that is stopping.
func (s *Shelf) OnlyCopy() (owner unit.NodeID, found bool) {
	if !s.parting.begun {
		return 0, false
	}
	if own := s.rows[0]; len(own.peers) > 0 && slices.ContainsFunc(own.volumes, s.onlyHere) {
		return own.owner, true
	}
	for _, r := range s.rows {
		if len(r.volumes) > 0 && slices.ContainsFunc(r.peers, func(p *peer) bool { return p.restoring }) {
			return r.owner, true
		}
	}
	return 0, false
}

// onlyHere reports whether one of the edge's volumes has events that neither its log nor a backup's volume is known to have.
func (s *Shelf) onlyHere(v wire.Volume) bool {
	needed := min(v.Rest, s.parting.logged)
	copied := func(p *peer) bool { return p.has[beginningOf(v)] >= needed }
	return v.First < needed && !slices.ContainsFunc(s.rows[0].peers, copied)
}

// Lending reports whether a stop should wait, since a peer is fetching what only this node has.
func (s *Shelf) Lending() bool {
	if s.now.Sub(s.parting.lentAt) > lendPatience {
		return false
	}
	_, found := s.OnlyCopy()
	return found
}
