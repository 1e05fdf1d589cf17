package cli

import (
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
)

func TestAClassAtItsLimitIsNotToldThatTheLinkIsFull(t *testing.T) {
	why := whyRejected(&v1.Rejection{Reason: v1.Reason_REASON_LINK_FULL, Link: "core-1", Class: "game"})
	if !strings.Contains(why, "class game") || strings.Contains(why, "is full") {
		t.Error(why)
	}
}
