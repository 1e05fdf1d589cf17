package edge

import (
	"cmp"
	"fmt"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
)

// An edge must never hold more than it could start again with. The start that needs most follows a
// lost disk: it has both backups' logs in memory at once, and one of their books beside its own.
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

// budget is how much memory the edge's reservations and ended ids may count as.
type budget struct {
	bytes    int
	stewards int // The replicas on this node may need so many bytes.
	minute   time.Duration
	unknown  int // It counts those releases in that minute.
}

func (e *Edge) setBudget() {
	limit := int(cmp.Or(e.memory, 1<<50))
	e.budget.bytes = min(max(limit/8*budgetEighths-programMemory-e.budget.stewards, min(limit/4, programMemory)), largestBudget)
	e.endings.room = e.budget.bytes / (2*endingMemory + 2*longestLog*endingBytes)
	e.routes.pathRoom = e.budget.bytes / pathPart
	e.history.room = min(limit/64, call.KeptEventBytes)
}

// SetStewardMemory leaves so many bytes to the stewards on this node.
func (e *Edge) SetStewardMemory(bytes int) {
	e.budget.stewards = bytes
	e.setBudget()
}

func (e *Edge) tableMemory() int {
	return e.book.Memory() + e.usage.Memory() + e.restored.table.Memory() + e.routes.memory + 32*len(e.undated) + endingMemory*e.endings.count() + lastTermsMemory*len(e.lastTerms)
}

// worth is how many bytes it takes to restate the tables.
func (m *image) worth() int {
	live, dead := m.book.RecordBytes()
	return live + dead + endingBytes*m.endings.count() + m.routes.memory/8
}

// footprint is what the edge's holdings count as.
func (e *Edge) footprint() int { return 2*e.tableMemory() + 2*longestLog*e.worth() }

// logRoom is the length past which the tables' part of the log must be compacted at once for the sake of memory.
func (e *Edge) logRoom() int {
	worth := e.worth()
	return max(e.budget.bytes/2-e.tableMemory()-worth, shortLog*worth)
}

// crowded reports whether requests that would take more memory or disk must be refused.
func (e *Edge) crowded() bool { return e.footprint() >= e.budget.bytes || e.fillsDisk() }

// affords reports whether there is memory for a choice to take the place of a live entry. Changes of rate and of
// expiry are paid for in advance.
func (e *Edge) affords(c *choice, old *book.Entry) bool {
	room := e.budget.bytes
	switch {
	case c.entry.GroupLen > old.GroupLen:
	case old.Restored && c.route == e.routes.byNumber[old.Route]: // It only passes from one table to another.
		return true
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
	inDoubt := ""
	if n := e.endings.count(); n > 0 {
		inDoubt = fmt.Sprintf("; it also remembers %d ended ids until its doubt or its fence ends", n)
	}
	return &call.Answer{Outcome: call.Overloaded, Cause: fmt.Sprintf(
		"the edge holds as much as its memory allows it to restart with: %d reservations and %d ids that ended in the last minute%s",
		e.book.Live(), e.book.Dead(), inDoubt)}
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
	if most := b.bytes / unknownPart / unknownCost; b.unknown >= most && e.footprint() >= b.bytes/2 {
		return &call.Answer{Outcome: call.Overloaded, Cause: fmt.Sprintf(
			"the edge is short of memory, and remembers at most %d releases a minute of ids that are not live; try again shortly", most)}
	}
	b.unknown++
	return nil
}
