package usage

import (
	"slices"

	"headroom/internal/core/unit"
)

// This file says what each class would free of a link by leaving it, once all lesser classes have left.
// What a stream carries for several classes counts for the most important of them.

// Part is that amount, and about how many reservations and streams make it up.
type Part struct {
	Rate     unit.Kbps
	Pieces   int
	Sizes    []Size // The largest come first. Some may be missing if there are very many.
	Unlisted Habit  // This is of those.
}

// PartOf returns the part of the class with a rank, among the classes from another rank on.
func (t *Table) PartOf(l *Link, rank, fromRank int) (p Part) {
	if rank < fromRank {
		return p
	}
	p.Sizes = t.sizesOf(l, rank, fromRank)
	for _, own := range l.own {
		if t.ranks[own.class] == rank {
			p.Rate, p.Pieces, p.Unlisted = p.Rate+own.rate, p.Pieces+own.pieces, p.Unlisted.With(own.unlisted)
		}
	}
	is := func(c class) bool { return t.ranks[c] == rank }
	outranks := func(c class) bool { return t.ranks[c] >= fromRank && t.ranks[c] < rank }
	for _, shared := range l.shared {
		if slices.ContainsFunc(shared.classes, is) && !slices.ContainsFunc(shared.classes, outranks) {
			p.Rate, p.Pieces = p.Rate+shared.rate, p.Pieces+1
		}
	}
	return p
}

// GroupPartOf is PartOf for one group. It also reports whether that has a member of the class on the link.
func (t *Table) GroupPartOf(key Group, l *Link, rank, fromRank int) (rate unit.Kbps, flows bool) {
	var buf [8]level
	return t.partOfStream(t.topsOf(buf[:0], key, l), rank, fromRank)
}

// topsOf appends a group's highest rate in each class on a link.
func (t *Table) topsOf(tops []level, key Group, l *Link) []level {
	switch g := t.groups[key]; {
	case g.members == 0:
	case !g.uniform():
		tops = t.topsWithout(tops, key, g, l, Member{})
	case slices.Contains(t.span(g.span).links, l):
		tops = append(tops, level{t.span(g.span).class, g.rate})
	}
	return tops
}

func (t *Table) partOfStream(tops []level, rank, fromRank int) (rate unit.Kbps, flows bool) {
	var above unit.Kbps
	for _, top := range tops {
		switch r := t.ranks[top.class]; {
		case r == rank:
			rate = max(rate, top.rate)
		case r >= fromRank && r < rank:
			above = max(above, top.rate)
		}
	}
	return max(rate-above, 0), rate > 0
}
