package check_test

import (
	"testing"

	"headroom/internal/core/call"
	"headroom/internal/lab/sim/check"
)

// An old image that passes for a power loss cannot know of a Release. The checker allows for that only in the break that
// first follows the Release, so the second verdict here is a false alarm.
func TestKnownIssueTheCheckerFailsAnOldImageThatFollowsALostDisk(t *testing.T) {
	oldImage := func(diskLost bool) func(h *history) {
		return func(h *history) {
			image, made := h.edge.Saved, h.Time().Add(-2*check.Allowance)
			h.take("q", 10, "l")
			h.call(0, call.Request{Op: call.Release, ID: "q"}, ok)
			if diskLost {
				h.breakAt(h.edge.Saved)
			}
			h.edge.Start = "the disk is not trusted"
			h.breakAt(image)
			h.commit(100)
			h.hold(10)
			h.call(0, call.Request{Op: call.Reserve, ID: "q", Links: []string{"l"}, Rate: 10, TTL: ttl, Made: made}, h.fresh("q", 10, "", "l"))
		}
	}
	judge(t, []story{{"with no lost disk", "", oldImage(false)}, {"after a lost disk", check.Revived, oldImage(true)}})
}
