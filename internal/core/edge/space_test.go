package edge_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/node"
	"headroom/internal/lab/sim/world"
)

func TestAnEdgeThatHoldsLittleReservesLittleOfItsDisk(t *testing.T) {
	c := newCluster(t, network{edges: 3})
	first, reserve := c.node(0).Plan(), 0
	c.Open = func(b world.Boot) (world.Process, error) {
		return node.Open(b.Config(first), writeWatcher{b.Env, func(f disk.Frame) { reserve = f.Reserve }}, b.Logs, b.Now)
	}
	c.Machines[0].Kill()
	c.start(0)
	c.ready(0)
	for range 50 {
		c.askEach(c.batch(), call.Request{Op: call.Release})
	}
	c.Run(call.DeadTime + 5*time.Second)
	c.must(0, c.reserve("alt", 1))
	if reserve == 0 || reserve > 1<<20 {
		t.Fatalf("with one reservation, the edge has its disk hold %d bytes", reserve)
	}
}

// tightBook is how many reservations the next tests hold. Each takes about 46 bytes to restate, and 50 more to end.
const tightBook = 40_000

// holdTightBook gives them to the first edge, and leaves no compaction under way.
func (c *cluster) holdTightBook(ttl time.Duration) (ids []string) {
	c.mustAll(tightBook, func(int) call.Request {
		r := c.reserve("tv", 1, lasting(ttl), waiting)
		ids = append(ids, r.ID)
		return r
	})
	for c.compacting() {
		c.askEach(ids[:100], call.Request{Op: call.Extend, TTL: ttl})
	}
	return ids
}

// An earlier release may leave such a disk.
func TestAnEdgeWithRoomForACompactionAndLittleMoreGoesOnRenewing(t *testing.T) {
	for _, each := range []int{80, 85} {
		c := newCluster(t, network{edges: 3})
		ids := c.holdTightBook(time.Minute)
		fitted := c.limitDisk(c.logBytes() + each*tightBook)
		for some := range slices.Chunk(slices.Repeat(ids, 2), 100) { // A compaction may need all of the space for a moment.
			c.within(time.Second, "they are renewed", func() bool {
				return c.askEach(some, call.Request{Op: call.Extend, TTL: time.Minute}) == len(some)
			})
		}
		fitted()
	}
}

func TestEndsLeaveACompactionTheSpaceThatItNeeds(t *testing.T) {
	c := newCluster(t, network{edges: 3})
	ids := c.holdTightBook(20 * time.Second)
	c.askEach(ids, call.Request{Op: call.Extend, TTL: 20 * time.Second}) // Now a compaction gains something.
	c.Machines[0].Kill()
	c.Run(25 * time.Second)
	c.Sync = world.Span{Min: 20 * tick} // Each frame is then full of ends.
	fitted := c.limitDisk(c.logBytes() + 68*tightBook)
	c.Run(5 * time.Second)
	fitted()
	c.must(0, c.reserve("alt", 1))
}

func TestAnEdgeWithNoRoomToCompactRenewsWhileItsEndsFit(t *testing.T) {
	c := newCluster(t, network{edges: 3})
	ids := c.holdTightBook(time.Minute)
	fitted := c.limitDisk(c.logBytes() + 65*tightBook)
	if n := c.askEach(ids, call.Request{Op: call.Extend, TTL: time.Minute}); n < tightBook/8 {
		t.Fatalf("%d reservations are renewed", n)
	}
	c.Run(2 * time.Minute)
	fitted()
	c.Run(time.Minute)
	c.must(0, c.reserve("alt", 1))
}

