package edge

import (
	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/invariant"
	"headroom/internal/core/unit"
)

// This file keeps the shares' use in step with the book. A share's use is always the sum of the rates
// of the entries that cross it, with each group counted once, and with restored entries left out
// because a fence covers them. Every change to an entry goes through put or end, which also record it.

// holding is what a reservation takes of its links. The zero holding takes nothing.
type holding struct {
	route *route
	rate  unit.Kbps
	group *group // It is nil outside a group, and for a group's first member until that is admitted.
}

// holdingOf returns what a live entry takes.
func (e *Edge) holdingOf(text []byte, entry *book.Entry) holding {
	if entry.Restored {
		return holding{}
	}
	return e.termsOf(text, entry)
}

// termsOf returns what a live entry would take if it were not restored.
func (e *Edge) termsOf(text []byte, entry *book.Entry) holding {
	h := holding{route: e.routes.byNumber[entry.Route], rate: entry.Rate}
	if entry.GroupLen > 0 {
		_, group, _ := book.Split(text, entry)
		h.group = e.groups.byName[string(group)]
	}
	return h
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
	if h.group == nil {
		return h.rateOn(s)
	}
	return h.group.charge(s, &holding{}) - h.group.charge(s, h)
}

// more is how much the use of one of its shares rises if the holding takes the place of another.
func (h *holding) more(s *share, was *holding) unit.Kbps {
	if h.group == nil && was.route == nil {
		return h.rate
	}
	return max(0, h.rate-h.group.charge(s, was)) - was.frees(s)
}

// put admits a choice that fits, in place of old, which is zero for a new reservation.
func (e *Edge) put(k book.Key, c *choice, was *holding, old book.Entry, kind call.EventKind) {
	for _, s := range c.route.shares {
		more := c.more(s, was)
		if kind == call.Moved && more > 0 {
			s.used += more // The policy must not take a move for a surge of requests.
			e.touch(s)
		} else {
			e.use(s, k, more)
		}
		invariant.Check(more <= 0 || s.used <= s.quota(), "an edge uses no more than its quota")
	}
	if was.route != nil && was.route != c.route {
		for _, s := range was.route.shares {
			if !c.route.crosses(s) {
				e.use(s, k, -was.frees(s))
			}
		}
	}
	e.store(k, c, was, old, kind)
}

// store puts a choice into the book in place of old, once the shares have been charged for it.
func (e *Edge) store(k book.Key, c *choice, was *holding, old book.Entry, kind call.EventKind) {
	c.entry.Route, c.entry.Rate, c.entry.Restored = e.routes.file(c.route).number, c.rate, false
	e.enlist(c.text, &c.entry)
	if old.Rate != 0 {
		e.delist(was, &old)
	}
	e.book.PutBytes(k, c.text, c.entry)
	e.recordEvent(k, book.Event{Kind: kind}, c.text, c.entry, c.route.names)
}

// end frees what a live entry takes, and leaves its id dead until the given time.
func (e *Edge) end(k book.Key, entry book.Entry, kind call.EventKind, until unit.Time) {
	text, r := e.book.Text(k), e.routes.byNumber[entry.Route]
	was := e.holdingOf(text, &entry)
	switch {
	case entry.Restored:
	case was.group == nil:
		for _, s := range r.shares {
			e.vacate(s, entry.Rate)
		}
	default:
		for _, s := range r.shares {
			e.use(s, k, -was.frees(s))
		}
	}
	v := book.Event{Kind: kind, Until: until}
	e.recordEvent(k, v, text, entry, r.names)
	e.delist(&was, &entry)
	e.bury(k, entry, v)
}

// confirm makes a restored entry ordinary, with an event. The caller has seen to it that the quota is there.
func (e *Edge) confirm(k book.Key, entry book.Entry) {
	c := e.choiceFrom(k, entry)
	for _, s := range c.route.shares {
		s.used += c.more(s, &holding{}) // The policy must not take this for a surge of requests.
		e.touch(s)
	}
	e.store(k, c, &holding{}, entry, call.Changed)
}

// setStranded records that an entry is stranded, or that it no longer is.
func (e *Edge) setStranded(k book.Key, entry book.Entry, stranded bool) {
	c, kind := e.choiceFrom(k, entry), call.Stranded
	if c.entry.Stranded = stranded; stranded {
		c.route.stranded++
	} else {
		c.route.stranded--
		kind = call.Changed
	}
	e.book.PutBytes(k, c.text, c.entry)
	e.recordEvent(k, book.Event{Kind: kind}, c.text, c.entry, c.route.names)
}

// enlist counts an entry on its route and in its group.
func (e *Edge) enlist(text []byte, entry *book.Entry) {
	r := e.routes.byNumber[entry.Route]
	if r.live++; entry.Stranded {
		r.stranded++
	}
	switch {
	case entry.Restored:
		e.restored++
	case entry.GroupLen > 0:
		_, group, _ := book.Split(text, entry)
		e.groups.join(group, r, entry.Rate)
	default:
		r.plain += entry.Rate
	}
}

// delist undoes enlist.
func (e *Edge) delist(was *holding, entry *book.Entry) {
	r := e.routes.byNumber[entry.Route]
	if r.live--; entry.Stranded {
		r.stranded--
	}
	switch {
	case entry.Restored:
		e.restored--
	case was.group != nil:
		e.groups.leave(was)
	default:
		r.plain -= entry.Rate
	}
	e.routes.forgetUnused(r)
}

// recount works out everything that follows from the book. It reads every entry, so it is for starts
// and lost disks only.
func (e *Edge) recount() {
	e.restored, e.groups = 0, groupTable{byName: map[string]*group{}}
	for r := range e.routes.all {
		r.live, r.stranded, r.plain, r.grouped = 0, 0, 0, 0
	}
	e.each(func(_ book.Key, text []byte, entry book.Entry) { e.enlist(text, &entry) })
	for r := range e.routes.all {
		e.routes.forgetUnused(r)
	}
	e.book.Unstate() // Entries may have been put that the log does not hold.
	e.recharge()
	e.planMoves()
}

// recharge works out the shares' use from the routes and groups.
func (e *Edge) recharge() {
	e.limitsChanged = false
	for _, s := range e.shares {
		s.used = 0
	}
	for r := range e.routes.all {
		for _, s := range r.shares {
			s.used += r.plain
		}
	}
	for _, g := range e.groups.byName {
		g.chargeAll()
	}
}
