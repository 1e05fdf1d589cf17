package chaos

import (
	"slices"
	"time"

	"headroom/internal/core/clock"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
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

	untold time.Duration // how much of frozen no peer's answer has shown it
	run    int           // of the process that was frozen
	// hinted is what would be untold if it believed each peer that was unsure of its own time.
	hinted map[unit.NodeID]time.Duration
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
	if t.chance(0.25) || t.focus == clocks && t.chance(0.5) { // just about what peers put up with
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
	if n.run != m.Starts {
		n.untold = 0
	}
	n.untold, n.run, n.hinted = n.untold+d, m.Starts, map[unit.NodeID]time.Duration{}
	t.resumeAfter(m, d)
	return true
}

// mendClock puts a wall clock right, as any suspension is cut short.
func (t *trial) mendClock(m *world.Machine) {
	m.Clock.Step = 0
	t.nodes[m.ID].unseen += max(0, t.nodes[m.ID].wakeAt-t.Now())
}

// blind is how much time has passed that neither a node's clocks nor its peers' answers show.
func (t *trial) blind(id unit.NodeID) time.Duration {
	n, m := t.nodes[id], t.Machines[id]
	switch {
	case n.run != m.Starts: // a new process takes nothing for granted
		return 0
	case (m.Clock.Step - n.unseen).Abs() <= clock.Tolerance/2:
		return n.untold
	}
	return min(n.untold, max(0, -m.Clock.Step))
}

// heard takes away a frozen node's excuse once a peer has told it the time, but for the age of
// the answer. A peer that is unsure may be the one with the wrong clock, so it takes two of those.
func (t *trial) heard(m *world.Machine, from unit.NodeID, message wire.Message) {
	pong, ok := message.(*wire.Pong)
	n := t.nodes[m.ID]
	if !ok || n.untold == 0 || !slices.Contains(t.Node(m.ID).Plan().Nodes[m.ID].Peers, from) {
		return
	}
	age := max(0, t.Time().Sub(pong.Time))
	if pong.Trusted {
		n.untold = min(n.untold, age)
	}
	for other, hint := range n.hinted {
		if other != from {
			n.untold = min(n.untold, max(age, hint))
		}
	}
	n.hinted[from] = age
}

// watchClock ends a clock fault once the wall clock is right and the node's own time is too.
func (t *trial) watchClock(m *world.Machine) {
	n, own := t.nodes[m.ID], t.Check.Edge(m.ID).Clock
	if n.clockWrong() && m.Clock.Step == 0 && own.Trusted && own.Now.Sub(t.Time()).Abs() <= maxSkew+maxDrifted {
		n.clockState = clockState{}
	}
}
