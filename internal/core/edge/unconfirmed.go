package edge

import (
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/unit"
)

// Any release may have been dated just after a freeze. A running edge finds that out when a peer next answers, but a start
// with no clock to go on from cannot. So the log says which releases no peer's answer has followed, and such a start dates those afresh.

// replyAge is the longest that a reply which confirms the time can have been on its way. It may have left before a freeze.
const replyAge = 500 * time.Millisecond

func (rec *recorder) setUnconfirmed(since unit.Time) {
	rec.unconfirmed = since
	rec.Word(record.NoteUnconfirmed, uint64(since))
}

// noteRelease takes the news that a release is about to be acknowledged.
func (e *Edge) noteRelease() {
	e.leap.releasedAt = e.clock.Mono()
	if e.unconfirmed == 0 && e.clock.Trusted() { // Otherwise its tombstone is undated anyway.
		e.records.setUnconfirmed(e.clock.Now())
	}
}

// confirmReleases logs that peers have answered since some releases, or all.
func (e *Edge) confirmReleases() {
	agreedAt := e.clock.AgreedAt()
	if e.unconfirmed == 0 || agreedAt.Sub(e.leap.confirmedAt) < replyAge || !e.clock.Trusted() || e.redating || len(e.undated) > 0 {
		return
	}
	e.leap.confirmedAt = agreedAt
	if confirmed := agreedAt.Add(-replyAge); confirmed > e.leap.releasedAt {
		e.records.setUnconfirmed(0)
	} else if since := e.clock.Now().Add(confirmed.Sub(e.clock.Mono())); since > e.unconfirmed {
		e.records.setUnconfirmed(since)
	}
}

// mayBeMisdated reports whether a tombstone may be that of an unconfirmed release, or from before a leap.
func (m *image) mayBeMisdated(until unit.Time) bool {
	return m.redating || m.unconfirmed != 0 && until >= m.unconfirmed.Add(call.DeadTime)
}

// watchReleases takes over the unconfirmed releases of a log. Unless the clock goes on from the one that dated them, they lose their dates.
func (e *Edge) watchReleases(sameClock bool) {
	e.leap.releasedAt, e.leap.cursor = e.clock.Mono(), 0
	if sameClock {
		e.leap.origin = e.origin()
	}
	if sameClock || e.unconfirmed == 0 {
		return
	}
	var keys []book.Key
	scan := scanning(e.book.ScanDead, func(k book.Key, until unit.Time) {
		if e.mayBeMisdated(until) {
			keys = append(keys, k)
		}
	})
	for done := false; !done; {
		done = scan()
	}
	for _, k := range keys {
		e.book.Unend(k)
		e.End(k, undated)
	}
}
