package quota

import (
	"time"

	"headroom/internal/core/unit"
)

// spell is a time in which a share has had no room for requests of some rate. Room comes only as reservations end, mostly at
// other edges, so the best guide to how long a spell will last is how long it has lasted. The zero spell is over.
type spell struct {
	began, last unit.Mono
	rate        unit.Kbps
}

// refuse notes a rejection, and returns how long its caller should wait. One that obeys learns of room late by a tenth of the spell at most.
func (s *spell) refuse(now unit.Mono, rate unit.Kbps, linkFull bool) time.Duration {
	if s.rate == 0 || !linkFull && now.Sub(s.last) > 2*RetryLater {
		s.began = now
	}
	s.last, s.rate = now, rate
	return min(now.Sub(s.began)/10, RetryLater)
}

// fit ends the spell if there is room for its rate again. On a full link that is only one request's luck.
func (s *spell) fit(rate unit.Kbps, linkFull bool) {
	if rate >= s.rate && !linkFull {
		s.rate = 0
	}
}
