package edge

import (
	"cmp"
	"fmt"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
)

// An edge must never hold more than it could start again with. The start that needs most follows a
// lost disk: it may have its own log and a backup's in memory at once, with a book for each.
// So the edge counts what it holds as twice its tables plus twice the longest that its log can get,
// and refuses whatever would take that past a budget. Releases, expiries and changes of rate never do.
const (
	// The log is compacted at once if it is longer than this many times its worth and memory is short.
	// It grows by its worth again meanwhile.
	shortLog   = 2
	longestLog = shortLog + 1

	// The rest of the machine's memory is for the program, its connections, its events and garbage.
	budgetEighths = 5
	programMemory = 16 << 20
	largestBudget = 16 << 30

	// Moves may go past the budget by this part, so that a full edge still follows its paths.
	movePart = 16
	// Routes without reservations may take this part, and so count as a twentieth or so.
	pathPart = 64

	// Releases of ids that are not live may take half the budget, and each minute a sixteenth beyond that.
	unknownPart = 16
	unknownCost = 256 // The tombstone of one counts as about this many bytes.
)

// budget counts the releases of ids that are not live.
type budget struct {
	minute  time.Duration
	unknown int // So many came in that minute.
}

// fit shares out the memory that the process has for an image.
func (m *image) fit(s *site) {
	limit := int(cmp.Or(s.memory, 1<<50))
	m.room = min(max(limit/8*budgetEighths-programMemory-s.stewardMemory, min(limit/4, programMemory)), largestBudget)
	m.routes.pathRoom = m.room / pathPart
	m.history.room = min(limit/64, call.KeptEventBytes)
}

func (e *Edge) tableMemory() int {
	return e.book.Memory() + e.usage.Memory() + e.routes.memory + 32*len(e.undated)
}

// worth is how many bytes it takes to restate the tables.
func (m *image) worth() int {
	live, dead := m.book.RecordBytes()
	return live + dead + m.routes.memory/8
}

// footprint is what the edge's holdings count as.
func (e *Edge) footprint() int { return 2*e.tableMemory() + 2*longestLog*e.worth() }

// logRoom is the length past which the tables' part of the log must be compacted at once for the sake of memory.
func (e *Edge) logRoom() int {
	worth := e.worth()
	return max(e.room/2-e.tableMemory()-worth, shortLog*worth)
}

// crowded reports whether requests that would take more memory or disk must be refused.
func (e *Edge) crowded() bool { return e.footprint() >= e.room || e.fillsDisk() }

// affords reports whether there is memory for a choice to take the place of a live entry. Changes of rate and of
// expiry are paid for in advance.
func (e *Edge) affords(c *choice, old *book.Entry) bool {
	room := e.room
	switch {
	case c.entry.GroupLen > old.GroupLen:
	case c.route.filed && (c.entry.GroupLen == 0 || c.group.exists() && !e.usage.Widens(c.group.key, c.route.span)):
		return true
	case c.sentHome:
		room += room / movePart
	}
	return e.footprint() < room && (c.sentHome || !e.fillsDisk())
}

func (e *Edge) outOfMemory() *call.Answer {
	if e.fillsDisk() {
		return &diskCrowded
	}
	return &call.Answer{Outcome: call.Overloaded, Cause: fmt.Sprintf(
		"the edge holds as much as its memory allows it to restart with: %d reservations and %d ids that ended in the last minute",
		e.book.Live(), e.book.Dead())}
}

// countUnknown counts the release of an id that is not live, or returns the answer that refuses it.
func (e *Edge) countUnknown() *call.Answer {
	if !e.takesTombstones() {
		return &diskCrowded
	}
	b := &e.budget
	if minute := time.Duration(e.clock.Mono()).Truncate(call.DeadTime); minute != b.minute {
		b.minute, b.unknown = minute, 0
	}
	if most := e.room / unknownPart / unknownCost; b.unknown >= most && e.footprint() >= e.room/2 {
		return &call.Answer{Outcome: call.Overloaded, Cause: fmt.Sprintf(
			"the edge is short of memory, and remembers at most %d releases a minute of ids that are not live; try again shortly", most)}
	}
	b.unknown++
	return nil
}
