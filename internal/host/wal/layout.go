package wal

import (
	"slices"

	"headroom/internal/core/disk"
)

// Layout is what the plan says of the logs that share disks.
type Layout struct {
	Copies []disk.LogID // The node is to keep these. Any other copy is a former one.
}

// SetLayout has the logs share the disk by a new plan. It never waits for the disk, and drops no frame.
func (s *Store) SetLayout(l Layout) {
	s.neighbours.mu.Lock()
	s.neighbours.layout = &l
	s.neighbours.mu.Unlock()
	s.neighbours.tell(nil)
}

func (l *Layout) omits(id disk.LogID) bool {
	return l != nil && id.Kind == disk.Backup && !slices.Contains(l.Copies, id)
}
