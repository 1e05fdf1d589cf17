package planlog

import (
	"bytes"
	"time"

	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Reading a large order would hold up a member's step for up to a second, and cost it the stewards that it leads. The leader has
// the plan from its proposal, and spreads it as usual. So the other members read it only if that fails. See journal/ten-thousand-edges.md.
const (
	largeOrder    = 256 << 10 // Reading so many bytes takes about 20 ms.
	orderPatience = 3 * time.Second
)

// ordering is what a member of the Arbiter keeps between a proposal and its plan.
type ordering struct {
	proposed []*wire.NewPlan // These are the large parts of this node's last proposal.
	awaited  plan.Rank       // The order for this plan is left unread
	until    unit.Mono       // until then.
}

// Proposal is a plan that has been checked against the one before it, and encoded.
type Proposal struct {
	Old, Next *plan.Plan
	Order     *wire.Order
	Whole     *wire.NewPlan // It has been weighed.

	large []*wire.NewPlan // So have these, which are the large parts of the order.
}

// Propose does all the work on a new plan that grows with the fleet. It touches no node, so it can be
// done while that serves requests.
func Propose(old, next *plan.Plan) (*Proposal, error) {
	if err := next.Follows(old); err != nil {
		return nil, err
	}
	if err := next.Require(plan.Features(codec.Since(next)), "this change"); err != nil {
		return nil, err
	}
	whole := &wire.NewPlan{Plan: next}
	whole.Weigh()
	order := &wire.Order{Rank: next.Rank(), Whole: whole.Encoded()}
	var large []*wire.NewPlan
	if len(order.Whole) > largeOrder {
		large = append(large, whole)
	}
	switch {
	case old.Outline:
	case old.Version/wholeEvery != next.Version/wholeEvery:
	case old.HasStewardMachines() && !next.HasStewardMachines(): // An edge with only an outline may now have to host stewards.
	default:
		change := &wire.NewPlan{Change: wire.ChangeOf(&wire.NewPlan{Plan: old}, whole)}
		if size := len(change.Encoded()); size <= mostGrowth(len(order.Whole)) && size+len(order.Whole) < wire.MaxBytes-SmallPlan {
			order.Change = change.Encoded()
		}
		if len(order.Change) > largeOrder {
			change.Weigh()
			large = append(large, change)
		}
	}
	return &Proposal{Old: old, Next: next, Order: order, Whole: whole, large: large}, nil
}

// Expect spares Obey the reading of an order that this node has proposed.
func (l *Log) Expect(p *Proposal) { l.ordering.proposed, l.usedAt = p.large, l.Now() }

// mostGrowth is how many bytes of changes may follow a whole plan of some size.
func mostGrowth(whole int) int { return max(whole/4, SmallPlan) }

// Obey saves a plan that has been decided on this node, if it is the newest so far. It returns the
// message that spreads it, or nil. It must be called again in later steps, since it may wait for a peer to send a large plan.
func (l *Log) Obey(o *wire.Order) *wire.NewPlan {
	if !l.wants(o.Rank) || o.Rank == l.disobeyed || o.Rank == l.ordering.awaited && l.Now() < l.ordering.until {
		return nil
	}
	encodings := [][]byte{o.Change, o.Whole}
	if len(o.Change) == 0 || l.grown+len(o.Change) > mostGrowth(len(o.Whole)) {
		encodings = encodings[1:]
	}
	for _, encoded := range encodings {
		m, err := l.read(o.Rank, encoded)
		if m == nil && err == nil {
			return nil
		}
		if !l.accepts(o.Rank, err) {
			break
		}
		if l.Hear(m) {
			return m
		}
	}
	l.disobeyed = o.Rank
	return nil
}

// read decodes a part of an order. It returns neither a plan nor an error if it has begun to wait instead.
func (l *Log) read(r plan.Rank, encoded []byte) (*wire.NewPlan, error) {
	for _, m := range l.ordering.proposed {
		if bytes.Equal(m.Encoded(), encoded) {
			return m, nil
		}
	}
	if len(encoded) > largeOrder && r != l.ordering.awaited {
		l.ordering.awaited, l.ordering.until = r, l.Now().Add(orderPatience)
		return nil, nil
	}
	return wire.DecodePlan(encoded)
}
