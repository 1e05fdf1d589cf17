package history

import (
	"fmt"
	"strings"
)

// Box begins each id that is held with Ensure. No Op names one.
const Box = "box-"

// IsBox reports whether an id is one of those.
func IsBox(id string) bool { return strings.HasPrefix(id, Box) }

// Ensure is the call of a Wish that is no Release.
const Ensure Call = "Ensure"

// Outdated is the outcome of an Ensure whose id is known with a higher sequence.
const Outdated Outcome = "outdated"

// Wish is an Ensure, or a Release with a sequence. Got is what was admitted, or else what is standing.
type Wish struct {
	Op
	Sequence uint64
	Known    uint64 // beside Outdated
}

// ShowsLive reports whether the answer has a reservation.
func (w *Wish) ShowsLive() bool { return w.Got.ID != "" }

func (w *Wish) String() string {
	text := fmt.Sprintf("%s of %s at sequence %d: %v", w.ID, w.Edge, w.Sequence, w.Op)
	if w.Outcome != Live && w.ShowsLive() {
		text += fmt.Sprint(", standing ", w.Got)
	}
	return text
}
