package operator

import (
	"testing"

	"google.golang.org/grpc/codes"

	v1 "headroom/api/headroomv1"
)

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
