package start

import (
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// keptReleases reports whether a break that takes the disk's own log has lost no Release that would still keep its id dead.
// See journal/dated-reserves.md.
func (m *Machine) keptReleases() bool {
	if m.leftBehind() {
		return false
	}
	switch m.out.Verdict {
	case lostPower:
		return !m.wentBack
	case noLog:
		return m.neverRan()
	case homeForgot: // A run that only the old home knew of may have followed the log, but before this start.
		const deadTime = call.DeadTime + call.DeadTime/8 // Linux slews a stopwatch by up to a tenth.
		return !m.contradict(m.own.Lineage) && m.now.Sub(m.c.SilentSince) >= deadTime
	}
	return false
}

// neverRan reports whether a home that has forgotten nothing has checked no run in. None answers before that.
func (m *Machine) neverRan() bool {
	heardOf := slices.ContainsFunc(m.heard(), func(heard unit.Mark) bool { return heard != unit.Mark{} })
	return m.register != nil && !m.register.Forgotten && len(m.register.Backups) == 0 && !heardOf && !m.c.Disk.Damaged && !m.plan.Alone(m.self)
}
