package server

import (
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

// Such a gateway gives the edge all that follows the first line of a search's token.
func TestASearchGoesOnAtAGatewayOfTheLastRelease(t *testing.T) {
	var r call.Request
	if flaw := listRequest(&r, &v1.ListRequest{PageToken: "1f\n2.5ms"}); flaw != "" || r.Cursor != 0x1f {
		t.Errorf("got the cursor %x, and %q", r.Cursor, flaw)
	}
}
