package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func naming(op call.Op, r call.Reservation) call.Request {
	return call.Request{Op: op, ID: r.ID, Revision: r.Revision}
}

func rated(r call.Reservation, rate unit.Kbps) call.Request {
	q := naming(call.Modify, r)
	q.Rate = rate
	return q
}

func extending(r call.Reservation) call.Request {
	q := naming(call.Extend, r)
	q.TTL = hour
	return q
}

func regaining(r call.Reservation) call.Request {
	q := naming(call.Reserve, r)
	q.Path, q.Rate, q.TTL = r.Path, r.Rate, hour
	return q
}

func (c *cluster) expectOutcome(r call.Request, want call.Outcome) {
	c.t.Helper()
	if a := c.ask(0, r); a.Outcome != want {
		c.t.Errorf("%+v is answered %+v, and not with outcome %d", r, a, want)
	}
}

func (c *cluster) expectStanding(want call.Reservation) {
	c.t.Helper()
	if got := c.get(0, want.ID); got.Revision != want.Revision || got.Rate != want.Rate || got.Path != want.Path || got.Expires != want.Expires {
		c.t.Errorf("the edge holds %+v, and not %+v", got, want)
	}
}

func TestALateModifyUndoesNothing(t *testing.T) {
	c := newCluster(t, network{})
	first := c.must(0, c.reserve("tv", 8*mbps))
	lowered := c.must(0, rated(first, 2*mbps))
	if repeat := c.must(0, rated(first, 2*mbps)); repeat.Revision != lowered.Revision {
		t.Errorf("a repeat gives %+v after %+v", repeat, lowered)
	}
	raised := c.must(0, rated(lowered, 25*mbps))
	c.expectOutcome(rated(first, 2*mbps), call.Outdated)

	restated := c.must(0, rated(raised, 25*mbps)) // It overtakes another from the same revision.
	c.expectOutcome(rated(raised, 3*mbps), call.Outdated)
	c.expectStanding(restated)
}

func TestOnlyReserveAndModifyMoveARevisionAndItOutlastsEveryStart(t *testing.T) {
	c := newCluster(t, network{})
	first := c.must(0, c.reserve("tv", 8*mbps))
	changed := c.must(0, call.Request{Op: call.Modify, ID: first.ID, Rate: 9 * mbps})
	if changed.Revision <= first.Revision {
		t.Fatalf("%+v follows %+v", changed, first)
	}
	for _, step := range []func(){
		func() { c.must(0, extending(first)) },
		func() { c.setDown(mainLink, true); c.Run(2 * time.Second) },
		c.reboot,
		func() { c.wipe(0) },
		c.reboot,
	} {
		step()
		if got := c.get(0, first.ID); got.Revision != changed.Revision {
			t.Fatalf("%+v has become %+v", changed, got)
		}
	}
}

func TestARepeatedModifyEndsOnTermsThatItOffered(t *testing.T) {
	for _, named := range []bool{false, true} {
		c := newCluster(t, network{main: "20Mbps"})
		first := c.must(0, c.reserve("bare", 8*mbps))
		r := call.Request{Op: call.Modify, ID: first.ID, Options: []call.Option{{Rate: 25 * mbps}, {Path: "alt"}}}
		if named {
			r.Revision = first.Revision
		}
		moved := c.must(0, r)
		c.must(0, r)
		c.reboot()
		c.must(0, r)
		c.expectStanding(moved)

		r.Revision = moved.Revision // A command that is run again reads the revision afresh.
		if again := c.must(0, r); again.Rate != 8*mbps || again.Path != "alt" {
			t.Errorf("it gave %+v, and then %+v", moved, again)
		}
		r.Revision, r.Options[0].Rate = 0, 26*mbps
		if other := c.must(0, r); other.Rate != 26*mbps {
			t.Errorf("another Modify gave %+v", other)
		}
	}
}

