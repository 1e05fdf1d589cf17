package quota

import (
	"math/bits"
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// spell is a time in which a share has had no room for requests of some rate. Room comes only as reservations end, mostly at
// other edges, so the best guide to how long a spell will last is how long it has lasted.
type spell struct {
	began, last unit.Mono
	rate        unit.Kbps
}

// abandoned reports whether the callers that were refused have stopped asking.
func (s *spell) abandoned(now unit.Mono) bool { return now.Sub(s.last) > 2*RetryLater }

// spells has at most one for each power of two, since room can come and go for small rates while a large one never fits.
type spells []spell

// refuse notes a rejection, and returns how long its caller should wait. One that obeys learns of room late by a tenth of the spell at most.
func (all *spells) refuse(now unit.Mono, rate unit.Kbps, linkFull bool) time.Duration {
	i := slices.IndexFunc(*all, func(s spell) bool { return bits.Len64(uint64(s.rate)) == bits.Len64(uint64(rate)) })
	if i < 0 {
		i, *all = len(*all), append(*all, spell{began: now})
	}
	s := &(*all)[i]
	if !linkFull && s.abandoned(now) {
		s.began = now
	}
	s.last, s.rate = now, rate
	return min(now.Sub(s.began)/10, RetryLater)
}

// fit ends the spells for whose rates there is room again, and those that are abandoned. On a full link it is only one request's luck.
func (all *spells) fit(now unit.Mono, rate unit.Kbps, linkFull bool) {
	if len(*all) > 0 && !linkFull {
		*all = slices.DeleteFunc(*all, func(s spell) bool { return rate >= s.rate || s.abandoned(now) })
	}
}