// This is expected to fail. Only an earlier release, or a move to a smaller disk, leaves so little room.
func TestKnownIssueAnEdgeWithNoRoomToCompactStopsRenewing(t *testing.T) {
	c := newCluster(t, network{edges: 3})
	ids := c.holdTightBook(hour)
	c.limitDisk(c.logBytes() + 65*tightBook)
	renew := call.Request{Op: call.Extend, TTL: hour}
	c.askEach(ids, renew)
	c.Run(10 * time.Second)
	if refused := c.countOutcome(ids[:100], renew, call.Unavailable); refused < 100 {
		t.Errorf("only %d of 100 renewals are refused, so this is no longer a known issue", refused)
	}
}

func TestAnEdgeThatRefusesOnlyNewIDsSaysSo(t *testing.T) {
	c := newCluster(t, network{edges: 3})
	c.fillDisk(c.limitDisk(3<<20), hour)
	if v := c.node(0).Edge(); !v.DiskCrowded || !v.Ready {
		t.Fatalf("the edge is crowded (%t), and waits for %q", v.DiskCrowded, v.Waiting)
	}
}

func TestReleasesLeaveACompactionTheSpaceThatItNeeds(t *testing.T) {
	c := newCluster(t, network{edges: 3})
	ids := c.holdTightBook(hour)
	space := disk.Space{Spare: 1 << 30}
	fitted := c.watchDisk(&space)
	c.within(time.Second, "no compaction is under way", func() bool { return !c.compacting() })
	c.askEach(ids, call.Request{Op: call.Extend, TTL: hour}) // Now a compaction gains something.
	c.Sync = world.Span{Min: 20 * tick}                      // Each frame is then full of ends.
	space.Spare = c.logBytes() + 74*tightBook
	c.within(10*time.Second, "a compaction is nearly over", func() bool { return space.Spare-c.logBytes() < 40*tightBook })
	releases := make([]call.Request, len(ids))
	for i, id := range ids {
		releases[i] = call.Request{Op: call.Release, ID: id}
	}
	c.within(5*time.Second, "they are released", func() bool {
		return !slices.ContainsFunc(c.askAll(0, releases...), func(a call.Answer) bool { return a.Outcome != call.OK })
	})
	c.Run(time.Second)
	fitted()
}

// The backups pace a compaction's own frames, and nothing paces the callers.
// The renewals that lead decide where in a frame a compaction's events fill their room.
func TestALogKeepsToItsPartUnderLargeBatches(t *testing.T) {
	const size, part = 32 << 20, 10 << 20
	for _, load := range []struct{ batch, lead int }{{250, 0}, {500, 0}, {1000, 0}, {1000, 300}} {
		for _, cut := range []bool{false, true} {
			t.Run(fmt.Sprintf("batches of %d after %d, cut off %t", load.batch, load.lead, cut), func(t *testing.T) {
				c := startCluster(t, network{edges: 3}, 256<<20, 1)
				fitted := c.watchDisk(&disk.Space{Spare: size, Claimed: size - part})
				var renewals []call.Request
				for len(renewals) < 1000 {
					for _, id := range c.batch() {
						renewals = append(renewals, call.Request{Op: call.Extend, ID: id, TTL: hour})
					}
				}
				c.cutOff[0] = cut
				if load.lead > 0 {
					c.askAll(0, renewals[:load.lead]...)
				}
				for some := range slices.Chunk(slices.Repeat(renewals, 80), load.batch) {
					if slices.ContainsFunc(c.askAll(0, some...), func(a call.Answer) bool { return a.Outcome != call.OK }) {
						t.Fatal("a renewal is refused")
					}
				}
				fitted()
			})
		}
	}
}

func TestAnEdgeLeavesTheCopiesOnItsDiskTheirClaims(t *testing.T) {
	c := newCluster(t, network{edges: 3})
	fitted := c.watchDisk(&disk.Space{Spare: 9 << 20, Claimed: 6 << 20})
	ids := c.fillDisk(fitted, hour)
	for range 10 {
		if n := c.askEach(ids, call.Request{Op: call.Extend, TTL: hour}); n != len(ids) {
			t.Fatalf("%d of %d reservations are renewed", n, len(ids))
		}
	}
	fitted()
}
