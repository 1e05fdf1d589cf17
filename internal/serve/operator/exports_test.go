package operator

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/call"
)

var lastEvent = call.EventCursor{Stream: 1, Next: 9}.String()

// whileDrained runs a story about an edge that only an export can keep from being retired.
func whileDrained(t *testing.T, story func(t *testing.T, leaving *fakeNode, retire func(want codes.Code, cause string))) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f, p := newFleet(t)
		others := outsiders(p)
		via, leaving := f.nodes[others[0]], f.nodes[others[1]]
		p = must(placement.Survey{}.Drain(p, leaving.id, 2))
		leaving.edge.Plan, leaving.edge.EventCursor = p.Version, lastEvent
		for _, n := range f.nodes {
			n.plan.Store(p)
		}
		f.seatAll(p)
		story(t, leaving, func(want codes.Code, cause string) {
			t.Helper()
			propose(t, via, "admin", must(placement.Retire(p, leaving.id)), want, cause)
			synctest.Wait()
		})
	})
}

func (n *fakeNode) hearOfExport(t *testing.T, name, cursor string, want codes.Code) {
	t.Helper()
	if _, err := n.ReportExport(t.Context(), &v1.ReportExportRequest{Name: name, Cursor: cursor}); status.Code(err) != want {
		t.Errorf("the report of %q gave %v", name, err)
	}
}

func TestAnEdgeThatFallsSilentWhileAnExportIsAwaitedIsNotRetired(t *testing.T) {
	whileDrained(t, func(t *testing.T, leaving *fakeNode, retire func(codes.Code, string)) {
		leaving.hearOfExport(t, "billing", "", codes.OK)
		retire(codes.FailedPrecondition, "billing")
		leaving.dead = true
		retire(codes.FailedPrecondition, "billing")
		leaving.dead = false
		leaving.hearOfExport(t, "billing", lastEvent, codes.OK)
		retire(codes.OK, "")
	})
}

func TestAnExportThatFindsNoRoomHoldsUpARetirementForAWeek(t *testing.T) {
	whileDrained(t, func(t *testing.T, leaving *fakeNode, retire func(codes.Code, string)) {
		for i := range mostExports {
			leaving.hearOfExport(t, fmt.Sprint("trial", i), lastEvent, codes.OK)
		}
		leaving.hearOfExport(t, "billing", "", codes.ResourceExhausted)
		retire(codes.FailedPrecondition, "further-exports")
		time.Sleep(exportsLastFor + time.Second)
		retire(codes.OK, "")
	})
}

func TestAnExportsNameCanBeShownAndPasted(t *testing.T) {
	whileDrained(t, func(t *testing.T, leaving *fakeNode, retire func(codes.Code, string)) {
		for _, name := range []string{"a\x1b[2J", "a\xff"} {
			leaving.hearOfExport(t, name, "", codes.InvalidArgument)
		}
		leaving.hearOfExport(t, "my $state", "", codes.OK)
		retire(codes.FailedPrecondition, `my\ \$state`)
	})
}
