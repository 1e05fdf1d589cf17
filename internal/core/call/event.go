package call

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"time"

	"headroom/internal/core/unit"
)

// An edge keeps its latest KeptEvents events, or as many as fit into KeptEventBytes if that is fewer.
// All but renewals also stay on its disk while they fit the size of a copy, which is meant to hold KeptEventsFor.
const (
	KeptEvents     = 100_000
	KeptEventBytes = 16 << 20
	KeptEventsFor  = 2 * time.Hour
)

// EventKind is what happened to a reservation. The values are written to logs.
type EventKind uint8

// The kinds of event.
const (
	Admitted EventKind = iota + 1
	Changed            // Extend or Modify changed it, a link or its class was renamed, or it is no longer stranded or unconfirmed.
	Moved              // The edge moved it to its path's current links.
	Stranded           // A link under it went down or its path changed, and it could not be moved.
	Released
	Expired
	Dropped // An operator's `fence end` ended it.
)

// Ends reports whether an event of this kind is its reservation's last.
func (k EventKind) Ends() bool { return k >= Released }

// Note is what a Release says of why it was made. Its meaning is the caller's, and zero says nothing.
type Note uint8

// MaxNote fits beside an event's kind in the log. So a note takes no space, and an edge that can release can keep it.
const MaxNote Note = 7

// Event is one change to a reservation.
type Event struct {
	Sequence    uint64 // With the edge, it names the event for good. It rises by one, and leaps at a break.
	Kind        EventKind
	Note        Note        // Only a release has one.
	TimeUnsure  bool        // At is only the edge's best guess, since its clock was not trusted.
	At          unit.Time   // The edge recorded it then, which for an expiry is a little after Reservation.Expires.
	Reservation Reservation // As the change left it, or as it stood when it ended.
}

// EventCursor is a place in an edge's events. The zero cursor is before the oldest that is kept.
type EventCursor struct {
	Stream uint64 // It names an unbroken sequence of events. A lost disk begins another.
	Next   uint64 // The place of the next event in the log.
}

// ErrCursor means that a text is not one that EventCursor.String gives.
var ErrCursor = errors.New("the cursor is not one that an edge gave out")

// String returns the cursor as clients see it. The zero cursor is empty.
func (c EventCursor) String() string {
	if c == (EventCursor{}) {
		return ""
	}
	return hex.EncodeToString(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, c.Stream), c.Next))
}

// ParseEventCursor is the inverse of EventCursor.String.
func ParseEventCursor(text string) (EventCursor, error) {
	if text == "" {
		return EventCursor{}, nil
	}
	b, err := hex.DecodeString(text)
	if err != nil || len(b) != 16 {
		return EventCursor{}, ErrCursor
	}
	return EventCursor{Stream: binary.BigEndian.Uint64(b), Next: binary.BigEndian.Uint64(b[8:])}, nil
}
