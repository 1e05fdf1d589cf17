package edge_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/recovery"
)

// An edge in doubt keeps a record of each id that has ended, so these fill its disk although nothing is live.
func TestEndsThatFillADiskInDoubtLimitOnlyNewIDsAndGoWithTheDoubt(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed+1), func(t *testing.T) { fillDiskWithEnds(t, seed+1) })
	}
}

// fillDiskForGood is fillDisk, but goes on if the edge refuses only until a compaction has ended.
// It also returns how many were admitted before the first refusal.
func (c *cluster) fillDiskForGood(fitted func(), ttl time.Duration) (admitted, unrefused int) {
	for !c.node(0).Edge().DiskStalled {
		admitted += len(c.fillDisk(fitted, ttl))
		unrefused = cmp.Or(unrefused, admitted)
		c.within(100*time.Millisecond, "the compaction ends", func() bool { return !c.compacting() })
	}
	return admitted, unrefused
}

func fillDiskWithEnds(t *testing.T, seed uint64) {
	c := startCluster(t, network{edges: 3}, 0, seed)
	fitted := c.limitDisk(3 << 20)
	c.wipe(0)
	c.Run(call.DeadTime + 5*time.Second)
	kept := c.must(0, c.reserve("alt", 1, lasting(2*hour), waiting))
	fill := func(leastUnrefused float64) int {
		defer c.Run(call.DeadTime + 5*time.Second)
		admitted, unrefused := c.fillDiskForGood(fitted, time.Second)
		if float64(unrefused) < leastUnrefused*float64(admitted) {
			t.Errorf("a disk that takes %d reservations first refuses one after %d", admitted, unrefused)
		}
		return admitted
	}
	first := fill(0.75)
	for rounds := 0; fill(1.0/3) > first/3; rounds++ {
		if rounds == 100 {
			t.Fatal("the disk does not fill")
		}
	}
	c.must(0, call.Request{Op: call.Extend, ID: kept.ID, TTL: hour})
	c.Machines[0].Do(func() {
		if err := c.node(0).EndDoubt(recovery.FenceEnd{Start: c.node(0).Edge().Saved.Incarnation, KeepRestored: true}); err != nil {
			t.Fatal(err)
		}
	})
	c.Run(call.DeadTime + 5*time.Second)
	if n := fill(0.75); n < first*9/10 {
		t.Errorf("after the doubt, the disk is full with %d reservations, and at first it took %d", n, first)
	}
}
