package chaos

import (
	"slices"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

func (t *trial) anyMachine() *world.Machine { return pick(t.rand, t.Machines...) }

func (t *trial) anyEdge() unit.NodeID {
	return pick(t.rand, slices.DeleteFunc(t.Others(), func(id unit.NodeID) bool { return !t.Plan().Nodes[id].IsEdge() })...)
}

// target is the edge that is busiest now, as often as not.
func (t *trial) target() *world.Machine {
	if t.oneEdge() && t.chance(0.7) { // The other edges must mostly stay out of doubt.
		return t.half(t.hot)
	}
	return pick(t.rand, t.half(t.hot), t.anyMachine())
}

// victim is a target, or else a machine that leads a steward.
func (t *trial) victim() *world.Machine {
	if t.chance(0.35) && !t.oneEdge() {
		if id, _, ok := t.Leader(t.anySteward()); ok {
			return t.Machines[id]
		}
	}
	return t.target()
}

func (t *trial) anySteward() unit.StewardID {
	return unit.StewardID(t.rand.IntN(len(t.Plan().Stewards)))
}

// side is a victim alone, its region, or it and some others.
func (t *trial) side() []unit.NodeID {
	first, nodes, kind := t.victim().ID, t.Plan().Nodes, t.rand.IntN(4)
	side := []unit.NodeID{first}
	for _, id := range t.Others(first) {
		if kind == 0 && nodes[id].Region == nodes[first].Region || kind == 1 && t.chance(0.4) {
			side = append(side, id)
		}
	}
	return side
}

// maxStraggle is the longest that a bad network holds a message.
const maxStraggle = 12 * time.Second

func (t *trial) badNetwork() bool {
	r, net := t.rand, &t.Net
	net.Lose, net.Repeat, net.Delay = pick(r, 0, 0.02, 0.2, 0.5), pick(r, 0, 0.05, 0.3), pick(r, 0, 0.05, 0.3)
	net.Straggle = world.Span{Max: pick(r, maxStraggle, t.millis(20, 300, 3000), t.millis(20, 300, 3000))}
	t.Logf("the network loses %v, repeats %v and delays %v by up to %v", net.Lose, net.Repeat, net.Delay, net.Straggle.Max)
	t.later(2*t.spell(), t.goodNetwork)
	return true
}

func (t *trial) goodNetwork() { t.Net.Lose, t.Net.Repeat, t.Net.Delay = 0, 0, 0 }

func (t *trial) partition() bool {
	side := t.side()
	if t.chance(0.25) { // the others still reach both sides
		other := t.side()
		t.later(t.spell(), t.Cut(side, other))
		t.later(t.spell(), t.Cut(other, side))
	} else {
		t.later(t.spell(), t.isolate(side...))
	}
	return len(t.Machines) > 1
}

func (t *trial) oneWayPartition() bool {
	from := t.side()
	to := t.Others(from...)
	if t.chance(0.5) {
		from, to = to, from
	}
	t.later(t.spell(), t.Cut(from, to))
	return len(from) > 0 && len(to) > 0
}

func (t *trial) pause() bool { return t.pauseFor(t.victim(), t.spell()) }

func (t *trial) pauseFor(m *world.Machine, d time.Duration) bool {
	if !m.Running() {
		return false
	}
	m.Pause()
	t.saw(paused)
	t.resumeAfter(m, d)
	return true
}

func (t *trial) resumeAfter(m *world.Machine, d time.Duration) {
	n := t.states[m]
	n.pauses++
	this := n.pauses
	t.later(d, func() {
		if n.pauses == this {
			m.Resume()
		}
	})
}

func (t *trial) pauseInStep() bool {
	return t.trap(func(m *world.Machine) { t.pauseFor(m, t.spell()) })
}

func (t *trial) crashInStep() bool {
	return t.trap(func(m *world.Machine) { t.takeDown(m, t.spell()) })
}

// trap strikes a node between two effects of one step. Most effects are heartbeats, so it
// usually waits for a write or for quota on the move.
func (t *trial) trap(then func(*world.Machine)) bool { return t.trapOn(t.victim(), then) }

func (t *trial) trapOn(m *world.Machine, then func(*world.Machine)) bool {
	aim, skip := t.rand.IntN(3), t.rand.IntN(4)
	if !m.Running() {
		return false
	}
	past := t.rand.IntN(3)
	m.SetTrap(&world.Trap{
		When: func(sent wire.Message) bool {
			if skip >= 0 && (aim == 0 || aim == 1 && sent == nil || aim == 2 && sent != nil && sent.Class() == wire.ClassRebalance) {
				skip--
			}
			if skip < 0 {
				past--
			}
			return past < 0
		},
		Then: func() { then(m) },
	})
	return true
}

func (t *trial) crash() bool {
	m := t.victim()
	up := m.Up()
	t.takeDown(m, t.spell())
	return up
}

func (t *trial) crashMany() bool {
	side, d := pick(t.rand, t.side(), t.Others()), t.spell()
	for _, id := range side {
		t.takeDown(t.Machines[id], d+t.between(time.Millisecond, time.Second))
	}
	return len(side) > 1
}

// takeDown kills a process or cuts its machine's power, and starts it again after d.
func (t *trial) takeDown(m *world.Machine, d time.Duration) {
	t.end(m, t.chance(0.5) && t.mayReboot(m))
	t.startAfter(m, d)
}

// end crashes a process, which keeps all, none or some of its unsynced frames.
func (t *trial) end(m *world.Machine, reboot bool) {
	kind, wasUp := t.rand.IntN(3), m.Up()
	keep := func(_ disk.LogID, unsynced int) int {
		kept := [...]int{0, unsynced, t.rand.IntN(unsynced + 1)}[kind]
		t.counts[tornFrames] += uint64(unsynced - kept)
		return kept
	}
	t.sawIf(wasUp && !reboot, crashed)
	if reboot {
		t.saw(powerLost)
		m.Crash(keep)
	} else if m.KillKeeping(keep); wasUp {
		m.HangUp()
	}
	if other := t.victim(); kind == 2 && other.Up() { // a reset that means nothing
		other.HangUp()
	}
}

// startAfter starts a process after d, and has its clients read back what they had.
func (t *trial) startAfter(m *world.Machine, d time.Duration) {
	t.After(d, func() {
		if m.Up() || m.Replaced() && !m.Booted() || slices.Contains(t.dark, m.ID) {
			return
		}
		t.StartOn(m)
		t.later(t.between(time.Millisecond, 50*time.Millisecond), func() { t.audit(m) })
		t.later(t.between(50*time.Millisecond, time.Second), func() { t.audit(m) })
	})
}

// stop ends a process cleanly. Its machine may be rebooted before the next start.
func (t *trial) stop() bool {
	m := t.victim()
	return t.stopThen(m, func() {
		if t.chance(0.6) && t.mayReboot(m) {
			m.PowerOff()
		}
	})
}

// stopThen stops a process cleanly, calls then unless the faults are over, and starts the node again.
func (t *trial) stopThen(m *world.Machine, then func()) bool {
	if !m.Up() || m.Stopping() || m.Replaced() {
		return false
	}
	t.saw(stoppedCleanly)
	m.Stop(func() {
		if t.calm {
			t.start(m.ID)
		} else if !m.Up() && !m.Replaced() {
			then()
			t.startAfter(t.Machines[m.ID], t.spell())
		}
	})
	return true
}

// cutStopShort cuts the power of a machine at some point of a clean stop.
func (t *trial) cutStopShort() bool {
	m := t.victim()
	t.later(t.between(100*time.Microsecond, time.Second), func() {
		if m.Stopping() {
			t.end(m, t.mayReboot(m))
		}
	})
	return t.stopThen(m, func() {})
}
