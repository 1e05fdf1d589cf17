package chaos

import (
	"slices"
	"time"

	"headroom/internal/core/clock"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// maxDrifted is more than a sound monotonic clock gains in a run.
const maxDrifted = 10 * time.Millisecond

// clockState is how one node's clocks have been wrong since its time was last right.
type clockState struct {
	stepped, suspended bool
	blindness
}

func (c *clockState) clockWrong() bool { return c.stepped || c.suspended }

// stepClock sets one wall clock wrong, by anything from milliseconds to years, while its node
// runs, is suspended or is down.
func (t *trial) stepClock() bool {
	m := t.victim()
	if !t.mayStepClock(m) {
		return false
	}
	switch t.rand.IntN(4) {
	case 0:
		t.takeDown(m, t.spell())
	case 1:
		t.suspendFor(m, t.spell())
	case 2:
		t.later(t.spell(), func() { t.takeDown(m, t.spell()) })
	}
	t.setStep(m, t.drawStep(), 2*t.spell())
	return true
}

func (t *trial) drawStep() time.Duration {
	const year = 365 * 24 * time.Hour
	size := t.between(20*time.Millisecond, pick(t.rand, time.Second, 20*time.Second, 20*year))
	if t.chance(0.25) || t.focus == clocks && t.chance(0.5) { // just about what peers put up with
		size = t.between(clock.Tolerance/2, 2*clock.Tolerance)
	}
	return pick(t.rand, size, -size)
}

func (t *trial) setStep(m *world.Machine, step, d time.Duration) {
	t.Logf("n%d has its wall clock off by %v", m.ID, step)
	t.saw(clockWrong)
	m.Clock.Slew(0)
	m.Clock.Step, t.nodes[m.ID].stepped = step, true
	t.later(d, func() {
		if m.Clock.Step == step {
			t.Logf("n%d has its wall clock put right", m.ID)
			m.Clock.Step = 0
		}
	})
}

// shiftClock restarts a process within one boot, but with another zero of the monotonic clock.
func (t *trial) shiftClock() bool {
	m, by := t.victim(), t.between(100*time.Millisecond, pick(t.rand, 10*time.Second, 24*time.Hour))
	if !m.Up() {
		return false
	}
	t.end(m, false)
	by = pick(t.rand, by, by, -by)
	t.Logf("n%d has its monotonic clock shifted by %v", m.ID, by)
	t.saw(clockWrong)
	m.ShiftClock(by)
	t.states[m].blindness = blindness{}
	t.startAfter(m, t.moment())
	return true
}

// chronySlew is the fastest that chrony slews a clock by default, in parts a million.
const chronySlew = 83_333

// slewClock has a time daemon run one wall clock fast or slow for a while, and then step it or slew it back.
func (t *trial) slewClock() bool {
	m, d := t.victim(), t.between(200*time.Millisecond, 20*time.Second)
	if !t.mayStepClock(m) || t.nodes[m.ID].stepped {
		return false
	}
	rate := pick(t.rand, chronySlew, chronySlew, 500, t.rand.Int64N(chronySlew)) * pick[int64](t.rand, 1, -1)
	t.Logf("n%d has its wall clock slewed by %d ppm", m.ID, rate)
	m.Clock.Slew(rate)
	m.Clock.Step++ // The fault has begun, though the clock has yet to show it.
	t.nodes[m.ID].stepped = true
	if t.chance(0.4) {
		t.later(t.spell(), t.isolate(m.ID))
	}
	back := pick(t.rand, 0, -rate)
	t.later(d, func() {
		if m.Clock.Off() != 0 {
			m.Clock.Slew(back)
		}
	})
	t.later(2*d, func() {
		if m.Clock.Off() != 0 {
			t.setStep(m, 0, 0)
		}
	})
	return true
}

// wander has the time daemons of many nodes correct their wall clocks at once, by a slew or a step.
// Each clock stays sound, so no assumption limits this.
func (t *trial) wander() bool {
	const pace = 5 * time.Millisecond
	for _, id := range pick(t.rand, t.side(), t.Others()) {
		n, clock, goal := t.nodes[id], &t.Machines[id].Clock, t.drawSkew()
		stride := pick(t.rand, pace*chronySlew/1_000_000, pace*chronySlew/1_000_000, 2*maxSkew)
		t.Logf("n%d has its wall clock moved from %v to %v by %v at a time", id, clock.Skew, goal, stride)
		for i := range int((goal-clock.Skew).Abs()/stride) + 1 {
			t.later(time.Duration(i)*pace, func() {
				n.skews = append(n.skews, pastSkew{t.Time(), clock.Skew})
				clock.Skew += min(max(goal-clock.Skew, -stride), stride)
			})
		}
	}
	return true
}

type pastSkew struct {
	until unit.Time
	skew  time.Duration
}

// leadSince is the most that a node's sound wall clock has been ahead since a time.
func (t *trial) leadSince(id unit.NodeID, since unit.Time) time.Duration {
	lead := max(0, t.Machines[id].Clock.Skew)
	for _, past := range t.nodes[id].skews {
		if past.until >= since {
			lead = max(lead, past.skew)
		}
	}
	return lead
}

func (t *trial) drawSkew() time.Duration {
	return pick(t.rand, -maxSkew, maxSkew, world.Span{Min: -maxSkew, Max: maxSkew}.Draw(t.rand))
}

// suspend stops a machine's monotonic clock for a while. Its wall clock may stop too, as a
// virtual machine's does, until something puts it right.
func (t *trial) suspend() bool {
	m, d := t.victim(), t.spell()
	if !t.maySuspend(m) || !t.suspendFor(m, d) {
		return false
	}
	if t.chance(0.3) && t.mayStepClock(m) {
		t.setStep(m, m.Clock.Off()-d, d+t.spell())
	}
	return true
}

// freezeOften freezes a node a few times while its wall clock is wrong, and has it admit after each.
// In a freeze the wall clock runs on, stops, or shows only a part.
func (t *trial) freezeOften() bool {
	m := t.target()
	if !t.mayStepClock(m) {
		return false
	}
	const lasts = 3 * time.Second
	t.setStep(m, t.drawStep(), lasts)
	if t.chance(0.3) {
		t.later(t.moment(), func() { t.takeDown(m, t.moment()) }) // so that it may adopt that clock
	}
	var at time.Duration
	for range 1 + t.rand.IntN(4) {
		d := t.between(20*time.Millisecond, 800*time.Millisecond)
		at += t.between(10*time.Millisecond, time.Second)
		t.later(at, func() {
			if t.mayStepClock(m) && t.suspendFor(m, d) {
				t.setStep(m, m.Clock.Off()-pick(t.rand, 0, 0, d, t.between(time.Millisecond, 2*d)), lasts)
			}
		})
		at += d
		for range 4 {
			t.later(at+t.between(time.Millisecond, time.Second), func() { t.admitLittle(m.ID) })
		}
	}
	return true
}

// suspendMany is a host of several nodes going to sleep.
func (t *trial) suspendMany() (struck bool) {
	d := t.spell()
	for _, id := range pick(t.rand, t.side(), t.Others()) {
		struck = t.maySuspend(t.Machines[id]) && t.suspendFor(t.Machines[id], d) || struck
	}
	return struck
}

func (t *trial) suspendFor(m *world.Machine, d time.Duration) bool {
	if !m.Running() || m.Replaced() {
		return false
	}
	m.Suspend()
	t.nodes[m.ID].suspended = true
	t.resumeAfter(m, d)
	return true
}

// watchClock ends a clock fault once the wall clock is right and the node's own time is too.
// A new machine takes over the fault of the one that it replaces, for as long as that has power.
func (t *trial) watchClock(m *world.Machine) {
	n, own := t.readClocks(m), t.Check.Edge(m.ID).Clock
	stillWrong := func(old *world.Machine) bool { return old.ID == m.ID && old.Booted() && t.states[old].clockWrong() }
	if n.clockWrong() && !slices.ContainsFunc(t.Originals, stillWrong) && m.Clock.Off() == 0 && own.Trusted && own.Now.Sub(t.Time()).Abs() <= maxSkew+maxDrifted {
		n.clockState = clockState{blindness: blindness{last: n.last}}
	}
}
