// Package charge is the one way in which a live edge changes a reservation. It charges the shares, asserts that they cover it, and records it.
package charge

import (
	"bytes"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/edge/routes"
	"headroom/internal/core/edge/store"
	"headroom/internal/core/invariant"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/work"
)

// This file keeps the shares' use in step with the book. A share's use is always the sum of the rates
// of the entries that cross it, with each group counted once.
// Every change to an entry goes through Admit, Restate or Free, which also record it.

// Books is the edge's reservations, with the shares that they are charged to.
type Books struct {
	*store.Store
	Quota  *quota.Accounts
	Router *routes.Router
	Usage  *usage.Table

	DoubtsCovered bool // Some covered entry was last shown as unconfirmed, so its event may be due although its links lack quota.

	tenancy
	lookAt unit.Mono // The books do not look before then whether all use fits.
	trial  *Trial    // It is nil, or else points to
	trials Trial     // this.

	sorting work.Job // See SortLong.

	future   *future    // It is nil unless the edge's paths cross some forecast
	foreseen *plan.Plan // in this plan.
}

// New returns the books of a replayed log, and the job of charging every live entry, which must be done before any other use.
func New(rec *store.Store, q *quota.Accounts, rt *routes.Router) (*Books, work.Job) {
	b := &Books{Store: rec, Quota: q, Router: rt, Usage: rt.Usage}
	b.beginTenancy()
	return b, work.InOrder(
		work.Scanning(rec.Book.Scan, func(k book.Key, text []byte, entry book.Entry) { b.enlist(k, text, &entry) }),
		func() bool { q.Recharge(rt.Usage); return true },
	)
}

// Change is a reservation as it is about to stand.
type Change struct {
	Holding
	Entry    book.Entry // Its rate and route are set only when it is admitted.
	Text     []byte
	SentHome bool // The edge chose its route, to follow the path.
}

// Holding is what a reservation takes of its links. The zero holding takes nothing.
type Holding struct {
	Route *routes.Route
	Rate  unit.Kbps
	Group group // Zero outside a group, and for a group's first member until that is admitted.
}

func (h *Holding) member() usage.Member {
	return usage.Member{Group: h.Group.Key, Span: h.Route.Span, Rate: h.Rate}
}

func (h *Holding) shares() []*quota.Share {
	if h.Route == nil {
		return nil
	}
	return h.Route.Shares
}

// HoldingOf returns what a live entry takes.
func (b *Books) HoldingOf(text []byte, entry *book.Entry) Holding {
	return Holding{Route: b.Router.RouteOf(entry), Rate: entry.Rate, Group: b.GroupOf(text, entry)}
}

// RateOn is the reservation's own rate on a share, whatever its group takes.
func (h *Holding) RateOn(s *quota.Share) unit.Kbps {
	if h.Route != nil && h.Route.Crosses(s) {
		return h.Rate
	}
	return 0
}

// frees is how much of a share would be freed if the reservation ended.
func (h *Holding) frees(s *quota.Share) unit.Kbps {
	if !h.Group.Exists() {
		return h.RateOn(s)
	}
	return h.Group.charge(s, &Holding{}) - h.Group.charge(s, h)
}

// More is how much the use of one of its shares rises if the holding takes the place of another.
func (h *Holding) More(s *quota.Share, was *Holding) unit.Kbps {
	switch {
	case h.Group.Exists():
		if *h == *was { // This spares a renewal three searches of its group for each share.
			return 0
		}
	case was.Route == nil:
		return h.Rate
	case was.Route == h.Route && !was.Group.Exists():
		return h.Rate - was.Rate
	}
	return max(0, h.Rate-h.Group.charge(s, was)) - was.frees(s)
}

// Ahead is how many classes' claims on a share go before a holding that takes the place of another.
func (h *Holding) Ahead(was *Holding) int {
	if was.Route != nil && was.Route.Home == h.Route {
		return h.Route.Rank // Its own class's claim is made for it too.
	}
	return h.Route.Rank + 1
}

// Find is the book's, except that an id whose tombstone only records a rejection has not ended.
func (b *Books) Find(k book.Key) (entry book.Entry, state book.State) {
	if state = b.Book.Read(k, &entry); state == book.Dead && b.Book.BarOf(k).OnlyRejected() {
		state = book.Unknown
	}
	return entry, state
}

