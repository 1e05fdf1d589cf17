package operator

import (
	"strings"
	"testing"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

func TestStatusAddsUpTheRoomThatExpiredReservationsKeep(t *testing.T) {
	noon := unit.TimeOf(time.Date(2030, time.May, 1, 12, 0, 0, 0, time.UTC))
	c := &v1.GetClusterResponse{Edges: []*v1.EdgeSummary{
		{Id: "e0", Overdue: describeOverdue(view.Overdue{Count: 2, Rate: 3 * unit.Gbps, Until: noon})},
		{Id: "e1", Overdue: describeOverdue(view.Overdue{})},
		{Id: "e2", Overdue: describeOverdue(view.Overdue{Count: 1, Rate: unit.Gbps, Until: noon.Add(-time.Hour)})},
	}}
	text := advice(&v1.GetClusterResponse{Problems: findProblems(c)})
	for _, want := range []string{"keep up to 4Gbps at these edges: e0, e2.", "ends by itself at 2030-05-01T12:00:00Z"} {
		if !strings.Contains(text, want) {
			t.Errorf("want %q in:\n%s", want, text)
		}
	}
}
