package store

import (
	"slices"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/clock"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Due is when stopwatches will have counted a reservation's ttl. It is never before its expiry.
func (rec *Store) Due(p *plan.Plan, began, expires unit.Time) unit.Time {
	if leaps := rec.clock.Count().Leaps(); len(leaps) > 0 {
		return leaps.Delay(began, expires, rec.reach(p))
	}
	return expires
}

// Allowance is how long capacity stays held after it is Due, in case the time is ahead, or was when the expiry was stated.
func (rec *Store) Allowance() time.Duration {
	return max(rec.clock.Lead(), rec.clock.PastLead()) + rec.clock.Count().Ahead()
}

// HoldOfRenewal keeps the leaps so far from delaying the expiry that an entry gets now, and lets it keep the time that it had.
func (rec *Store) HoldOfRenewal(p *plan.Plan, old *book.Entry) book.Hold {
	if old.Began >= rec.clock.Count().Leaps().End() {
		return book.Hold{}
	}
	began, expires := old.Term()
	return book.Hold{Since: rec.clock.Now(), Until: rec.Due(p, began, expires)}
}

// TimeAccount is what the log says of the time.
func (m *Image) TimeAccount() clock.Account {
	return clock.Account{Reaches: m.Watermark, Leaps: m.State.Leaps, Sightings: m.State.Sightings, Lead: m.State.Lead}
}

// sightingPeriod is how often a log that is being written anyway gets fresh sightings. An older one measures as well, but for drift.
const sightingPeriod = 10 * time.Second

// leadGrain keeps a lead that rises slowly from being logged with every frame.
const leadGrain = 10 * time.Millisecond

// loggedCount is how far the log and the book have followed the clock's Count.
type loggedCount struct {
	changes, measures uint64
	sightAt           unit.Mono     // Fresh sightings are due then.
	leaptAt           unit.Position // This frame has the latest leap.
}

// KeepCount has the log follow the clock's Count. It comes before each frame, so that none has a time without the leaps that led there.
func (rec *Store) KeepCount(p *plan.Plan) {
	count, logged := rec.clock.Count(), &rec.count
	switch {
	case rec.Book.Live() == 0 && !rec.State.Breaks.InDoubt && rec.State.Breaks.PutBackAt == 0:
		count.Clear()
	case len(count.Leaps()) > 0 || count.Ahead() > time.Millisecond:
		count.Forget(rec.clock.Earliest(), rec.reach(p))
	}
	lead := rec.clock.Remember(func() time.Duration { return rec.reach(p) })
	if lead > rec.State.Lead && p.Allows(plan.MendedFeatures) || lead < rec.State.Lead && rec.clock.Mono() >= logged.sightAt {
		rec.State.Lead, rec.stateDue = (lead + leadGrain - 1).Truncate(leadGrain), true
	}
	if logged.measures != count.Measures() {
		logged.measures = count.Measures()
		rec.Book.Reschedule()
	}
	changed := logged.changes != count.Changes()
	logged.changes = count.Changes()
	if changed && !slices.Equal(rec.State.Leaps, count.Leaps()) {
		leapt := count.Leaps().End() > rec.State.Leaps.End()
		rec.State.Leaps = count.Leaps()
		if rec.SaveState(); leapt {
			logged.leaptAt = rec.log.Latest()
		}
	}
	if now := rec.clock.Mono(); p.Allows(plan.GrowthFeatures) && (changed || now >= logged.sightAt) {
		rec.State.Sightings, rec.stateDue, logged.sightAt = rec.clock.Sightings(), true, now.Add(sightingPeriod)
		if changed {
			rec.log.Touch()
		}
	}
}
