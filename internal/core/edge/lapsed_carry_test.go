package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
)

// In these tests an entry lapses at a carried expiry before a later copy is read. See journal/bug-a-lapsed-entry-overruled-a-late-copy.md.

// eachCarry runs a test with each kind of request that keeps a restored entry's expiry.
func eachCarry(t *testing.T, test func(c *cluster, held call.Reservation, carry call.Request)) {
	for name, carry := range map[string]func(call.Reservation) call.Request{
		"a repeated Extend": func(r call.Reservation) call.Request {
			return call.Request{Op: call.Extend, ID: r.ID, Revision: r.Revision, Until: r.Expires}
		},
		"a Modify": func(r call.Reservation) call.Request { return rated(r, 2*mbps) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{edges: 12})
			held := c.must(0, c.reserve("tv", 8*mbps, lasting(2*call.DeadTime)))
			test(c, held, carry(held))
		})
	}
}

func (c *cluster) expectRestoredAs(want call.Reservation) {
	c.t.Helper()
	if got := c.must(0, naming(call.Get, want)); got.Rate != want.Rate || got.Expires != want.Expires {
		c.t.Fatalf("%+v is restored as %+v", want, got)
	}
}

func TestALateCopysExtensionOutlastsACarriedExpiry(t *testing.T) {
	eachCarry(t, func(c *cluster, held call.Reservation, carry call.Request) {
		arrive := c.loseDiskWithALateCopy(func() { held = c.must(0, extending(held)) })
		held.Rate = c.must(0, carry).Rate
		c.Run(2 * call.DeadTime)
		arrive()
		c.expectRestoredAs(held)
		c.endFences(0, true)
		c.must(0, extending(held))
	})
}

func TestALateCopysSuccessorOutlastsAFormerHoldersCarriedExpiry(t *testing.T) {
	eachCarry(t, func(c *cluster, former call.Reservation, carry call.Request) {
		var later call.Reservation
		arrive := c.loseDiskWithALateCopy(func() {
			c.release(0, former)
			c.Run(call.DeadTime + 5*time.Second)
			later = c.must(0, call.Request{Op: call.Reserve, ID: former.ID, Path: "tv", Rate: 5 * mbps, TTL: hour, Wait: time.Second})
		})
		c.must(0, carry)
		c.Run(call.DeadTime)
		arrive()
		c.expectRestoredAs(later)
	})
}

func TestACopyWithACarriedExpiryEndsNoExtensionThatWasRestoredFirst(t *testing.T) {
	eachCarry(t, func(c *cluster, held call.Reservation, carry call.Request) {
		arrive := c.loseDiskWithALateCopy(func() { held = c.must(0, extending(held)) })
		carried := c.must(0, carry)
		c.Run(2 * call.DeadTime)
		c.loseDiskAgain(1)
		c.expectRestoredAs(held)
		arrive()
		held.Rate = carried.Rate
		c.expectRestoredAs(held)
	})
}

func TestALateCopyUndoesNoLoweringOfAReservationThatHasLapsed(t *testing.T) {
	for name, then := range map[string]func(*cluster){
		"the extension is read last":  func(*cluster) {},
		"the extension is read first": func(c *cluster) { c.loseDiskAgain(1) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{edges: 12})
			held := c.must(0, c.reserve("tv", 8*mbps, lasting(30*time.Second)))
			arrive := c.loseDiskWithALateCopy(func() { held = c.must(0, extending(held)) })
			want := c.must(0, rated(held, 2*mbps))
			want.Expires = held.Expires
			c.Run(30 * time.Second)
			then(c)
			arrive()
			c.expectRestoredAs(want)
			c.must(0, rated(want, mbps))
		})
	}
}

func TestALoweringOutlastsALapseBeforeTheCheckIn(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	held, checkIn := c.readALateCopyBeforeTheCheckIn(2 * mbps)
	c.Run(2 * call.DeadTime)
	checkIn()
	held.Rate = 2 * mbps
	c.expectRestoredAs(held)
}

// Only the old terms are behind a fence. The bandwidth of the new ones was freed at the lapse, and may be another's.
func TestKnownIssueALateCopyUndoesTheRaiseOfAReservationThatHasLapsed(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	held := c.must(0, c.reserve("tv", 8*mbps, lasting(30*time.Second)))
	arrive := c.loseDiskWithALateCopy(func() { c.must(0, extending(held)) })
	c.must(0, rated(held, 20*mbps))
	c.Run(30 * time.Second)
	arrive()
	if a := c.ask(0, naming(call.Get, held)); a.Outcome != call.OK || a.Reservation.Rate != held.Rate || !a.Reservation.Unconfirmed {
		t.Fatalf("it reads as %+v, so this is no longer a known issue", a)
	}
	c.must(0, regaining(held))
	t.Log("expected to fail: it is back, as unconfirmed, at the rate from before the Modify")
}

