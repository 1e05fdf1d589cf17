// Package policy decides who should hold how much of a link. The ledger decides who may, and
// clamps every grant to the pool, so a mistake here can cost a false reject but never overbook.
//
// Each edge keeps an Estimator for each of its links, and a steward's leader keeps an Allocator
// for each of its links. They talk in Signals and Advice, which ride beside the running totals.
// Both are soft state: they may be thrown away at any time, and any values in a message are harmless.
//
// The Estimator measures how often requests come, how they clump, how large they are and how long
// a refill takes. The Allocator turns that into a utility curve: successive segments of slack, each
// with the false rejects that it would prevent. One price clears all curves against the free
// capacity. At the same price an edge buys a boost while a clump may go on, time to keep what a
// release has freed, a band within which it stays silent, and a buffer against a surge or a steward
// without a leader. When demand exceeds a link, every edge sheds requests with the probability that
// one central counter would give.
package policy

import (
	"time"

	"headroom/internal/core/unit"
)

// Signal is what an edge tells a steward about its demand on one link.
type Signal struct {
	Requests  uint32    `pb:"1"` // in a thousand seconds, rejected ones included
	Freed     unit.Kbps `pb:"2"` // by releases and expiries, in a second
	Refill    Micros    `pb:"3"` // how long its slack must last; longer than Trip while an answer is late
	Trip      Micros    `pb:"4"` // what a refill usually takes
	Idle      Micros    `pb:"5"` // since the last request
	Contested uint8     `pb:"6"` // the percentage of recent requests that were Contested
	Trusted   bool      `pb:"7"` // the edge's disk is believed after a reboot
	Sizes     Sizes     `pb:"8"`
	Timing    Timing    `pb:"9"`
	Need      unit.Kbps `pb:"10"` // slack that rejected requests will come back for
	Least     unit.Kbps `pb:"11"` // the smallest of those requests
	Want      unit.Kbps `pb:"12"` // slack that the edge wants until it says otherwise
	WantLeast unit.Kbps `pb:"13"` // the smallest part of that which is of use
	Draws     Draws     `pb:"14" since:"7"`
	OffPath   bool      `pb:"15" since:"7"` // some of its demand lies on no whole path, so the other links of its paths do not bound it
	Hints     []Hinted  `pb:"16" since:"8"` // the requests that it has been told to expect, the best class first
	Lowest    Lowest    `pb:"17" since:"8"`
}

// Draws is how much slack the demand at a link's only sharer can take before a refill comes.
type Draws struct {
	Largest unit.Kbps `pb:"1" since:"7"` // in the last minutes
	Lately  unit.Kbps `pb:"2" since:"7"` // so much of that has ended in the last seconds, and is likely to come back
}

// Sizes sums up an edge's recent requests.
type Sizes struct {
	Samples   uint16    `pb:"1"`
	Mean      unit.Kbps `pb:"2"`
	Sample    unit.Kbps `pb:"3"` // one of them, and another in the next Signal
	Large     unit.Kbps `pb:"4"` // covers nearly all
	Peak      unit.Kbps `pb:"5"`
	PeakEvery uint16    `pb:"6"` // one request in so many comes near Peak
	Recurs    bool      `pb:"7"` // more than one has
}

// Timing says when an edge's requests have come since its last Signal.
type Timing struct {
	AfterRequest Gaps  `pb:"1"`
	AfterRelease Gaps  `pb:"2"`
	Burst        uint8 `pb:"3"` // requests of the latest burst so far
	Thirds       uint8 `pb:"4"` // requests that were at least the third within one refill
	Lasting      uint8 `pb:"5"` // requests whose burst had already lasted longer than one
}

// Gaps counts events by the time from each to the next request.
type Gaps struct {
	Count   uint8             `pb:"1"`
	ByClass [gapClasses]uint8 `pb:"2"` // longer gaps are in no class
}

