package placement

import (
	"slices"

	"headroom/internal/core/unit"
)

// mostFormerBackups lets both of an edge's backups change twice while it is away.
const mostFormerBackups = 2 * Backups

// noteFormerBackups remembers who may still have each node's log, since a node that loses its disk cannot.
func (d *draft) noteFormerBackups() {
	for id, old := range d.old.Nodes {
		n := &d.next.Nodes[id]
		former := keep(slices.Concat(old.Backups, old.FormerBackups), func(b unit.NodeID) bool { return !slices.Contains(n.Backups, b) })
		n.FormerBackups = former[:min(len(former), mostFormerBackups)]
	}
}
