package recovery

import (
	"testing"
	"time"

	"headroom/internal/core/lineage"
)

func TestALoopOfLossesKeepsTheExtentOfTheFirst(t *testing.T) {
	var r Record
	for i := range 2 * maxExtents {
		at := origin.Add(time.Duration(i) * time.Second)
		r.extend(Extent{Incarnation: lineage.Dated(at), Reaches: at})
	}
	if got := r.ReachesForAll(); got != origin || len(r.Extents) > maxExtents {
		t.Errorf("%d extents claim %v more than the log has", len(r.Extents), got.Sub(origin))
	}
}
