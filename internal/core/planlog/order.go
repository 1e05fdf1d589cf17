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
	OldIsKept bool // Most of the Arbiter's voters have saved Old.
}

// Heavy reports whether the whole plan is much to commit, and the change might do instead.
func (p *Proposal) Heavy() bool {
	return len(p.Order.Whole) > SmallPlan && len(p.Order.Change) > 0 && p.Old.Allows(plan.FrontDoorFeatures)
}

// ToCommit returns what the Arbiter is to commit. Copying, sending and syncing a large plan would hold its members'
// heartbeats up for long enough to start elections. So the change goes alone, unless the old plan could be lost.
func (p *Proposal) ToCommit() *wire.Order {
	if p.Heavy() && p.OldIsKept {
		return &wire.Order{Rank: p.Order.Rank, Change: p.Order.Change}
	}
	return p.Order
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
	order := &wire.Order{Rank: next.Rank(), Whole: whole.Encoded()}
	switch {
	case old.Outline:
	case old.HasStewardMachines() && !next.HasStewardMachines(): // An edge with only an outline may now have to host stewards.
	default:
		change := &wire.NewPlan{Change: wire.ChangeOf(&wire.NewPlan{Plan: old}, whole)}
		if size := len(change.Encoded()); size <= mostGrowth(len(order.Whole)) && size+len(order.Whole) < wire.MaxBytes-SmallPlan {
			order.Change = change.Encoded()
		}
	}
	return &Proposal{Old: old, Next: next, Order: order}, nil
}

// Obey saves a plan that has been decided on this node, if it is the newest so far. It returns the
// message that spreads it, or nil.
func (l *Log) Obey(o *wire.Order) *wire.NewPlan {
	if !l.wants(o.Rank) {
		return nil
	}
	encodings := [][]byte{o.Change, o.Whole}
	switch {
	case len(o.Whole) == 0 && o.Rank.Version != l.Newest().Version+1:
		return nil // A peer has yet to send the version before.
	case len(o.Whole) == 0:
		encodings = encodings[:1]
	case len(o.Change) == 0:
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
	return nil
}
