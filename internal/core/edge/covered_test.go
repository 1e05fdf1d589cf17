package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
)

// These tests are of how much a log can speak for. See journal/bug-a-log-speaks-for-too-much.md.

func (c *cluster) losePowerInARestart() {
	c.restartUnconfirmed()
	c.Run(2 * time.Second)
	c.Machines[0].PowerOff()
	clear(c.cutOff)
	c.start(0)
	c.ready(0)
}

func (c *cluster) declarePutBack() {
	c.Machines[0].Do(c.node(0).DeclarePutBack)
	c.ready(0)
}

// admitAndRelease returns a reservation that ended so long ago that its tombstone has gone.
func (c *cluster) admitAndRelease() call.Reservation {
	released := c.must(0, c.reserve("tv", mbps))
	c.release(0, released)
	c.Run(2 * call.DeadTime)
	c.must(0, c.reserve("tv", mbps))
	return released
}

func TestWhatWasReleasedInADoubtStaysSoWhicheverLossMayHaveHadARival(t *testing.T) {
	for name, losses := range map[string][2]func(*cluster){
		"the first":        {(*cluster).losePowerInARestart, (*cluster).reboot},
		"the second":       {(*cluster).reboot, (*cluster).losePowerInARestart},
		"both":             {(*cluster).losePowerInARestart, (*cluster).losePowerInARestart},
		"after a put-back": {(*cluster).declarePutBack, (*cluster).losePowerInARestart},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{edges: 12, untrusted: true})
			c.must(0, c.reserve("tv", mbps))
			losses[0](c)
			c.Run(2 * call.DeadTime)
			released := c.admitAndRelease()
			losses[1](c)
			c.expectOutcome(regaining(released), call.NotFound)
		})
	}
}

func TestAConfirmedRunsCopySpeaksForItsTimeAlthoughAStaleOneCameFirst(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	var released call.Reservation
	arrive := c.inheritStaleCopy(func() { released = c.admitAndRelease() })
	c.Run(5 * time.Second)
	arrive()
	c.ready(0)
	c.Run(5 * time.Second)
	c.expectOutcome(regaining(released), call.NotFound)
}

func TestARunFromAStaleCopySpeaksForNothingThatItsRivalAdmittedUnheard(t *testing.T) {
	c := newCluster(t, network{edges: 12, untrusted: true})
	var lost call.Reservation
	arrive := c.inheritStaleCopy(func() {
		c.must(0, c.reserve("tv", 8*mbps))
		c.Run(time.Second)
		c.cutOff[0] = true
		c.Run(10 * time.Millisecond)
		lost = c.must(0, c.reserve("tv", mbps))
	})
	c.cutOff[0] = false
	c.Run(10 * time.Second)
	c.Machines[0].Kill()
	c.start(0)
	c.Run(5 * time.Second)
	c.Machines[0].PowerOff()
	arrive()
	c.start(0)
	c.ready(0)
	c.Run(5 * time.Second)
	c.must(0, regaining(lost))
}

func TestAStaleCopysTombstoneBuriesNoLaterHolderOfItsID(t *testing.T) {
	for name, then := range map[string]func(*cluster){
		"its run is disproved":  func(*cluster) {},
		"its run loses power":   func(c *cluster) { c.Machines[0].PowerOff() },
		"its run loses its log": func(c *cluster) { c.Machines[0].PowerOff(); c.Machines[0].Disk.Wipe() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{edges: 12, untrusted: true})
			for range 200 { // Their expiries take the wrong run's log past the right one's.
				c.must(0, c.reserve("tv", mbps, lasting(80*time.Second)))
				c.Run(50 * time.Millisecond)
			}
			request := c.reserve("tv", 8*mbps)
			former := c.must(0, request)
			c.release(0, former)
			var later call.Reservation
			arrive := c.inheritStaleCopyAtOnce(func() {
				c.Run(call.DeadTime + 2*time.Second)
				later = c.must(0, request)
			})
			c.Run(20 * time.Second)
			then(c)
			if arrive(); !c.Machines[0].Up() {
				c.start(0)
			}
			c.ready(0)
			c.Run(5 * time.Second)
			c.expectOutcome(naming(call.Get, later), call.OK)
			c.expectOutcome(extending(former), call.NotFound)
		})
	}
}

func TestALateCopyShowsWhichOverdueReservationsHadEnded(t *testing.T) {
	for name, then := range map[string]func(*cluster){
		"at once":           func(*cluster) {},
		"after a crash":     func(c *cluster) { c.Machines[0].Kill(); c.start(0); c.ready(0); c.Run(3 * time.Second) },
		"after a lost disk": func(c *cluster) { c.wipe(0) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{edges: 12})
			released, overdue := c.must(0, c.reserve("tv", mbps, lasting(30*time.Second))), c.must(0, c.reserve("tv", mbps, lasting(130*time.Second)))
			backups := c.node(0).Plan().Nodes[0].Backups
			c.Run(time.Second)
			c.cutOff[backups[0]] = true
			c.release(0, c.must(0, extending(released)))
			c.Run(2 * call.DeadTime)
			c.must(0, c.reserve("tv", mbps))
			c.Run(time.Second)
			c.cutOff[0] = true
			c.Run(10 * time.Millisecond)
			c.must(0, extending(overdue))
			c.Machines[0].PowerOff()
			c.cutOff[0], c.cutOff[backups[0]], c.cutOff[backups[1]] = false, false, true
			c.wipe(0)
			c.Run(20 * time.Second)
			clear(c.cutOff)
			c.Run(10 * time.Second)

			then(c)
			c.expectOutcome(regaining(released), call.NotFound)
			c.must(0, regaining(overdue))
		})
	}
}

func TestAStaleCopyOfAFormerHolderKeepsNoSuccessorOutWhomNoCopyHas(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	request := c.reserve("tv", 8*mbps)
	former := c.must(0, request)
	wipe := c.leaveABackupBehind()
	c.release(0, former)
	c.Run(2 * call.DeadTime)
	c.must(0, c.reserve("tv", 8*mbps))
	c.Run(time.Second)
	c.cutOff[0] = true
	c.Run(10 * time.Millisecond)
	later := c.must(0, request)
	c.Machines[0].PowerOff()
	c.cutOff[0] = false
	wipe()
	c.expectOutcome(regaining(former), call.NotFound)
	c.must(0, regaining(later))
}

func TestAnExtendThatMovesNothingLeavesARestoredExpiryUncertain(t *testing.T) {
	c := newCluster(t, network{})
	held := c.must(0, c.reserve("tv", 8*mbps, lasting(20*time.Second)))
	repeat := naming(call.Extend, held)
	repeat.Until = held.Expires
	c.Run(time.Second)
	c.loseDiskAfter(func() call.Reservation { return c.must(0, extending(held)) })
	c.must(0, repeat)
	c.Run(30 * time.Second)
	c.expectOutcome(naming(call.Get, held), call.MaybeLost)
	c.must(0, regaining(held))
}

func TestACopyInWhichAModifiedReservationIsOverdueConfirmsNoEnd(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	held, _ := c.modifyAfterALostExtension()
	wipe := c.leaveABackupBehind()
	c.Run(30 * time.Second)
	wipe()
	c.must(0, regaining(held))
}
