package chaos

import (
	"slices"

	"headroom/internal/core/backup"
	"headroom/internal/core/disk"
	"headroom/internal/lab/sim/world"
)

// This file has disks fail to read the logs that a running process reads: its copies of other edges' logs, and its plan.

// failReads makes some copies of an edge's log unreadable, for a while or until they are written afresh.
// Their keepers may restart meanwhile, and the edge may lose its disk.
func (t *trial) failReads() (struck bool) {
	m := t.target()
	logs := backup.Logs(t.edgeOf(m))
	for _, keeper := range t.backupsOf(m) {
		if t.chance(0.3) {
			continue
		}
		t.custody.of(m.ID).keeper(keeper.ID).failedReads = true
		if struck = true; t.chance(0.3) {
			t.spoilReads(keeper, logs[:]...)
		} else {
			t.later(t.spell(), t.spoilReads(keeper, logs[:]...))
		}
		if t.chance(0.5) {
			t.end(keeper, false)
			t.startAfter(keeper, t.moment())
		}
	}
	if struck && t.chance(0.6) && t.mayLoseDisks(m) {
		t.takeDown(m, t.moment())
		t.wipeDisk(m)
	}
	return struck
}

func (t *trial) failPlanReads() bool {
	t.later(t.spell(), t.spoilReads(t.victim(), planLog))
	return true
}

var planLog = disk.LogID{Kind: disk.Plan}

func (t *trial) spoilReads(m *world.Machine, logs ...disk.LogID) (mend func()) {
	for _, log := range logs {
		t.Logf("%v fails to read %s", m, world.LogName(log))
		m.Disk.SetUnreadable(log, true)
	}
	return func() { t.mendReads(m, logs...) }
}

func (t *trial) mendReads(m *world.Machine, logs ...disk.LogID) {
	for _, log := range logs {
		if m.Disk.Unreadable(log) {
			t.Logf("%v can read %s again", m, world.LogName(log))
			m.Disk.SetUnreadable(log, false)
		}
	}
}

// A copy may stay unreadable after the faults, and must then be replaced with no command. But to a break
// such a backup is dark, so an operator brings it back or gives it up.
func (t *trial) mendAwaitedCopies() {
	if t.Now() < t.calmAt+operatorWait {
		return
	}
	for _, edge := range t.Machines {
		logs := backup.Logs(t.edgeOf(edge))
		for _, id := range t.Check.View(edge).Awaited {
			switch keeper := t.Machines[id]; {
			case !slices.ContainsFunc(logs[:], keeper.Disk.Unreadable):
			case t.chance(0.5):
				t.mendReads(keeper, logs[:]...)
			default:
				t.giveUp(edge, id)
			}
		}
	}
}
