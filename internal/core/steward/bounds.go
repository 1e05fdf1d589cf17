package steward

import (
	"slices"

	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// This file tells the policy what the plan says of a link's sharers.

func (l *leader) countSharers(t *allocation) {
	sharers := l.plan.Sharers(t.link.ID)
	elsewhere := func(id unit.NodeID) bool { return l.plan.Nodes[id].Region != l.plan.Nodes[sharers[0]].Region }
	l.site.Pacer.Spend(work.Cost(len(sharers)) * work.Glance)
	t.sharers, t.spansRegions = len(sharers), slices.ContainsFunc(sharers, elsewhere)
}

func (l *leader) bounds(t *allocation, s *session, line *wire.ReportLine, quota unit.Kbps) policy.Bounds {
	edge := &l.plan.Nodes[s.node]
	if s.spendableIn != l.plan.Rank() {
		l.site.Pacer.Spend(work.Cost(len(edge.Paths)) * 2 * work.Lookup)
		s.spendable, s.spendableIn = l.plan.Spendable(s.node, l.name.Steward), l.plan.Rank()
	}
	b := policy.Bounds{Overdrawn: line.Used > quota, Unrenewed: line.Restored.InTurn(), Cushion: min(max(line.Standby, 0), quota)}
	if most := s.spendable[t.link.Of]; most > 0 {
		b.Spendable = most + b.Cushion // The policy takes a cushion for use.
	}
	if t.spansRegions {
		b.Region = edge.Region
	}
	return b
}
