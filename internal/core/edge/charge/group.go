package charge

import (
	"headroom/internal/core/book"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
)

// group is a group that has members. The zero group has none.
type group struct {
	Key   usage.Group
	table *usage.Table
}

// GroupOf returns the zero group for an entry that has none, and for a group whose first member is yet to be admitted.
func (b *Books) GroupOf(text []byte, entry *book.Entry) group {
	if entry.GroupLen == 0 {
		return group{}
	}
	if key := usage.Group(book.GroupOf(text, entry)); b.Usage.Has(key) {
		return group{key, b.Usage}
	}
	return group{}
}

func (g group) Exists() bool { return g.table != nil }

// charge is what the group takes of a share, leaving out one member if that belongs to it.
func (g group) charge(s *quota.Share, without *Holding) unit.Kbps {
	if !g.Exists() {
		return 0
	}
	var absent usage.Member
	if without.Group == g {
		absent = without.member()
	}
	return g.table.Highest(g.Key, g.table.Link(s.Of.Link), s.Rank, absent)
}

// Joins reports whether a holding, in place of another, would have more of a stream that others keep flowing on a share.
func (h *Holding) Joins(s *quota.Share, was *Holding) bool {
	var had unit.Kbps
	if h.Group == was.Group {
		had = was.RateOn(s)
	}
	return h.shared(s, was) > had
}

// Promotes reports whether it would share some of a stream that flows there only for lesser classes.
func (h *Holding) Promotes(s *quota.Share, was *Holding) bool {
	g, lesser := h.Group, h.shared(s, was)
	for rank := s.Rank; rank <= h.Route.Rank && lesser > 0; rank++ {
		part, _ := g.table.GroupPartOf(g.Key, g.table.Link(s.Of.Link), rank, s.Rank)
		lesser -= part
	}
	return lesser > 0
}

// Thickens reports whether it would have a higher rate than the group's other members have there.
func (h *Holding) Thickens(s *quota.Share, was *Holding) bool { return h.Rate > h.shared(s, was) }

func (h *Holding) shared(s *quota.Share, was *Holding) unit.Kbps {
	return min(h.Rate, h.Group.charge(s, was))
}
