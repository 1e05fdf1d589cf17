package admit

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// This file keeps a request that is repeated, late or meant for an earlier holder of its id from changing what it did not mean to.
// See journal/revisions.md.

var (
	outdated = call.Answer{Outcome: call.Outdated, Cause: "the reservation is not at this revision; Get shows how it stands"}
	preLoss  = call.Answer{Outcome: call.Outdated, Cause: "the edge has restored its reservations since it showed this revision; Get shows how it stands"}
	undone   = call.Answer{Outcome: call.MaybeLost, Cause: "the edge has lost the change that gave this revision; Get shows how the id stands"}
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

// mistaken refuses a change that names another reservation than its id's live entry, or terms that a break has undone.
func (d *Desk) mistaken(r *call.Request, k book.Key, entry *book.Entry) *call.Answer {
	switch {
	case r.Revision == 0:
		return nil
	case d.Undone(k, r.Revision, entry.Revised()):
		return &undone
	case !means(r, entry) && d.Mode().InDoubt && !d.BeganSinceBreak(k, r.Revision):
		return &maybeLost // It may be from a machine that ran on after it was replaced.
	case !means(r, entry):
		return &reused
	}
	return nil
}

// revisionTime leaves out a clock that is not trusted. A revision then only moves past the last, and past any that were lost.
func (d *Desk) revisionTime() unit.Time {
	if !d.Clock.Trusted() {
		return d.Mode().Gaps.After(0)
	}
	return d.Mode().Gaps.After(d.Clock.Now())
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

// order returns the choices that a Modify is left with, or else its answer. One from an earlier revision changes nothing.
func (d *Desk) order(r *call.Request, k book.Key, choices []choice, old book.Entry) ([]choice, *call.Answer) {
	met := func() bool {
		return slices.ContainsFunc(choices, func(c choice) bool { return d.sameTerms(k, &c, &old) })
	}
	current := old.Revised()
	stale := namesAnother(r, &old)
	switch refusal := d.mistaken(r, k, &old); {
	case refusal != nil:
		return nil, refusal
	case stale && (current.Before(r.Revision) || !met()):
		return nil, &outdated
	case stale && !d.sameTerms(k, &choices[0], &old) && !cameLast(r, &old):
		return nil, &outdated // Somebody else chose these terms, and nobody has weighed the better options.
	case stale:
		standing := d.reaffirm(r, k, &old)
		if standing.Outcome == call.OK {
			standing.Stale = true
		}
		return nil, standing
	case r.Revision != 0 && r.NamesIncarnation && r.Incarnation != d.Mode().Incarnation:
		return nil, &preLoss // The change that was to shut it out may have been lost.
	case changedBefore(r, &old) != 0 && met():
		choices = thoseGiving(choices, changedBefore(r, &old))
	}
	if r.Revision == current { // It moves the revision even if the terms stay, to shut out any earlier Modify that is still on its way.
		for i := range choices {
			choices[i].Entry.Revision = current.Next(d.revisionTime())
		}
	}
	return choices, nil
}

// revise marks a choice that a Modify is about to put in place of old.
func (d *Desk) revise(r *call.Request, k book.Key, c *choice, old *book.Entry) {
	c.Entry.Revision, c.Entry.Asked = old.Revised().Next(d.revisionTime()), driftMark(r, changedBefore(r, old)|d.changedBy(k, c, old))
	if old.Sequence != 0 {
		c.Entry.Terms |= book.Unmet
	}
}
