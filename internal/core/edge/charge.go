package edge

import (
	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/invariant"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
)

// This file keeps the shares' use in step with the book. A share's use is always the sum of the rates
// of the entries that cross it, with each group counted once.
// Every change to an entry goes through Admit, Restate or Free, which also record it.

// charged is the edge's reservations, with the shares that they are charged to.
type charged struct {
	*recorder
	quota  *quota
	router *router
	usage  *usage.Table
}

// newCharged charges every live entry. It reads them all at once, so it is for starts only.
func newCharged(rec *recorder, q *quota, rt *router) *charged {
	rec.each(func(_ book.Key, text []byte, entry book.Entry) { rt.enlist(text, &entry) })
	q.recharge(rt.usage)
	return &charged{recorder: rec, quota: q, router: rt, usage: rt.usage}
}

// change is a reservation as it is about to stand.
type change struct {
	holding
	entry    book.Entry // Its rate and route are set only when it is admitted.
	text     []byte
	sentHome bool // The edge chose its route, to follow the path.
}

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
func (b *charged) holdingOf(text []byte, entry *book.Entry) holding {
	_, name, _ := book.Split(text, entry)
	return holding{route: b.router.routeOf(entry), rate: entry.Rate, group: b.groupNamed(name)}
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

// admit admits a choice that fits, in place of old, which is zero for a new reservation.
func (b *charged) admit(k book.Key, c *change, was *holding, old book.Entry, kind call.EventKind) {
	for _, s := range c.route.shares {
		more := c.more(s, was)
		if c.sentHome && c.rate <= old.Rate && more > 0 {
			b.quota.moveIn(s, more)
		} else {
			b.quota.use(s, k, more)
		}
		invariant.Check(s.covers(0), "whatever is admitted fits the quota")
	}
	if was.route != nil && was.route != c.route {
		for _, s := range was.route.shares {
			if !c.route.crosses(s) {
				b.quota.use(s, k, -was.frees(s))
			}
		}
	}
	b.restate(k, c, was, old, kind)
}

// restate puts a choice into the book in place of old, once the shares have been charged for it.
func (b *charged) restate(k book.Key, c *change, was *holding, old book.Entry, kind call.EventKind) {
	c.entry.Rate, c.entry.Route = c.rate, b.routes.file(c.route).number
	b.router.enlist(c.text, &c.entry)
	if old.Rate != 0 {
		b.router.delist(was.member(), &old)
	}
	b.book.PutBytes(k, c.text, c.entry)
	b.recordEvent(k, book.Event{Kind: kind}, c.text, c.entry, c.route.Names)
}

// free frees what a live entry takes, and leaves its id dead until the given time.
func (b *charged) free(k book.Key, entry book.Entry, kind call.EventKind, until unit.Time) {
	text, r := b.book.Text(k), b.router.routeOf(&entry)
	was := b.holdingOf(text, &entry)
	for _, s := range r.shares {
		if was.group.exists() {
			b.quota.use(s, k, -was.frees(s))
		} else {
			b.quota.vacate(s, entry.Rate)
		}
	}
	if until != undated { // Quick changes take a revision ahead of the clock, and the id's next holder must begin above it.
		until = max(until, min(entry.Revised().Passed(), until.Add(b.router.plan.MaxTTL)))
	}
	v := book.Event{Kind: kind, Until: until}
	b.recordEvent(k, v, text, entry, r.Names)
	b.router.delist(was.member(), &entry)
	b.End(k, until)
}