// Text is the book's.
func (b *Books) Text(k book.Key) []byte { return b.Book.Text(k) }

// Admit admits a choice that fits, in place of old, which is zero for a new reservation.
func (b *Books) Admit(k book.Key, c *Change, was *Holding, old book.Entry, kind call.EventKind) {
	if b.trial != nil {
		b.trial.willAdmit(admitting{k, *c, *was, old, kind})
	}
	b.admit(k, k, c, was, old, kind)
}

type admitting struct {
	key    book.Key
	change Change
	was    Holding
	old    book.Entry
	kind   call.EventKind
}

func (a *admitting) do(t *Trial) { t.books.admit(t.Asker, a.key, &a.change, &a.was, a.old, a.kind) }

func (t *Trial) willAdmit(tried admitting) {
	a := stored(&t.admits, tried)
	t.hold(a.change.Route)
	a.change.Text, t.deeds = t.keep(a.change.Text), append(t.deeds, a)
	t.keepRefusals(a.key, &a.was, &a.change)
}

type freeing struct {
	key   book.Key
	entry book.Entry
	event book.Event
	until unit.Time
}

func (f *freeing) do(t *Trial) { t.books.free(f.key, f.entry, f.event, f.until) }

func (t *Trial) willFree(f freeing, was *Holding) {
	t.deeds = append(t.deeds, stored(&t.frees, f))
	t.keepRefusals(f.key, was, nil)
}

// admit is told by which key the policy knows the request.
func (b *Books) admit(asker, k book.Key, c *Change, was *Holding, old book.Entry, kind call.EventKind) {
	b.allow(k, c, was)
	for _, s := range c.Route.Shares {
		switch more := c.More(s, was); {
		case b.trial != nil:
			b.trial.Quota.Use(s, more, b.trial.Part, c.Route.Rank, c.Ahead(was))
		case c.SentHome && c.Rate <= old.Rate && more > 0:
			b.Quota.MoveIn(s, more)
		default:
			b.Quota.Use(s, asker, more)
		}
	}
	if was.Route != nil && was.Route != c.Route {
		for _, s := range was.Route.Shares {
			if !c.Route.Crosses(s) {
				b.vacate(s, was.frees(s), was.Route)
			}
		}
	}
	b.Restate(k, c, was, old, book.Event{Kind: kind, Covers: true})
	if b.tracksCover() {
		b.noteCovered(k, &c.Entry)
		b.recounted(c.Route.Shares, c.Giver(k))
	}
	for _, s := range c.Route.Shares {
		invariant.Check(b.Quota.Fits(s) || b.trial != nil, "whatever is admitted fits the quota") // A trial's quota is weighed once it is over.
	}
	if was.Route != nil && (*was != c.Holding || c.Entry.GroupLen != old.GroupLen) {
		b.recount(k, was, new(b.HoldingOf(c.Text, &c.Entry)))
	}
}

// vacate frees so much of one of a route's shares.
func (b *Books) vacate(s *quota.Share, less unit.Kbps, of *routes.Route) {
	switch {
	case b.trial != nil:
		b.trial.Quota.Use(s, -less, b.trial.Part, of.Rank, 0)
	case less > 0:
		b.Quota.Vacate(s, less)
	}
}

// Restate puts a choice into the book in place of old, once the shares have been charged for it.
func (b *Books) Restate(k book.Key, c *Change, was *Holding, old book.Entry, v book.Event) {
	c.Entry.Rate, c.Entry.Route = c.Rate, b.Routes.File(c.Route).Number
	renews := c.Entry.Renews(old)
	if old.Rate == 0 {
		b.Book.PutBytes(k, c.Text, c.Entry)
		b.enlist(k, c.Text, &c.Entry)
	} else {
		b.forgetLong(k, &old, was.Route)
		b.forgetAhead(k, &old, was.Route)
		if text := b.Book.Text(k); !renews || b.tracksCover() || !bytes.Equal(text, c.Text) { // No sum depends on an expiry.
			b.enlist(k, c.Text, &c.Entry)
			b.delist(k, text, &old, was)
		}
		b.Book.PutBytes(k, c.Text, c.Entry)
	}
	b.sortLong(k, c)
	b.countAhead(k, c.Text, &c.Entry, c.Route, 1)
	confirms := len(b.State.Breaks.Listed) > 0 && b.Book.SetDoubted(k, false) // A reader may be spared a mere renewal.
	v.Renewal = renews && !confirms
	b.RecordEvent(k, v, c.Text, c.Entry, c.Route.Names)
	if old.Rate != 0 && old.Revised() != c.Entry.Revised() {
		b.RememberRevision(k, old.Revised())
	}
}

