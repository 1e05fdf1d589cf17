package edge

import (
	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/invariant"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/work"
)

// This file keeps the shares' use in step with the book. A share's use is always the sum of the rates
// of the entries that cross it, with each group counted once.
// Every change to an entry goes through put or end, which also record it.

// holding is what a reservation takes of its links. The zero holding takes nothing.
type holding struct {
	route *route
	rate  unit.Kbps
	group group // Zero outside a group, and for a group's first member until that is admitted.
}

func (h *holding) member() usage.Member {
	return usage.Member{Group: h.group.key, Span: h.route.span, Rate: h.rate}
}

// holdingOf returns what a live entry takes.
func (e *Edge) holdingOf(text []byte, entry *book.Entry) holding {
	_, name, _ := book.Split(text, entry)
	return holding{route: e.routeOf(entry), rate: entry.Rate, group: e.groupNamed(name)}
}

// rateOn is the reservation's own rate on a share, whatever its group takes.
func (h *holding) rateOn(s *share) unit.Kbps {
	if h.route != nil && h.route.crosses(s) {
		return h.rate
	}
	return 0
}

// frees is how much of a share would be freed if the reservation ended.
func (h *holding) frees(s *share) unit.Kbps {
	if !h.group.exists() {
		return h.rateOn(s)
	}
	return h.group.charge(s, &holding{}) - h.group.charge(s, h)
}

// more is how much the use of one of its shares rises if the holding takes the place of another.
func (h *holding) more(s *share, was *holding) unit.Kbps {
	if !h.group.exists() && was.route == nil {
		return h.rate
	}
	return max(0, h.rate-h.group.charge(s, was)) - was.frees(s)
}

// put admits a choice that fits, in place of old, which is zero for a new reservation.
func (e *Edge) put(k book.Key, c *choice, was *holding, old book.Entry, kind call.EventKind) {
	for _, s := range c.route.shares {
		more := c.more(s, was)
		if c.sentHome && c.rate <= old.Rate && more > 0 {
			s.used += more // The policy must not take a move for a surge of requests.
			e.quota.touch(s)
		} else {
			e.quota.use(s, k, more)
		}
		invariant.Check(s.covers(0), "whatever is admitted fits the quota")
	}
	if was.route != nil && was.route != c.route {
		for _, s := range was.route.shares {
			if !c.route.crosses(s) {
				e.quota.use(s, k, -was.frees(s))
			}
		}
	}
	e.store(k, c, was, old, kind)
}

// store puts a choice into the book in place of old, once the shares have been charged for it.
func (e *Edge) store(k book.Key, c *choice, was *holding, old book.Entry, kind call.EventKind) {
	c.entry.Rate, c.entry.Route = c.rate, e.routes.file(c.route).number
	e.enlist(c.text, &c.entry)
	if old.Rate != 0 {
		e.delist(was, &old)
	}
	e.book.PutBytes(k, c.text, c.entry)
	e.records.recordEvent(k, book.Event{Kind: kind}, c.text, c.entry, c.route.Names)
}

// end frees what a live entry takes, and leaves its id dead until the given time.
func (e *Edge) end(k book.Key, entry book.Entry, kind call.EventKind, until unit.Time) {
	text, r := e.book.Text(k), e.routeOf(&entry)
	was := e.holdingOf(text, &entry)
	for _, s := range r.shares {
		if was.group.exists() {
			e.quota.use(s, k, -was.frees(s))
		} else {
			e.quota.vacate(s, entry.Rate)
		}
	}
	if until != undated { // Quick changes take a revision ahead of the clock, and the id's next holder must begin above it.
		until = max(until, min(entry.Revised().Passed(), until.Add(e.plan.MaxTTL)))
	}
	v := book.Event{Kind: kind, Until: until}
	e.records.recordEvent(k, v, text, entry, r.Names)
	e.delist(&was, &entry)
	e.End(k, until)
}

// enlist counts an entry on its route and its links.
func (e *Edge) enlist(text []byte, entry *book.Entry) {
	r := e.routeOf(entry)
	r.span.Number = uint32(r.number)
	before := r.span.Load()
	_, name, _ := book.Split(text, entry)
	e.usage.Add(usage.Member{Group: groupKey(name), Span: r.span, Rate: entry.Rate})
	e.tally(r, entry, 1, before)
}

// delist undoes enlist, for an entry that is still in the book.
func (e *Edge) delist(was *holding, entry *book.Entry) {
	r := e.routeOf(entry)
	before := r.span.Load()
	e.usage.Remove(was.member())
	e.tally(r, entry, -1, before)
	if r.live == 0 {
		r.move = nil
	}
	e.routes.forgetUnused(r)
}

// tally adds or takes away one entry in the counts, once its route's load has changed from what it was before.
func (e *Edge) tally(r *route, entry *book.Entry, one int, before usage.Load) {
	cost := work.Cost(len(r.shares)) * work.Glance
	if entry.GroupLen > 0 {
		cost *= 2 * work.Lookup
	}
	e.pacer.Spend(cost)
	r.live += one
	if entry.Stranded {
		r.stranded += one
	}
	if r.astray {
		e.router.stranded += one
	}
	if r.move != nil {
		r.move.add(one, r.span.Load().Minus(before))
	}
}

// recount works out everything that follows from the book. It reads every entry, so it is for starts only.
func (e *Edge) recount() {
	e.forgetCounts()
	e.each(func(_ book.Key, text []byte, entry book.Entry) { e.enlist(text, &entry) })
	e.recharge()
	e.planMoves()
}

func (e *Edge) forgetCounts() {
	rank := func(class string) int { return rankOf(e.plan, class) }
	e.usage = usage.New(func(number uint32) *usage.Span { return e.routes.byNumber[number].span }, rank)
	e.mover.reset()
	for r := range e.routes.all {
		r.live, r.stranded, r.move, r.span = 0, 0, nil, nil
	}
	e.router = router{self: e.self, routes: &e.routes, usage: e.usage, share: e.quota.share, mover: &e.mover, clock: e.clock, pacer: &e.pacer}
	e.router.rebind(e.plan, e.state.Plan)
}

// recharge works out the shares' use from the sums of their links.
func (e *Edge) recharge() {
	for _, s := range e.quota.shares {
		e.pacer.Spend(work.Lookup)
		s.used = e.usage.Use(e.usage.Link(s.of.link), s.rank)
	}
}
