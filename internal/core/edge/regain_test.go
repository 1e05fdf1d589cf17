package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func TestAReservationThatEndedBeforeALossIsNotRegained(t *testing.T) {
	for name, before := range map[string]func(*cluster){"the first loss": func(*cluster) {}, "a loss in doubt": func(c *cluster) { c.wipe(0); c.Run(call.DeadTime) }} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{})
			before(c)
			early, late := c.must(0, c.reserve("tv", 8*mbps)), c.must(0, c.reserve("tv", 8*mbps))
			c.release(0, early)
			c.Run(2 * call.DeadTime)
			c.release(0, late)
			c.Run(time.Second)
			lost := c.loseDiskAfter(func() call.Reservation { return c.must(0, c.reserve("tv", mbps)) })
			c.Run(2 * call.DeadTime)

			c.expectOutcome(regaining(early), call.NotFound)
			c.expectOutcome(regaining(late), call.NotFound)
			c.must(0, regaining(lost))
		})
	}
}

// loseDiskAfter wipes the edge just after some calls that no backup hears of.
func (c *cluster) loseDiskAfter(calls func() call.Reservation) call.Reservation {
	c.cutOff[0] = true
	c.Run(10 * time.Millisecond)
	r := calls()
	c.Machines[0].PowerOff()
	c.cutOff[0] = false
	c.wipe(0)
	return r
}

func TestAnOverdueReservationCanBeRegainedLongAfterItsMinute(t *testing.T) {
	c := newCluster(t, network{})
	kept := c.must(0, c.reserve("tv", 8*mbps, lasting(5*time.Second)))
	c.Run(time.Second)
	c.release(0, c.must(0, c.reserve("tv", mbps))) // The log then reaches past the admit.
	c.Run(time.Second)
	c.loseDiskAfter(func() call.Reservation { return c.must(0, extending(kept)) })
	c.Run(2 * call.DeadTime)
	c.wipe(0)
	c.must(0, regaining(kept))

	c.release(0, kept)
	c.Run(2 * call.DeadTime)
	c.wipe(0)
	c.expectOutcome(regaining(kept), call.NotFound)
}

func TestALostReservationIsRegainedFromAFormerHolderOfItsID(t *testing.T) {
	c := newCluster(t, network{})
	request := c.reserve("tv", 8*mbps)
	former := c.must(0, request)
	c.Run(time.Second)
	later := c.loseDiskAfter(func() call.Reservation {
		c.release(0, former)
		c.Run(2 * call.DeadTime)
		request.Rate = 2 * mbps
		return c.must(0, request)
	})
	c.expectOutcome(extending(later), call.MaybeLost)
	c.expectStanding(c.must(0, regaining(later)))
	c.expectOutcome(extending(former), call.NotFound)
	c.wipe(0)
	c.must(0, extending(later))
}

func TestAFormerHoldersReleaseLetsItsSuccessorBeRegained(t *testing.T) {
	c := newCluster(t, network{})
	request := c.reserve("tv", 8*mbps, lasting(3*time.Second))
	former := c.must(0, request)
	c.release(0, former)
	c.Run(2 * call.DeadTime)
	later := c.must(0, request)
	c.Run(time.Second)
	c.loseDiskAfter(func() call.Reservation { return c.must(0, extending(later)) })
	c.Run(2 * call.DeadTime)

	c.must(0, naming(call.Release, former))
	c.expectOutcome(request, call.MaybeLost)
	c.expectOutcome(regaining(former), call.NotFound)
	c.must(0, regaining(later))
}

func TestAFormerHolderWhoseRevisionRanAheadReleasesNoSuccessor(t *testing.T) {
	c := newCluster(t, network{})
	request := c.reserve("tv", 8*mbps)
	c.must(0, request)
	c.mustAll(30_000, func(i int) call.Request {
		return call.Request{Op: call.Modify, ID: request.ID, Rate: 8*mbps - 1 - unit.Kbps(i%2)}
	})
	former := c.get(0, request.ID)
	c.release(0, former)
	c.Run(call.DeadTime)
	for c.ask(0, request).Outcome == call.Ended {
		c.Run(time.Second)
	}
	later := c.must(0, request)
	c.Run(time.Second)
	c.wipe(0)
	c.must(0, naming(call.Release, former))
	c.must(0, extending(later))
}

func TestAReleaseInDoubtEndsOnlyTheLostHolderThatItNames(t *testing.T) {
	for name, settle := range map[string]time.Duration{"the backups have the former": time.Second, "they have neither": 0} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{})
			request := c.reserve("tv", 8*mbps, lasting(3*time.Second))
			former := c.must(0, request)
			c.Run(settle)
			later := c.loseDiskAfter(func() call.Reservation {
				c.Run(call.DeadTime + 10*time.Second)
				request.TTL = 5 * time.Minute
				return c.must(0, request)
			})
			c.Run(2 * time.Second)
			c.must(0, naming(call.Release, former))
			c.expectOutcome(regaining(former), call.NotFound)
			c.Run(2 * call.DeadTime)
			c.expectOutcome(regaining(former), call.NotFound)
			c.must(0, regaining(later))
		})
	}
}

