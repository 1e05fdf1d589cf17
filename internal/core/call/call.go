// Package call is what clients ask of an edge and what it answers, free of any transport.
package call

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Limits on a request.
const (
	MaxIDBytes     = 128
	MaxGroupBytes  = 128
	MaxOwnerBytes  = 128
	MaxNameBytes   = 128 // of a link, a path or a class
	MaxTenantBytes = plan.MaxTenantBytes
	MaxParts       = 1000
	MaxLinks       = 64
	MaxOptions     = 8
	MaxPageSize    = 1000
	MaxRate        = 1000 * unit.Tbps
	MaxWait        = 10 * time.Second
)

// DeadTime is how long an ended id stays unusable, at the least.
const DeadTime = time.Minute

// Op is the kind of a request.
type Op uint8

// The operations.
const (
	Reserve    Op = iota + 1 // ID, Path or Links, Rate, TTL; perhaps Class, Group, Owner, Options, Wait
	Release                  // ID; perhaps Sequence
	Extend                   // ID, and Until or TTL; never shortens
	Modify                   // ID, and any of Rate, a route, Group or LeaveGroup, Options; perhaps Wait
	Get                      // ID
	List                     // Cursor, Limit; perhaps Owner
	ListEvents               // After, Limit; with Wait, an answer that would be empty is held back for up to that long
	Atomic                   // Parts; perhaps Wait
	Ensure                   // Sequence, and the terms of a Reserve
	Hint                     // ID, Path or Links, Rate; perhaps Class, Group, Owner
)

// Ticket pairs an answer with its request. The caller chooses it.
type Ticket uint64

// Request is one operation. The edge keeps no reference to it, but its answer may share its strings.
// Its strings may be overwritten once it is answered.
type Request struct {
	Op     Op
	ID     string
	Path   string
	Links  []string
	Rate   unit.Kbps
	TTL    time.Duration // It counts from the admit.
	Until  unit.Time
	Cursor uint64
	Limit  int
	Room   *Room // A listing's page may lie there.

	Tenant unit.Tenant // The id, the group and the owner are this tenant's.
	Caller string      // It names the caller's token, if there is one.
	Parts  []Request   // All of these take effect, in order, or none does.

	Class      string // An empty class is the least important one.
	Group      string // The members of a group on one edge share a stream.
	LeaveGroup bool   // Modify takes the reservation out of its group.
	Note       Note   // The event of a Release repeats this.
	AllTenants bool   // A listing shows every tenant, and not only the request's.
	Stranded   bool   // A listing shows only stranded reservations.
	Selective  bool   // The Wait is the topology's, which is not for a request that crosses a link known to be past the promised fill.
	Owner      string
	Options    []Option      // The best comes first.
	Wait       time.Duration // The edge may repeat the request for this long while quota is on its way.
	After      EventCursor
	PastGaps   bool      // ListEvents goes on past events that are missing, and tells of them in Page.Gaps. Otherwise they give OutOfRange.
	LinksKey   []LinkRef // If set, these are the links that are meant by Links, whatever they are called by now.
	PathLinks  []string  // Beside a Revision, these stand in for a Path that has been removed.

	// Revision, unless it is zero, names the reservation that is meant. Modify needs the current one, and
	// Extend and Release any that it has had. With one, Reserve asks again for a reservation that the edge has lost.
	Revision Revision

	// Sequence orders an Ensure or a Release among the others of its id.
	Sequence Sequence

	// Made is no later than when a Reserve was first sent, by the edge's clock. It is zero if the caller does not say.
	Made unit.Time

	// If NamesIncarnation is set, a Modify applies at its Revision only while the edge shows this Incarnation.
	Incarnation      unit.IncarnationID
	NamesIncarnation bool

	// Follows says that an earlier request of the same batch or stream may have this id and a Wait. If that one is
	// still waiting, this one is decided after it.
	Follows bool
	Revoked bool // The edge sets this in a request whose Caller has been revoked while it waited.
	Stream  StreamID
}

