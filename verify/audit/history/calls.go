package history

import (
	"fmt"
	"time"
)

// CallPrefix begins the id of each reservation that a gateway makes for an Rx call.
const CallPrefix = "rx/"

// Directions are a call's two paths. Each is a link too, which carries only calls.
var Directions = []string{"up", "down"}

// The results of Rx that a verdict tells apart. After any other, a request may have taken effect.
const (
	Granted = 2001
	NoRoom  = 5063
	Unknown = 5002
)

// Exchange is one request of an Rx peer, and its answer.
type Exchange struct {
	Gateway, Edge, Session string
	Kbps                   Kbps // in each direction, or zero in a termination
	Copy                   bool // an earlier request, sent again with the T flag
	Sent, Done             time.Duration
	Code                   uint32 // zero if no answer came
	Lifetime               time.Duration
}

func (x Exchange) String() string {
	return fmt.Sprintf("%.3f..%.3f asks %s for %d kbps (copy: %v) -> %d for %v;", x.Sent.Seconds(), x.Done.Seconds(), x.Gateway, x.Kbps, x.Copy, x.Code, x.Lifetime)
}

// Abort is a gateway's request to end a call.
type Abort struct {
	Session string
	At      time.Duration
}
