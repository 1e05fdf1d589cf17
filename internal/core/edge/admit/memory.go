package admit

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
func (d *Desk) crowded() bool { return d.Footprint(d.Usage) >= d.Room || d.Disk.FillsDisk() }

// affords reports whether there is memory for a choice to take the place of a live entry. Changes of rate and of
// expiry are paid for in advance.
func (d *Desk) affords(c *choice, old *book.Entry) bool {
	room := d.Room
	switch {
	case c.Entry.GroupLen > old.GroupLen:
	case c.Route.Filed && (c.Entry.GroupLen == 0 || c.Group.Exists() && !d.Usage.Widens(c.Group.Key, c.Route.Span)):
		return true
	case c.SentHome:
		room += room / movePart
	}
	return d.Footprint(d.Usage) < room && (c.SentHome || !d.Disk.FillsDisk())
}

func (d *Desk) outOfMemory() *call.Answer {
	if d.Disk.FillsDisk() {
		return &diskCrowded
	}
	return &call.Answer{Outcome: call.Overloaded, Cause: fmt.Sprintf(
		"the edge holds as much as its memory allows it to restart with: %d reservations and %d ids that ended in the last minute",
		d.Book.Live(), d.Book.Dead())}
}

// countUnknown counts the release of an id that is not live, or returns the answer that refuses it.
func (d *Desk) countUnknown() *call.Answer {
	if !d.Disk.TakesTombstones() {
		return &diskCrowded
	}
	b := &d.budget
	if minute := time.Duration(d.Clock.Mono()).Truncate(call.DeadTime); minute != b.minute {
		b.minute, b.unknown = minute, 0
	}
	if most := d.Room / unknownPart / unknownCost; b.unknown >= most && d.Footprint(d.Usage) >= d.Room/2 {
		return &call.Answer{Outcome: call.Overloaded, Cause: fmt.Sprintf(
			"the edge is short of memory, and remembers at most %d releases a minute of ids that are not live; try again shortly", most)}
	}
	b.unknown++
	return nil
}

var diskCrowded = call.Answer{Outcome: call.Unavailable, Cause: "the edge's disk is full, or its log has reached copy_size; it takes no more reservations until some have ended or space is freed"}
