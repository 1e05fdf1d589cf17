package daemon

import (
	"slices"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/wal"
)

func layoutOf(p *plan.Plan, self unit.NodeID) wal.Layout {
	return wal.Layout{Copies: copiesAt(p, self)}
}

func copiesAt(p *plan.Plan, keeper unit.NodeID) (copies []disk.LogID) {
	for owner := range p.Nodes {
		if slices.Contains(p.Nodes[owner].Backups, keeper) {
			copies = append(copies, disk.LogID{Kind: disk.Backup, N: uint32(owner)})
		}
	}
	return copies
}
