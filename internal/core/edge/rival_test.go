package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/recovery"
)

// These tests are of runs that began from a log which another run may have followed.

// stopCleanly stops the first edge, and waits until it has gone.
func (c *cluster) stopCleanly() {
	c.t.Helper()
	c.Machines[0].Stop(func() {})
	c.within(10*time.Second, "it stops", func() bool { return !c.Machines[0].Up() })
}

// inheritStaleCopy has the first edge take over a closed copy, while the backup that has the later run is cut off.
func (c *cluster) inheritStaleCopy(later func()) (arrive func()) {
	c.Run(time.Second)
	return c.inheritStaleCopyAtOnce(later)
}

func (c *cluster) inheritStaleCopyAtOnce(later func()) (arrive func()) {
	backups := c.node(0).Plan().Nodes[0].Backups
	c.stopCleanly()
	c.cutOff[backups[0]] = true
	c.start(0)
	c.ready(0)
	later()
	c.Run(time.Second)
	c.Machines[0].PowerOff()
	c.Machines[0].Disk.Wipe()
	for _, m := range c.Machines[1:] {
		c.cutOff[m.ID] = m.ID != backups[0]
	}
	c.start(0)
	return func() { clear(c.cutOff) }
}

func TestAnUnconfirmedRunsExpiryUndoesNoExtensionOfItsRival(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	var sessions []call.Reservation
	for range 50 {
		sessions = append(sessions, c.must(0, c.reserve("tv", mbps, lasting(30*time.Second))))
		c.Run(100 * time.Millisecond)
	}
	arrive := c.inheritStaleCopy(func() {
		var extends []call.Request
		for _, s := range sessions {
			r := extending(s)
			r.TTL = 5 * time.Minute
			extends = append(extends, r)
		}
		for _, a := range c.askAll(0, extends...) {
			if a.Outcome != call.OK {
				t.Fatalf("an extension gave %+v", a)
			}
		}
	})
	c.Run(35 * time.Second)
	if c.node(0).Edge().Proof != recovery.SealedLog.String() || c.node(0).Edge().Live != 0 {
		t.Fatalf("it has not seen a closed copy's reservations expire: %+v", c.node(0).Edge())
	}
	arrive()
	c.ready(0)
	c.Run(5 * time.Second)
	for _, s := range sessions {
		c.expectOutcome(naming(call.Get, s), call.OK)
	}
}

// restartUnconfirmed restarts the first edge cleanly within reach of one backup, and of nobody else.
func (c *cluster) restartUnconfirmed() {
	backup := c.node(0).Plan().Nodes[0].Backups[0]
	c.stopCleanly()
	for _, m := range c.Machines[1:] {
		c.cutOff[m.ID] = m.ID != backup
	}
	c.start(0)
}

func TestAPowerLossDuringARestartRevivesNothingThatWasReleasedBeforeIt(t *testing.T) {
	c := newCluster(t, network{edges: 12, untrusted: true})
	released := c.must(0, c.reserve("tv", mbps))
	c.release(0, released)
	c.Run(2 * call.DeadTime)
	overdue := c.must(0, c.reserve("tv", mbps, lasting(10*time.Second)))
	c.Run(time.Second)
	c.restartUnconfirmed()
	c.Run(2 * call.DeadTime)
	c.Machines[0].PowerOff()
	clear(c.cutOff)
	c.start(0)
	c.ready(0)

	c.expectOutcome(regaining(released), call.NotFound)
	c.must(0, regaining(overdue)) // A rival may have extended it.
}

func TestTheEndingsOfADoubtThatIsOverDoNotReturnAtAStart(t *testing.T) {
	c := newCluster(t, network{untrusted: true})
	session := c.must(0, c.reserve("tv", mbps, lasting(5*time.Second)))
	c.wipe(0)
	c.Run(call.DeadTime)
	session = c.must(0, regaining(session))
	c.endFences(0, true)
	c.Run(time.Second)
	c.release(0, session)
	c.Run(2 * call.DeadTime)
	c.reboot()
	c.expectOutcome(regaining(session), call.NotFound)
}

// This is expected to fail. The operator does not say how old the snapshot was, so any revision may be a lost one.
func TestKnownIssueAPutBackOfARunningEdgeLetsReleasedSessionsBeRegained(t *testing.T) {
	c := newCluster(t, network{})
	released := c.must(0, c.reserve("tv", mbps))
	c.release(0, released)
	c.Run(2 * call.DeadTime)
	c.Machines[0].Do(c.node(0).DeclarePutBack)
	c.ready(0)
	c.must(0, regaining(released))
}
