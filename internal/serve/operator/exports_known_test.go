package operator

import (
	"testing"

	"google.golang.org/grpc/codes"
)

func TestKnownIssueACloneThatHasYetToRunIsNotAwaited(t *testing.T) {
	whileDrained(t, func(t *testing.T, leaving *fakeNode, retire func(codes.Code, string)) {
		leaving.hearOfRun(t, "billing", "", codes.OK, "before the cloning")
		leaving.hearOfRun(t, "billing", lastEvent, codes.OK, "one of two", "before the cloning")
		retire(codes.OK, "")
	})
}
