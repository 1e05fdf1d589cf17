package check

import (
	"cmp"
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// To the rest of the checker, an Ensure that is open may be a Reserve, a Modify and an Extend. This file holds it to the order of
// the sequences, and lets an id have one reservation after another. Such an id must get no other change than those with a sequence.

// wishes is what the answers so far say of an id's sequences.
type wishes struct {
	last    *op           // the latest Ensure or Release that surely took effect
	keptFor unit.Time     // The edge remembers its sequence for a minute from then, and for as long as the id is live.
	top     call.Sequence // No higher one has been offered.
}

// mayAct reports whether a request may do what one of some kind does.
func (o *op) mayAct(kind call.Op) bool {
	return o.Op == kind || o.Op == call.Ensure && (kind == call.Reserve || kind == call.Modify || kind == call.Extend)
}

// offerSequence notes a request that has one.
func (r *reservation) offerSequence(o *op) {
	o.LeaveGroup = slices.ContainsFunc(o.choices, func(ch choice) bool { return ch.group == "" })
	o.highest = o.Sequence >= r.wishes.top
	r.wishes.top = max(r.wishes.top, o.Sequence)
}

// binding returns the earlier request whose sequence the edge had to know when it decided o, or nil.
func (r *reservation) binding(o *op) *op {
	w, k := &r.wishes, r.claim
	live := k != nil && !r.released && o.decided.Add(Allowance) < k.expires && !r.mayBeForfeit() && !r.mayBe(call.Release, o.order)
	if w.last != nil && w.last.order < o.order && (live || o.decided.Sub(w.keptFor) < call.DeadTime-2*Allowance-w.last.blind) {
		return w.last
	}
	return nil
}

// bars reports whether a request that has taken effect leaves a later one with nothing to do. It may be nil.
func (o *op) bars(later *op) bool {
	return o != nil && (later.Sequence < o.Sequence || later.Sequence == o.Sequence && o.Op == call.Release && later.Op == call.Ensure)
}

// everOffered reports whether some incarnation has taken such a request for o's id.
func (o *op) everOffered(such func(*op) bool) bool {
	return slices.ContainsFunc(o.edge.incarnations, func(in *incarnation) bool {
		return in.ids[o.ID] != nil && slices.ContainsFunc(in.ids[o.ID].changes, such)
	})
}

// ensured checks the answer to an Ensure, and reports whether that settles what it did.
func (c *Checker) ensured(o *op, a *call.Answer) (settled bool) {
	r := o.about
	bound := r.binding(o)
	switch a.Outcome {
	case call.OK, call.Rejected:
		c.tookWish(o, a, bound)
		return true
	case call.Overtaken:
		barsIt := func(other *op) bool { return other.Sequence == a.Sequence && other.bars(o) }
		if !o.everOffered(barsIt) || bound != nil && a.Sequence < bound.Sequence {
			c.Fail(BadAnswer, "n%d says that sequence %d of %s is outdated by %d", o.edge.id, o.Sequence, r.id, a.Sequence)
		}
		c.standing(o, a)
	case call.Exists:
		differs := func(other *op) bool {
			return other.Op == call.Ensure && (other.Sequence == o.Sequence && !sameTerms(other, o) || other.Class != o.Class || other.Owner != o.Owner)
		}
		if !o.everOffered(differs) {
			c.Fail(RepeatDiffers, "n%d refuses sequence %d of %s: %s", o.edge.id, o.Sequence, r.id, a.Cause)
		}
	case call.Ended, call.MaybeLost, call.NotFound:
		c.Fail(NeedlessDoubt, "n%d refuses sequence %d of %s, which no Release has barred: %s", o.edge.id, o.Sequence, r.id, a.Cause)
	}
	return o.void
}

// tookWish checks an Ensure that the edge has weighed.
func (c *Checker) tookWish(o *op, a *call.Answer, bound *op) {
	r := o.about
	switch {
	case bound.bars(o):
		c.Fail(Undone, "n%d weighs sequence %d of %s after %d", o.edge.id, o.Sequence, r.id, bound.Sequence)
	case bound != nil && bound.Sequence == o.Sequence && !sameTerms(bound, o):
		c.Fail(RepeatDiffers, "n%d weighs sequence %d of %s again with other terms", o.edge.id, o.Sequence, r.id)
	}
	o.void, o.renews = false, a.Outcome == call.OK
	o.process.answered = max(o.process.answered, o.order)
	since := o.at
	if got := &a.Reservation; a.Outcome == call.OK {
		if !slices.ContainsFunc(o.choices, func(ch choice) bool { return ch.rate == got.Rate && ch.group == got.Group && ch.path == got.Path }) {
			c.Fail(Altered, "n%d admits sequence %d of %s as %+v, which is none of its options", o.edge.id, o.Sequence, r.id, *got)
		}
		c.succeeded(o, a)
	} else if c.standing(o, a); a.Standing == nil {
		for _, earlier := range r.changes { // Only the first rejection of a sequence is recorded.
			if earlier.Sequence == o.Sequence {
				since = min(since, earlier.at)
			}
		}
		if last := r.wishes.last; last != nil && last.Sequence == o.Sequence {
			since = min(since, r.wishes.keptFor)
		}
	}
	if last := r.wishes.last; last == nil || last.order <= o.order || last.process == o.process { // Otherwise a paused leader answers after its successor.
		r.wishes.last, r.wishes.keptFor = o, since
	}
}

// standing checks what an answer that admits nothing says of the id.
func (c *Checker) standing(o *op, a *call.Answer) {
	o.process.answered = max(o.process.answered, o.order)
	r, k := o.about, o.about.claim
	if a.Standing == nil {
		c.missing(o, r, "is not shown as standing")
		return
	}
	alone := len(r.open) == 1 && k != nil && k.latest <= o.order && k.revision.SameLife(a.Standing.Revision)
	if alone && (a.Standing.Revision != k.revision || a.Outcome == call.Overtaken && a.Standing.Expires != k.expires) {
		c.Fail(Undone, "n%d does not admit sequence %d of %s, and yet changes it to %+v", o.edge.id, o.Sequence, r.id, *a.Standing)
	}
	c.present(o, r, a.Standing)
}

// releasedInOrder checks off a Release with a sequence, and reports whether it has surely ended the id.
func (r *reservation) releasedInOrder(o *op) (ends bool) {
	readmits := func(later *op) bool { return later.Op == call.Ensure && later.order > o.order && !o.bars(later) }
	switch {
	case r.claim != nil && r.claim.first > o.order && slices.ContainsFunc(r.changes, readmits): // A paused leader answers after its successor.
	case o.highest:
		r.wishes.last, r.wishes.keptFor = o, o.at
		return true
	case r.binding(o).bars(o):
		o.void = true
	default:
		o.endedNamed = true // It stays among the changes that may or may not have been made.
	}
	return false
}

// followWishes takes an answer that shows an id with sequences as live, before that is held to the record.
// If that is the id's next reservation, the record begins again.
func (c *Checker) followWishes(o *op, r *reservation, got *call.Reservation) {
	k, last := r.claim, r.wishes.last
	if k != nil && k.latest > o.order {
		return
	}
	mayHave := func(may func(*op) bool) bool {
		return slices.ContainsFunc(r.open, func(e *op) bool { return e.Op == call.Ensure && e.order <= o.order && may(e) })
	}
	if k != nil && k.revision.SameLife(got.Revision) {
		keeps := got.Rate >= k.rate && got.Group == k.group && got.Path == k.path
		if !keeps && last != nil && last.order <= o.order && !mayHave(func(e *op) bool { return e.Sequence > last.Sequence }) {
			c.Fail(Undone, "%s on n%d is moved or lowered to %+v, with no sequence above %d", r.id, o.edge.id, *got, last.Sequence)
		}
		return
	}
	bound := r.binding(o)
	if bound != nil && !mayHave(func(e *op) bool { return !bound.bars(e) }) {
		c.Fail(Revived, "%s on n%d is admitted anew, with no sequence that %d leaves open", r.id, o.edge.id, bound.Sequence)
	}
	if k != nil || r.ended != nil {
		c.missing(o, r, "has given way to its successor")
		c.count(o.edge, cmp.Or(k, new(claim)), charge{})
		r.claim, r.ended, r.released = nil, nil, false
	}
	r.wishes.last = bound
}
