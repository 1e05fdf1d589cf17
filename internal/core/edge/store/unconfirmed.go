package store

import (
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// Any release may have been dated just after a freeze. A running edge finds that out when a peer next answers, but a start
// with no clock to go on from cannot. So the log says which releases no peer's answer has followed, and such a start dates those afresh.

// replyAge is the longest that a reply which confirms the time can have been on its way. It may have left before a freeze.
const replyAge = 500 * time.Millisecond

func (rec *Store) setUnconfirmed(since unit.Time) {
	rec.unconfirmed = since
	rec.enc.Word(record.NoteUnconfirmed, uint64(since))
}

// NoteRelease takes the news that a release is about to be acknowledged.
func (rec *Store) NoteRelease() {
	rec.leap.releasedAt = rec.clock.Mono()
	if rec.unconfirmed == 0 && rec.clock.Trusted() { // Otherwise its tombstone is undated anyway.
		rec.setUnconfirmed(rec.clock.Now())
	}
}

// confirmReleases logs that peers have answered since some releases, or all.
func (rec *Store) confirmReleases() {
	agreedAt := rec.clock.AgreedAt()
	if rec.unconfirmed == 0 || agreedAt.Sub(rec.leap.confirmedAt) < replyAge || !rec.clock.Trusted() || rec.redating || len(rec.undated) > 0 {
		return
	}
	rec.leap.confirmedAt = agreedAt
	if confirmed := agreedAt.Add(-replyAge); confirmed > rec.leap.releasedAt {
		rec.setUnconfirmed(0)
	} else if since := rec.clock.Now().Add(confirmed.Sub(rec.clock.Mono())); since > rec.unconfirmed {
		rec.setUnconfirmed(since)
	}
}

// mayBeMisdated reports whether a tombstone may be that of an unconfirmed release, or from before a leap.
func (m *Image) mayBeMisdated(until unit.Time) bool {
	return m.redating || m.unconfirmed != 0 && until >= m.unconfirmed.Add(call.DeadTime)
}

// WatchReleases returns the job of taking over the unconfirmed releases of a log.
// Unless the clock goes on from the one that dated them, they wait for fresh dates.
func (rec *Store) WatchReleases(sameClock bool) work.Job {
	rec.leap.releasedAt = rec.clock.Mono()
	if sameClock {
		rec.leap.origin = rec.origin()
	}
	if sameClock || rec.unconfirmed == 0 {
		return work.InOrder()
	}
	return work.Scanning(rec.Book.ScanDead, func(k book.Key, until unit.Time) {
		if rec.mayBeMisdated(until) {
			rec.undated = append(rec.undated, k)
		}
	})
}
