// Package ledger is a steward's replicated record of who may hold how much of its links.
// It checks every operation as it applies it, so nothing that a leader or a policy asks for
// can make quota and fences exceed a link's capacity.
package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Allowance is how long after a horizon its quota stays untouched, to cover clock error.
const Allowance = time.Second

// format versions snapshots and entries.
const format = 1

// Ledger is the whole replicated state. Only Apply changes it.
type Ledger struct {
	Format    int
	Applied   uint64 // This many operations have been applied.
	Plan      plan.Rank
	Links     []*Link    // They are sorted by id.
	Accounts  []*Account // They are sorted by node.
	Fences    []Fence
	Offers    []Offer          `cbor:",omitempty"`
	Forfeited []unit.NodeID    `cbor:",omitempty"` // These edges have yet to hear that their quota was freed.
	Limits    []Limit          `cbor:",omitempty"` // They are sorted by id, and each is among the Links too.
	States    []wire.LinkState `cbor:",omitempty"` // Each link that has ever been declared down or up has one.

	// Stopwatch is time that leaders have seen pass on their monotonic clocks. It may run
	// slow, as when every replica is down, but never fast.
	Stopwatch time.Duration

	// Unowned is when a refounded steward stops waiting for edges to claim what they use.
	Unowned Deadline
	// Unclaimed is how much of each limit those edges have yet to claim.
	Unclaimed []wire.Amount `cbor:",omitempty"`

	// Ordered is the newest plan, on the Arbiter only.
	Ordered *plan.Plan
}

// Link is one link's books.
type Link struct {
	_        struct{} `cbor:",toarray"`
	ID       unit.LinkID
	Capacity unit.Kbps
	Quota    unit.Kbps     // It is the sum over the accounts.
	Fenced   unit.Kbps     // It is the sum over the fences.
	Unowned  unit.Kbps     // This much is kept for the Awaited.
	Awaited  []unit.NodeID // A refounded steward does not know yet what these edges use.
}

// Pool is what may be granted.
func (l *Link) Pool() unit.Kbps { return max(0, l.Capacity-l.Quota-l.Fenced-l.Unowned) }

// Draining reports whether more is held than a lowered capacity allows.
func (l *Link) Draining() bool { return l.Quota+l.Fenced > l.Capacity }

// Deadline is a horizon by both clocks.
type Deadline struct {
	_         struct{} `cbor:",toarray"`
	Horizon   unit.Time
	Stopwatch time.Duration
}

// Left is how long until the deadline and the allowance have passed by both clocks.
func (d Deadline) Left(now unit.Time, stopwatch time.Duration) time.Duration {
	return max(d.Horizon.Sub(now), d.Stopwatch-stopwatch) + Allowance
}

// Account is one edge's standing.
type Account struct {
	_        struct{} `cbor:",toarray"`
	Node     unit.NodeID
	Epoch    unit.Epoch
	Mark     unit.Mark // This run checked in last, and its log had got this far.
	Open     bool      // It is false from a reclaim until the next check-in.
	Deadline Deadline
	Totals   []Total // They are sorted by link.
}

// Total is the running totals of one account on one link.
type Total struct {
	_        struct{} `cbor:",toarray"`
	Link     unit.LinkID
	Granted  unit.Kbps
	Returned unit.Kbps
}

// Quota is what the edge holds.
func (t Total) Quota() unit.Kbps { return t.Granted - t.Returned }

// Fence is the quota of an epoch whose disk was lost.
type Fence struct {
	_        struct{} `cbor:",toarray"`
	Node     unit.NodeID
	Epoch    unit.Epoch
	Deadline Deadline
	Totals   []Total
}

// New returns the ledger of a steward that has just been founded.
func New() *Ledger { return &Ledger{Format: format} }

// Snapshot encodes the ledger.
func (l *Ledger) Snapshot() []byte { return wire.Marshal(l) }

// Restore decodes a snapshot.
func Restore(snapshot []byte) (*Ledger, error) {
	l := new(Ledger)
	if err := wire.Unmarshal(snapshot, l); err != nil {
		return nil, fmt.Errorf("ledger snapshot: %w", err)
	}
	if l.Format != format {
		return nil, fmt.Errorf("ledger snapshot has format %d; this release reads format %d", l.Format, format)
	}
	return l, nil
}

// Clone returns a copy that shares nothing that Apply changes.
func (l *Ledger) Clone() *Ledger {
	c := *l
	c.Fences, c.Offers, c.Forfeited = slices.Clone(l.Fences), slices.Clone(l.Offers), slices.Clone(l.Forfeited)
	c.Links, c.Accounts, c.Unclaimed = nil, nil, slices.Clone(l.Unclaimed)
	for _, link := range l.Links {
		twin := *link
		twin.Awaited = slices.Clone(link.Awaited)
		c.Links = append(c.Links, &twin)
	}
	for _, a := range l.Accounts {
		twin := *a
		twin.Totals = slices.Clone(a.Totals)
		c.Accounts = append(c.Accounts, &twin)
	}
	return &c
}

// Link returns a link's books, or nil.
func (l *Ledger) Link(id unit.LinkID) *Link {
	if i, ok := l.findLink(id); ok {
		return l.Links[i]
	}
	return nil
}

// Account returns an edge's account, or nil if it has never checked in.
func (l *Ledger) Account(node unit.NodeID) *Account {
	if i, ok := l.findAccount(node); ok {
		return l.Accounts[i]
	}
	return nil
}

// HasFence reports whether an earlier epoch of the edge is still fenced.
func (l *Ledger) HasFence(node unit.NodeID) bool {
	return slices.ContainsFunc(l.Fences, func(f Fence) bool { return f.Node == node })
}

// Total returns the account's totals on a link.
func (a *Account) Total(link unit.LinkID) Total {
	if i, ok := a.findTotal(link); ok {
		return a.Totals[i]
	}
	return Total{Link: link}
}

func (l *Ledger) findLink(id unit.LinkID) (int, bool) {
	return slices.BinarySearchFunc(l.Links, id, func(k *Link, id unit.LinkID) int { return cmp.Compare(k.ID, id) })
}

func (l *Ledger) findAccount(node unit.NodeID) (int, bool) {
	return slices.BinarySearchFunc(l.Accounts, node, func(a *Account, n unit.NodeID) int { return cmp.Compare(a.Node, n) })
}

func (a *Account) findTotal(link unit.LinkID) (int, bool) {
	return slices.BinarySearchFunc(a.Totals, link, func(t Total, id unit.LinkID) int { return cmp.Compare(t.Link, id) })
}
