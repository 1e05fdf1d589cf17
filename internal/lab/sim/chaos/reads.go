package chaos

import (
	"fmt"

	"headroom/internal/core/disk"
	"headroom/internal/core/recovery"
	"headroom/internal/lab/sim/world"
)

// This file has disks fail to read the logs that a running process reads: its copies of other edges' logs, and its plan.

// failReads makes some copies of an edge's log unreadable, for a while or until they are written afresh.
// Their keepers may restart meanwhile, and the edge may lose its disk.
func (t *trial) failReads() (struck bool) {
	m := t.target()
	for _, keeper := range t.backupsOf(m) {
		if t.chance(0.3) {
			continue
		}
		if struck = true; t.chance(0.3) {
			t.spoilReads(keeper, copyLog(m.ID))
		} else {
			t.later(t.spell(), t.spoilReads(keeper, copyLog(m.ID)))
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

func (t *trial) spoilReads(m *world.Machine, log disk.LogID) (mend func()) {
	t.Logf("%v fails to read %s", m, world.LogName(log))
	m.Disk.SetUnreadable(log, true)
	return func() { t.mendReads(m, log) }
}

func (t *trial) mendReads(m *world.Machine, log disk.LogID) {
	if m.Disk.Unreadable(log) {
		t.Logf("%v can read %s again", m, world.LogName(log))
		m.Disk.SetUnreadable(log, false)
	}
}

// A copy may stay unreadable after the faults, and must then be replaced with no command. But to an edge
// that cannot start without its backups' word, such a backup is away, and somebody has to bring it back.
func (t *trial) mendAwaitedCopies() {
	if t.Now() < t.calmAt+operatorWait {
		return
	}
	for _, edge := range t.Machines {
		if stage := t.Check.Edge(edge.ID).Stage; stage != recovery.Restoring.String() && stage != recovery.Unvouched.String() {
			continue
		}
		for _, keeper := range t.backupsOf(edge) {
			t.mendReads(keeper, copyLog(edge.ID))
		}
	}
}

// copyUnread names an unreadable copy that must be kept for now, or is empty.
func (t *trial) copyUnread() string {
	for _, edge := range t.Machines {
		for _, keeper := range t.backupsOf(edge) {
			if keeper.Disk.Unreadable(copyLog(edge.ID)) && t.Check.Edge(edge.ID).Stage == recovery.InDoubt.String() {
				return fmt.Sprintf("%v is in doubt, and %v cannot read its copy", edge, keeper)
			}
		}
	}
	return ""
}