// Sees reports whether a listing may show what is a tenant's.
func (r *Request) Sees(t unit.Tenant) bool { return r.AllTenants || t == r.Tenant }

// StreamID tells one caller's stream of requests from the others. It is zero for a request that came by itself.
type StreamID uint64

// An atomic batch may weigh so many links and class limits, over all its parts and options, since the edge does nothing else meanwhile.
const (
	MaxWeighings       = 1 << 17
	MaxTenantWeighings = 8192 // This is for a listed tenant.
)

// MaxUnanswered is the most requests that an edge's API has it hold at a time, those that wait included.
const MaxUnanswered = 1 << 17

// Clone returns a copy that shares nothing with the request.
func (r *Request) Clone() Request {
	c := *r
	c.Room = nil
	c.ID, c.Path, c.Links = strings.Clone(r.ID), strings.Clone(r.Path), cloneAll(r.Links)
	c.Class, c.Group, c.Owner, c.Options = strings.Clone(r.Class), strings.Clone(r.Group), strings.Clone(r.Owner), nil
	c.LinksKey, c.PathLinks = slices.Clone(r.LinksKey), cloneAll(r.PathLinks)
	for _, o := range r.Options {
		c.Options = append(c.Options, Option{Path: strings.Clone(o.Path), Links: cloneAll(o.Links), Rate: o.Rate, Group: strings.Clone(o.Group)})
	}
	c.Tenant, c.Parts = unit.Tenant(strings.Clone(string(r.Tenant))), nil
	for i := range r.Parts {
		c.Parts = append(c.Parts, r.Parts[i].Clone())
	}
	return c
}

func cloneAll(texts []string) (clones []string) {
	for _, text := range texts {
		clones = append(clones, strings.Clone(text))
	}
	return clones
}

// Option is one choice in a request. What it leaves out comes from the request.
type Option struct {
	Path  string
	Links []string
	Rate  unit.Kbps
	Group string
}

// Outcome is the kind of an answer.
type Outcome uint8

// The outcomes. All after Rejected but Overtaken are errors, explained by Answer.Cause.
const (
	OK          Outcome = iota + 1
	Rejected            // The answer has a Reason, a Link and a RetryAfter.
	Invalid             // invalid_argument
	Exists              // already_exists: the id is live with other terms
	Ended               // failed_precondition: the id was released or has expired
	Frozen              // failed_precondition: one of its links has left the edge's paths
	NotFound            // not_found
	MaybeLost           // data_loss: the edge lost its disk and cannot know
	Unavailable         // unavailable: catching up, or the disk is not saving
	Overloaded          // resource_exhausted
	OutOfRange          // out_of_range: the events after this cursor are no longer all kept
	Outdated            // aborted: the Modify names another revision
	Denied              // permission_denied: the tenant may not use the class
	Aborted             // aborted: another part of the atomic batch has failed
	Unsupported         // unimplemented: the cluster's feature version does not allow it yet
	Overtaken           // The id is known with a higher Sequence, or a Release has barred this one.
	NotLeader           // unavailable: this half of a pair does not lead, so the request had no effect
	Outcomes            // One more than the last outcome.
)

// Reason is why a request was rejected.
type Reason uint8

// The reasons.
const (
	LinkFull      Reason = iota + 1 // The link is full, as far as the edge knows.
	QuotaOnItsWay                   // The edge has asked for quota, so a retry after RetryAfter may fit.
	CutOff                          // The link's steward does not answer, and quota or horizon has run out.
	CatchingUp                      // This run has not checked in yet, or an earlier attempt may be live.
	ClockSuspect                    // This node's clock disagrees with its peers'.
	LinkDown                        // An operator has declared the link cut.
	Kept                            // The link's room is owed to stranded reservations of a more important class, or to what a planned outage will send there.
	OverLimit                       // The owner or the tenant holds as much of the link as it may.
	Reasons                         // One more than the last reason.
)

// Limit says whose limit a request is over.
type Limit uint8

// The limits.
const (
	OwnerLimit Limit = iota + 1
	TenantLimit
	EdgeLimit // It is the edge's memory or log, or the tenant's share of either.
)

