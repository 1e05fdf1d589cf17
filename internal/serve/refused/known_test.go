package refused

import (
	"fmt"
	"slices"
	"testing"
	"time"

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

func TestKnownIssueAnIDThatIsRejectedAgainAfterTenMinutesGetsNoEvent(t *testing.T) {
	for _, busy := range []bool{false, true} {
		b := newBench(8)
		b.reject("a", call.LinkFull, "east")
		if b.now = b.now.Add(Memory / 2); busy {
			b.reject("b", call.LinkFull, "east")
		}
		b.now = b.now.Add(Memory/2 + time.Minute)
		if missed := b.reject("a", call.LinkFull, "east") == nil; missed != busy {
			t.Errorf("it is %t that another id was rejected meanwhile, and %t that the event is missing", busy, missed)
		}
	}
}
