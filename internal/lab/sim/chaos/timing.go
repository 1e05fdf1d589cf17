package chaos

import (
	"time"

	"headroom/internal/core/clock"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// This file tempts nodes to take a time that is ahead: from replies that were slow in one direction, and from wall clocks that are wrong alike.

// lopsidedDelay slows a node's messages in one direction, by about as much as a reply may take and still tell the time.
func (t *trial) lopsidedDelay() bool {
	m := t.victim()
	lag, by := pick(t.rand, &m.Lag, &m.Lag, &m.LagIn), t.between(clock.Accuracy, 2*clock.Tolerance)
	*lag = by
	t.Logf("n%d has its messages delayed by %v out and %v in", m.ID, m.Lag, m.LagIn)
	t.later(t.between(500*time.Millisecond, 5*time.Second), func() {
		if *lag == by {
			*lag = 0
		}
	})
	if t.chance(0.7) {
		t.takeDown(m, t.moment())
	}
	return true
}

// bootUnconnected reboots a node whose connections open only later, so that its first pings leave together and long after they were sent.
func (t *trial) bootUnconnected() bool {
	m, down := t.victim(), t.moment()
	if !t.mayReboot(m) {
		return false
	}
	t.end(m, true)
	t.startAfter(m, down)
	m.ConnectsAt = t.Now() + down + t.between(200*time.Millisecond, 3*time.Second)
	t.Logf("n%d connects at %v", m.ID, m.ConnectsAt)
	return true
}

// watchLead fails a node whose time no wall clock accounts for, even with all that a stopwatch can have gained since the run began.
// The checker alone would miss that, since it must allow for a node that believes a wall clock which is a little wrong.
func (t *trial) watchLead(m *world.Machine) {
	most := t.fastestWall + maxSkew + t.Now()/1_000_000*maxDrift + time.Millisecond
	if lead := t.Check.View(m).Clock.Now.Sub(t.Time()); lead > most {
		t.Check.Fail(check.RunsAhead, "the time of %v is %v ahead, and no clock has been ahead by over %v", m, lead, most)
	}
}
