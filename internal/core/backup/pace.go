package backup

import (
	"math"
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// This file paces a hurried compaction. Its slices share each stream with new admits, which must not queue behind them.

const (
	queueTime    = 20 * time.Millisecond // A shipment may wait this long behind others.
	leastWindow  = TailBytes / 128
	widestWindow = TailBytes / 4
	queueTrips   = 8 // A queue delays every shipment and jitter only some, so it takes this many slow trips running to show one.
)

// pace is how many unconfirmed bytes a backup's line takes without making a queue.
type pace struct {
	baseline baseline
	widened  int
	slow     int // So many trips running have been slow.
}

func (p *pace) window() int { return leastWindow + p.widened }

// confirm takes a receipt for some of the bytes that were unconfirmed. Only a window that was used says anything of the line.
func (p *pace) confirm(trip, queue time.Duration, bytes, of int) {
	p.baseline.lower(trip)
	if p.slow++; trip <= p.baseline.trip+queue {
		p.slow = 0
	}
	switch {
	case p.slow >= queueTrips:
		p.widened = max(p.widened-bytes/2, 0)
	case p.slow == 0 && of >= p.window()/2:
		p.widened = min(p.widened+bytes/2, widestWindow)
	}
}

// Hurry says whether the edge is writing frames only to restate its log.
func (s *Shipper) Hurry(hurrying bool) {
	if hurrying && !s.hurrying {
		for _, t := range s.targets {
			t.pace.widened = 0
			if !t.backlog.behind {
				t.backlog = backlog{}
			}
			if t.next != 0 && s.unconfirmed(t) >= leastWindow {
				t.askAt = 0
			}
		}
	}
	if s.hurrying = hurrying; !hurrying {
		s.sounding = sounding{}
	}
}

// Congested reports whether one more slice of a hurried compaction would keep new admits from every backup.
// The best line sets the pace. A slower backup falls behind, and is served from the tail.
func (s *Shipper) Congested(now unit.Mono) bool { return s.hurrying && s.Room(now) <= 0 }

// Room is how many more bytes the best line takes without making a queue. It has no limit while no backup takes frames.
func (s *Shipper) Room(now unit.Mono) int {
	if !slices.ContainsFunc(s.targets, func(t *target) bool { return t.streams(now) }) {
		return math.MaxInt
	}
	if s.sounds(now) {
		return 0
	}
	room := 0
	for _, t := range s.targets {
		if t.streams(now) {
			room = max(room, t.pace.window()-s.unconfirmed(t))
		}
	}
	return room
}

func (s *Shipper) unconfirmed(t *target) int {
	if t.next == 0 {
		return 0
	}
	return s.bytesFrom(t.confirmed() + 1)
}