// Advice is what a steward tells an edge about one link. The zero Advice says nothing.
type Advice struct {
	// These give the band for the edge's slack.
	Low    unit.Kbps `pb:"1"`  // ask below this
	Keep   unit.Kbps `pb:"2"`  // what an ask or a return brings it to
	High   unit.Kbps `pb:"3"`  // hand back above this
	Boost  unit.Kbps `pb:"4"`  // the whole band lies this much higher after a request
	Linger Micros    `pb:"5"`  // for this long
	Retain Micros    `pb:"6"`  // keep what a release has freed for this long
	Trim   bool      `pb:"7"`  // hand back what is above Keep now
	Floor  unit.Kbps `pb:"19"` // hand back no quota below this, whatever has been freed since the report

	// These say which needs stand. A recall takes the slack that the edge keeps for any others.
	Declined bool      `pb:"8"`            // the steward is not serving all of the Need and Want that it has heard
	Served   unit.Kbps `pb:"9"`            // it is serving this much of them
	Hints    HintCut   `pb:"20" since:"8"` // it is serving these of the edge's hints

	// These give the state of the link.
	TooLarge unit.Kbps `pb:"10"` // so much would not fit beside the other edges' wants; never zero
	Promised unit.Kbps `pb:"11"` // the link is past the promised fill once this much more is used; may be negative
	Turnover unit.Kbps `pb:"12"` // what all edges free in a second
	Trip     Micros    `pb:"13"` // what a refill takes for the slower of them
	Scarce   bool      `pb:"14"` // slack goes by rate, so the edge should say when that changes
	Refused  bool      `pb:"15"` // the retries that the edge told of do not fit
	Full     bool      `pb:"16"` // the steward will say when this ends
	Rationed bool      `pb:"17"` // requests that lack slack are to be told, within a limit, that the link is full
	Shed     unit.Kbps `pb:"18"` // if not zero, admit a request with the probability exp(-rate/Shed)
}

// StandStill is the advice on a link that can grant nothing for now. The edge keeps all of its slack, since
// it could get none back, and calls the link full for a request that its slack does not cover.
var StandStill = Advice{Keep: 1000 * unit.Tbps, High: 1000 * unit.Tbps, TooLarge: 1, Full: true}

// Micros is a short time in a message, in microseconds.
type Micros uint32

func micros(d time.Duration) Micros { return Micros(min(max(d, 0), time.Minute).Microseconds()) }

func (m Micros) duration() time.Duration { return time.Duration(m) * time.Microsecond }

// Request is a call for more of a link.
type Request struct {
	ID   uint64 // a hash of the caller's id
	Rate unit.Kbps
	// Cushion is quota that is kept for this request's class. The steward counts it as used, so it needs no room there.
	Cushion unit.Kbps
	// Contested says that another link of the path is past the promised fill. Admitting the request
	// then mostly displaces another, and rejecting it breaks no promise.
	Contested bool
}

// room is how much of the link's free capacity the request takes.
func (r Request) room() unit.Kbps { return max(r.Rate-r.Cushion, 1) }

// Fit is one link's answer to a request. Later ones are worse.
type Fit uint8

// The fits.
const (
	Fits   Fit = iota
	Short      // the link has room, and quota is being fetched
	NoRoom     // the link has no room, as far as the edge knows
	Shed       // demand exceeds the link, and this request is among those turned away
)

// Full reports whether a caller is to be told that the link is full.
func (v Fit) Full() bool { return v >= NoRoom }

// Urgency is whether and how a link's line is to be sent.
type Urgency uint8

// The urgencies, in rising order.
const (
	Silent Urgency = iota // nothing to send
	Quiet                 // send once; it is not answered
	Urgent                // send until it is answered
)

// Move is what an Estimator wants done.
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
	Owed     unit.Kbps // what Fenced includes beyond the pool, and must get from the edges' slack
}

// Order is a line that an Allocator wants sent to one edge, once its Grant is committed.
type Order struct {
	Node   unit.NodeID
	Grant  unit.Kbps // more quota; may be zero
	Advice Advice
	Send   Urgency // Urgent is a recall: the edge answers it with the link's line
}

// most bounds every figure taken from a message, so that sums over all sharers cannot overflow.
const most = 1000 * unit.Tbps

func sane(k unit.Kbps) unit.Kbps { return min(max(k, 0), most) }

func kbps(f float64) unit.Kbps { return unit.Kbps(min(max(f, 0), float64(most))) }

func likelyRefill(d time.Duration) time.Duration { return min(max(d, shortestRefill), longestRefill) }

// aged is what to believe of a refill's time that was measured a while ago. A very slow one has probably passed,
// and costs a caller less if it is tried too soon than if it is waited for in vain.
func aged(refill, age time.Duration) time.Duration {
	if age > slowSpell {
		return min(refill, slowestLasting)
	}
	return refill
}

// retryAfter allows for an ask, a recall from other edges and a grant, with as much again to spare.
func retryAfter(own, others time.Duration) time.Duration {
	return 2*own + 2*max(own, others) + 10*time.Millisecond
}
