package admit

import (
	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/routes"
	"headroom/internal/core/unit"
)

// A tail may have released any id, which must then stay dead for a minute. Only a Reserve's date can show
// that it is no late copy from before that Release. See journal/dated-reserves.md.

// mayBeLate rejects a Reserve on some route if a lost Release may have followed it.
func (d *Desk) mayBeLate(r *call.Request, on *routes.Route) *call.Answer {
	if r.Revision != 0 || r.Op == call.Ensure || len(d.Mode().Gaps) == 0 {
		return nil
	}
	end, now := d.LastLostRelease(), d.Clock.Now()
	left := end.Add(call.DeadTime).Sub(d.Clock.Earliest())
	started := now.Add(-d.Clock.Mono().Sub(d.Started)) // A gap ends a little after its break, but no earlier run has answered since this.
	if end == 0 || left <= 0 || min(end, started) <= r.Made && r.Made <= d.Clock.Latest().Add(d.Clock.Lag()) {
		return nil
	}
	a := on.Shares[0].Rejection(call.CatchingUp, left)
	a.EdgeTime = now
	return a
}

var tooLate = call.Answer{Outcome: call.Ended, Cause: "this request was made over a minute ago, so its id may have been released since; use a new id"}

// outlastsTombstones reports whether a Reserve is dated so long ago that a Release which followed it may be forgotten.
func (d *Desk) outlastsTombstones(r *call.Request) bool {
	return r.Revision == 0 && r.Made != 0 && d.Clock.Trusted() && d.Clock.Now().Sub(r.Made) >= call.DeadTime
}

// DatesWantedUntil returns the end of that minute while it lasts, or else zero.
func (d *Desk) DatesWantedUntil() unit.Time {
	if end := d.LastLostRelease(); end != 0 && end.Add(call.DeadTime) > d.Clock.Earliest() {
		return end.Add(call.DeadTime)
	}
	return 0
}

// awaitsDate takes the answer to a Reserve, and reports whether it is too early to count that as a rejection.
func (d *Desk) awaitsDate(r *call.Request, a *call.Answer) bool {
	if a.EdgeTime != 0 {
		return d.dateRequests.Hold(keyOf(r), struct{}{})
	}
	if !d.dateRequests.Empty() {
		d.dateRequests.Settle(keyOf(r))
	}
	return false
}

func (d *Desk) ageDateRequests(now unit.Mono) {
	if now.Sub(d.datesAgedAt) >= call.DatePatience {
		d.datesAgedAt = now
		d.Rejects[call.CatchingUp] += uint64(len(d.dateRequests.Age()))
	}
}

// admittedSinceBreak reports whether an entry is surely not one that was restored.
func (d *Desk) admittedSinceBreak(entry *book.Entry) bool {
	return entry.Began > d.Mode().Gaps.Last().From
}
