package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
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
