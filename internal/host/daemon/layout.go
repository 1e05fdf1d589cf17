package daemon

import (
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/wal"
)

func layoutOf(p *plan.Plan, self unit.NodeID) wal.Layout {
	layout := wal.Layout{CopySize: p.CopySize(), TrustsSync: p.Nodes[self].SyncsOnce()}
	for owner := range p.Nodes {
		if slices.Contains(p.Nodes[owner].Backups, self) {
			layout.Owners = append(layout.Owners, unit.NodeID(owner))
		}
	}
	return layout
}
