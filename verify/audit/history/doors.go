package history

import (
	"fmt"
	"strings"
	"time"
)

// Viewer begins each id that is asked for at the gate. No Op names one, since the gateway makes its calls.
const Viewer = "viewer-"

// IsViewer reports whether an id is the gate's.
func IsViewer(id string) bool { return strings.HasPrefix(id, Viewer) }

// Knock is one request at a gateway's gate.
type Knock struct {
	Gateway, Edge, ID string
	Asked             Terms
	TTL, Sent, Done   time.Duration
	Status            int  // of HTTP, or zero if none came
	Undecided         bool // it came with Retry-After, which says that no edge has decided it
}

func (k Knock) String() string {
	return fmt.Sprintf("%.3f..%.3f %s of %s asks %s for %v -> %d", k.Sent.Seconds(), k.Done.Seconds(), k.ID, k.Edge, k.Gateway, k.Asked, k.Status)
}

// Export is what one target got from `headroom export`, whose last run began after every Whole feed was read, and caught up.
type Export struct {
	Target string
	Events []Delivery
	Gaps   map[string][]string // by edge: the lines of standard error that tell of one
	Undone map[string][]Tail   // by edge: what the target was told to take back
}

// Tail is a range of an edge's sequences.
type Tail struct {
	First uint64 `json:",string"`
	Last  uint64 `json:",string"`
}

// Delivery is a CloudEvent that the target took.
type Delivery struct {
	Edge, ID string
	Event
}

// The links of a Tiered network that carry only steady sessions. Each is a path too, and Refuge protects Steady.
const (
	Steady = "steady"
	Refuge = "refuge"
)
