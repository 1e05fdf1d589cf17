package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/lab/sim/world"
)

func TestNoRequestIsDecidedByAnothersKey(t *testing.T) {
	c := newCluster(t, network{})
	requests := make([]call.Request, 3) // It is used again, as the API's lists are.
	for _, round := range []struct {
		expected  int
		submitted []int
	}{{3, []int{0, 1, 2}}, {3, []int{2, 0, 1}}, {3, []int{1}}, {1, []int{0, 1}}, {2, []int{0, 1, 2}}} {
		for i := range requests {
			requests[i] = c.reserve("tv", mbps, waiting)
		}
		usual, pending := c.Answered, len(round.submitted)
		c.Answered = func(*world.Machine, call.Ticket, *call.Answer) { pending-- }
		c.Machines[0].Do(func() {
			c.node(0).Expect(requests[:round.expected])
			for _, i := range round.submitted {
				c.node(0).Submit(call.Ticket(i), &requests[i])
			}
		})
		c.within(time.Minute, "the edge answers", func() bool { return pending == 0 })
		c.Answered = usual
		for _, i := range round.submitted {
			c.expect(call.OK, call.Request{Op: call.Get, ID: requests[i].ID})
		}
	}
}
