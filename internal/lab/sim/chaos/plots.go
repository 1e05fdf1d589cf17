package chaos

import (
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

// A plot is several faults aimed at one rule. Independent faults line up like this too seldom:
// with them alone, hundreds of seeds missed the removal of these rules.

// moment is how long a plot keeps a node down: so briefly that what it admitted is still live.
func (t *trial) moment() time.Duration { return t.between(2*time.Millisecond, 200*time.Millisecond) }

// crashUnsynced cuts the power of a node whose disk has fallen behind, so that whatever it let
// out too early rests on nothing.
func (t *trial) crashUnsynced() bool {
	m := t.target()
	if !m.Running() {
		return false
	}
	t.Logf("n%d has a disk that saves nothing", m.ID)
	t.saw(diskStalled)
	m.Disk.SetHealth(world.Full)
	if t.chance(0.5) { // which leaves it with slack to hand back
		for _, r := range t.nodes[m.ID].recent {
			t.Ask(m.ID, request{Op: call.Release, ID: r.ID}, nil)
		}
	}
	t.later(t.between(20*time.Millisecond, 1500*time.Millisecond), func() {
		t.takeDown(m, t.moment())
		m.Disk.SetHealth(world.Healthy)
	})
	return true
}

// outliveRun delays a node's messages, one way or the other, so that they arrive after it has
// restarted, lost its disk, or been reclaimed.
func (t *trial) outliveRun() bool {
	m, window, p := t.target(), t.between(50*time.Millisecond, 700*time.Millisecond), t.Plan()
	if !m.Running() {
		return false
	}
	away, sequel := t.moment(), t.rand.IntN(5)
	if sequel == 0 {
		away = p.MaxTTL + p.Lease + 1500*time.Millisecond
	}
	lag := pick(t.rand, &m.Lag, &m.LagIn)
	*lag = window + away + t.between(10*time.Millisecond, time.Second)
	if sequel == 0 && t.Net.Ordered {
		t.nodes[m.ID].silentUntil = t.Now() + window + *lag
	}
	t.Logf("n%d has its messages delayed by %v out and %v in", m.ID, m.Lag, m.LagIn)
	t.After(window, func() { *lag = 0 })
	t.later(window, func() {
		if sequel == 0 {
			t.later(away, t.isolate(m.ID))
		} else if t.takeDown(m, away); sequel <= 2 && t.mayLoseDisks(m) {
			t.wipeDisk(m)
		}
	})
	return true
}

// returnLate crashes a node as it hands quota back, and delivers that message to the steward only
// once the next run may have been told that the quota is still its own.
func (t *trial) returnLate() bool {
	m, returned := t.target(), map[unit.LinkID]unit.Kbps{}
	if !m.Running() {
		return false
	}
	m.SetTrap(&world.Trap{
		When: func(sent wire.Message) (returns bool) {
			for _, part := range wire.Parts(sent) {
				report, ok := part.(*wire.Report)
				if !ok {
					continue
				}
				for _, l := range report.Lines {
					before, seen := returned[l.Link]
					returns, returned[l.Link] = returns || seen && l.Returned > before, l.Returned
				}
			}
			return returns
		},
		Then: func() {
			away := t.moment()
			m.Lag = away + t.between(20*time.Millisecond, 500*time.Millisecond)
			m.Pause()
			m.Resume() // which lets the message go
			m.Lag = 0
			t.takeDown(m, away)
		},
	})
	return true
}

// wipeUnshipped takes a disk while its backups cannot hear from it.
func (t *trial) wipeUnshipped() bool {
	m := t.target()
	heal := t.Cut([]unit.NodeID{m.ID}, pick(t.rand, t.Others(m.ID), t.backupIDs(m)))
	t.later(t.between(100*time.Millisecond, 2*time.Second), func() {
		if heal(); t.mayLoseDisks(m) {
			t.takeDown(m, t.moment())
			t.wipeDisk(m)
		}
	})
	return true
}

// liveUnseen gives a node a few short incarnations and runs, each of which some of the others miss.
func (t *trial) liveUnseen() bool {
	m := t.target()
	var live func(left int)
	live = func(left int) {
		away, length := t.moment(), t.between(50*time.Millisecond, 1500*time.Millisecond)
		if t.takeDown(m, away); t.chance(0.6) && t.mayLoseDisks(m) {
			t.wipeDisk(m)
		}
		if left == 0 {
			return
		}
		backups := t.backupIDs(m)
		heal := t.Cut([]unit.NodeID{m.ID}, slices.DeleteFunc(t.Others(m.ID), func(id unit.NodeID) bool {
			return slices.Contains(backups, id) && id != backups[left%len(backups)] || !slices.Contains(backups, id) && t.chance(0.6)
		}))
		t.later(away+length, func() {
			heal()
			live(left - 1)
		})
	}
	live(1 + t.rand.IntN(3))
	return true
}

// forgetCommits cuts off a minority of a steward while the rest commit. Then one of the rest is
// rolled back and changes sides, so that a majority knows nothing of those commits.
func (t *trial) forgetCommits() bool {
	voters := slices.Clone(t.voters(t.anySteward()))
	if len(voters) < 3 {
		return false
	}
	t.rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	m, behind, ahead := t.Machines[voters[0]], voters[1:1+len(voters)/2], voters[1+len(voters)/2:]
	if !m.Running() {
		return false
	}
	n := t.nodes[m.ID]
	n.images, n.imageWanted = nil, true
	out, in := t.Cut(behind, slices.Concat(ahead, voters[:1])), t.Cut(slices.Concat(ahead, voters[:1]), behind)
	t.later(t.between(time.Second, 3*time.Second), func() {
		out()
		in()
		if len(n.images) > 0 && t.rollBackTo(m, new(n.images[0]), t.moment()) {
			t.later(t.between(500*time.Millisecond, 3*time.Second), t.Isolate(ahead))
		}
	})
	return true
}

// undoChanges rolls a disk back to before its clients changed their reservations, and starts
// the node where its backups cannot tell it so at once.
func (t *trial) undoChanges() bool {
	m := t.target()
	if !m.Running() {
		return false
	}
	n := t.nodes[m.ID]
	n.images, n.imageWanted = nil, true
	t.later(50*time.Millisecond, func() {
		for _, r := range n.recent {
			t.Ask(m.ID, request{Op: pick(t.rand, call.Extend, call.Extend, call.Release), ID: r.ID, TTL: t.Plan().MaxTTL}, nil)
		}
	})
	t.later(t.between(200*time.Millisecond, 2*time.Second), func() {
		if len(n.images) > 0 && t.rollBackTo(m, new(n.images[0]), t.moment()) {
			t.later(t.spell(), t.Cut(pick(t.rand, t.Others(m.ID), t.backupIDs(m)), []unit.NodeID{m.ID}))
		}
	})
	return true
}

// undoUnheard takes a snapshot of a node that its backups cannot hear, lets it admit, and puts the snapshot back.
func (t *trial) undoUnheard() bool {
	m, admitting := t.target(), t.between(100*time.Millisecond, time.Second)
	if !m.Running() {
		return false
	}
	n := t.nodes[m.ID]
	heal := t.Cut([]unit.NodeID{m.ID}, pick(t.rand, t.Others(m.ID), t.backupIDs(m)))
	t.later(100*time.Millisecond, func() { n.images, n.imageWanted = nil, true })
	t.later(100*time.Millisecond+admitting, func() {
		if t.later(pick(t.rand, 0, t.spell()), heal); len(n.images) > 0 {
			t.rollBackTo(m, new(n.images[0]), t.moment())
		}
	})
	return true
}

// splitWitnesses starts an edge twice from one closed disk. The first run reaches only some of its witnesses
// while its clients release what they had, and the second reaches only the others.
func (t *trial) splitWitnesses() bool {
	m := t.target()
	t.admitOnEachLink(m)
	return t.stopThen(m, func() {
		im := t.imageOf(m)
		first, second := t.divideWitnesses(m.ID)
		runs := t.between(500*time.Millisecond, 1200*time.Millisecond)
		t.saw(partitioned)
		m.Shuns = second
		t.startAfter(m, t.moment())
		t.later(runs-50*time.Millisecond, func() {
			for _, r := range t.states[m].recent {
				t.AskOn(m, request{Op: call.Release, ID: r.ID}, nil)
			}
		})
		t.later(runs, func() {
			if !m.Replaced() && t.rollBackTo(m, im, t.moment()) {
				m.Shuns = first
				t.later(900*time.Millisecond, func() { t.audit(m) })
			}
		})
		t.After(runs+t.between(time.Second, 2*time.Second), func() { m.Shuns = nil })
	})
}

// divideWitnesses splits the other nodes in two, so that each side has one of an edge's backups and, if it can, some of its stewards.
func (t *trial) divideWitnesses(id unit.NodeID) (first, second []unit.NodeID) {
	p, side := t.Plan(), map[unit.NodeID]int{}
	for _, other := range t.Others(id) {
		side[other] = t.rand.IntN(2)
	}
	next := t.rand.IntN(2)
	for s := range unit.StewardID(len(p.Stewards)) {
		if leader, _, led := t.Leader(s); led && t.serves(s, id) {
			side[leader], next = next, 1-next
		}
	}
	if backups := p.Nodes[id].Backups; len(backups) == 2 && side[backups[0]] == side[backups[1]] {
		side[pick(t.rand, backups...)] ^= 1
	}
	for _, other := range t.Others(id) {
		if side[other] == 0 {
			first = append(first, other)
		} else {
			second = append(second, other)
		}
	}
	return first, second
}

// loseTwice takes an edge's disk, has its fence ended, and takes the next disk while that order is on its way or soon after.
func (t *trial) loseTwice() bool {
	m, ordered := t.target(), t.between(400*time.Millisecond, time.Second)
	t.later(ordered-t.moment(), func() {
		t.later(t.spell(), t.Cut([]unit.NodeID{m.ID}, pick(t.rand, nil, t.side(), t.backupIDs(m))))
	})
	t.later(ordered, func() {
		t.endFenceOf(m.ID)
		t.later(t.between(time.Millisecond, time.Second), func() { t.wipeBriefly(m) })
		t.later(t.between(time.Second, 2*time.Second), func() { t.endFenceOf(m.ID) })
	})
	return t.wipeBriefly(m)
}
