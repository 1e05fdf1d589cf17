package call

import (
	"time"

	"headroom/internal/core/unit"
)

// Revision names the terms of one reservation. Only Reserve and Modify move it. Logs store revisions.
//
// Its high bits tell the reservation from others that have had its id, and never change. Its low bits rise, and keep up
// with the clock, so that an edge which has lost a change with its disk does not give the same revision to another.
type Revision uint64

// Unrevised is the revision of a reservation from a log that has none, until it is modified.
const Unrevised Revision = 1

const (
	tickBits  = 40
	tickMask  = 1<<tickBits - 1
	lifeMask  = 1<<23 - 1 // A revision fits a signed word, which is all that some callers have.
	tickShift = 22        // A tick is about 4 ms, so they last until the year 2116.
	lifeShift = 20        // Two reservations of one id are confused once in 8 million times.
)

// A revision dates its change, and its reservation's admit, this finely.
const (
	RevisionGrain time.Duration = 1 << tickShift
	AdmitGrain    time.Duration = 1 << lifeShift
)

// FirstRevision is that of a reservation which is admitted now.
func FirstRevision(now unit.Time) Revision {
	return ((Revision(now>>lifeShift) & lifeMask) << tickBits).Next(now)
}

// FirstAfter is FirstRevision for an id whose last reservation ended at this revision, perhaps a moment ago.
func (r Revision) FirstAfter(now unit.Time) Revision {
	first := FirstRevision(now)
	if r == 0 {
		return first
	}
	life := first.Life()
	if ahead := (r.Life() - life) & lifeMask; int64(ahead) <= int64(r.Passed()-now)>>lifeShift { // Each reservation needs bits of its own.
		life = (r.Life() + 1) & lifeMask
	}
	return Revision(life<<tickBits) | r.Next(now)&tickMask
}

// Next is the revision of a change that is made now.
func (r Revision) Next(now unit.Time) Revision {
	return r&^tickMask | max(r&tickMask+1, Revision(now>>tickShift))&tickMask
}

// SameLife reports whether two revisions are of one reservation.
func (r Revision) SameLife(other Revision) bool { return r.Life() == other.Life() }

// Made returns the time of the change, rounded down. Many quick changes take it ahead of the clock.
func (r Revision) Made() unit.Time { return unit.Time(r&tickMask) << tickShift }

// Passed returns when the clock overtakes the revision, which has surely been given out by then.
func (r Revision) Passed() unit.Time { return r.Made().Add(RevisionGrain) }

// AdmitDate returns a time as a revision has that of its reservation's admit: rounded down.
func AdmitDate(t unit.Time) unit.Time { return t >> lifeShift << lifeShift }

// AdmittedBy returns the AdmitDate of a reservation that had been admitted by some time. The bits of a life repeat
// every 2.4 hours, so for an older one it returns the latest that it could have.
func (r Revision) AdmittedBy(t unit.Time) unit.Time {
	age := (uint64(t>>lifeShift) - r.Life()) & lifeMask
	return AdmitDate(t) - unit.Time(age)<<lifeShift
}

// Life returns the bits that tell the reservation from others with its id.
func (r Revision) Life() uint64 { return uint64(r >> tickBits) }

// Before orders revisions by when they were made.
func (r Revision) Before(other Revision) bool { return r&tickMask < other&tickMask }
