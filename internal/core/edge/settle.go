package edge

import (
	"bytes"
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// This file brings single reservations to where they belong. A move takes quota and is logged exactly as
// a Modify is, so the promises hold for it in the same way.

func (d *desk) scanMoves(cursor uint64, most int, visit func(book.Key, *move)) (next uint64) {
	return d.book.Scan(cursor, most, func(k book.Key, _ []byte, entry book.Entry) {
		if m := d.router.routeOf(&entry).move; m != nil {
			visit(k, m)
		}
	})
}

func (d *desk) notFlowing(s *share) unit.Kbps { return d.usage.NotFlowing(d.usage.Link(s.of.link)) }

func (d *desk) settle(m *move, keys []book.Key) {
	d.book.Warm(keys)
	for _, k := range keys {
		old, state := d.book.Find(k)
		if state != book.Live || old.Expires <= d.clock.Now() || d.router.routeOf(&old).move != m {
			continue
		}
		if m.movable && d.tryMove(m, k, old) {
			continue
		}
		d.recordStanding(m, k, old)
		if m.movable {
			m.waiting.push(k)
		}
	}
}

// tryMove moves a reservation to its path's current links if it fits there. It does not ask the policy,
// whose rationing is for new requests.
func (d *desk) tryMove(m *move, k book.Key, old book.Entry) (moved bool) {
	c := d.choiceFrom(k, old)
	was := c.holding
	c.goHome()
	d.pacer.Spend(c.weighingCost())
	var lacks unit.Kbps
	for _, s := range c.route.shares {
		s.keepStandby()
		more := c.more(s, &was)
		if more > max(0, s.roomToMove(m.rank)) {
			lacks = max(lacks, more)
		}
	}
	switch refusal := d.barred(c, &was, old); {
	case refusal == nil && lacks == 0:
		d.admit(k, &c.change, &was, old, call.Moved)
		m.movedAt = d.clock.Mono()
		return true
	case lacks > 0 && (refusal == nil || refusal.Reason == call.CatchingUp): // A new link's steward has yet to answer.
		m.lacking = min(m.lacking, lacks)
	}
	return false
}

func (c *choice) weighingCost() work.Cost {
	each := work.Lookup
	if c.group.exists() {
		each = work.Change
	}
	return each * work.Cost(len(c.route.shares))
}

// recordStanding gives an event to a reservation that stays on its links, if it has become stranded, is so
// no longer, may have been listed so, or goes by other names.
func (d *desk) recordStanding(m *move, k book.Key, old book.Entry) {
	r := d.router.routeOf(&old)
	stranded := r.astray && (old.Stranded || m.overdue)
	if stranded == old.Stranded && !r.renamed && !r.retracting {
		return
	}
	c, kind := d.choiceFrom(k, old), call.Changed
	was := d.holdingOf(c.text, &old)
	if r.renamed {
		c.route = d.router.route(r.Path, r.Class, r.Links)
	}
	if stranded && !old.Stranded {
		kind = call.Stranded
	}
	c.entry.Stranded = stranded
	d.restate(k, &c.change, &was, old, kind)
	if m.movable && c.route.move == nil {
		c.route.enrol(m)
	}
}

func (c *choice) goHome() {
	c.route, c.entry.Stranded, c.sentHome = c.route.home, c.route.home.down, true
}

// announceMove gives an event of its own to a move that comes with a change of terms, since a move changes only links.
// The entry is the book's. The change is in the same frame, and comes first if the new links never held the old terms.
func (d *desk) announceMove(k book.Key, c *choice, entry book.Entry) {
	entry.Stranded = c.entry.Stranded
	d.recordEvent(k, book.Event{Kind: call.Moved}, d.book.Text(k), entry, c.route.Names)
}

// holdsAllOf reports whether a choice keeps an entry's group, and at least its rate.
func (c *choice) holdsAllOf(text []byte, entry *book.Entry) bool {
	return c.rate >= entry.Rate && bytes.Equal(c.text, text)
}

// followPath sends a choice to its path's current links if it would otherwise take more, or for longer, of
// links that the path has left. One that only takes less may stay.
func (c *choice) followPath(was *holding, old book.Entry) {
	raises := func(s *share) bool { return c.raises(s, was) }
	if c.route.home != nil && (c.outlasts(old) || slices.ContainsFunc(c.route.shares, raises)) {
		c.goHome()
	}
}
