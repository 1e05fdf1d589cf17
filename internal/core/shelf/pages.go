package shelf

import (
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file lists a row's volumes a page at a time, from the newest back, so that no message or step grows with the row.

const pageVolumes = 256

// rest is the part of a peer's list that it has yet to give.
type rest struct {
	before *wire.Volume // It is nil if there is none.
	tries  int
	askAt  unit.Mono
}

// follow moves on, if a catalogue is the page that was awaited.
func (r *rest) follow(m *wire.Catalogue) {
	switch awaited := m.Before == r.before || m.Before != nil && r.before != nil && *m.Before == *r.before; {
	case !awaited:
	case m.More && len(m.Volumes) > 0:
		*r = rest{before: new(m.Volumes[0])}
	default:
		*r = rest{}
	}
}

// olderThan counts the volumes of a sorted list that are older than one, or all if that is nil.
func olderThan(v *wire.Volume, list []wire.Volume) int {
	if v == nil {
		return len(list)
	}
	count, _ := slices.BinarySearchFunc(list, *v, byAge)
	return count
}

// spanOf returns the part of a sorted list that a page speaks for.
func spanOf(m *wire.Catalogue, list []wire.Volume) (from, to int) {
	to = olderThan(m.Before, list)
	if m.More && len(m.Volumes) > 0 {
		from = olderThan(&m.Volumes[0], list[:to])
	}
	return from, to
}

// page is what a node says that it has. A backup leaves out what it has not synced, since its edge relies on the answer.
func (s *Shelf) page(r *row, p *peer, before *wire.Volume) *wire.Catalogue {
	from, to := 0, olderThan(before, r.volumes)
	if to > pageVolumes && s.c.Plan.Allows(plan.FrontDoorFeatures) {
		from = olderThan(&r.volumes[to-pageVolumes], r.volumes) // Volumes of one age stay together.
	}
	unsynced := func(v wire.Volume) bool { return r.owner != s.c.Self && r.isSaving(v) }
	m := s.catalogue(r, p, slices.DeleteFunc(slices.Clone(r.volumes[from:to]), unsynced))
	m.Before, m.More = before, from > 0
	return m
}

// turnPage asks for a peer's next page once the last has been dealt with, and returns when to call it again.
func (s *Shelf) turnPage(r *row, p *peer) unit.Mono {
	switch next := &p.rest; {
	case next.before == nil, len(p.offers) > 0 && !s.parting.begun:
		return unit.Never
	case s.now < next.askAt:
	case next.tries == maxTries:
		p.rest = rest{} // The next inventory begins again.
		return unit.Never
	default:
		s.c.Env.Send(p.node, &wire.Inventory{Owner: r.owner, Digest: r.digest, Before: next.before})
		next.askAt, next.tries = s.now.Add(firstPatience<<next.tries), next.tries+1
	}
	return p.rest.askAt
}
