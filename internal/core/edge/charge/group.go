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
