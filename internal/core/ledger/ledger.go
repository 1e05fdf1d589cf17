// Package ledger is a steward's replicated record of who may hold how much of its links.
// It checks every operation as it applies it, so nothing that a leader or a policy asks for
// can overbook a link. charge.go has the rule, and the only two functions that change a charge.
package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/codec"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Allowance is how long after a horizon its quota stays untouched, to cover clock error.
const Allowance = time.Second

// Ledger is the whole replicated state. Only Apply changes it.
type Ledger struct {
	Features  plan.Features     `pb:"1"` // It only rises. A later operation, or a changed rule, applies only once this allows it.
	Applied   uint64            `pb:"2"` // This many operations have been applied.
	Plan      plan.Rank         `pb:"3"`
	Begun     plan.Rank         `pb:"4"`  // Some of this plan has been adopted, which no older one may undo.
	Links     []*Link           `pb:"5"`  // Sorted by id, so the class limits come last.
	Accounts  []*Account        `pb:"6"`  // Sorted by node.
	Registers []*Register       `pb:"7"`  // Sorted by node.
	Fences    []*Fence          `pb:"8"`  // Sorted by node, and then oldest first.
	Offers    []Offer           `pb:"9"`  // Sorted by node.
	Forfeited []unit.NodeID     `pb:"10"` // These edges have yet to hear that their quota was freed.
	Bequests  []lineage.LastRun `pb:"11"` // These have yet to hear that an earlier generation freed it.
	States    []wire.LinkState  `pb:"12"` // Each link that has ever been declared down or up has one.

	// Stopwatch is time that leaders have seen pass on their monotonic clocks. It may run
	// slow, as when every replica is down, but never fast.
	Stopwatch time.Duration `pb:"13"`

	// Ordered is the newest plan, on the Arbiter only.
	Ordered *wire.Order `pb:"14"`
	// Founders are the disks that it has let found the stewards that were added.
	Founders []wire.Founder `pb:"15"`

	Inherited Inheritance `pb:"16"`

	Promises []wire.Promise `pb:"17"` // The last to each edge, by node.
	Voters   []unit.NodeID  `pb:"18"` // A leader has last noted these.
	Doubts   []Doubt        `pb:"19"`
	Void     bool           `pb:"20"` // The ledger has forgotten something, and takes no more operations.

	// Secret tags the promises after the first SecretAt operations. It never changes, so books that have gone back still know their later tags.
	Secret   proof.Secret `pb:"21" since:"6"`
	SecretAt uint64       `pb:"22" since:"6"`

	Claims []Claim `pb:"40" since:"7"` // These links were still charged for when a plan forgot them.

	// FirstForfeits has, for each edge in Forfeited, the first order that it has yet to hear of. They have no Mark.
	FirstForfeits []lineage.LastRun `pb:"45" since:"7"`

	changedAt map[unit.NodeID]uint64
	effect    effect
}

// Link is the books of a link, or of a class's limit on one.
type Link struct {
	ID       unit.LinkID `pb:"1"`
	Of       unit.LinkID `pb:"2"` // A limit is on this link. A link has its own id here.
	Capacity unit.Kbps   `pb:"3"`
	Quota    unit.Kbps   `pb:"4"` // The sum over the accounts.
	Fenced   unit.Kbps   `pb:"5"` // The sum over the fences of known amount.
	Unknown  int         `pb:"6"` // So many fences hold an unknown amount.

	// Lowered keeps a link draining for as long as an unknown amount hides whether it fits a lower capacity.
	Lowered bool `pb:"7"`

	Naming Naming `pb:"40" since:"7"`
}

// Frozen is what the fences keep from being granted. An unknown amount takes all that is left.
func (l *Link) Frozen() unit.Kbps {
	if l.Unknown > 0 {
		return max(l.Fenced, l.Capacity-l.Quota)
	}
	return l.Fenced
}

// Pool is what may be granted.
func (l *Link) Pool() unit.Kbps { return max(0, l.Capacity-l.Quota-l.Frozen()) }

// Draining reports whether edges must give back all that they can, because the capacity was lowered.
func (l *Link) Draining() bool { return l.Lowered || l.Quota+l.Fenced > l.Capacity }

func (l *Link) fits() bool { return l.Unknown == 0 && l.Quota+l.Fenced <= l.Capacity }

// Deadline is a horizon by both clocks.
type Deadline struct {
	Horizon   unit.Time     `pb:"1"`
	Stopwatch time.Duration `pb:"2"`
}

// Left is how long until the deadline and the allowance have passed by both clocks.
func (d Deadline) Left(now unit.Time, stopwatch time.Duration) time.Duration {
	return max(d.Horizon.Sub(now), d.Stopwatch-stopwatch) + Allowance
}

