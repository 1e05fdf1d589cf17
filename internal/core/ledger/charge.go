package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"headroom/internal/core/invariant"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// The ledger keeps one rule, for links and class limits alike.
//
//  1. Whatever any process has live or could admit, replaced machines included, is covered by a
//     charge, and expires by that charge's deadline.
//  2. What an edge is charged for in all rises only if every charge on the link then fits.
//
// So a charge rises only from the pool, or out of another charge that already covers the same
// reservations, whose deadline comes with it. It falls only on evidence that less is needed.

// Charge is what is held for one incarnation of an edge, and until when.
type Charge struct {
	Node     unit.NodeID `pb:"1"`
	Fence    bool        `pb:"2"`
	Deadline Deadline    `pb:"3"`
	Totals   []Total     `pb:"4"` // Sorted by link.

	// Renewed is when the incarnation last asked for a horizon, or zero. It is only shown to operators.
	Renewed unit.Time `pb:"5"`

	Lease Deadline `pb:"30" since:"8"` // See lease.go. It is zero unless the disk has been trusted.
	Soon  Deadline `pb:"80" since:"8"` // See short.go. It is zero without short_ttl.
}

// Total is the running totals of one charge on one link.
type Total struct {
	Link     unit.LinkID `pb:"1"`
	Granted  unit.Kbps   `pb:"2"`
	Returned unit.Kbps   `pb:"3"`

	Long wire.Allowance `pb:"80" since:"8"`
}

// Quota is the amount of the charge, which for a fence may be wire.Unknown.
func (t Total) Quota() unit.Kbps { return t.Granted - t.Returned }

// Total returns the charge's totals on a link.
func (c *Charge) Total(link unit.LinkID) Total {
	if i, ok := c.findTotal(link); ok {
		return c.Totals[i]
	}
	return Total{Link: link}
}

func (c *Charge) findTotal(link unit.LinkID) (int, bool) {
	return slices.BinarySearchFunc(c.Totals, link, func(t Total, id unit.LinkID) int { return cmp.Compare(t.Link, id) })
}

// openTotal returns the place of a link's totals, which it adds if need be.
func (c *Charge) openTotal(link unit.LinkID) int {
	i, ok := c.findTotal(link)
	if !ok {
		c.Totals = slices.Insert(c.Totals, i, Total{Link: link})
	}
	return i
}

// amounts lists what a function makes of each amount of the charge, and leaves out the zeros.
func (c *Charge) amounts(of func(link unit.LinkID, held unit.Kbps) unit.Kbps) (list []wire.Amount) {
	for _, t := range c.Totals {
		if kbps := of(t.Link, t.Quota()); kbps > 0 {
			list = append(list, wire.Amount{Link: t.Link, Kbps: kbps})
		}
	}
	return list
}

// Empty reports whether the charge holds nothing of any link.
func (c *Charge) Empty() bool { return len(c.amounts(whole)) == 0 }

func whole(_ unit.LinkID, held unit.Kbps) unit.Kbps { return held }

// covers is how much of a link or a limit the charge's reservations may take. Whatever holds a
// link may be of any class, so it covers a limit on which the charge has no amount of its own.
func (c *Charge) covers(link *Link) unit.Kbps {
	return max(c.Total(link.ID).Quota(), c.Total(link.Of).Quota())
}

// fromPool is the cover of a raise that takes what nobody holds.
var fromPool *Charge

// raise adds to a charge and puts its deadline off, or does neither. The evidence is a charge of the
// same edge that covers the amounts, or else room in the pool.
func (l *Ledger) raise(c *Charge, more []wire.Amount, until Deadline, cover *Charge) bool {
	for _, m := range more {
		link := l.Link(m.Link)
		if cover != fromPool {
			invariant.Check(cover.Node == c.Node && m.Kbps <= cover.covers(link), "a charge takes no more from another than that holds")
			until = until.orLater(cover.Deadline)
		} else if link == nil || m.Kbps <= 0 || m.Kbps > link.Pool() {
			return false
		}
	}
	for _, m := range more {
		i := c.openTotal(m.Link)
		t := c.Totals[i]
		t.Granted += m.Kbps
		l.book(c, i, t, cover == fromPool)
	}
	c.Deadline = c.Deadline.orLater(until)
	l.stamp(c.Node)
	return true
}

// evidence is why less than a charge is needed.
type evidence struct {
	kind evidenceKind
	now  unit.Time // For expired and outlived: the true time is no earlier.
}

type evidenceKind uint8

