package edge

import (
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
)

// group is a group that has members. The zero group has none.
type group struct {
	key   usage.Group
	table *usage.Table
}

// groupNamed returns the zero group for an empty name, and for a group whose first member is yet to be admitted.
func (b *charged) groupNamed(name []byte) group {
	if key := groupKey(name); key != (usage.Group{}) && b.usage.Has(key) {
		return group{key, b.usage}
	}
	return group{}
}

func (g group) exists() bool { return g.table != nil }

// charge is what the group takes of a share, leaving out one member if that belongs to it.
func (g group) charge(s *share, without *holding) unit.Kbps {
	if !g.exists() {
		return 0
	}
	var absent usage.Member
	if without.group == g {
		absent = without.member()
	}
	return g.table.Highest(g.key, g.table.Link(s.of.link), s.rank, absent)
}
