// Package history is the record of one trial: what clients sent and got back, and which faults
// were in force. Every time in it is an offset from Record.Start on the clients' one clock.
package history

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"math"
	"os"
	"time"
)

// Never is later than every time in a record.
const Never = time.Duration(math.MaxInt64 / 2)

// Kbps is a rate in decimal kilobits a second.
type Kbps int64

// Call is a method of the admission API.
type Call string

// The calls.
const (
	Reserve Call = "Reserve"
	Release Call = "Release"
	Extend  Call = "Extend"
	Modify  Call = "Modify"
	Get     Call = "Get"
	List    Call = "List"
	Hint    Call = "Hint"
)

// Outcome is what came back.
type Outcome string

// The outcomes.
const (
	Live      Outcome = "live" // admitted, or read
	Rejected  Outcome = "rejected"
	Released  Outcome = "released"
	NotFound  Outcome = "not_found"
	Exists    Outcome = "already_exists"
	Ended     Outcome = "failed_precondition"
	Aborted   Outcome = "aborted"
	DataLoss  Outcome = "data_loss"
	Invalid   Outcome = "invalid_argument"
	Denied    Outcome = "permission_denied"
	Stranger  Outcome = "unauthenticated"
	Hinted    Outcome = "hinted"
	Shed      Outcome = "resource_exhausted"
	Uncertain Outcome = "uncertain"      // unavailable or unanswered: it may take effect at any later time
	NotLeader Outcome = "not the leader" // it has had no effect
	Unsent    Outcome = "unsent"         // there was no connection, so it never left the client
)

// Terms are a reservation's path, rate and group.
type Terms struct {
	Path  string
	Kbps  Kbps
	Group string
}

// Tags are what a reservation keeps from its Reserve, whatever is changed later.
type Tags struct{ Class, Owner string }

// Reservation is one as an edge stated it.
type Reservation struct {
	ID string
	Terms
	Tags
	Stranded    bool
	Expires     time.Duration
	Revision    uint64
	Unconfirmed bool
	Astray      bool   // its links are not those of its path in Record.Network
	Links       string // if Astray: its links, joined by commas
	Renamed     bool   // it shows a link by its NewName
}

// Op is one call on one id, and its answer.
type Op struct {
	Call     Call
	Edge, ID string
	Asked    Terms
	Fallback Kbps // a second option, after Asked
	Tags     Tags
	Wait     time.Duration
	TTL      time.Duration
	Until    time.Duration // an Extend to a fixed time, in place of TTL
	First    bool          // the first Reserve of an arrival in the open loop
	Revision uint64        // if the call names one: the last that its caller was shown
	Place    int           // from 1, among calls on this id that were sent at once and must apply in order
	Original bool          // sent to the original of a cloned edge, and not to the clone
	Repeated bool          // a Reserve that may wait, with a repeat right behind it on the same stream
	Repeat   bool          // that repeat, which does not wait
	Intrudes bool          // sent with another tenant's token, and naming the id's tenant
	LastHop  bool          // a Reserve that names only the last link of its path, which is no path by itself
	Foretold bool          // a Reserve whose Hint was answered
	Half     string        // the node of a pair that it was sent to, if it went straight to one
	Stray    bool          // sent to a half whether or not that led
	Gateway  string        // the one that it went through, if any
	Bundle   string        // names the ids that are only ever changed together and alike; those sent at once were one batch
	Atomic   bool          // that batch was atomic

	Due, Sent, Done time.Duration

	Outcome      Outcome
	Got          Reservation
	Reason, Link string // of a rejection; for an error, Reason is its message
	Advisory     bool   // the rejection is only advice
	MayBeLive    bool   // the rejection says that an earlier attempt may be live
	Garbled      bool   // Uncertain, with the code internal, which the API never gives
	Limit        string // beside OverLimit
	Incarnation  uint64 // beside Got
}

// CatchingUp is the reason of every rejection that an edge gives for want of knowledge.
const CatchingUp = "REASON_CATCHING_UP"

// LeavesOpen reports whether a rejection says nothing of earlier attempts. The release 0.8.0 says so only by the reason.
func (o Op) LeavesOpen() bool { return o.MayBeLive || o.Reason == CatchingUp }

// Starting reports whether the call was rejected by an edge that had yet to take a log, and so names no link.
func (o Op) Starting() bool { return o.Call == Reserve && o.Reason == CatchingUp && o.Link == "" }

// Decided reports whether the edge answered from its book.
func (o Op) Decided() bool {
	return !o.Starting() && o.Outcome != Uncertain && o.Outcome != Unsent && o.Outcome != NotLeader && o.Outcome != Hinted && o.Outcome != Shed && o.Outcome != Invalid && o.Outcome != Denied && o.Outcome != Stranger
}

// Choices are the terms that the call would accept, best first.
func (o Op) Choices() []Terms {
	if o.Fallback == 0 {
		return []Terms{o.Asked}
	}
	return []Terms{o.Asked, {o.Asked.Path, o.Fallback, o.Asked.Group}}
}

