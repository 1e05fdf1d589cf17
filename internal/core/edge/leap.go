package edge

import (
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/clock"
	"headroom/internal/core/unit"
)

// After a freeze that stopped both clocks, an edge goes on by its old time until a peer answers. An id that ends
// meanwhile is dated by that time, and would be forgotten as the time leaps. So a leap begins every id's minute afresh.

// leap watches for that.
type leap struct {
	origin   unit.Time // This is the time less the monotonic reading. It is zero until the clock has been trusted.
	redating bool
	cursor   uint64

	releasedAt  unit.Mono // The last release was acknowledged then.
	confirmedAt unit.Mono // The log has been told of the peers' answers up to then.
}

func (e *Edge) origin() unit.Time { return e.clock.Now().Add(-time.Duration(e.clock.Mono())) }

// outlastLeap does its share of dating the tombstones afresh, and reports whether any may be forgotten.
func (e *Edge) outlastLeap() (mayForget bool) {
	l, origin := &e.leap, e.origin()
	if l.origin != 0 && origin.Sub(l.origin) > clock.Accuracy {
		l.redating, l.cursor = true, 0
	}
	if l.origin != 0 || e.clock.Trusted() {
		l.origin = origin
	}
	if l.redating && e.clock.Trusted() && !e.records.backlogged() {
		l.redating = !e.pacer.Run(e.redatePiece)
	}
	e.confirmReleases()
	return !l.redating
}

func (e *Edge) redatePiece() (done bool) {
	var early []book.Key
	e.leap.cursor = e.book.ScanDead(e.leap.cursor, forgetPiece, func(k book.Key, until unit.Time) {
		if until < e.clock.Now().Add(call.DeadTime) {
			early = append(early, k)
		}
	})
	for _, k := range early {
		e.endID(k)
	}
	return e.leap.cursor == 0
}
