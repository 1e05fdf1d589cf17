package edge

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
)

// This file keeps a request that is repeated, late or meant for an earlier holder of its id from changing what it did not mean to.
// See journal/revisions.md.

var (
	outdated = call.Answer{Outcome: call.Outdated, Cause: "the reservation is not at this revision; Get shows how it stands"}
	preLoss  = call.Answer{Outcome: call.Outdated, Cause: "the edge has restored its reservations since it showed this revision; Get shows how it stands"}
	reused   = call.Answer{Outcome: call.NotFound, Cause: "the reservation with this revision has ended, and another has its id"}
)

// means reports whether a request is about a live entry of its id.
func means(r *call.Request, entry *book.Entry) bool {
	return r.Revision == 0 || r.Revision.SameLife(entry.Revised())
}

// namesAnother reports whether a request names a revision that is not an entry's present one.
func namesAnother(r *call.Request, entry *book.Entry) bool {
	return r.Revision != 0 && r.Revision != entry.Revised()
}

// outlived reports whether a request names a later reservation than a restored entry, whose end was then lost with the disk.
func outlived(r *call.Request, entry *book.Entry) bool {
	return entry.Restored && entry.Revised().Before(r.Revision)
}

// another answers a request whose id is live, but not as the reservation that it names.
func (e *Edge) another(r *call.Request, entry *book.Entry) *call.Answer {
	switch {
	case !e.recovery.Confirms(entry.Stamp):
		return e.catchingUp()
	case outlived(r, entry), e.rules().Absent == recovery.MaybeLost && e.mayNameSuccessor(r, entry):
		return &maybeLost
	}
	return &reused
}

// mayNameSuccessor reports whether a request may be for a lost reservation that came after a live entry. That may be
// a restored former holder which was renewed, or modified, which takes its revision past its successor's.
func (e *Edge) mayNameSuccessor(r *call.Request, entry *book.Entry) bool {
	k := book.KeyOf(r.ID)
	switch found, _ := e.endings.ofHolder(k, r.Revision); {
	case entry.Revised().Before(r.Revision):
		return true
	case e.endedHere(k):
		return false
	case !found && entry.Revised().Admitted() < r.Revision.Admitted(): // The log may cover its admit, and lack it only because the former holder won a merge.
		return true
	}
	return !e.sawEnd(k, r.Revision)
}

// repeatsReserve reports whether a live entry is what a Reserve with some fingerprint asks for.
func repeatsReserve(r *call.Request, asked uint64, entry *book.Entry) bool {
	if r.Revision != 0 {
		return means(r, entry)
	}
	return entry.Terms == asked
}

// admittedAs is the revision that a Reserve gives. One that names a lost reservation carries it on.
func admittedAs(r *call.Request, now unit.Time) call.Revision {
	if r.Revision != 0 {
		return r.Revision.Next(now)
	}
	return call.FirstRevision(now)
}

// shownIncarnation tells what this edge shows from all that it showed before it last restored its reservations.
func (e *Edge) shownIncarnation() unit.IncarnationID {
	if !e.recovery.EverRestored() {
		return 0
	}
	return e.recovery.Head().Incarnation
}

// order returns the choices that a Modify is left with, or else its answer. One from an earlier revision changes nothing.
func (e *Edge) order(r *call.Request, k book.Key, choices []choice, old book.Entry) ([]choice, *call.Answer) {
	met := func() bool {
		return slices.ContainsFunc(choices, func(c choice) bool { return e.sameTerms(k, &c, &old) })
	}
	current := old.Revised()
	stale := namesAnother(r, &old)
	switch {
	case !means(r, &old):
		return nil, e.another(r, &old)
	case stale && !e.recovery.Confirms(old.Stamp):
		return nil, e.catchingUp()
	case stale && (current.Before(r.Revision) || !met()):
		return nil, &outdated
	case stale && !e.sameTerms(k, &choices[0], &old) && !cameLast(r, &old):
		return nil, &outdated // Somebody else chose these terms, and nobody has weighed the better options.
	case stale:
		standing := e.describe(r.ID, k, &old)
		if standing.Outcome == call.OK {
			standing.Stale = true
		}
		return nil, standing
	case r.Revision != 0 && r.NamesIncarnation && r.Incarnation != e.shownIncarnation():
		return nil, &preLoss // The change that was to shut it out may have been lost.
	case changedBefore(r, &old) != 0 && met():
		choices = thoseGiving(choices, changedBefore(r, &old))
	}
	if r.Revision == current { // It moves the revision even if the terms stay, to shut out any earlier Modify that is still on its way.
		for i := range choices {
			choices[i].entry.Revision = current.Next(e.clock.Now())
		}
	}
	return choices, nil
}

// revise marks a choice that a Modify is about to put in place of old.
func (e *Edge) revise(r *call.Request, k book.Key, c *choice, old *book.Entry) {
	c.entry.Revision, c.entry.Asked = old.Revised().Next(e.clock.Now()), driftMark(r, changedBefore(r, old)|e.changedBy(k, c, old))
}
