package chaos

import (
	"time"

	"headroom/internal/core/clock"
	"headroom/internal/core/unit"
	"headroom/internal/sim/world"
)

// maxDrifted is more than a sound monotonic clock gains in a run.
const maxDrifted = 10 * time.Millisecond

// clockState is how one node's clocks have been wrong since its time was last right.
type clockState struct {
	stepped bool
	frozen  time.Duration // how long its monotonic clock has stood still
	// unseen is the error of its wall clock that would make it seem not to have moved in the last suspension.
	unseen time.Duration
	wakeAt time.Duration // when that was to end
}

func (c *clockState) clockWrong() bool { return c.stepped || c.frozen > 0 }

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
	const year = 365 * 24 * time.Hour
	size := t.between(20*time.Millisecond, pick(t.rand, time.Second, 20*time.Second, 20*year))
	if t.chance(0.25) { // just about what peers put up with
		size = t.between(clock.Tolerance/2, 2*clock.Tolerance)
	}
	t.setStep(m, pick(t.rand, size, -size), 2*t.spell())
	return true
}

func (t *trial) setStep(m *world.Machine, step, d time.Duration) {
	t.Logf("n%d has its wall clock off by %v", m.ID, step)
	m.Clock.Step, t.nodes[m.ID].stepped = step, true
	t.later(d, func() {
		if m.Clock.Step == step {
			t.Logf("n%d has its wall clock put right", m.ID)
			m.Clock.Step = 0
		}
	})
}

// suspend stops a machine's monotonic clock for a while. Its wall clock may stop too, as a
// virtual machine's does, until something puts it right.
func (t *trial) suspend() bool {
	m, d := t.victim(), t.spell()
	if !t.maySuspend(m) || !t.suspendFor(m, d) {
		return false
	}
	if t.chance(0.3) && t.mayStepClock(m) {
		t.setStep(m, m.Clock.Step-d, d+t.spell())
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
	if !m.Running() {
		return false
	}
	m.Suspend()
	n := t.nodes[m.ID]
	n.frozen, n.unseen, n.wakeAt = n.frozen+d, m.Clock.Step-d, t.Now()+d
	t.resumeAfter(m, d)
	return true
}

// mendClock puts a wall clock right, as any suspension is cut short.
func (t *trial) mendClock(m *world.Machine) {
	m.Clock.Step = 0
	t.nodes[m.ID].unseen += max(0, t.nodes[m.ID].wakeAt-t.Now())
}

// blind is how much time has passed that neither of a node's clocks shows.
func (t *trial) blind(id unit.NodeID) time.Duration {
	n, step := t.nodes[id], t.Machines[id].Clock.Step
	if (step - n.unseen).Abs() <= clock.Tolerance/2 {
		return n.frozen
	}
	return min(n.frozen, max(0, -step))
}

// watchClock ends a clock fault once the wall clock is right and the node's own time is too.
func (t *trial) watchClock(m *world.Machine) {
	n, own := t.nodes[m.ID], t.Check.Edge(m.ID).Clock
	if n.clockWrong() && m.Clock.Step == 0 && own.Trusted && own.Now.Sub(t.Time()).Abs() <= maxSkew+maxDrifted {
		n.clockState = clockState{}
	}
}
