package chaos

import (
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

// This file aims a half that has been replaced, and runs on, at its live pair.

const halvesOutlived = "replaced halves that met their pairs again"

// outliveLeader cuts a leader off while callers go on asking it, so that its log is longer than its successor's will be.
// Even a read takes a frame.
func (t *trial) outliveLeader() bool {
	leader, other, paired := t.hotPair()
	if !paired || !leader.Running() || !t.mayReplace(leader) {
		return false
	}
	for range pick(t.rand, 10, 400, 400) {
		t.later(t.between(time.Millisecond, 900*time.Millisecond), func() { t.AskOn(leader, request{Op: call.Get, ID: "none"}, nil) })
	}
	t.outlive(leader, other)
	return true
}

func (t *trial) outliveStandby() bool {
	leader, other, paired := t.hotPair()
	if paired = paired && other.Running() && t.mayReplace(other); paired {
		t.outlive(other, leader)
	}
	return paired
}

// outlive replaces a half that is cut off. The old machine returns once the new one has had time to pair.
func (t *trial) outlive(old, leader *world.Machine) {
	t.saw(partitioned)
	old.Shuns = t.Others(old.ID)
	t.later(t.between(700*time.Millisecond, 1200*time.Millisecond), func() {
		if old.Replaced() || !t.replace(old, nil) {
			old.Shuns = nil
			return
		}
		next := t.Machines[old.ID]
		t.startAfter(next, time.Millisecond)
		t.later(t.between(50*time.Millisecond, 400*time.Millisecond), func() { t.reunite(old, next, leader) })
	})
}

// reunite often leaves the leader with only the old machine, and the new one with all else.
func (t *trial) reunite(old, next, leader *world.Machine) {
	t.Logf("FAULT %v is back", old)
	t.counts[halvesOutlived]++
	if old.Shuns = nil; t.chance(0.3) {
		old.Kill()
		t.startAfter(old, t.moment())
	}
	if t.chance(0.3) {
		return
	}
	t.hideTwins(2 * time.Second)
	old.Shuns = []unit.NodeID{leader.ID} // It hears from home that it is deposed.
	t.later(t.between(100*time.Millisecond, 300*time.Millisecond), func() {
		outside := t.Others(old.ID, leader.ID)
		leader.Shuns, next.Shuns, old.Shuns = outside, []unit.NodeID{leader.ID}, outside
		t.later(t.between(time.Second, 2*time.Second), func() { leader.Shuns, next.Shuns, old.Shuns = nil, nil, nil })
	})
}

// hideTwins loses all word by which a machine could learn of its successor, for a while. The logs must then tell the two apart.
func (t *trial) hideTwins(d time.Duration) {
	blocked, until := t.Net.Blocked, t.Now()+d
	t.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		_, shows := m.(*wire.Alive)
		return shows && t.Now() < until && !t.calm || blocked(from, to, m)
	}
}
