package chaos

import (
	"fmt"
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
	t.fastestWall = max(t.fastestWall, m.Clock.Off())
	most := t.fastestWall + maxSkew + t.Now()/1_000_000*maxDrift + time.Millisecond
	if lead := t.Check.View(m).Clock.Now.Sub(t.Time()); lead > most {
		t.Check.Fail(check.RunsAhead, "the time of %v is %v ahead, and no clock has been ahead by over %v", m, lead, most)
	}
}

// runFastAlike has one bad time server put many wall clocks ahead, or all. No room may come free early, and if the nodes
// all agree it must come free in the end. Expiries that are stated by such clocks mean nothing, so it is the last thing that a trial does.
func (t *trial) runFastAlike() {
	if t.Check.Violation() != nil {
		return
	}
	term := t.Plan().MaxTTL
	t.Run(term + time.Second) // What has filled the links expires.
	for _, id := range t.Active() {
		t.admitOnEachLink(t.Serving(id))
	}
	t.Run(t.between(50*time.Millisecond, term/2))
	fast, step := pick(t.rand, t.Others(), t.Others(), t.side()), t.between(300*time.Millisecond, pick(t.rand, term, 3*time.Hour)+time.Second)
	reboots, slews := pick(t.rand, 0, 0.5, 1, 1), t.chance(0.3)
	t.Logf("FAULT the wall clocks of %v run ahead by %v, slewed: %v", fast, step, slews)
	t.counts[fastAlike]++
	slewsFor := min(12*step, term)
	if slews {
		step = slewsFor / 12 // A clock gets no further in that time.
	}
	t.Check.ClocksRunAhead(step)
	for _, id := range fast {
		if clock := &t.Machines[id].Clock; slews {
			clock.Slew(chronySlew)
			t.After(slewsFor, func() { clock.Slew(0) })
		} else {
			clock.Step = step
		}
	}
	for _, m := range t.Machines {
		if m.Up() && t.chance(reboots) {
			m.PowerOff()
			t.After(t.between(time.Millisecond, term/2), func() { t.start(m.ID) })
		}
	}
	t.Run(2 * term)
	if len(fast) < len(t.Machines) {
		return
	}
	t.await(patience, "the end of what was reserved", func() string {
		for _, id := range t.Active() {
			if e := t.Check.View(t.Serving(id)); e.Live > 0 {
				return fmt.Sprintf("n%d keeps the room of %d reservations", id, e.Live)
			}
		}
		return ""
	})
}
