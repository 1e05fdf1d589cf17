package placement

import (
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// noteFormerBackups remembers who may still have each node's log, since a node that loses its disk cannot.
// None is dropped for its age: the log of a node that has been away for long is on the oldest.
func (d *draft) noteFormerBackups() {
	for id, old := range d.old.Nodes {
		n := &d.next.Nodes[id]
		n.FormerBackups = keep(slices.Concat(old.Backups, old.FormerBackups), func(b unit.NodeID) bool {
			return !slices.Contains(n.Backups, b) && d.next.Nodes[b].State != plan.Retired
		})
	}
}
