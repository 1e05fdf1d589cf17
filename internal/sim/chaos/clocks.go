package chaos

import (
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/sim/world"
)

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
	t.setStep(m, pick(t.rand, size, -size), 2*t.spell())
	return true
}

func (t *trial) setStep(m *world.Machine, step, d time.Duration) {
	t.Logf("n%d has its wall clock off by %v", m.ID, step)
	m.Clock.Step, t.nodes[m.ID].clockWrong, t.nodes[m.ID].stopped = step, true, 0
	t.later(d, func() {
		if m.Clock.Step == step {
			t.Logf("n%d has its wall clock put right", m.ID)
			m.Clock.Step, t.nodes[m.ID].stopped = 0, 0
		}
	})
}

// suspend stops a machine's monotonic clock for a while. Its wall clock may stop too, as a
// virtual machine's does, until something puts it right.
func (t *trial) suspend() bool {
	m, d := t.victim(), t.spell()
	if !t.mayStepClock(m) || !t.suspendFor(m, d) {
		return false
	}
	if t.chance(0.3) {
		stopped := t.nodes[m.ID].stopped + d
		t.setStep(m, m.Clock.Step-d, d+t.spell())
		t.nodes[m.ID].stopped = stopped
	}
	return true
}

func (t *trial) suspendFor(m *world.Machine, d time.Duration) bool {
	if !m.Running() {
		return false
	}
	m.Suspend()
	t.nodes[m.ID].clockWrong = true
	t.nodes[m.ID].frozen += d
	t.resumeAfter(m, d)
	return true
}

// blind is how much time has passed that neither of a node's clocks shows.
func (t *trial) blind(id unit.NodeID) time.Duration {
	n := t.nodes[id]
	return min(n.frozen, max(n.stopped, -t.Machines[id].Clock.Step))
}

// watchClock ends a clock fault once the wall clock is right and the node's own time is too.
func (t *trial) watchClock(m *world.Machine) {
	n, own := t.nodes[m.ID], t.Check.Edge(m.ID).Clock
	if n.clockWrong && m.Clock.Step == 0 && own.Trusted && own.Now.Sub(t.Time()).Abs() <= 2*maxSkew {
		n.clockWrong, n.frozen = false, 0
	}
}
