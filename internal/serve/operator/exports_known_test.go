package operator

import (
	"testing"

	"google.golang.org/grpc/codes"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
)

func TestKnownIssueNoExportIsAwaitedBelowFeatureVersion6(t *testing.T) {
	whileDrained(t, func(t *testing.T, leaving *fakeNode, _ func(codes.Code, string)) {
		p := placement.Amend(leaving.plan.Load(), func(next *plan.Plan) { next.Features = plan.FrontDoorFeatures - 1 })
		leaving.plan.Store(p)
		leaving.hearOfExport(t, "billing", "", codes.FailedPrecondition)
		if err := leaving.checkExports(t.Context(), p, heard{from: leaving.id}, nil); err != nil {
			t.Errorf("the retirement waits: %v", err)
		}
	})
}

func TestKnownIssueAReadTokenHoldsUpARetirement(t *testing.T) {
	whileDrained(t, func(_ *testing.T, leaving *fakeNode, retire func(codes.Code, string)) {
		must(leaving.HearOfExport("dashboard", &v1.ReportExportRequest{Name: "made-up"}))
		retire(codes.FailedPrecondition, "made-up")
	})
}

func TestKnownIssueACloneThatHasYetToRunIsNotAwaited(t *testing.T) {
	whileDrained(t, func(t *testing.T, leaving *fakeNode, retire func(codes.Code, string)) {
		leaving.hearOfRun(t, "billing", "", codes.OK, "before the cloning")
		leaving.hearOfRun(t, "billing", lastEvent, codes.OK, "one of two", "before the cloning")
		retire(codes.OK, "")
	})
}
