package edge

import (
	"bytes"
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// An entry that carried its expiry over wins a merge by its terms, but the loser may have been extended. The winner is made
// longer only once its own terms are known to be held for that long. If it lapses first, the loser is restored, which the
// lost incarnation's fence covers. See journal/bug-a-carried-expiry-hid-an-extension.md.

// version is a live entry as one history has it.
type version struct {
	book.Entry
	text      []byte
	route     *routeNames
	expirySet lineage.Stamp // It is the entry's own stamp, unless the expiry was carried over.
	carried   bool
}

func (m *image) versionOf(k book.Key, text []byte, entry book.Entry) version {
	v := version{Entry: entry, text: text, route: m.routes.byNumber[entry.Route].routeNames, expirySet: entry.Stamp}
	if at, carried := m.endings.find(carriedIDOf(k, &entry)); carried {
		v.expirySet, v.carried = at, true
	}
	return v
}

// within reports whether a version takes nothing that another does not.
func (v *version) within(other *version) bool {
	return v.Rate <= other.Rate && bytes.Equal(v.text, other.text) && v.route.class == other.route.class && slices.Equal(v.route.links, other.route.links)
}

// extension is the version as a change that was made when its expiry was set.
func (v *version) extension() *book.Entry {
	entry := v.Entry
	entry.Stamp = v.expirySet
	return &entry
}

// lapsedWithout reports whether a history saw a reservation lapse at an expiry from before a version's.
// A restored entry keeps its stamp when it takes an extension, so a history may reflect the one and lack the other.
func (m *merger) lapsedWithout(history *image, k book.Key, v version) bool {
	if !v.carried {
		return false
	}
	at, overdue := history.endings.overdueAt(k, v.Revised())
	return overdue && m.before(at, v.expirySet)
}

// takeExtension gives the book's entry, which has won a merge, any extension that the loser got after the expiry which it carries.
func (m *merger) takeExtension(k book.Key, own book.Entry, loser version) {
	if !outlasts(&loser.Entry, &own) {
		return
	}
	e := m.e
	switch restored, carried := e.carriedFrom(k, &own); {
	case !carried, !m.before(restored, loser.expirySet), m.hasEnded(m.theirs, k, loser.extension()):
	case e.recovery.Record().Word.Settles(m.both.Mark(loser.expirySet).Incarnation), m.forfeited(loser.route, loser.expirySet):
	case !m.lengthen(k, own, loser):
		loser.text = slices.Clone(loser.text)
		e.extensions.waiting = append(e.extensions.waiting, heldExtension{k, loser})
	}
}

// outlasts reports whether an entry is the same reservation as another, with a later expiry.
func outlasts(entry, other *book.Entry) bool {
	return entry.Expires > other.Expires && entry.Revised().SameLife(other.Revised())
}

// lengthen moves the expiry of the book's entry to the loser's, unless its bandwidth is not known to be held until then.
func (m *merger) lengthen(k book.Key, own book.Entry, loser version) (done bool) {
	e := m.e
	c := e.choiceFrom(k, own)
	c.entry.Expires = loser.Expires
	switch longer := e.versionOf(k, c.text, c.entry); {
	case own.Restored && (longer.within(&loser) || !e.expired(own) && m.fenced(&c.entry)): // Once it has expired, its quota may have been returned before the fence.
		m.replace(k, c.text, c.entry, &own)
	case e.vouchesFor(&c.entry) && !e.expired(own):
		was := c.holding
		e.store(k, c, &was, own, call.Changed)
	default:
		return false
	}
	m.takeEnding(ending{carriedIDOf(k, &c.entry), loser.expirySet}, endedSurely)
	return true
}

// fenced reports whether the fences of the incarnation that gave a restored entry its terms last until it expires.
// Those of one that stopped cleanly last only as long as the book that it had.
func (m *merger) fenced(entry *book.Entry) bool {
	lasts := func(f wire.Fence) bool {
		return f.Name == m.both.Mark(entry.Stamp).Incarnation && f.Until >= entry.Expires
	}
	return !slices.ContainsFunc(m.e.routeOf(entry).shares, func(s *share) bool {
		return !s.checkedIn() || !slices.ContainsFunc(s.account.fences.list, lasts)
	})
}

// heldExtensions are those that a merge could not yet give to the book's entries.
type heldExtensions struct {
	waiting []heldExtension
	pass    work.Job
	merger  *merger // It does the pass.
	passAt  unit.Mono
}

type heldExtension struct {
	key   book.Key
	loser version
}

// retryExtensions goes over the held extensions from time to time, and returns when to do so again.
func (e *Edge) retryExtensions(now unit.Mono) unit.Mono {
	held := &e.extensions
	switch {
	case held.pass == nil && len(held.waiting) == 0:
		return unit.Never
	case e.recoverer.copies.intake != nil, e.state.Ending != nil, e.orders.forfeit != nil: // Their passes must meet every restored entry.
		return now.Add(retryCatchingUp)
	case now < held.passAt:
		return held.passAt
	case held.pass == nil:
		m := &merger{e: e}
		retries := work.Each(held.waiting, func(x heldExtension) {
			if !m.retryExtension(x.key, x.loser) {
				held.waiting = append(held.waiting, x)
			}
		})
		held.waiting, held.merger, held.pass = nil, m, m.announcing(m.keepingLowerRates(retries))
	}
	held.merger.both = e.recovery.Record().Lineage.Index() // A merge may have added runs since the last slice.
	if !e.advance(&held.pass) {
		return unit.Never
	}
	held.passAt = now.Add(retryCatchingUp)
	return held.passAt
}

func (m *merger) retryExtension(k book.Key, loser version) (done bool) {
	e := m.e
	switch own, state := e.book.Find(k); {
	case m.hasEnded(e.image, k, loser.extension()):
	case state == book.Live:
		return !outlasts(&loser.Entry, &own) || m.lengthen(k, own, loser)
	case e.recovery.TakesCopies():
		if _, overdue := e.endings.overdueAt(k, loser.Revised()); overdue {
			m.weigh(k, loser)
		}
	}
	return true
}
