package backup

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// This file paces a stream that has fallen behind. What is sent to a node waits in one queue with the receipts and
// chunks for that node's own log, so a backlog stays in the tail until the line has room for it.

// backlogQueueTime is how long a backlog may make the line's other messages wait. It is far below absentAfter, and far
// above the jitter of a busy machine, which must not keep a stream from catching up.
const backlogQueueTime = 200 * time.Millisecond

// backlog is a stream's own window, which applies while it is behind.
type backlog struct {
	pace
	behind bool
}

// limit is how many bytes may be on their way to the backup.
func (b *backlog) limit() int {
	if b.behind {
		return 2 * b.window()
	}
	return TailBytes
}

func (s *Shipper) inFlight(t *target) int { return s.unconfirmed(t) - s.bytesFrom(t.next) }

// judgeBacklog counts a stream as behind from when a better line sets the pace of a compaction, until it has been sent all.
func (s *Shipper) judgeBacklog(now unit.Mono, t *target) {
	switch {
	case s.hurrying && (!t.streams(now) || s.outpaced(now, t)):
		t.backlog.behind = true
	case s.bytesFrom(t.next) == 0, s.unconfirmed(t) < t.backlog.window():
		t.backlog.behind = false
	}
}

// outpaced reports whether another backup's line has more room.
func (s *Shipper) outpaced(now unit.Mono, t *target) bool {
	excess := func(t *target) int { return s.unconfirmed(t) - t.pace.window() }
	better := func(other *target) bool { return other.streams(now) && excess(other) < excess(t) }
	return slices.ContainsFunc(s.targets, better)
}

func (t *target) streams(now unit.Mono) bool { return t.next != 0 && t.taking(now) }
