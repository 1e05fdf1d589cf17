package check

import (
	"slices"

	"headroom/internal/core/call"
)

// Undone means that a request which named an earlier revision, or another reservation, has changed one.
const Undone Name = "undone"

// checkRevision fails if a reservation has changed since it was last shown, and only Modifys that it had already left behind can have done that.
func (c *Checker) checkRevision(o *op, r *reservation, got *call.Reservation) {
	k := r.claim
	if k == nil || k.revision == 0 || got.Revision == k.revision && got.Rate == k.rate && got.Group == k.group {
		return
	}
	mayApply := func(change *op) bool {
		return change.mayAct(call.Modify) && (change.Revision == 0 || !change.Revision.Before(k.revision))
	}
	if !k.revision.Before(got.Revision) || !slices.ContainsFunc(r.open, mayApply) {
		c.Fail(Undone, "%s on n%d was at revision %d, and with no Modify of that or a later one reads as %+v", r.id, o.edge.id, k.revision, *got)
	}
}

// namesAnother reports whether a request is about another reservation than the one that has its id.
func (o *op) namesAnother() bool {
	holder := o.about.claim
	return o.Revision != 0 && holder != nil && !o.Revision.SameLife(holder.revision)
}

// namesUnknown reports whether a request may name a revision that its edge's log lacks. Doubt about that says nothing of the id's present holder.
func (o *op) namesUnknown() bool {
	holder, made := o.about.claim, o.named()
	if o.Revision == 0 || holder == nil || o.Revision == holder.revision {
		return false
	}
	return made == nil || made.in != o.in || o.namesAnother()
}

// checkExtended fails if an Extend has renewed another reservation than it names.
func (c *Checker) checkExtended(o *op, got *call.Reservation) {
	if o.Revision != 0 && !o.Revision.SameLife(got.Revision) {
		c.Fail(Undone, "an Extend of %s at revision %d on n%d renews %+v", o.ID, o.Revision, o.edge.id, *got)
	}
}

// sparesHolder reports whether a Release names another reservation than the one that the edge has vouched for.
func (o *op) sparesHolder() bool {
	k := o.about.claim
	return o.Revision != 0 && k != nil && k.first < o.order && !o.Revision.SameLife(k.revision)
}

// mayMissHolder reports whether a Release names a reservation while the id may have another, which no answer has shown.
// Once acknowledged, it stays among the changes that may or may not have been made.
func (o *op) mayMissHolder() bool {
	r := o.about
	return o.Op == call.Release && o.Revision != 0 && (r.claim == nil || r.claim.first > o.order) && !r.released
}

// releasedByName reports whether such a Release has named a reservation that a later request is shown.
func (r *reservation) releasedByName(o *op, got *call.Reservation) bool {
	return slices.ContainsFunc(r.open, func(release *op) bool {
		return release.endedNamed && release.order < o.order && release.Revision.SameLife(got.Revision)
	})
}
