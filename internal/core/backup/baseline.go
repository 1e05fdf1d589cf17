package backup

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// This file finds how long a round trip takes with no queue of the stream's own making.

const (
	lightLoad   = 4 * leastWindow // With more under way, a sounding may have met a queue of new admits.
	longestLine = absentAfter / 2 // A longer sounding has met a cut.
)

// baseline is that round trip.
type baseline struct {
	trip   time.Duration // It is zero before the first.
	latest [queueTrips]time.Duration
	count  int

	doubted time.Duration // The last sounding took this long, under a heavy load.
}

// lower goes by the median of a few trips, so that one lucky trip does not make the usual ones slow.
func (b *baseline) lower(trip time.Duration) {
	trip = max(trip, 1)
	b.trip, b.latest[b.count] = cmp.Or(b.trip, trip), trip
	if b.count++; b.count == len(b.latest) {
		slices.Sort(b.latest[:])
		b.trip, b.count = min(b.trip, b.latest[(len(b.latest)-1)/2]), 0
	}
}

// sounding raises a baseline. Trips that stay slow at the least window mean a thin line, or one that has grown longer.
// To tell which, the compaction pauses until the line is empty, and one trip is timed then.
type sounding struct {
	of      *target
	behind  unit.Position // The last frame before the pause.
	emptyAt unit.Mono     // That was confirmed then.
}

func (s *Shipper) sounds(now unit.Mono) bool {
	return slices.Contains(s.targets, s.sounding.of) && s.sounding.of.streams(now)
}

// sound follows a receipt for what was sent at some time.
func (s *Shipper) sound(now unit.Mono, t *target, sentAt unit.Mono) {
	o := &s.sounding
	if !s.sounds(now) {
		*o = sounding{}
		if s.hurrying && t.pace.widened == 0 && t.pace.slow >= queueTrips && t.streams(now) && !s.outpaced(now, t) {
			*o = sounding{of: t, behind: t.sent.In(t.sent.Run), emptyAt: unit.Never}
		}
	}
	switch trip := now.Sub(sentAt); {
	case o.of != t:
	case sentAt >= o.emptyAt:
		steady := (trip - t.pace.baseline.doubted).Abs() <= queueTime // A queue would have grown or drained.
		if t.pace.baseline.doubted = trip; (steady || s.unconfirmed(t) <= lightLoad) && trip <= longestLine {
			t.pace.baseline, t.backlog.baseline = baseline{trip: trip}, baseline{trip: trip}
		}
		*o, t.pace.slow = sounding{}, 0
	case o.emptyAt == unit.Never:
		if t.askAt = now; t.confirmed() >= o.behind {
			o.emptyAt = now
		}
	}
}
