package shelf

import (
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/wire"
)

// This file lists a long row a page at a time, from the newest volume back, so that no message grows with the row.

// pageVolumes is as many as the default copy_size has room for, as a rule.
const pageVolumes = 1 << 15

// mostListed bounds how many of a peer's volumes are kept in memory.
func (s *Shelf) mostListed() int {
	const smallVolume = 32 << 10
	return max(s.c.Plan.CopySize(), plan.DefaultCopyBytes) / smallVolume
}

// olderThan counts the volumes of a sorted list that are older than one, or all if that is nil.
func olderThan(v *wire.Volume, list []wire.Volume) int {
	if v == nil {
		return len(list)
	}
	count, _ := slices.BinarySearchFunc(list, *v, byAge)
	return count
}

// page is what a node says that it has. A backup or a standby leaves out what it has not synced, since its edge relies on the answer.
func (s *Shelf) page(r *row, p *peer, before *wire.Volume) *wire.Catalogue {
	to := olderThan(before, r.volumes)
	from := max(to-pageVolumes, 0)
	unsynced := func(v wire.Volume) bool { return (r.owner != s.c.Self || s.standingBy) && r.isSaving(v) }
	m := s.catalogue(r, p, slices.DeleteFunc(slices.Clone(r.volumes[from:to]), unsynced))
	m.Before, m.More = before, from > 0
	return m
}

// nextPage returns the oldest volume of a list that has come in part, or nil.
func (p *peer) nextPage() *wire.Volume {
	if len(p.pages) == 0 {
		return nil
	}
	return &p.pages[len(p.pages)-1].Volumes[0]
}

// hearPage asks for the next one, or takes the whole list.
func (s *Shelf) hearPage(r *row, p *peer, m *wire.Catalogue) {
	switch awaited := p.nextPage(); {
	case m.Before == nil && !m.More:
		s.hearCatalogue(r, p, m)
	case m.Before != awaited && (m.Before == nil || awaited == nil || *m.Before != *awaited):
	case m.More && len(m.Volumes) > 0 && len(p.pages) < s.mostListed()/pageVolumes:
		if s.misses(r, p) {
			s.expectUntil = s.now.Add(expectFor)
		}
		p.pages, p.unanswered = append(p.pages, m), false
		s.sendInventory(r, p)
	default:
		whole := &wire.Catalogue{Owner: m.Owner}
		for _, page := range slices.Backward(append(p.pages, m)) {
			whole.Volumes, whole.Fetching, whole.Complete = append(whole.Volumes, page.Volumes...), whole.Fetching || page.Fetching, page.Complete
		}
		p.pages = nil
		s.hearCatalogue(r, p, whole)
	}
}
