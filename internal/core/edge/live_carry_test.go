package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// In these tests a later copy is read while an entry with a carried expiry is live. See journal/bug-a-carried-expiry-hid-an-extension.md.

func TestALiveEntryWithACarriedExpiryTakesALateCopysExtension(t *testing.T) {
	eachCarry(t, func(c *cluster, held call.Reservation, carry call.Request) {
		arrive := c.loseDiskWithALateCopy(func() { held = c.must(0, extending(held)) })
		want := c.must(0, carry)
		want.Expires = held.Expires
		arrive()
		c.Run(2 * call.DeadTime)
		c.expectRestoredAs(want)
		if got := c.must(0, naming(call.Get, want)); got.Unconfirmed || got.Revision != want.Revision {
			c.t.Fatalf("%+v was confirmed, and reads as %+v", want, got)
		}
		c.endFences(0, true)
		c.must(0, extending(want))
	})
}

func TestACarriedExpiryTakesAnExtensionThroughPowerLosses(t *testing.T) {
	eachCarry(t, func(c *cluster, held call.Reservation, carry call.Request) {
		losePower := func() {
			c.Machines[0].PowerOff()
			c.start(0)
			c.ready(0)
		}
		arrive := c.loseDiskWithALateCopy(func() { held = c.must(0, extending(held)) })
		want := c.must(0, carry)
		want.Expires = held.Expires
		losePower()
		arrive()
		losePower()
		c.Run(2 * call.DeadTime)
		c.expectRestoredAs(want)
	})
}

func TestACopyWithALiveCarriedExpiryKeepsAnExtensionThatWasRestoredFirst(t *testing.T) {
	eachCarry(t, func(c *cluster, held call.Reservation, carry call.Request) {
		backups := c.node(0).Plan().Nodes[0].Backups
		arrive := c.loseDiskWithALateCopy(func() { held = c.must(0, extending(held)) })
		want := c.must(0, carry)
		want.Expires = held.Expires
		c.Run(10 * time.Second)
		c.Machines[0].PowerOff()
		c.cutOff[backups[0]], c.cutOff[backups[1]] = true, false
		c.wipe(0)
		c.expectRestoredAs(held)
		arrive()
		c.expectRestoredAs(want)
	})
}

func TestACarriedExpiryTakesNothingFromALateCopysSuccessor(t *testing.T) {
	eachCarry(t, func(c *cluster, former call.Reservation, carry call.Request) {
		arrive := c.loseDiskWithALateCopy(func() {
			c.release(0, former)
			c.Run(call.DeadTime + 5*time.Second)
			c.must(0, call.Request{Op: call.Reserve, ID: former.ID, Path: "tv", Rate: 5 * mbps, TTL: hour, Wait: time.Second})
		})
		c.must(0, carry)
		arrive()
		c.Run(call.DeadTime)
		if a := c.ask(0, call.Request{Op: call.Extend, ID: former.ID, Revision: former.Revision, TTL: hour}); a.Outcome == call.OK {
			c.t.Fatalf("the former holder outlives its expiry: %+v", a)
		}
	})
}

// loseDiskAgain has the edge go on from one backup's copy, with the other cut off.
func (c *cluster) loseDiskAgain(first int) {
	backups := c.node(0).Plan().Nodes[0].Backups
	c.Run(10 * time.Second)
	c.Machines[0].PowerOff()
	c.cutOff[backups[first]], c.cutOff[backups[1-first]] = false, true
	c.wipe(0)
}

func TestAnExtensionOutlastsAnExpiryThatIsCarriedAndRestoredAgain(t *testing.T) {
	for name, then := range map[string]func(*cluster, call.Request){
		"it is carried again": func(c *cluster, carry call.Request) { carry.Revision = 0; c.must(0, carry) },
		"it lapses":           func(c *cluster, _ call.Request) { c.Run(2 * call.DeadTime) },
		"it lapses, and that copy is read last": func(c *cluster, _ call.Request) {
			c.Run(2 * call.DeadTime)
			c.loseDiskAgain(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachCarry(t, func(c *cluster, held call.Reservation, carry call.Request) {
				arrive := c.loseDiskWithALateCopy(func() { held = c.must(0, extending(held)) })
				held.Rate = c.must(0, carry).Rate
				c.loseDiskAgain(0)
				then(c, carry)
				arrive()
				c.Run(2 * call.DeadTime)
				c.expectRestoredAs(held)
			})
		})
	}
}

