package chaos

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// This file aims at home's list of backups. An edge stops a backup only after a silence that outlasts most seeds.

// stopsAfter is a little more than that silence.
const stopsAfter = 11 * time.Second

// outlastBackup cuts an edge off from one backup until that has been stopped, and for a while more. The backup may then
// come back while home cannot hear of it, and the edge may lose its disk when only that backup has anything.
func (t *trial) outlastBackup() bool {
	m := t.target()
	backups := t.backupIDs(m)
	if len(backups) == 0 {
		return false
	}
	silent, away := pick(t.rand, backups...), stopsAfter+t.between(time.Millisecond, 3*time.Second)-2*time.Second
	t.saw(partitioned)
	t.later(away, t.Cut([]unit.NodeID{silent}, []unit.NodeID{m.ID}))
	t.later(away-t.moment(), func() {
		if home, has := t.Plan().Home(t.edgeOf(m)); has && t.chance(0.5) {
			t.later(t.between(time.Second, 4*time.Second), t.Cut([]unit.NodeID{m.ID}, slices.DeleteFunc(slices.Clone(t.voters(home)), func(id unit.NodeID) bool { return id == silent })))
		}
		if t.chance(0.5) && !m.Replaced() {
			t.takeDown(m, t.moment())
		}
	})
	t.later(away+t.millis(-500, 300, 1500, 2500), func() { t.loseAllBut(t.Machines[m.ID], silent) })
	return true
}

// loseAllBut takes an edge's disk and perhaps its other copies, while one backup is dark.
func (t *trial) loseAllBut(m *world.Machine, dark unit.NodeID) {
	if !t.mayLoseDisks(m) {
		return
	}
	if t.chance(0.6) {
		t.dropCopies(m.ID, dark)
	}
	t.later(t.between(300*time.Millisecond, 4*time.Second), t.Cut([]unit.NodeID{dark}, []unit.NodeID{m.ID}))
	t.takeDown(m, t.moment())
	t.wipeDisk(m)
}
