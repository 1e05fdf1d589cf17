package policy

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// This file chooses which of a class's reservations give way: enough of them, and none that could stay if the others went.

// heap is one edge's Lot, or what it has loose.
type heap struct {
	edge        *Holding
	size, grain unit.Kbps // They differ only for what is loose.
	stays, goes unit.Kbps // Neither part has been refused yet.
}

// choose writes into the edges' cuts who gives way for what a class lacks, and returns how much that is. It changes the last
// choice as little as it can: an edge meets each reservation only once in a while, so a choice that moved about could miss them all.
func choose(edges []Holding, rank int, lack unit.Kbps) (goes unit.Kbps) {
	renewing, joined, others := heapsOf(edges, rank)
	short := cover(others, cover(joined, cover(renewing, lack)))
	spare(renewing, spare(joined, spare(others, -short)))
	for _, e := range edges {
		for len(e.cut.Totals) < rank {
			e.cut.Totals = append(e.cut.Totals, most)
		}
		e.cut.Totals = append(e.cut.Totals, 0)
	}
	for _, h := range append(append(renewing, joined...), others...) {
		h.edge.cut.Totals[rank] += h.stays
		switch cut := h.edge.cut; {
		case h.goes == 0:
		case h.size != looseSize:
			cut.Lots = append(cut.Lots, LotCut{Rank: rank, Size: h.size, Keep: h.stays})
		case rank == cut.Rank:
			cut.Keep = h.stays
		}
		goes += h.goes
	}
	return goes
}

// heapsOf lists a class's heaps as they were last cut, those of the largest reservations first. Only a renewal can be refused,
// so those that renew are apart. A lot that has yet to is expected to, if its ttl is no longer than that of one which has.
// Streams that new members keep alive come next. They are apart too, since a member may ask for far longer than it stays.
func heapsOf(edges []Holding, rank int) (renewing, joined, others []heap) {
	renewedTTL := time.Duration(-1)
	for _, e := range edges {
		for _, lot := range e.Census.class(rank).Lots {
			if lot.Renews {
				renewedTTL = max(renewedTTL, lot.TTL)
			}
		}
	}
	renewing = make([]heap, 0, 2*len(edges))
	add := func(h heap, chosen unit.Kbps, renews, isJoined bool) {
		if last := h.edge.Relief; last != nil {
			chosen = last.Cut.Takes(rank, Lot{Size: h.size, Stays: h.stays})
		}
		h.take(min(sane(chosen), h.stays))
		switch h.grain = max(sane(h.grain), 1); {
		case h.stays+h.goes == 0:
		case renews:
			renewing = append(renewing, h)
		case isJoined:
			joined = append(joined, h)
		default:
			others = append(others, h)
		}
	}
	for i := range edges {
		u := edges[i].Census.class(rank)
		for _, lot := range u.Lots {
			add(heap{edge: &edges[i], size: lot.Size, grain: lot.Size, stays: sane(lot.Stays)}, lot.Chosen, lot.Renews || lot.TTL <= renewedTTL, lot.Joined)
		}
		add(heap{edge: &edges[i], size: looseSize, grain: u.Grain, stays: u.loose()}, 0, u.Renews, u.Joined)
	}
	for _, heaps := range [][]heap{renewing, joined, others} {
		slices.SortFunc(heaps, func(a, b heap) int { return cmp.Compare(b.grain, a.grain) })
	}
	return renewing, joined, others
}

func (h *heap) take(more unit.Kbps) { h.stays, h.goes = h.stays-more, h.goes+more }

// cover has enough of some heaps go for a lack, and returns what is then lacking, which is below zero if too much goes.
// Each gives in proportion to what it has, in whole reservations, rounded down for as long as smaller ones can give the rest.
func cover(heaps []heap, lack unit.Kbps) unit.Kbps {
	var later unit.Kbps
	for _, h := range heaps {
		lack, later = lack-h.goes, later+h.stays
	}
	for i := 0; i < len(heaps) && lack > 0 && later > 0; i++ {
		h := &heaps[i]
		inProportion := unit.Kbps(float64(lack) * (float64(h.stays) / float64(later)))
		later -= h.stays
		count := max(inProportion, lack-later+h.grain-1) / h.grain
		share := min(count*h.grain, h.stays)
		if h.size == looseSize { // Its edge rounds this up, by whichever reservations come first.
			share = min(share, lack)
		}
		h.take(share)
		lack -= share
	}
	return lack
}

// spare lets stay whatever fits some room, and returns the room that is left.
func spare(heaps []heap, room unit.Kbps) unit.Kbps {
	for i := 0; i < len(heaps) && room > 0; i++ {
		h := &heaps[i]
		back := min(room, h.goes)
		if h.size != looseSize {
			back -= back % h.grain
		}
		h.take(-back)
		room -= back
	}
	return room
}