// Reservation is a live reservation as it now stands.
type Reservation struct {
	ID          string
	Path        string        // Empty if the caller gave links.
	Links       []string      // The list is shared, and must not be modified.
	LinkIDs     []unit.LinkID // So is this one, which is set if the caller gave links.
	Rate        unit.Kbps
	Began       unit.Time // It was admitted then. It is zero if the log that has it does not say.
	Expires     unit.Time
	Class       string // The last class if the request gave none, and empty if the plan has none.
	Group       string
	Owner       string
	Tenant      unit.Tenant
	Revision    Revision
	Incarnation unit.IncarnationID // It is zero in pages, and at an edge that has never restored anything.
	Unconfirmed bool               // The edge is not known to hold quota for it until it expires.
	Stranded    bool               // One of its links is down.
}

// Answer is the result of one request.
type Answer struct {
	Outcome     Outcome
	Reason      Reason
	Limit       Limit // It comes with OverLimit.
	Waited      bool  // The first decision was that quota is on its way, and the edge repeated the request.
	Stale       bool  // With OK, a Modify named an earlier revision, and found terms that it asks for.
	InDoubt     bool  // With Rejected, a break may have lost an earlier attempt of this Reserve.
	Advisory    bool  // With Rejected, the topology does not enforce it.
	Overdue     bool  // With Unavailable, the reservation keeps its room past its expiry.
	Link        string
	Class       string // If a class's limit on Link refused the request, this names the class.
	RetryAfter  time.Duration
	EdgeTime    unit.Time // It is set if a Reserve is rejected that would not be if it had been Made since the last break.
	Cause       string
	Left        time.Duration // The Reservation has this long to run.
	Reservation Reservation   // It comes with OK for Reserve, Ensure, Extend, Modify and Get. With Rejected it has the ID, Tenant, Owner, Class, Path and Rate that were asked for, and the Links unless a path was named.
	Standing    *Reservation  // An Ensure that is Rejected or Overtaken leaves the id live as this, with so long Left.
	Sequence    Sequence      // With Overtaken, this is the highest that the id is known with.
	Page        *Page         // It comes with OK for a listing, and with an Atomic whose parts were decided.
	Plan        *plan.Plan    // With OK, the answer was decided under this.
}

// EarlierMayBeLive reports whether a rejection leaves open that an earlier attempt with its id holds something.
func (a *Answer) EarlierMayBeLive() bool { return a.InDoubt || a.Reason == CatchingUp }

// Part returns the result of one part of an Atomic. An answer that is about the edge is that of every part.
func (a *Answer) Part(i int) *Answer {
	if a.Page == nil {
		return a
	}
	return &a.Page.Parts[i]
}

// AbortedBy returns the result of an Atomic's other parts, when the one with this index has failed.
func AbortedBy(part int) *Answer {
	return &Answer{Outcome: Aborted, Cause: fmt.Sprintf("operation %d of the atomic batch did not succeed, so this attempt changed nothing", part+1)}
}

// LinkRef is a link for all time: its number, and how many links had that before it.
type LinkRef struct {
	ID     unit.LinkID
	Reuses uint32
}

// Page is part of a listing of reservations or of events. A reservation that is live throughout a
// listing appears in it once.
type Page struct {
	Reservations []Reservation
	Next         uint64 // The next Cursor, or zero after the last page.
	Incomplete   bool   // The edge is catching up or has lost its disk, so some may be missing.

	Events []Event
	// After is where ListEvents goes on from. List sets it on its first page only: the events after it
	// include every change that the listing may have missed.
	After    EventCursor
	Gaps     []Gap // They lie between the request's cursor and After.
	CaughtUp bool  // After is the present.

	Parts []Answer // Read them with Answer.Part.
}

// Invalidf returns the answer to a request that is wrong in itself.
func Invalidf(format string, args ...any) *Answer {
	return &Answer{Outcome: Invalid, Cause: fmt.Sprintf(format, args...)}
}