func TestATakenExtensionOutlastsACopyThatLapsedWithoutIt(t *testing.T) {
	for name, before := range map[string]func(*cluster){
		"by an ordinary entry": func(*cluster) {},
		"by a restored entry":  func(c *cluster) { c.loseDiskAgain(0) },
	} {
		for order, after := range map[string]func(*cluster){
			"that copy first": func(*cluster) {},
			"that copy last":  func(c *cluster) { c.loseDiskAgain(1) },
		} {
			t.Run(name+", "+order, func(t *testing.T) {
				eachCarry(t, func(c *cluster, held call.Reservation, carry call.Request) {
					backups := c.node(0).Plan().Nodes[0].Backups
					arrive := c.loseDiskWithALateCopy(func() { held = c.must(0, extending(held)) })
					held.Rate = c.must(0, carry).Rate
					before(c)
					c.Run(10 * time.Second)
					c.cutOff[backups[0]], c.cutOff[backups[1]] = true, false
					c.Run(10 * time.Second)
					c.expectRestoredAs(held)
					c.loseDiskAgain(0)
					c.Run(2 * call.DeadTime)
					after(c)
					arrive()
					c.expectRestoredAs(held)
				})
			})
		}
	}
}

// readALateCopyBeforeTheCheckIn modifies a reservation in doubt, and stops the edge cleanly, so that its quota ends at the restored
// expiry. It then reads the extension out of its stewards' reach.
func (c *cluster) readALateCopyBeforeTheCheckIn(rate unit.Kbps) (held call.Reservation, checkIn func()) {
	held = c.must(0, c.reserve("tv", 8*mbps, lasting(2*call.DeadTime)))
	arrive := c.loseDiskWithALateCopy(func() { held = c.must(0, extending(held)) })
	c.must(0, rated(held, rate))
	c.stopCleanly()
	usual := c.Net.Blocked
	c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		_, standing := m.(*wire.Standing)
		return standing && to == 0 || usual(from, to, m)
	}
	c.start(0)
	arrive()
	return held, func() {
		c.Net.Blocked = usual
		c.ready(0)
		c.Run(time.Second)
	}
}

func TestAnExtensionThatIsReadBeforeTheCheckInIsTakenAfterIt(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	held, checkIn := c.readALateCopyBeforeTheCheckIn(100 * mbps)
	checkIn()
	c.Run(2 * call.DeadTime)
	held.Rate = 100 * mbps
	c.expectRestoredAs(held)
	c.uses(0, held.Rate, held.Rate)
}

func TestARaiseDoesNotOutlastTheQuotaOfAClosedRun(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	held, checkIn := c.readALateCopyBeforeTheCheckIn(100 * mbps)
	c.Run(2 * call.DeadTime)
	checkIn()
	c.expectRestoredAs(held)
	c.uses(0, 0, 0)
}

func TestARestoredRaiseTakesAnExtensionOnlyIfItsFenceLasts(t *testing.T) {
	for name, story := range map[string]struct {
		end  func(*cluster)
		want unit.Kbps
	}{
		"after a power loss": {func(c *cluster) { c.Machines[0].PowerOff() }, 100 * mbps},
		"after a clean stop": {(*cluster).stopCleanly, 8 * mbps},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{edges: 12})
			backups := c.node(0).Plan().Nodes[0].Backups
			held := c.must(0, c.reserve("tv", 8*mbps, lasting(2*call.DeadTime)))
			arrive := c.loseDiskWithALateCopy(func() { held = c.must(0, extending(held)) })
			c.must(0, rated(held, 100*mbps))
			c.Run(10 * time.Second)
			story.end(c)
			c.cutOff[backups[0]], c.cutOff[backups[1]] = true, false
			c.Machines[0].Disk.Wipe()
			c.start(0)
			c.Run(40 * time.Second)
			arrive()
			c.Run(2 * call.DeadTime)
			held.Rate = story.want
			c.expectRestoredAs(held)
		})
	}
}

func TestKnownIssueARestartBeforeTheCheckInForgetsALateCopysExtension(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	held, checkIn := c.readALateCopyBeforeTheCheckIn(2 * mbps)
	c.Machines[0].Kill()
	c.start(0)
	checkIn()
	c.Run(2 * call.DeadTime)
	if a := c.ask(0, extending(held)); a.Outcome != call.MaybeLost {
		t.Fatalf("its renewal gives %+v, so this is no longer a known issue", a)
	}
	c.must(0, regaining(held))
	t.Log("expected to fail: it lapses at the restored expiry, and must be regained")
}
