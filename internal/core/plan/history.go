package plan

import (
	"slices"

	"headroom/internal/core/unit"
)

// MostDeeds is how many changes a plan's history reaches back.
const MostDeeds = 200

// Deed is what made one version of the plan.
type Deed struct {
	Version Version   `pb:"1" since:"8"`
	At      unit.Time `pb:"2" since:"8"`
	Author  string    `pb:"3" since:"8"`
	Summary string    `pb:"4" since:"8"`
}

// History is the latest deeds, the oldest first.
type History []Deed

// splitAt returns the deeds before a version, and the rest.
func (h History) splitAt(v Version) (before, rest History) {
	n := len(h)
	for n > 0 && h[n-1].Version >= v {
		n--
	}
	return h[:n], h[n:]
}

// overlap is how many of the history's last deeds a later one begins with.
func (h History) overlap(later History) int {
	for i := range h {
		if tail := h[i:]; len(tail) <= len(later) && slices.Equal(tail, later[:len(tail)]) {
			return len(tail)
		}
	}
	return 0
}

// Last returns up to so many of the latest deeds.
func (h History) Last(n int) History { return h[len(h)-min(max(n, 0), len(h)):] }
