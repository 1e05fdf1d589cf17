package chaos

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// This file is the checker's one excuse for a node that is behind, and says what the guarantee says:
// a freeze is excused while the wall clock does not show it, until a peer answers.

// shows is the gain of the wall clock on the monotonic one beyond which a freeze has shown.
// A node may put a further gain of twice maxDrift down to its oscillator.
func shows(within time.Duration) time.Duration {
	return 100*time.Millisecond + within*2*maxDrift/1_000_000
}

// blindness is the freezes that one boot of a machine has been through.
type blindness struct {
	last    reading
	freezes []freeze
	untold  time.Duration // how much of them no peer's answer has shown
	// hinted is what would be untold if it believed each peer that was unsure of its own time.
	hinted map[unit.NodeID]time.Duration
}

// reading is a machine's clocks at one step of a process.
type reading struct {
	boot   int
	mono   unit.Mono
	gap    unit.Time // the wall clock less the monotonic one
	missed time.Duration
}

type freeze struct {
	length time.Duration
	before reading // the process's last
}

// readClocks notes any freeze since a machine's last step. It must be called in every step.
func (t *trial) readClocks(m *world.Machine) *machineState {
	n, clocks := t.states[m], m.Clock.Read()
	now := reading{boot: m.Boots, mono: clocks.Mono, gap: clocks.Wall - unit.Time(clocks.Mono), missed: m.Clock.Missed}
	if length := now.missed - n.last.missed; now.boot != n.last.boot { // a new boot takes nothing for granted
		n.blindness = blindness{}
	} else if length > 0 {
		n.freezes = append(n.freezes, freeze{length, n.last})
		n.untold, n.hinted = n.untold+length, map[unit.NodeID]time.Duration{}
	}
	n.last = now
	return n
}

// blind is how much time has passed that neither a node's clocks nor its peers' answers show.
func (t *trial) blind(m *world.Machine) (hidden time.Duration) {
	n := t.readClocks(m)
	for _, f := range n.freezes {
		if n.last.gap.Sub(f.before.gap) <= shows(n.last.mono.Sub(f.before.mono)) {
			hidden += f.length
		}
	}
	return min(hidden, n.untold)
}

// heard takes away a frozen node's excuse once a peer has told it the time, but for the age of
// the answer. A peer that is unsure may be the one with the wrong clock, so it takes two of those.
func (t *trial) heard(m *world.Machine, from unit.NodeID, message wire.Message) {
	pong, ok := message.(*wire.Pong)
	if !ok {
		return
	}
	n := t.readClocks(m)
	if n.untold == 0 || !slices.Contains(rig.NodeOn(m).Plan().Nodes[m.ID].Peers, from) {
		return
	}
	age := max(0, t.Time().Sub(pong.Time)+t.leadSince(from, pong.Time.Add(-maxSkew))) // a fast clock makes it no younger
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
