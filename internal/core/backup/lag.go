package backup

import (
	"cmp"
	"time"

	"headroom/internal/core/unit"
)

// lagAfter is how long a backup may fail to keep up before the cluster's status says so. An ordinary refill is quicker.
const lagAfter = 10 * time.Second

// keepsUp reports whether a backup has a whole copy, and saves what it is sent.
func (s *Shipper) keepsUp(now unit.Mono, t *target) bool {
	return s.holds(t, unit.Mark{}) && !t.partial && t.next != 0 && t.taking(now) && t.saving()
}

// couldRestore reports whether a backup could give a new disk all that its edge has: the log, and the older events.
func (s *Shipper) couldRestore(now unit.Mono, t *target) bool {
	return s.keepsUp(now, t) && s.events.HasAll(t.node)
}

// caughtUp reports whether it also lags by no more than shipping takes.
func (s *Shipper) caughtUp(now unit.Mono, t *target) bool {
	return s.settled(now, t) && s.events.HasAll(t.node)
}

// settled reports whether a backup is caught up as far as there is room.
func (s *Shipper) settled(now unit.Mono, t *target) bool {
	return s.keepsUp(now, t) && s.events.HasItsFill(t.node) && s.bytesFrom(t.next) < shipBytes && s.unconfirmed(t) < widestWindow
}

// noteLag counts a backup as lagging while it could not restore its edge, or is more than a tail behind.
func (s *Shipper) noteLag(now unit.Mono, t *target) {
	if s.couldRestore(now, t) && s.unconfirmed(t) <= TailBytes {
		t.lagsAt = 0
	} else {
		t.lagsAt = cmp.Or(t.lagsAt, now.Add(lagAfter))
	}
}

// Lagging lists the backups that answer and whose disks save nothing, and the others that have long failed to keep up.
func (s *Shipper) Lagging(now unit.Mono) (unsaving, behind []unit.NodeID) {
	for _, t := range s.targets {
		switch {
		case t.lagsAt == 0, t.outgoing:
		case !t.absent(now) && !t.saving():
			unsaving = append(unsaving, t.node)
		case now >= t.lagsAt:
			behind = append(behind, t.node)
		}
	}
	return unsaving, behind
}
