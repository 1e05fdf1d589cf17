package store

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Due is when a reservation has surely had its ttl, toward which the clock's leaps do not count.
func (rec *Store) Due(p *plan.Plan, began, expires unit.Time) unit.Time {
	if leaps := rec.clock.Leaps(); len(leaps) > 0 {
		return leaps.Delay(began, expires, rec.reach(p))
	}
	return expires
}

// HoldOfRenewal keeps the leaps so far from delaying the expiry that an entry gets now, and lets it keep the time that it had.
func (rec *Store) HoldOfRenewal(p *plan.Plan, old *book.Entry) book.Hold {
	if old.Began >= rec.clock.Leaps().End() {
		return book.Hold{}
	}
	began, expires := old.Term()
	return book.Hold{Since: rec.clock.Now(), Until: rec.Due(p, began, expires)}
}

// KeepLeaps has the log list the leaps that may still delay an expiry.
func (rec *Store) KeepLeaps(p *plan.Plan) {
	if len(rec.clock.Leaps()) == 0 {
		return
	}
	if rec.clock.ForgetLeaps(rec.reach(p)); !slices.Equal(rec.State.Leaps, rec.clock.Leaps()) {
		rec.State.Leaps = rec.clock.Leaps()
		rec.SaveState()
	}
}
