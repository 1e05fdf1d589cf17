package chaos

import (
	"time"

	"headroom/internal/lab/sim/world"
)

// This file narrows machines' lines, so that a copy takes as long to move as a large one does, and other messages queue behind it.

func (t *trial) narrowLine() bool {
	t.narrow(t.victim(), 2*t.spell())
	return true
}

func (t *trial) narrow(m *world.Machine, d time.Duration) {
	for _, l := range pick(t.rand, []*world.Line{&m.In}, []*world.Line{&m.Out}, []*world.Line{&m.In, &m.Out}) {
		if width := pick(t.rand, 3_000, 10_000, 30_000, 100_000); !t.sizeless {
			l.BytesPerSecond = width
		}
		t.later(d, func() { m.Widen(l) })
	}
	t.Logf("%v has a line of %d bytes a second in and %d out", m, m.In.BytesPerSecond, m.Out.BytesPerSecond)
}

// copyOverNarrowLine takes the disk of an edge or of one of its backups, and narrows the line on which it is refilled.
func (t *trial) copyOverNarrowLine() bool {
	edge := t.target()
	pair := append(t.backupsOf(edge), edge)
	m := pick(t.rand, pair...)
	if !t.mayLoseDisks(m) {
		return false
	}
	t.narrow(pick(t.rand, pair...), t.between(time.Second, 8*time.Second))
	t.takeDown(m, t.moment())
	t.wipeDisk(m)
	return true
}

func (t *trial) backupsOf(edge *world.Machine) (keepers []*world.Machine) {
	for _, id := range t.backupIDs(edge) {
		keepers = append(keepers, t.Machines[id])
	}
	return keepers
}