func (o Op) String() string {
	text := fmt.Sprintf("%.3f..%.3f %s", o.Sent.Seconds(), o.Done.Seconds(), o.Call)
	if o.Asked != (Terms{}) {
		text += fmt.Sprint(" ", o.Choices())
	}
	if o.TTL != 0 {
		text += fmt.Sprintf(" ttl %.3f", o.TTL.Seconds())
	}
	if o.Revision != 0 {
		text += fmt.Sprintf(" from revision %x", o.Revision)
	}
	if o.Until != 0 {
		text += fmt.Sprintf(" until %.3f", o.Until.Seconds())
	}
	if o.Gateway != "" {
		text += " through " + o.Gateway
	}
	if o.Half != "" {
		text += " at " + o.Half
	}
	if o.Outcome != Live {
		return fmt.Sprintf("%s -> %s %s %s", text, o.Outcome, o.Reason, o.Link)
	}
	return fmt.Sprint(text, " -> ", o.Got)
}

func (r Reservation) String() string {
	text := fmt.Sprintf("%v revision %x expires %.3f %s", r.Terms, r.Revision, r.Expires.Seconds(), r.Links)
	if r.Tags != (Tags{}) {
		text += fmt.Sprintf(" %q", r.Tags)
	}
	if r.Unconfirmed {
		text += " unconfirmed"
	}
	if r.Renamed {
		text += " renamed"
	}
	if r.Stranded {
		text += " stranded"
	}
	return text
}

// Listing is every page of one List.
type Listing struct {
	Edge       string
	Sent, Done time.Duration
	Owner      string // if set, only this owner's were asked for
	Scope      Scope
	Items      []Reservation
	Incomplete bool
	Searched   bool // it is this edge's part of a search of the fleet
}

// Event is one that an edge gave, without the prefix of its kind.
type Event struct {
	Sequence uint64
	Kind     string
	At       time.Duration
	Got      Reservation
}

// The kinds of event that a verdict tells apart.
const (
	Admitted    = "ADMITTED"
	WasReleased = "RELEASED"
	Expired     = "EXPIRED"
	Dropped     = "DROPPED"
)

// Feed is what one reader got of an edge's events, from one cursor to the next without a gap.
type Feed struct {
	Edge   string
	Scope  Scope         // each edge has one follower for a scope
	From   time.Duration // it has every event after this
	To     time.Duration // and every one before this
	Broken time.Duration // when its cursor gave out_of_range, or zero
	Whole  bool          // it was read last, from the oldest event that the edge had
	Events []Event
}

// Exit is the end of a node's process that no fault asked for.
type Exit struct{ Node, Status string }

// Superseded is the Status of a process that has heard of a later start of its edge.
const Superseded = "exit status 3"

// EdgeStatus is what an edge said of itself.
type EdgeStatus struct {
	Edge     string
	Done     time.Duration
	Horizons map[string]time.Duration // by link
	Backups  []string
	Fenced   bool
	Paired   bool
	Release  string
}

// LinkStatus is what a link's steward said of it.
type LinkStatus struct {
	Link, Leader string
	Sent, Done   time.Duration
	Holders      []string                 // edges with quota or a fence
	Frozen       map[string]time.Duration // by silent or fenced edge: the horizon of its quota
	FrozenKbps   Kbps
	Quota        map[string]Kbps // by edge
	Fenced       []string        // edges with a fence, which a new leader does not confuse with being silent
	Unknown      []string        // edges whose holdings a refounded steward does not know
}

// Echo is one request to a process that does nothing but a synced write on the edges' disk.
type Echo struct {
	Due, Sent, Done time.Duration
	Sync            time.Duration // the part spent in the write
}

// Record is everything that a verdict rests on.
type Record struct {
	Network   Network
	Start     time.Time
	Length    time.Duration // of the arrivals
	Skew      time.Duration // how far an edge's clock may be from the clients'
	Ops       []Op
	Listings  []Listing
	Feeds     []Feed
	Wishes    []Wish
	Knocks    []Knock
	Exchanges []Exchange
	Aborts    []Abort
	Exports   []Export
	Edges     []EdgeStatus
	Links     []LinkStatus
	Leads     []Lead
	Faults    []Fault
	Exits     []Exit
	Syncs     []time.Duration // how long syncs of a file on the edges' disk took meanwhile
	Echoes    []Echo
}

// Save writes the record, so that it can be judged again.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zipped, err := gzip.NewWriterLevel(file, gzip.BestSpeed)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	return errors.Join(gob.NewEncoder(zipped).Encode(r), zipped.Close(), file.Close())
}

// Load reads what Save wrote.
func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	record := new(Record)
	zipped, err := gzip.NewReader(file)
	if err == nil {
		err = gob.NewDecoder(zipped).Decode(record)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a record: %w", path, err)
	}
	return record, nil
}
