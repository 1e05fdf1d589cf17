package admit

import (
	"bytes"
	"cmp"
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/charge"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/edge/routes"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// This file brings single reservations to where they belong. A move takes quota and is logged exactly as
// a Modify is, so the promises hold for it in the same way.

func (d *Desk) ScanMoves(cursor uint64, most int, visit func(book.Key, unit.Time, *routes.Move)) (next uint64) {
	return d.Book.Scan(cursor, most, func(k book.Key, _ []byte, entry book.Entry) {
		if m := d.Router.RouteOf(&entry).Move; m != nil {
			visit(k, entry.Began, m)
		}
	})
}

func (d *Desk) NotFlowing(s *quota.Share) unit.Kbps {
	return d.Usage.NotFlowing(d.Usage.Link(s.Of.Link))
}

func (d *Desk) Settle(m *routes.Move, keys []book.Key) {
	d.Book.Warm(keys)
	for _, k := range keys {
		old, state := d.Book.Find(k)
		if state != book.Live || old.Expires <= d.Clock.Now() || d.Router.RouteOf(&old).Move != m {
			continue
		}
		if m.Movable && d.tryMove(m, k, old) {
			continue
		}
		d.recordStanding(m, k, old)
	}
}

// tryMove moves a reservation to its path's current links if it fits there, and otherwise puts it back into the queue.
// It does not ask the policy, whose rationing is for new requests.
func (d *Desk) tryMove(m *routes.Move, k book.Key, old book.Entry) (moved bool) {
	c := d.choiceFrom(k, old)
	was := c.Holding
	c.goHome()
	d.Pacer.Spend(c.weighingCost())
	var lacks unit.Kbps
	for _, s := range c.Route.Shares {
		s.KeepCushion()
		more := c.More(s, &was)
		if more > max(0, s.RoomToMove(m.Rank)) {
			lacks = max(lacks, more)
		}
	}
	refusal := d.barred(k, c, &was, old)
	if refusal == nil && lacks == 0 {
		if refusal = cmp.Or(d.AskAllowances(k, &c.Change, &was), m.Behind); refusal != nil && refusal.Reason == call.QuotaOnItsWay {
			m.Behind = refusal
		}
	}
	switch {
	case refusal == nil && lacks == 0:
		d.Admit(k, &c.Change, &was, old, call.Moved)
		m.Moved(d.Clock.Mono(), k, was.Group.Key, old.Rate)
		return true
	case lacks == 0 && refusal.Reason == call.QuotaOnItsWay: // It has its quota, so the next pass must not wait for more.
		m.Lacks(1, func(s *quota.Share) unit.Kbps { return c.More(s, &was) })
	case neverFits(refusal), refusal != nil && refusal.Reason == call.OverLimit:
		m.Bar(k)
		return false
	case lacks > 0 && (refusal == nil || refusal.Reason == call.CatchingUp || refusal.Reason == call.Kept): // A new link's steward has yet to answer, or others go first.
		m.Lacks(lacks, func(s *quota.Share) unit.Kbps { return c.More(s, &was) })
	}
	m.Wait(k, was.Group.Key, old.Rate, d.Allowances(&c.Change, &was))
	return false
}

func (c *choice) weighingCost() work.Cost {
	each := work.Lookup
	if c.Group.Exists() {
		each = work.Change
	}
	return each * work.Cost(len(c.Route.Shares))
}

// recordStanding gives an event to a reservation that stays on its links, if it has become stranded, is so
// no longer, may have been listed so, or goes by other names.
func (d *Desk) recordStanding(m *routes.Move, k book.Key, old book.Entry) {
	r := d.Router.RouteOf(&old)
	stranded := r.Astray && (old.Stranded || m.Overdue)
	if stranded == old.Stranded && !r.Renamed && !r.Retracting {
		return
	}
	c, kind := d.choiceFrom(k, old), call.Changed
	was := d.HoldingOf(c.Text, &old)
	if r.Renamed {
		c.Route = d.Router.Route(r.Path, r.Class, r.Links)
	}
	if stranded && !old.Stranded {
		kind = call.Stranded
	}
	c.Entry.Stranded = stranded
	unconfirmed := !d.vouchesFor(k, &old, charge.Shown)
	d.Restate(k, &c.Change, &was, old, book.Event{Kind: kind, Unconfirmed: unconfirmed})
	if unconfirmed {
		d.noteDoubt(k, &c.Entry)
	}
	if m.Movable && c.Route.Move == nil {
		c.Route.Enrol(m)
	}
}

func (c *choice) goHome() {
	c.Route, c.Entry.Stranded, c.SentHome = c.Route.Home, c.Route.Home.Down, true
}

// announceMove gives an event of its own to a move that comes with a change of terms, since a move changes only links.
// The entry is the book's. The change is in the same frame, and comes first if the new links never held the old terms.
func (d *Desk) announceMove(k book.Key, c *choice, entry book.Entry) {
	entry.Stranded = c.Entry.Stranded
	d.RecordMove(k, entry, c.Route)
}

// holdsAllOf reports whether a choice keeps an entry's group, and at least its rate.
func (c *choice) holdsAllOf(text []byte, entry *book.Entry) bool {
	return c.Rate >= entry.Rate && bytes.Equal(c.Text, text)
}

// followPath sends a choice to its path's current links if it would otherwise take more, or for longer, of
// links that the path has left. One that only takes less may stay.
func (c *choice) followPath(was *charge.Holding, old book.Entry) {
	raises := func(s *quota.Share) bool { return c.raises(s, was) }
	if c.Route.Home != nil && !c.stays && (c.outlasts(old) || slices.ContainsFunc(c.Route.Shares, raises)) {
		c.goHome()
	}
	if c.Route == was.Route.Home { // It has named its own path, and been given those links.
		c.SentHome = true
	}
}
