package check

import (
	"slices"

	"headroom/internal/core/call"
)

// Undone means that a Modify which named an earlier revision has changed a reservation.
const Undone Name = "undone"

// checkRevision fails if a reservation has changed since it was last shown, and only Modifys that it had already left behind can have done that.
func (c *Checker) checkRevision(o *op, r *reservation, got *call.Reservation) {
	k := r.claim
	if k == nil || k.revision == 0 || got.Revision == k.revision && got.Rate == k.rate && got.Group == k.group {
		return
	}
	mayApply := func(change *op) bool {
		return change.Op == call.Modify && (change.Revision == 0 || !change.Revision.Before(k.revision))
	}
	if !k.revision.Before(got.Revision) || !slices.ContainsFunc(r.open, mayApply) {
		c.Fail(Undone, "%s on n%d was at revision %d, and with no Modify of that or a later one reads as %+v", r.id, o.edge.id, k.revision, *got)
	}
}

// namesAnother reports whether a Modify is about another reservation than the one that has its id.
func (o *op) namesAnother() bool {
	holder := o.about.claim
	if holder == nil {
		holder = o.about.inherited(o)
	}
	return o.Op == call.Modify && o.Revision != 0 && holder != nil && !o.Revision.SameLife(holder.revision)
}