// Free frees what a live entry takes, and leaves its id dead until the given time.
func (b *Books) Free(k book.Key, entry book.Entry, kind call.EventKind, until unit.Time) {
	b.free(k, entry, book.Event{Kind: kind}, until)
}

// Release is Free for a caller, whose note is kept once every node can read that.
func (b *Books) Release(k book.Key, entry book.Entry, note call.Note, until unit.Time) {
	if note != 0 && !b.Router.Plan.Allows(plan.GrowthFeatures) {
		note = 0
	}
	b.free(k, entry, book.Event{Kind: call.Released, Note: note}, until)
}

func (b *Books) free(k book.Key, entry book.Entry, v book.Event, until unit.Time) {
	text, r := b.Book.Text(k), b.Router.RouteOf(&entry)
	was := b.HoldingOf(text, &entry)
	if b.trial != nil {
		b.trial.willFree(freeing{k, entry, v, until}, &was)
	}
	for _, s := range r.Shares {
		if was.Group.Exists() {
			b.vacate(s, was.frees(s), r)
		} else {
			b.vacate(s, entry.Rate, r)
		}
	}
	if until != store.Undated { // Quick changes take a revision ahead of the clock, and the id's next holder must begin above it.
		until = max(until, min(entry.Revised().Passed(), until.Add(b.Router.Plan.MaxTTL)))
	}
	v.Until = until
	b.RecordEvent(k, v, text, entry, r.Names)
	b.forgetLong(k, &entry, r)
	b.forgetAhead(k, &entry, r)
	b.delist(k, text, &entry, &was)
	of := b.tenantOf(text, &entry)
	b.countEnd(of)
	b.recount(k, &was, &Holding{})
	b.End(k, until)
	if entry.Sequence != 0 && v.Kind != call.Released { // A Release says for itself what it bars.
		b.bar(k, of, entry.Bar())
	}
	lasts := b.RememberEnd(k, &entry, b.Router.Plan)
	b.countLasting(of, lasts)
}

// Bury leaves a tombstone for a tenant's id that is not live.
func (b *Books) Bury(k book.Key, of unit.Tenant) {
	if b.trial != nil {
		b.trial.onCommit(func() { b.Bury(k, of) })
	}
	b.countEnd(b.tenant(of))
	b.EndID(k)
}

// RecordMove gives an event to a move of a live entry, which an Admit in the same step makes.
func (b *Books) RecordMove(k book.Key, entry book.Entry, to *routes.Route) {
	if b.trial != nil {
		b.trial.onCommit(func() { b.RecordMove(k, entry, to) })
	}
	b.RecordEvent(k, book.Event{Kind: call.Moved}, b.Book.Text(k), entry, to.Names)
}

// ReleaseLost takes the news of a Release that has found nothing to end, and so may be meant for a lost reservation.
func (b *Books) ReleaseLost(k book.Key, of unit.Tenant, named call.Revision, found book.State) {
	if b.trial != nil {
		b.trial.onCommit(func() { b.ReleaseLost(k, of, named, found) })
	}
	lasts := b.RememberRelease(k, of, named, found, b.Router.Plan)
	b.countLasting(b.tenant(of), lasts)
}

// EndByName notes that a Release which leaves an id dead has meant only one of its reservations.
func (b *Books) EndByName(k book.Key, of unit.Tenant) {
	if b.trial != nil {
		b.trial.onCommit(func() { b.EndByName(k, of) })
	}
	if b.RememberNamedEnd(k, b.Router.Plan) {
		b.countEnd(b.tenant(of))
	}
}
