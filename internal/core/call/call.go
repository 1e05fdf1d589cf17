// Package call is what clients ask of an edge and what it answers, free of any transport.
package call

import (
	"time"

	"headroom/internal/core/unit"
)

// Limits on a request.
const (
	MaxIDBytes  = 128
	MaxLinks    = 64
	MaxPageSize = 1000
	MaxRate     = 1000 * unit.Tbps
)

// DeadTime is how long an ended id stays unusable, at the least.
const DeadTime = time.Minute

// Op is the kind of a request.
type Op uint8

// The operations.
const (
	Reserve Op = iota + 1 // ID, Path or Links, Rate, TTL
	Release               // ID
	Extend                // ID, and Until or TTL; never shortens
	Modify                // ID, and Rate or a route or both
	Get                   // ID
	List                  // Cursor, Limit
)

// Ticket pairs an answer with its request. The caller chooses it.
type Ticket uint64

// Request is one operation. The edge keeps no reference to it, but its answer may share the ID.
// Its strings may be overwritten once it is answered.
type Request struct {
	Op     Op
	ID     string
	Path   string
	Links  []string
	Rate   unit.Kbps
	TTL    time.Duration // counted from now
	Until  unit.Time
	Cursor uint64
	Limit  int
}

// Outcome is the kind of an answer.
type Outcome uint8

// The outcomes. All after Rejected are errors, explained by Answer.Cause.
const (
	OK          Outcome = iota + 1
	Rejected            // see Reason, Link and RetryAfter
	Invalid             // invalid_argument
	Exists              // already_exists: the id is live with other terms
	Ended               // failed_precondition: the id was released or has expired
	Frozen              // failed_precondition: restored after a lost disk, so it cannot be changed
	NotFound            // not_found
	MaybeLost           // data_loss: the edge lost its disk and cannot know
	Unavailable         // unavailable: catching up, or the disk is not saving
	Overloaded          // resource_exhausted
)

// Reason is why a request was rejected.
type Reason uint8

// The reasons.
const (
	LinkFull      Reason = iota + 1 // as far as the edge knows
	QuotaOnItsWay                   // asked for; try again after RetryAfter
	CutOff                          // the link's steward does not answer, and quota or horizon has run out
	CatchingUp                      // this run has not checked in yet
	ClockSuspect                    // this node's clock disagrees with its peers'
	Reasons                         // one more than the last
)

// Reservation is a live reservation as it now stands.
type Reservation struct {
	ID          string
	Path        string   // empty if it was made with links
	Links       []string // shared; do not modify
	Rate        unit.Kbps
	Expires     unit.Time
	Unconfirmed bool // read from a disk or backup that may be out of date
}

// Answer is the result of one request.
type Answer struct {
	Outcome     Outcome
	Reason      Reason
	Link        string
	RetryAfter  time.Duration
	Cause       string
	Reservation Reservation // with OK, for Reserve, Extend, Modify and Get
	Page        *Page       // with OK, for List
}

// Page is part of a listing. A reservation that is live throughout a listing appears in it once.
type Page struct {
	Reservations []Reservation
	Next         uint64 // the next Cursor, or zero after the last page
	Incomplete   bool   // the edge is catching up or has lost its disk, so some may be missing
}
