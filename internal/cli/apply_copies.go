package cli

import (
	"fmt"
	"math"
	"slices"
	"sync"

	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
)

// outgrownCopies warns of the edges whose logs a lowered copy_size would not hold, or which cannot say.
func (p *proposal) outgrownCopies() (hazards []string) {
	size := p.next.CopySize()
	if size >= p.old.CopySize() {
		return nil
	}
	var (
		mutex             sync.Mutex
		outgrown, unheard []string
		most              float64
	)
	name := func(id unit.NodeID) string { return p.old.Nodes[id].Name }
	copied := slices.DeleteFunc(p.old.Unretired(), func(id unit.NodeID) bool { return len(p.next.Nodes[id].Backups) == 0 })
	_, _ = forEach(copied, name, func(id unit.NodeID) error {
		edge, _ := p.admin.getEdge(name(id)) // One that gives no size, for whatever reason, is named below.
		mutex.Lock()
		defer mutex.Unlock()
		switch needs := edge.GetCopySizeNeeded(); {
		case needs == 0:
			unheard = append(unheard, name(id))
		case needs > float64(size):
			outgrown, most = append(outgrown, name(id)), max(most, needs)
		}
		return nil
	})
	if slices.Sort(outgrown); len(outgrown) > 0 {
		hazards = append(hazards, fmt.Sprintf("It lowers copy_size below what the logs of %s need, which is up to %s. They would take no new reservation until enough have ended.",
			someOf(outgrown), roundedSize(most)))
	}
	if slices.Sort(unheard); len(unheard) > 0 {
		hazards = append(hazards, fmt.Sprintf("It lowers copy_size, and %s did not say what their logs need. If that is more, they would take no new reservation.", someOf(unheard)))
	}
	return hazards
}

// roundedSize rounds up to whole MiB.
func roundedSize(bytes float64) string {
	const mebibyte = 1 << 20
	return topology.FormatSize(int(math.Ceil(bytes/mebibyte)) * mebibyte)
}