const (
	returned evidenceKind = iota // The account's run has given it up, after syncing the releases behind it.
	closed                       // The account's run has sealed its log, and no other has followed.
	expired                      // The deadline has passed.
	outlived                     // The short deadline has passed, and the long allowances stay.
	attested                     // An operator has given their word about this charge.
	moved                        // Another charge of the edge has been raised to cover what is live.
)

// holds checks what the ledger can of some evidence.
func (l *Ledger) holds(why evidence, c *Charge) bool {
	if why.kind == outlived {
		return c.Soon.Left(why.now, l.Stopwatch) <= 0
	}
	return why.kind != expired || c.Deadline.Left(why.now, l.Stopwatch) <= 0
}

// lower takes from a charge and brings its deadline forward to no later than until, or does neither.
func (l *Ledger) lower(c *Charge, less []wire.Amount, until Deadline, why evidence) bool {
	if !l.holds(why, c) {
		return false
	}
	invariant.Check(!c.Fence || why.kind != returned && why.kind != closed, "no run speaks for an incarnation that has ended")
	invariant.Check(until == c.Deadline || why.kind == closed, "only a closed run's word shortens a deadline")
	for _, m := range less {
		if m.Kbps <= 0 || m.Kbps > c.Total(m.Link).Quota() {
			return false
		}
	}
	for _, m := range less {
		i, _ := c.findTotal(m.Link)
		t := c.Totals[i]
		t.Returned += m.Kbps
		l.book(c, i, t, false)
	}
	c.Deadline = c.Deadline.orSooner(until)
	if why.kind != returned { // The edge knows of its own return, and need not wait to hear of it.
		l.stamp(c.Node)
	}
	return true
}

// empty lowers a charge to nothing.
func (l *Ledger) empty(c *Charge, why evidence) bool {
	return l.holds(why, c) && l.lower(c, c.amounts(whole), c.Deadline, why)
}

// book is the one place where a total and its link's sums change.
func (l *Ledger) book(c *Charge, i int, t Total, fromPool bool) {
	link := l.Link(t.Link)
	link.count(c, c.Totals[i], -1)
	link.count(c, t, +1)
	c.Totals[i] = t
	link.Lowered = link.Lowered && link.Unknown > 0
	l.effect.links = append(l.effect.links, link)
	if fromPool {
		l.effect.drawn = append(l.effect.drawn, link)
	}
}

func (l *Link) count(c *Charge, t Total, sign int) {
	switch {
	case !c.Fence:
		l.Quota += unit.Kbps(sign) * t.Quota()
	case t.Quota() == wire.Unknown:
		l.Unknown += sign
	default:
		l.Fenced += unit.Kbps(sign) * t.Quota()
	}
}

// effect is what the latest operation changed.
type effect struct {
	links []*Link // A charge on each of these changed.
	drawn []*Link // These gave from their pools.
}

// Touched lists the links whose charges the latest operation changed. It is valid until the next.
func (l *Ledger) Touched() []*Link { return l.effect.links }

func (l *Ledger) stamp(node unit.NodeID) { l.changedAt[node] = l.Applied + 1 }

// ChangedAt is how many operations must be committed before an edge may be told what the ledger
// says of it. It counts only the operations that this copy has applied itself.
func (l *Ledger) ChangedAt(node unit.NodeID) uint64 { return l.changedAt[node] }

// check asserts the rule on what the latest operation changed, at no more cost than the operation's own.
func (l *Ledger) check() {
	for _, link := range l.effect.links {
		invariant.Check(link.Quota >= 0 && link.Fenced >= 0 && link.Unknown >= 0, "no more comes off a link than was charged to it")
	}
	for _, link := range l.effect.drawn {
		invariant.Check(link.fits(), "nobody gains quota unless every charge on the link then fits")
	}
}

// Audit adds up every charge, and says where the links' sums differ.
func (l *Ledger) Audit() error {
	sums := make(map[unit.LinkID]*Link, len(l.Links))
	for _, link := range l.Links {
		sums[link.ID] = &Link{ID: link.ID, Of: link.Of, Capacity: link.Capacity, Lowered: link.Lowered && link.Unknown > 0, Naming: link.Naming}
	}
	for c := range l.charges {
		for i, t := range c.Totals {
			if sums[t.Link] == nil || t.Quota() < 0 || t.Long.Kbps() < 0 || i > 0 && c.Totals[i-1].Link >= t.Link {
				return fmt.Errorf("node %d has the impossible total %+v", c.Node, t)
			}
			sums[t.Link].count(c, t, +1)
		}
	}
	for _, link := range l.Links {
		if *link != *sums[link.ID] {
			return fmt.Errorf("a link reads %+v, but its charges add up to %+v", *link, *sums[link.ID])
		}
	}
	return nil
}
