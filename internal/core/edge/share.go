package edge

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// When to try again after a rejection that no refill will cure.
const (
	retryCatchingUp = 100 * time.Millisecond
	retryLater      = time.Second
)

// share is this edge's part of one link.
type share struct {
	link     unit.LinkID
	account  *account // nil while the plan does not list this edge on the link
	granted  unit.Kbps
	returned unit.Kbps
	sent     unit.Kbps // This much of returned has left in reports, or is known to the steward.
	used     unit.Kbps
	fence    fencePart
	standby  unit.Kbps // unused quota that is kept for the more important classes
	carried  unit.Kbps // its quota under the steward's previous generation
	leaving  bool      // no path uses the link any more
	draining bool

	gauge    policy.Gauge
	touched  bool // it is in Edge.touched
	reviewAt unit.Mono
	pending  bool      // it is in its account's next report
	urgent   bool      // and wants an answer
	told     unit.Kbps // used, as last reported
}

// taken is the part of the quota that the policy may neither spend nor hand back.
func (s *share) taken() unit.Kbps { return s.used + s.standby + s.fence.setAside() }

func (s *share) slack() unit.Kbps { return s.granted - s.returned - s.taken() }

func (e *Edge) share(link unit.LinkID) *share {
	s := e.shares[link]
	if s == nil {
		s = &share{link: link, leaving: true}
		e.shares[link] = s
	}
	return s
}

// bindShares opens an account with the steward of every link on which the plan says that this
// edge may hold quota.
func (e *Edge) bindShares() {
	for i := range e.plan.Links {
		link := &e.plan.Links[i]
		_, sharer := slices.BinarySearch(link.Sharers, e.self)
		_, former := slices.BinarySearch(link.Former, e.self)
		if !sharer && !former && e.shares[unit.LinkID(i)] == nil {
			continue
		}
		s := e.share(unit.LinkID(i))
		s.leaving = !sharer
		if s.account == nil {
			at, ok := e.findAccount(link.Steward)
			if !ok {
				e.accounts = slices.Insert(e.accounts, at, &account{})
				e.accounts[at].reset(e.plan, link.Steward)
			}
			s.account = e.accounts[at]
			s.account.shares = append(s.account.shares, s)
		}
		e.touch(s)
	}
	for _, a := range e.accounts {
		if a.group.Generation != e.plan.Stewards[a.group.Steward].Generation {
			a.refound(e.plan)
		}
		a.end.Restart()
		a.wake = 0
	}
}

func (e *Edge) findAccount(id unit.StewardID) (int, bool) {
	return slices.BinarySearchFunc(e.accounts, id, func(a *account, id unit.StewardID) int { return cmp.Compare(a.group.Steward, id) })
}

// account returns the account with this generation of a steward, or nil.
func (e *Edge) account(g wire.Group) *account {
	if i, ok := e.findAccount(g.Steward); ok && e.accounts[i].group == g {
		return e.accounts[i]
	}
	return nil
}

func (s *share) checkedIn() bool { return s.account != nil && s.account.checkedIn }

func (r *route) checkedIn() bool {
	return !slices.ContainsFunc(r.shares, func(s *share) bool { return !s.checkedIn() })
}

// recount works out use from the book.
func (e *Edge) recount() {
	e.restored = 0
	for _, s := range e.shares {
		s.used = 0
	}
	for _, r := range e.routes.byKey {
		r.live = 0
	}
	e.each(func(_ book.Key, _ []byte, entry book.Entry) {
		r := e.routes.byNumber[entry.Route]
		r.live++
		if entry.Restored {
			e.restored++
			return
		}
		for _, s := range r.shares {
			s.used += entry.Rate
		}
	})
}

// held is how much of a link an entry takes. The zero entry takes nothing.
func (e *Edge) held(entry book.Entry, s *share) unit.Kbps {
	if entry.Rate != 0 && slices.Contains(e.routes.byNumber[entry.Route].shares, s) {
		return entry.Rate
	}
	return 0
}

func rejection(reason call.Reason, link string, retry time.Duration) call.Answer {
	return call.Answer{Outcome: call.Rejected, Reason: reason, Link: link, RetryAfter: retry}
}

// fit decides whether entry may stand in place of old: on every link it must use quota of the
// current epoch, and expire by the horizon.
func (e *Edge) fit(k book.Key, entry, old book.Entry) (refusal call.Answer, ok bool) {
	r := e.routes.byNumber[entry.Route]
	switch {
	case e.clock.Trusted():
	case e.clock.Disputed():
		return rejection(call.ClockSuspect, r.names[0], retryLater), false
	default:
		return rejection(call.CatchingUp, r.names[0], retryCatchingUp), false
	}
	for i, s := range r.shares {
		switch {
		case s.leaving && (entry.Expires > old.Expires || entry.Rate > e.held(old, s)):
			return call.Answer{Outcome: call.Frozen, Cause: "link " + r.names[i] + " is no longer on this edge's paths; the reservation stands until it expires"}, false
		case !s.checkedIn():
			return rejection(call.CatchingUp, r.names[i], retryCatchingUp), false
		case entry.Expires > s.account.horizon:
			return rejection(call.CutOff, r.names[i], retryLater), false
		case entry.Rate > e.plan.Links[s.link].Capacity && entry.Rate > e.held(old, s):
			return rejection(call.LinkFull, r.names[i], retryLater), false
		}
	}
	return e.fitQuota(k, r, entry, old)
}

// take moves use from old to entry, which fits.
func (e *Edge) take(k book.Key, entry, old book.Entry) {
	r := e.routes.byNumber[entry.Route]
	for _, s := range r.shares {
		e.use(s, k, entry.Rate-e.held(old, s))
	}
	r.live++
	if old.Rate == 0 {
		return
	}
	was := e.routes.byNumber[old.Route]
	for _, s := range was.shares {
		if !slices.Contains(r.shares, s) {
			e.vacate(s, old.Rate)
		}
	}
	was.live--
}

// free ends an entry's use. A restored one frees nothing: its bandwidth is behind a fence.
func (e *Edge) free(entry book.Entry) {
	r := e.routes.byNumber[entry.Route]
	r.live--
	if entry.Restored {
		e.restored--
		return
	}
	for _, s := range r.shares {
		e.vacate(s, entry.Rate)
	}
}
