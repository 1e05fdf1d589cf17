package planlog

import (
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/wire"
)

// Proposal is a plan that has been checked against the one before it, and encoded.
type Proposal struct {
	Old, Next *plan.Plan
	Order     *wire.Order
	Whole     *wire.NewPlan // It has been weighed.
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
	switch {
	case old.Outline:
	case old.Version/wholeEvery != next.Version/wholeEvery:
	case old.HasStewardMachines() && !next.HasStewardMachines(): // An edge with only an outline may now have to host stewards.
	default:
		change := &wire.NewPlan{Change: wire.ChangeOf(&wire.NewPlan{Plan: old}, whole)}
		if size := len(change.Encoded()); size <= mostGrowth(len(order.Whole)) && size+len(order.Whole) < wire.MaxBytes-SmallPlan {
			order.Change = change.Encoded()
		}
	}
	return &Proposal{Old: old, Next: next, Order: order, Whole: whole}, nil
}

// mostGrowth is how many bytes of changes may follow a whole plan of some size.
func mostGrowth(whole int) int { return max(whole/4, SmallPlan) }

// Obey saves a plan that has been decided on this node, if it is the newest so far. It returns the
// message that spreads it, or nil.
func (l *Log) Obey(o *wire.Order) *wire.NewPlan {
	if !l.wants(o.Rank) || o.Rank == l.disobeyed {
		return nil
	}
	encodings := [][]byte{o.Change, o.Whole}
	if len(o.Change) == 0 || l.grown+len(o.Change) > mostGrowth(len(o.Whole)) {
		encodings = encodings[1:]
	}
	for _, encoded := range encodings {
		m, err := wire.DecodePlan(encoded)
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