func (d Deadline) orLater(e Deadline) Deadline {
	return Deadline{Horizon: max(d.Horizon, e.Horizon), Stopwatch: max(d.Stopwatch, e.Stopwatch)}
}

func (d Deadline) orSooner(e Deadline) Deadline {
	return Deadline{Horizon: min(d.Horizon, e.Horizon), Stopwatch: min(d.Stopwatch, e.Stopwatch)}
}

// Account is one edge's standing, and the charge for its current incarnation.
type Account struct {
	Charge `pb:"1"`
	Epoch  unit.Epoch `pb:"2"`
	Mark   unit.Mark  `pb:"3"` // This run checked in last, and its log had got this far.
	Open   bool       `pb:"4"` // False from a reclaim until the next check-in.

	// ShrankAt is the short horizon that has ended the last epoch, until the next check-in or the last deadline.
	ShrankAt unit.Time `pb:"80" since:"8"`
}

// Fence is the charge for an incarnation that has ended.
type Fence struct {
	Charge `pb:"1"`
	Name   unit.IncarnationID `pb:"2"`           // The incarnation, or wire.BeforeRefounding.
	Stray  bool               `pb:"3" since:"7"` // See fence.go.
}

// New returns the ledger of a steward that has just been founded.
func New() *Ledger { return &Ledger{changedAt: map[unit.NodeID]uint64{}} }

// StoredTypes lists the roots of what replicas store of a ledger.
func StoredTypes() []any { return []any{new(Ledger), new(entry)} }

// Snapshot encodes the ledger.
func (l *Ledger) Snapshot() []byte { return codec.Marshal(l) }

// Restore decodes a snapshot.
func Restore(snapshot []byte) (*Ledger, error) {
	l := &Ledger{}
	err := codec.Unmarshal(snapshot, l)
	l.changedAt = map[unit.NodeID]uint64{}
	if err == nil {
		err = l.Audit()
	}
	if err != nil {
		return nil, fmt.Errorf("ledger snapshot: %w", err)
	}
	return l, nil
}

// Clone returns a copy that shares nothing that Apply changes.
func (l *Ledger) Clone() *Ledger {
	c := *l
	c.Offers, c.Forfeited, c.Promises = slices.Clone(l.Offers), slices.Clone(l.Forfeited), slices.Clone(l.Promises)
	c.Bequests, c.Claims, c.Registers = slices.Clone(l.Bequests), slices.Clone(l.Claims), cloneEach(l.Registers)
	c.FirstForfeits = slices.Clone(l.FirstForfeits)
	c.Links, c.Accounts, c.Fences = cloneEach(l.Links), cloneEach(l.Accounts), cloneEach(l.Fences)
	c.changedAt, c.effect = map[unit.NodeID]uint64{}, effect{}
	for charge := range c.charges {
		charge.Totals = slices.Clone(charge.Totals)
	}
	return &c
}

func cloneEach[T any](list []*T) []*T {
	list = slices.Clone(list)
	for i, item := range list {
		list[i] = new(*item)
	}
	return list
}

func (l *Ledger) charges(yield func(*Charge) bool) {
	for _, a := range l.Accounts {
		if !yield(&a.Charge) {
			return
		}
	}
	for _, f := range l.Fences {
		if !yield(&f.Charge) {
			return
		}
	}
}

// Link returns the books of a link or a limit, or nil.
func (l *Ledger) Link(id unit.LinkID) *Link {
	if i, ok := l.findLink(id); ok {
		return l.Links[i]
	}
	return nil
}

// Limits returns the books of the class limits.
func (l *Ledger) Limits() []*Link {
	i, _ := l.findLink(plan.FirstLimit)
	return l.Links[i:]
}

// NewestLimit returns the highest id of a limit, or zero if there is none.
func (l *Ledger) NewestLimit() unit.LinkID {
	if n := len(l.Links); n > 0 && plan.IsLimit(l.Links[n-1].ID) {
		return l.Links[n-1].ID
	}
	return 0
}

// Account returns an edge's account, or nil if it has never checked in.
func (l *Ledger) Account(node unit.NodeID) *Account {
	if i, ok := l.findAccount(node); ok {
		return l.Accounts[i]
	}
	return nil
}

func (l *Ledger) findLink(id unit.LinkID) (int, bool) {
	return slices.BinarySearchFunc(l.Links, id, func(k *Link, id unit.LinkID) int { return cmp.Compare(k.ID, id) })
}

func (l *Ledger) findAccount(node unit.NodeID) (int, bool) {
	return slices.BinarySearchFunc(l.Accounts, node, func(a *Account, n unit.NodeID) int { return cmp.Compare(a.Node, n) })
}
