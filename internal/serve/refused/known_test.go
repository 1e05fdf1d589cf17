package refused

import (
	"fmt"
	"slices"
	"testing"

	"headroom/internal/core/call"
)

// These pass for as long as the issues in docs/known-issues.md show.

func TestKnownIssueATenantsFloodPushesOthersRejectionsOut(t *testing.T) {
	const places = 8
	for ids, kept := range map[int]bool{1: true, places: false} {
		b := newBench(places)
		own := b.reject("a", call.LinkFull, "east")
		for i := range places {
			b.reject(fmt.Sprint("isp:", i%ids), call.LinkFull, "east")
		}
		if slices.Contains(b.Read(b.now, 0, 0).Refusals, own) != kept {
			t.Errorf("beside %d ids of another tenant, it is not %t that the rejection is kept", ids, kept)
		}
	}
}