func TestALateCopyBringsBackNoHolderThatWasReleasedByItsRevision(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	released, kept := c.must(0, c.reserve("tv", 8*mbps)), c.must(0, c.reserve("tv", 8*mbps))
	arrive := c.lateBackup(0)
	c.must(0, naming(call.Release, released))
	c.Run(2 * call.DeadTime)
	arrive()
	c.within(10*time.Second, "the copy is merged", func() bool { return c.ask(0, naming(call.Get, kept)).Outcome == call.OK })
	c.Run(time.Second)
	c.expectOutcome(extending(released), call.MaybeLost)
	c.expectOutcome(regaining(released), call.NotFound)
}

// reuseUnheard releases a reservation that the backups have, admits its id again, and loses both changes with the disk.
func (c *cluster) reuseUnheard(request call.Request) (former, later call.Reservation) {
	former = c.must(0, request)
	c.Run(time.Second)
	return former, c.loseDiskAfter(func() call.Reservation {
		c.release(0, former)
		c.Run(2 * call.DeadTime)
		return c.must(0, request)
	})
}

func TestTheReleaseOfARestoredFormerHolderLetsItsLostSuccessorBeRegained(t *testing.T) {
	for name, then := range map[string]func(*cluster){
		"at once":           func(*cluster) {},
		"after its minute":  func(c *cluster) { c.Run(2 * call.DeadTime) },
		"after a crash":     func(c *cluster) { c.Machines[0].Kill(); c.start(0); c.ready(0); c.Run(3 * time.Second) },
		"after a reboot":    (*cluster).reboot,
		"after a lost disk": func(c *cluster) { c.wipe(0) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{})
			former, later := c.reuseUnheard(c.reserve("tv", 8*mbps))
			c.must(0, naming(call.Release, former))
			then(c)
			c.expectOutcome(regaining(former), call.NotFound)
			c.expectOutcome(extending(later), call.MaybeLost)
			regained := c.must(0, regaining(later))
			c.must(0, naming(call.Release, former))
			c.expectStanding(regained)
		})
	}
}

func TestARestoredHolderThatIsReleasedByItsRevisionStaysDeadForAMinute(t *testing.T) {
	c := newCluster(t, network{})
	request := c.reserve("tv", 8*mbps)
	former, _ := c.reuseUnheard(request)
	c.Run(2 * call.DeadTime)
	c.must(0, naming(call.Release, former))
	c.reboot()
	c.Run(call.DeadTime - 5*time.Second)
	c.expectOutcome(request, call.MaybeLost)
}

func TestALostSuccessorsReleaseEndsItAndTheRestoredFormerHolder(t *testing.T) {
	c := newCluster(t, network{})
	former, later := c.reuseUnheard(c.reserve("tv", 8*mbps))
	c.must(0, naming(call.Release, later))
	c.expectOutcome(regaining(former), call.NotFound)
	c.expectOutcome(regaining(later), call.NotFound)
}

func TestALateCopyBringsTheSuccessorOfARestoredHolderThatWasReleased(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	request, alone := c.reserve("tv", 8*mbps), c.must(0, c.reserve("tv", 8*mbps))
	former := c.must(0, request)
	c.Run(time.Second)
	backups := c.node(0).Plan().Nodes[0].Backups
	c.cutOff[backups[0]] = true
	c.release(0, former)
	c.Run(2 * call.DeadTime)
	later := c.must(0, request)
	c.must(0, extending(alone))
	c.Run(time.Second)
	c.Machines[0].PowerOff()
	c.cutOff[backups[0]], c.cutOff[backups[1]] = false, true
	c.wipe(0)
	c.must(0, naming(call.Release, former))
	c.must(0, naming(call.Release, alone))

	c.cutOff[backups[1]] = false
	c.within(10*time.Second, "the copy is merged", func() bool { return c.ask(0, naming(call.Get, later)).Outcome == call.OK })
	c.Run(time.Second)
	c.expectStanding(later)
	c.expectOutcome(regaining(alone), call.NotFound)
}

func TestAReleaseFromJustBeforeALossIsCertainToItsHolder(t *testing.T) {
	c := newCluster(t, network{})
	released := c.must(0, c.reserve("tv", 8*mbps))
	c.Run(time.Second)
	c.release(0, released)
	c.Run(time.Second)
	c.wipe(0)
	c.expectOutcome(regaining(released), call.NotFound)
}
