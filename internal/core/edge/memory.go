package edge

import (
	"fmt"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
)

// This file refuses whatever would take the edge past its memory.

const (
	// Moves may go past the budget by this part, so that a full edge still follows its paths.
	movePart = 16

	// Releases of ids that are not live may take half the budget, and each minute a sixteenth beyond that.
	unknownPart = 16
	unknownCost = 256 // The tombstone of one counts as about this many bytes.
)

// budget counts the releases of ids that are not live.
type budget struct {
	minute  time.Duration
	unknown int // So many came in that minute.
}

// crowded reports whether requests that would take more memory or disk must be refused.
func (d *desk) crowded() bool { return d.footprint(d.usage) >= d.room || d.disk.fillsDisk() }

// affords reports whether there is memory for a choice to take the place of a live entry. Changes of rate and of
// expiry are paid for in advance.
func (d *desk) affords(c *choice, old *book.Entry) bool {
	room := d.room
	switch {
	case c.entry.GroupLen > old.GroupLen:
	case c.route.filed && (c.entry.GroupLen == 0 || c.group.exists() && !d.usage.Widens(c.group.key, c.route.span)):
		return true
	case c.sentHome:
		room += room / movePart
	}
	return d.footprint(d.usage) < room && (c.sentHome || !d.disk.fillsDisk())
}

func (d *desk) outOfMemory() *call.Answer {
	if d.disk.fillsDisk() {
		return &diskCrowded
	}
	return &call.Answer{Outcome: call.Overloaded, Cause: fmt.Sprintf(
		"the edge holds as much as its memory allows it to restart with: %d reservations and %d ids that ended in the last minute",
		d.book.Live(), d.book.Dead())}
}

// countUnknown counts the release of an id that is not live, or returns the answer that refuses it.
func (d *desk) countUnknown() *call.Answer {
	if !d.disk.takesTombstones() {
		return &diskCrowded
	}
	b := &d.budget
	if minute := time.Duration(d.clock.Mono()).Truncate(call.DeadTime); minute != b.minute {
		b.minute, b.unknown = minute, 0
	}
	if most := d.room / unknownPart / unknownCost; b.unknown >= most && d.footprint(d.usage) >= d.room/2 {
		return &call.Answer{Outcome: call.Overloaded, Cause: fmt.Sprintf(
			"the edge is short of memory, and remembers at most %d releases a minute of ids that are not live; try again shortly", most)}
	}
	b.unknown++
	return nil
}

var diskCrowded = call.Answer{Outcome: call.Unavailable, Cause: "the edge's disk is full, or its log has reached copy_size; it takes no more reservations until some have ended or space is freed"}
