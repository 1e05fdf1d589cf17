package cli

import (
	"slices"
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
)

func TestApplyCallsNoLinkDrainingJustBecauseItsStewardWasRefounded(t *testing.T) {
	var out strings.Builder
	a := &admin{talk: &out}
	a.reportUnfit(&v1.Link{Id: "refounded", ExcessKbps: 1, Unknown: true})
	if said := out.String(); strings.Contains(said, "draining") || !strings.Contains(said, "do not reduce the real link") {
		t.Errorf("it says: %s", said)
	}
	a.reportUnfit(&v1.Link{Id: "lowered", ExcessKbps: 1000})
	if !strings.Contains(out.String(), "lowered is still draining") || !slices.Equal(a.result.Draining, []string{"refounded", "lowered"}) {
		t.Errorf("it lists %v, and says: %s", a.result.Draining, &out)
	}
}
