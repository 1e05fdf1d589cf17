// Package policy decides who should hold how much of a link. The ledger decides who may, and
// clamps every grant to the pool, so a mistake here can cost a false reject but never overbook.
//
// Each edge keeps a Gauge for each of its links, and a steward's leader keeps a Dealer for each
// of its links. They talk in Signals and Advice, which ride beside the running totals. Both are
// soft state: they may be thrown away at any time, and any values in a message are harmless.
package policy

import (
	"time"

	"headroom/internal/core/unit"
)

// Signal is what an edge tells a steward about its demand on one link.
type Signal struct {
	_    struct{}  `cbor:",toarray"`
	Rate unit.Kbps // bandwidth requested each second, rejected requests included
	Base unit.Kbps // slack that covers one refill
	Need unit.Kbps // slack that a rejected request is waiting for
}

// Advice is what a steward tells an edge about one link: the band for its slack.
type Advice struct {
	_    struct{}  `cbor:",toarray"`
	Low  unit.Kbps // ask below this
	High unit.Kbps // hand back above this
	Full bool
}

// Urgency is whether and how a link's line is to be sent.
type Urgency uint8

// The urgencies, in rising order.
const (
	Silent Urgency = iota // nothing to send
	Quiet                 // send once; it is not answered
	Urgent                // send until it is answered
)

// Move is what a Gauge wants done.
type Move struct {
	Return unit.Kbps // slack to hand back now; never more than there is
	Send   Urgency   // at least Quiet if Return is positive
	Next   unit.Mono // when to call Review again if nothing happens; may be unit.Never
}

// Books are a link's figures as they will stand once everything proposed so far is committed:
// returns that have been heard are in Pool, and grants that have been ordered are not.
type Books struct {
	Capacity unit.Kbps // the figure being drained to, if that is lower
	Fenced   unit.Kbps
	Pool     unit.Kbps // negative while the link is draining
}

// Order is a line that a Dealer wants sent to one edge, once its Grant is committed.
type Order struct {
	Node   unit.NodeID
	Grant  unit.Kbps // more quota; may be zero
	Advice Advice
	Send   Urgency // Urgent is a recall: the edge answers it with the link's line
}

// most bounds every figure taken from a message, so that sums over all sharers cannot overflow.
const most = 1000 * unit.Tbps

func sane(k unit.Kbps) unit.Kbps { return min(max(k, 0), most) }

// firstRefill stands in for the refill time until one has been measured.
const firstRefill = 20 * time.Millisecond
