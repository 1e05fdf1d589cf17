package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
)

// See journal/bug-a-forgotten-run-revived-a-release.md.
func TestAMergeKnowsWhatBecameOfReservationsOlderThanItsAncestry(t *testing.T) {
	for name, then := range map[string]func(*cluster){
		"the stale copy is read first": func(*cluster) {},
		"the stale copy is read last":  func(c *cluster) { c.loseDiskAgain(1) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{edges: 12})
			restart := func(times int) {
				for range times {
					c.stopCleanly()
					c.start(0)
					c.ready(0)
				}
			}
			long := lasting(2 * hour)
			kept, released := c.must(0, c.reserve("tv", mbps, long)), []call.Reservation{c.must(0, c.reserve("tv", mbps, long))}
			restart(10)
			released = append(released, c.must(0, c.reserve("tv", mbps, long))) // Only the stale copy will remember its run.
			restart(1020)
			arrive := c.loseDiskWithALateCopy(func() {
				restart(10)
				for _, r := range released {
					c.release(0, r)
				}
				c.Run(2 * call.DeadTime)
				c.must(0, c.reserve("tv", mbps))
			})
			c.Run(time.Second)
			then(c)
			arrive()
			c.expectRestoredAs(kept)
			for _, r := range released {
				c.expectOutcome(naming(call.Get, r), call.MaybeLost)
			}
		})
	}
}