func TestARevisionKeepsAFormerHolderFromAReusedID(t *testing.T) {
	c := newCluster(t, network{})
	request := c.reserve("tv", 8*mbps, lasting(time.Minute))
	former := c.must(0, request)
	c.release(0, former)
	c.Run(call.DeadTime + 5*time.Second)
	c.expectOutcome(regaining(former), call.NotFound)

	current := c.must(0, request)
	c.expectOutcome(extending(former), call.NotFound)
	c.expectOutcome(rated(former, 8*mbps), call.NotFound)
	c.expectOutcome(regaining(former), call.Exists)
	c.expectOutcome(naming(call.Release, former), call.OK)
	c.expectStanding(current)

	c.must(0, rated(current, mbps))
	c.expectOutcome(naming(call.Release, current), call.OK)
	c.expectOutcome(naming(call.Get, current), call.NotFound)
}

func TestAReservationThatHasEndedInTheRestoredLogStaysEnded(t *testing.T) {
	c := newCluster(t, network{})
	request := c.reserve("tv", 8*mbps, lasting(5*time.Second))
	lapsed, released := c.must(0, request), c.must(0, c.reserve("tv", 8*mbps))
	c.Run(time.Second)
	c.release(0, released)
	c.Run(time.Second)
	c.loseDiskAfter(func() call.Reservation {
		defer c.Run(6 * time.Second)
		return c.must(0, extending(lapsed))
	})
	c.expectOutcome(request, call.MaybeLost)
	for _, wait := range []time.Duration{0, 2 * call.DeadTime} {
		c.Run(wait)
		for _, r := range []call.Reservation{lapsed, released} {
			c.expectOutcome(extending(r), call.MaybeLost)
			c.expectOutcome(regaining(r), call.MaybeLost)
		}
	}
}

func TestAnEdgeInDoubtIsSureOfWhatItHasAdmittedAndEndedSince(t *testing.T) {
	c := newCluster(t, network{})
	c.must(0, c.reserve("tv", 8*mbps))
	c.wipe(0)
	own := c.must(0, c.reserve("tv", 8*mbps))
	c.release(0, own)
	c.expectOutcome(extending(own), call.NotFound)
	c.expectOutcome(regaining(own), call.NotFound)
	c.expectOutcome(call.Request{Op: call.Get, ID: "unknown"}, call.MaybeLost)
}

func TestARepeatedReserveSaysHowLongIsLeft(t *testing.T) {
	c := newCluster(t, network{})
	r := c.reserve("tv", 8*mbps, lasting(30*time.Second))
	c.must(0, r)
	c.Run(27 * time.Second)
	if left := c.ask(0, r).Left; left > 3*time.Second || left < 2*time.Second {
		t.Errorf("%v is left", left)
	}
}

func TestAnOutdatedModifyLeavesARestoredReservationAsItIs(t *testing.T) {
	c := newCluster(t, network{})
	first := c.must(0, c.reserve("tv", 8*mbps))
	lowered := c.must(0, rated(first, 4*mbps))
	c.wipe(0)
	if a := c.ask(0, rated(first, 4*mbps)); a.Outcome != call.OK || !a.Stale || a.Reservation.Revision != lowered.Revision || a.Reservation.Unconfirmed {
		t.Errorf("a late copy is answered %+v after %+v", a, lowered)
	}
	c.must(0, rated(lowered, 2*mbps))
}

func TestTheLastRevisionOfARestoredLogIsNotTakenForItsTails(t *testing.T) {
	c := newCluster(t, network{untrusted: true})
	c.release(0, c.must(0, c.reserve("tv", 8*mbps))) // The next admit then waits for no quota.
	c.Run(call.RevisionGrain - time.Duration(c.Time())%call.RevisionGrain)
	last := c.must(0, c.reserve("tv", 8*mbps))
	if c.reboot(); !c.node(0).Edge().InDoubt {
		t.Fatal("the start is no break")
	}
	c.Run(time.Second)
	c.expectParts(atomically(rated(last, 4*mbps)), call.OK)
	c.must(0, rated(c.get(0, last.ID), 2*mbps))
	for range 2 {
		c.expectOutcome(rated(last, 4*mbps), call.Outdated)
		c.expectOutcome(extending(last), call.OK)
		c.Machines[0].Kill()
		c.start(0)
		c.ready(0)
	}
}
