package call

import (
	"fmt"

	"headroom/internal/core/unit"
)

// GapKind is why a reader does not get some events.
type GapKind uint8

// The kinds of gap.
const (
	NotKept       GapKind = iota + 1 // The events happened. They have made way for newer ones, or gone with a disk.
	LostTail                         // The edge went on from a copy of its log. Any events that the copy lacked are undone.
	UnknownCursor                    // The edge's log knows nothing of the cursor, so the reader begins again. It has no sequences.
	Flooded                          // Those of one tenant happened, and have made way since it made so many. The reader gets the others.
)

// Gap is a range of sequences that a reader passes without getting their events. Renewals that have given way make none.
type Gap struct {
	Kind        GapKind
	First, Last uint64
	Tenant      string // It is set for Flooded.
}

// Has reports whether the gap stands for an event.
func (g Gap) Has(e *Event) bool {
	return g.First <= e.Sequence && e.Sequence <= g.Last && (g.Kind != Flooded || unit.Tenant(g.Tenant) == e.Reservation.Tenant)
}

func (g Gap) String() string {
	switch g.Kind {
	case NotKept:
		return fmt.Sprintf("the edge no longer keeps the events %d to %d", g.First, g.Last)
	case Flooded:
		return fmt.Sprintf("of the events %d to %d, the edge no longer keeps those of the tenant %s, which flooded it", g.First, g.Last, unit.Tenant(g.Tenant).Name())
	case LostTail:
		return fmt.Sprintf("the edge may have lost the tail of its log: any events from %d on were undone, and its events go on at %d", g.First, g.Last+1)
	}
	return "the cursor is another edge's, or follows events that this edge has lost"
}
