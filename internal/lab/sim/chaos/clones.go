package chaos

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// This file gives nodes to new machines, while the old ones may go on.

// clone starts a copy of a disk on another machine, as a hypervisor's failover does. The original is
// paused or cut off for a while, if at all.
func (t *trial) clone() bool {
	old := t.victim()
	im := t.imageOf(old)
	if images := t.nodes[old.ID].images; len(images) > 0 && t.chance(0.3) {
		im = new(pick(t.rand, images...))
	}
	if !old.Up() || !t.replace(old, im) {
		return false
	}
	t.startAfter(t.Machines[old.ID], t.moment())
	t.goOn(old)
	return true
}

// cloneLoneMember is clone for a steward's only member, which no other member can silence.
func (t *trial) cloneLoneMember() bool {
	voters := t.voters(t.anySteward())
	old := t.Machines[voters[0]]
	if len(t.Plan().Hosts()) > 1 || len(voters) > 1 || !old.Running() || !t.mayReplace(old) || !t.mayCloneAlone(old) {
		return false
	}
	t.giveNodeAway(old, t.imageOf(old), true)
	t.loneCloned = true
	t.later(t.between(100*time.Millisecond, 3*time.Second), t.wipeBarred)
	barred := t.anyMachine()
	unbarred := t.imageOf(barred)
	t.later(t.between(100*time.Millisecond, 3*time.Second), func() { t.putBackBarred(barred, unbarred) })
	t.startAfter(t.Machines[old.ID], t.moment())
	t.goOn(old)
	return true
}

// wipeBarred has a node forget the bar that it gave such a clone.
func (t *trial) wipeBarred() {
	if m := t.anyMachine(); t.mayForgetBar(m) {
		t.takeDown(m, t.moment())
		t.wipeDisk(m)
		t.counts[barsWiped]++
	}
}

// putBackBarred has a node go back to an image from before that bar.
func (t *trial) putBackBarred(m *world.Machine, im *image) {
	if t.mayPutBackBarred(m) && t.putBack(m, im, t.moment(), true) {
		t.lullUntil = t.Now() + lull
		t.mendAll()
		t.counts[barsPutBack]++
	}
}

// goOn lets a machine that has been replaced keep running, through faults of its own.
func (t *trial) goOn(old *world.Machine) {
	switch d := t.spell(); t.rand.IntN(4) {
	case 0:
		t.pauseFor(old, d)
	case 1, 2:
		old.Unplugged = true
		t.later(d, func() { old.Unplugged = false })
	}
	if t.chance(0.4) {
		t.later(t.spell(), func() {
			old.Kill()
			t.startAfter(old, t.spell())
		})
	}
}

// move stops a node cleanly, and starts it on a new machine with a copy of its disk or an empty one.
func (t *trial) move() bool {
	old := t.victim()
	return t.stopThen(old, func() {
		if t.replace(old, pick(t.rand, nil, t.imageOf(old))) {
			old.PowerOff()
		}
	})
}

// startTwice stops a node cleanly, and starts it on both the old machine and a new one. Each has
// some of the other nodes to itself at first, so that each may win some stewards.
func (t *trial) startTwice() bool {
	old := t.target()
	return t.stopThen(old, func() {
		if !t.replace(old, pick(t.rand, nil, t.imageOf(old), t.imageOf(old))) {
			return
		}
		t.startAfter(t.Machines[old.ID], t.moment())
		t.startAfter(old, t.moment())
		for _, m := range []*world.Machine{old, t.Machines[old.ID]} {
			m.Shuns = slices.DeleteFunc(t.Others(m.ID), func(unit.NodeID) bool { return t.chance(0.7) })
			t.After(t.between(10*time.Millisecond, time.Second), func() { m.Shuns = nil })
		}
	})
}

// replace gives a node to a new machine whose disk is the image, or is empty if that is nil.
func (t *trial) replace(old *world.Machine, im *image) bool {
	if !t.mayReplace(old) {
		return false
	}
	exact := im != nil && (im.Founder() || t.chance(0.7) && !t.Trusts(old))
	if exact && !t.mayCloneExactly(old, im) {
		return false
	}
	t.giveNodeAway(old, im, exact)
	return true
}

// giveNodeAway is replace with nothing held back. An exact copy is one that the node cannot tell from the original.
func (t *trial) giveNodeAway(old *world.Machine, im *image, exact bool) {
	lost, was := old.Disk.Logs(), t.nodes[old.ID]
	if exact {
		lost = t.touchedBy(old, im)
	}
	m := t.Replace(old.ID)
	t.saw(machineReplaced)
	n := &machineState{recent: slices.Clone(was.recent), cursor: was.cursor, diskState: was.diskState}
	n.stepped, n.suspended = was.stepped, was.suspended
	n.images, n.cloned, n.readyIn = slices.Clone(n.images), true, 0
	t.nodes[m.ID], t.states[m] = n, n
	switch lost = append(lost, edgeLog); {
	case exact:
		t.Logf("n%d has a clone of the old disk", m.ID)
		m.Disk.RollBack(im.Image)
		t.lose(m, lost, im)
	case im != nil:
		t.Logf("n%d has a copy of the old folder", m.ID)
		m.Disk.Restore(im.Image)
		fallthrough
	default:
		t.lose(m, lost, nil)
	}
	if im != nil {
		t.bringOrders(m, im)
	}
}