func TestAnEarlierIncarnationsLoweringCutsNoConfirmedRenewal(t *testing.T) {
	for name, before := range map[string]func(*cluster){
		"it was made with no doubt": func(*cluster) {},
		"it was made in doubt":      func(c *cluster) { c.wipe(0) },
	} {
		for order, between := range map[string]func(*cluster){
			"the renewal is read last":  func(*cluster) {},
			"the renewal is read first": func(c *cluster) { c.loseDiskAgain(0) },
		} {
			t.Run(name+", and "+order, func(t *testing.T) {
				c := newCluster(t, network{edges: 12})
				held := c.must(0, c.reserve("tv", 8*mbps, lasting(2*call.DeadTime)))
				before(c)
				c.Run(10 * time.Second)
				arrive := c.loseDiskWithALateCopy(func() { c.must(0, rated(held, 2*mbps)) })
				held = c.must(0, extending(held))
				c.loseDiskAgain(1)
				c.Run(2 * call.DeadTime)
				between(c)
				arrive()
				c.expectRestoredAs(held)
			})
		}
	}
}

func TestAnExtensionRevivesNoRaiseThatHadExpired(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	backups := c.node(0).Plan().Nodes[0].Backups
	held := make([]call.Reservation, 30000) // They are still lapsing when the stewards have answered.
	each := func(request func(call.Reservation) call.Request) {
		for some := range slices.Chunk(held, 1000) {
			requests := make([]call.Request, len(some))
			for i, r := range some {
				requests[i] = request(r)
				requests[i].Wait = time.Second
			}
			for i, a := range c.askAll(0, requests...) {
				if some[i] = a.Reservation; a.Outcome != call.OK {
					t.Fatalf("%+v is answered %+v", requests[i], a)
				}
			}
		}
	}
	each(func(call.Reservation) call.Request { return c.reserve("tv", 1, lasting(call.DeadTime)) })
	arrive := c.loseDiskWithALateCopy(func() { each(extending) })
	each(func(r call.Reservation) call.Request { return rated(r, 2) })
	c.Run(time.Second)
	c.cutOff[backups[0]] = true
	c.Run(2 * call.DeadTime)
	c.Machines[0].PowerOff()
	clear(c.cutOff)
	c.wipe(0)
	arrive()
	each(func(r call.Reservation) call.Request { return naming(call.Get, r) })
	if i := slices.IndexFunc(held, func(r call.Reservation) bool { return r.Rate != 1 }); i >= 0 {
		t.Fatalf("a raise is restored as %+v", held[i])
	}
}

// The lowering's revision is dated after the renewal's incarnation began. See journal/bug-an-old-lowering-cut-a-renewal.md.
func TestKnownIssueALoweringByAReplacedMachineCutsItsSuccessorsRenewal(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	heard := c.node(0).Plan().Nodes[0].Backups[0] // Only this node hears the original once that is replaced.
	held := c.must(0, c.reserve("tv", 8*mbps, lasting(2*call.DeadTime)))
	c.wipe(0)
	c.Run(10 * time.Second)
	original := c.Machines[0]
	original.Unplugged, c.cutOff[heard] = true, true
	successor := c.Replace(original)
	c.start(0)
	c.ready(0)
	renewed := c.must(0, extending(held))
	c.Run(time.Second)
	successor.PowerOff()

	for _, m := range c.Machines[1:] {
		c.cutOff[m.ID] = m.ID != heard
	}
	c.Machines[0], original.Unplugged = original, false
	lowered := c.must(0, rated(held, 2*mbps))
	c.Run(2 * call.DeadTime)
	original.PowerOff()
	clear(c.cutOff)
	c.wipe(0)
	c.Run(10 * time.Second)
	if got := c.must(0, naming(call.Get, held)); got.Rate != lowered.Rate || got.Expires != renewed.Expires {
		t.Fatalf("it is restored as %+v, so this is no longer a known issue", got)
	}
	t.Log("expected to fail: it has the successor's expiry, and the rate that the replaced machine set")
}

// The Extend keeps the lowering's old revision. See journal/bug-an-old-lowering-cut-a-renewal.md.
func TestKnownIssueAnOldLoweringThatWasConfirmedLastLosesToARenewal(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	held := c.must(0, c.reserve("tv", 8*mbps, lasting(2*call.DeadTime)))
	c.Run(10 * time.Second)
	var lowered call.Reservation
	arrive := c.loseDiskWithALateCopy(func() { lowered = c.must(0, rated(held, 2*mbps)) })
	held = c.must(0, extending(held))
	c.loseDiskAgain(1)
	confirmed := c.must(0, call.Request{Op: call.Extend, ID: held.ID, Until: lowered.Expires})
	if confirmed.Rate != lowered.Rate || confirmed.Unconfirmed {
		t.Fatalf("the lowering is confirmed as %+v", confirmed)
	}
	c.Run(2 * call.DeadTime)
	arrive()
	if got := c.must(0, naming(call.Get, held)); got.Rate != held.Rate {
		t.Fatalf("it is restored as %+v, so this is no longer a known issue", got)
	}
	t.Log("expected to fail: it is back at a higher rate than the last that was confirmed")
}
