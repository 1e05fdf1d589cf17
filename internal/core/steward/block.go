package steward

import (
	"headroom/internal/core/ledger"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// This file deals a steward's block of a link that has other stewards too. Safety rests on none of it.
//
// An edge that comes from another steward keeps the quota that it has there, and the allocator sees the sum.
// Bit by bit the edge is given as much here, and returns it there, so a move needs little free capacity.

// The edges come in so many waves. While one is on its way its slack is counted twice or not at all, which must not unsettle the portions.
const waves = 16

// block is the leader's soft state for such a link.
type block struct {
	link     *ledger.Link
	loans    []*loan
	measured bool // It has had a round.
	stirred  bool // The link has been dealt since the last round.
	demand   policy.Demand
	portion  policy.Portion
	fund     unit.Kbps // So much of the portion is set aside for swaps.

	// A survey finds these.
	expected        int // So many edges are about to come.
	reserved, stuck unit.Kbps
}

// hearKept takes an edge's word for its quota from other stewards, and returns it.
func (h *holder) hearKept(line *wire.ReportLine) unit.Kbps {
	link := h.allocation.link
	most := link.Lent()
	if link.Loans.Borrows {
		most = link.Capacity
	}
	h.aside = line.Leaving
	h.setKept(min(max(line.Kept, 0), most))
	return h.kept
}

func (h *holder) setKept(kept unit.Kbps) {
	t := h.allocation
	if kept > 0 && !h.swapping {
		h.swapping = true
		t.swaps.Push(h)
	}
	t.kept, h.kept = t.kept+kept-h.kept, kept
}

// setAside tells the allocator that an edge is to get nothing.
func (h *holder) setAside(quota unit.Kbps) {
	h.setKept(0)
	if t := h.allocation; quota == 0 && t.link.Loans.Count > 0 {
		t.allocator.Remove(h.session.node) // It would count as one of the block's sharers.
	} else {
		t.allocator.Assume(h.session.node, quota)
	}
}

// booksFor returns what a link's allocator is to go by, and among how many edges.
func (l *leader) booksFor(t *allocation) (_ policy.Books, sharers int) {
	link, fenced := t.link, t.link.Frozen()+t.link.Withheld.Kbps
	b := l.lending.byLink[link.ID]
	if b == nil || !b.measured && !link.Loans.Borrows { // With no portion yet, a root would recall everything.
		return policy.Books{Capacity: link.Room(), Fenced: fenced, Pool: link.Room() - link.Quota - fenced, Coming: t.uncommitted.returned}, t.sharers
	}
	b.stirred, l.lending.stirred = true, l.hasWholePlan()
	target, capacity := b.portion.Target-b.fund, max(b.yardstick(), b.portion.Free, link.Capacity/unit.Kbps(max(t.sharers, 1)))
	pool := min(link.Room()-b.fund, target) - link.Quota - fenced
	return policy.Books{
		Capacity: capacity, Fenced: capacity - (target + t.kept - fenced), Pool: pool, Coming: t.uncommitted.returned,
		Owed: max(link.Quota+fenced-target, 0), Beyond: b.portion.Beyond, Yields: b.portion.Yields, Senior: b.portion.Senior,
	}, max(b.demand.Edges, min(t.sharers, 2))
}

// yardstick is the capacity that the block judges its fill by. A step or the fund may hide an eighth of what is free,
// and the block must not call the link full before it is.
func (b *block) yardstick() unit.Kbps {
	if b.portion.Capacity < b.link.Capacity || b.fund > 0 {
		return b.portion.Capacity * 7 / 8
	}
	return b.portion.Capacity
}

// measure sets the fund aside, and returns the block's demand.
func (b *block) measure(t *allocation) policy.Demand {
	b.fund = min(t.kept, b.portion.Free/8)
	d := t.allocator.Demand()
	d.Taken, d.Edges = d.Taken+b.link.Fenced+b.link.Withheld.Kbps+b.fund-t.kept, d.Edges+b.expected
	return d
}

// survey sums up a block's holders, and invites the next wave of those whom the plan sends here.
func (l *leader) survey(b *block) {
	t, planned := l.allocation(b.link.ID), &l.plan.Links[b.link.Of]
	open := b.portion.Capacity > 0 && b.link.State() == wire.Sound
	l.site.Pacer.Spend(work.Cost(len(t.order)) * work.Glance)
	b.expected, b.reserved, b.stuck = 0, 0, b.link.Fenced+b.link.Withheld.Kbps
	l.redeal(t)
	for _, h := range t.order {
		var quota unit.Kbps
		if a := l.ahead.Account(h.session.node); a != nil {
			quota = a.Total(b.link.ID).Quota()
		}
		if !h.session.inTouch {
			b.stuck += quota
			continue
		}
		b.reserved += h.reserved(quota)
		wanted := planned.DealsTo(l.name.Steward, h.session.node) && (!h.aside || b.expected <= len(planned.Sharers)/waves)
		if wanted && h.aside {
			b.expected++
		}
		if invited := wanted && open; invited != h.invited {
			if h.invited = invited; h.aside {
				l.mention(h, true)
			}
		}
	}
}

// reserved is how much of its quota here an edge uses. What it keeps from others is used first.
func (h *holder) reserved(quota unit.Kbps) unit.Kbps { return min(max(h.used-h.kept, 0), quota) }

// swap grants edges what they keep from other stewards, as far as the fund has been made good since the last time.
func (l *leader) swap(b *block, t *allocation) {
	owed := max(b.demand.Taken+b.portion.Free-b.portion.Step()-b.link.Room(), 0)
	for left := min(b.fund-owed, b.link.Pool()); left > 0 && t.swaps.Len() > 0; {
		l.site.Pacer.Spend(work.Change)
		h := t.swaps.Pop()
		h.swapping = false
		if h.kept == 0 {
			continue
		}
		before := b.link.Quota
		l.grant(h.session, t, min(h.kept, left))
		given := b.link.Quota - before
		left, h.swap = left-min(h.kept, left), h.swap+given
		h.setKept(h.kept - given)
		l.mention(h, true)
	}
}

// takenElsewhere is how much of a link its deputies cannot repay.
func (l *leader) takenElsewhere(link *ledger.Link) (taken unit.Kbps) {
	taken = link.Lent()
	if b := l.lending.byLink[link.ID]; b != nil {
		for _, n := range b.loans {
			if !n.partner.silent(l.site.Clock.Mono()) {
				taken -= max(l.ahead.Loan(n.id).Balance.Amount()-max(n.heard.Demand.Taken, 0), 0)
			}
		}
	}
	return taken
}

// viewBlocks describes a root's deputies as they have last reported.
func (l *leader) viewBlocks(link *ledger.Link) (blocks []view.Block) {
	b := l.lending.byLink[link.ID]
	if b == nil || link.Loans.Borrows {
		return nil
	}
	for _, n := range b.loans {
		booked := l.ahead.Loan(n.id)
		if booked == nil {
			continue // Its limit has just been dropped.
		}
		v := view.Block{Steward: n.id.Peer, Lent: booked.Balance.Amount()}
		if v.Stuck = v.Lent; !n.partner.silent(l.site.Clock.Mono()) {
			v.Stuck = min(n.heard.Stuck, v.Lent)
			v.Reserved = min(n.heard.Reserved, v.Lent-v.Stuck)
		}
		blocks = append(blocks, v)
	}
	return blocks
}
