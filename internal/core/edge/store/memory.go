package store

import (
	"cmp"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/usage"
)

// An edge must never hold more than it could start again with. The start that needs most follows a
// lost disk: it may have its own log and a backup's in memory at once, with a book for each.
// So the edge counts what it holds as twice its tables plus twice the longest that its log can get,
// and refuses whatever would take that past a budget. Releases, expiries and changes of rate never do.
const (
	// The log is compacted at once if it is longer than this many times its worth and memory is short.
	// It grows by its worth again meanwhile.
	shortLog   = 2
	LongestLog = shortLog + 1

	// The rest of the machine's memory is for the program, its connections, its events and garbage.
	budgetEighths = 5
	programMemory = 16 << 20
	largestBudget = 16 << 30

	// Routes without reservations may take this part, and so count as a twentieth or so.
	pathPart = 64
)

// Memory is what a process has for its edge.
type Memory struct {
	Limit    int64 // The process may use this many bytes. Zero means no limit.
	Stewards int   // The replicas on this node may need so many.
}

// Fit shares out the memory that the process has for an image.
func (m *Image) Fit(has Memory) {
	m.Memory = has
	limit := int(cmp.Or(has.Limit, 1<<50))
	m.Room = min(max(limit/8*budgetEighths-programMemory-has.Stewards, min(limit/4, programMemory)), largestBudget)
	m.Routes.PathRoom = m.Room / pathPart
	m.History.Room = min(limit/64, call.KeptEventBytes)
}

func (m *Image) tableMemory(sums *usage.Table) int {
	return m.Book.Memory() + sums.Memory() + sums.PartMemory() + m.Routes.Memory + 32*len(m.undated)
}

// Footprint is what the image and the sums of its links count as.
func (m *Image) Footprint(sums *usage.Table) int {
	return footprint(m.tableMemory(sums), m.Worth())
}

func footprint(tables, worth int) int { return 2*tables + 2*LongestLog*worth }

// SpareWorthIn is how much the Worth may grow by before that takes half of the memory that is left.
func (m *Image) SpareWorthIn(sums *usage.Table) int {
	return (m.Room - m.Footprint(sums)) / (2 * footprint(0, 1))
}

// Burden returns the Footprint and the Owed of a part of the book, whose sums and routes take so many bytes.
func Burden(part book.Size, sums, routes int) (memory, log int) {
	live, dead := part.RecordBytes()
	worth := live + dead + routes/8
	return footprint(part.Memory()+sums+routes, worth), worth + 2*book.EndBytes*part.Live
}

// LogRoom is the length past which the tables' part of the log must be compacted at once for the sake of memory.
func (m *Image) LogRoom(sums *usage.Table) int {
	worth := m.Worth()
	return max(m.Room/2-m.tableMemory(sums)-worth, shortLog*worth)
}
