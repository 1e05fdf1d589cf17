package check

import (
	"cmp"
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// Callers can tell that a tail was lost. This file holds an edge to what it must say of one while a fence stands.

// revisionOf names one revision of one id.
type revisionOf struct {
	id       string
	revision call.Revision
}

// origin is where and when a revision was made.
type origin struct {
	in       *incarnation
	after    unit.Mark // It was written after this point,
	shown    unit.Time // and first shown then.
	admitted *origin   // This is the same for the first revision of its reservation that was shown.
}

// noteOrigin takes a revision that an answer shows, before that answer settles the open changes.
func (c *Checker) noteOrigin(r *reservation, shown call.Revision) {
	e, key := r.in.edge, revisionOf{r.id, shown}
	if e.origins[key] != nil || len(r.open) == 0 {
		return
	}
	made := &origin{in: r.in, after: r.open[0].after, shown: c.world.Time()}
	if made.admitted = made; r.claim != nil && e.origins[revisionOf{r.id, r.claim.revision}] != nil {
		made.admitted = e.origins[revisionOf{r.id, r.claim.revision}].admitted
	}
	e.origins[key] = made
}

// named returns the origin of the revision that a request names, or nil.
func (o *op) named() *origin {
	if o.Revision == 0 {
		return nil
	}
	return o.edge.origins[revisionOf{o.ID, o.Revision}]
}

// inTail reports whether a revision was surely made between the end of the incarnation's log and its break.
func (in *incarnation) inTail(made *origin) bool {
	return made.in == in.parent && in.undoes(made.after) && made.shown.Add(2*Allowance) < in.began
}

// namesLater reports whether a request may name a reservation that was admitted after its edge's break, or a revision that
// the present incarnation has made. Its caller then knows of no terms from the tail.
func (o *op) namesLater() bool {
	made := o.named()
	return made != nil && (made.in == o.in || made.admitted.shown.Add(2*Allowance) >= o.in.began)
}

// fenced reports whether a steward that has checked the incarnation in still holds a fence for an earlier one.
func (c *Checker) fenced(in *incarnation) bool {
	node := in.edge.id
	heard := func(s view.Standing) bool { return s.Node == node && s.Heard.Incarnation == in.name }
	stands := func(h view.Holder) bool {
		return h.Node == node && h.Fence && h.Quota > 0 && h.Horizon > c.world.Time().Add(deadlineError) && in.edge.named(h.Incarnation) != nil
	}
	return in.broke && slices.ContainsFunc(c.stewards, func(s *steward) bool {
		current := s.view.Generation == c.plan.Stewards[s.view.Steward].Generation
		return current && slices.ContainsFunc(s.view.Edges, heard) &&
			slices.ContainsFunc(s.view.Links, func(l view.Link) bool { return slices.ContainsFunc(l.Holders, stands) })
	})
}

// checkTail fails an answer that speaks of a lost tail where there is none, or hides one.
func (c *Checker) checkTail(o *op, a *call.Answer) {
	made, lost := o.named(), a.Outcome == call.MaybeLost
	settled := a.Outcome == call.OK || a.Outcome == call.NotFound || a.Outcome == call.Outdated
	switch {
	case lost && o.Op == call.Release:
		c.Fail(NeedlessDoubt, "n%d answers a Release of %s with data_loss", o.edge.id, o.ID)
	case lost && !o.in.broke:
		c.Fail(NeedlessDoubt, "n%d has had no break, but says of %s: %s", o.edge.id, o.ID, a.Cause)
	case lost && !o.mayDoubt() && (o.Revision == 0 || made != nil && made.in == o.in && made.after.Incarnation == o.in.name):
		c.Fail(NeedlessDoubt, "the doubt of n%d is over, but it says of %s: %s", o.edge.id, o.ID, a.Cause)
	case made != nil && o.in.inTail(made) && a.Outcome == call.OK && (o.Op == call.Extend || o.Op == call.Modify):
		c.Fail(HiddenLoss, "n%d accepts the lost revision %d of %s", o.edge.id, o.Revision, o.ID)
	case lost && o.asksForLost() && (o.stillHeld() || c.fenced(o.in)):
		c.Fail(NeedlessDoubt, "n%d refuses for good to admit %s again, which was admitted in the tail", o.edge.id, o.ID)
	case !c.fenced(o.in):
	case a.Outcome == call.NotFound && !o.namesLater():
		c.Fail(HiddenLoss, "n%d says that %s is not found, while a fence stands", o.edge.id, o.ID)
	case made == nil || !o.in.inTail(made):
	case settled && (o.Op == call.Extend || o.Op == call.Modify):
		c.Fail(HiddenLoss, "n%d does not say that it has lost the revision %d of %s", o.edge.id, o.Revision, o.ID)
	default:
		c.Counts.TailCalls++
	}
}

// admittedInTail reports whether a revision is surely of a reservation that only the incarnation's tail has held.
func (in *incarnation) admittedInTail(id string, r call.Revision) bool {
	made := in.edge.origins[revisionOf{id, r}]
	return made != nil && in.inTail(made) && in.inTail(made.admitted)
}

// asksForLost reports whether a request is a Reserve for such a reservation, of which the incarnation has heard nothing else.
func (o *op) asksForLost() bool {
	return o.Op == call.Reserve && o.in.admittedInTail(o.ID, o.Revision) && o.about.unknownBut(o) && !o.about.isOver(o.Revision)
}

// lostClaim returns what the incarnation before the break last said of a request's id, or nil.
func (o *op) lostClaim() *claim {
	if o.in.parent == nil || o.in.parent.ids[o.ID] == nil {
		return nil
	}
	return o.in.parent.ids[o.ID].claim
}

// stillHeld reports whether that has yet to expire.
func (o *op) stillHeld() bool {
	k := o.lostClaim()
	return k != nil && o.decided.Add(Allowance) < k.expires
}

// releaseLost notes the end of a lost reservation that a Release means.
func (c *Checker) releaseLost(o *op) {
	if k := o.lostClaim(); k != nil && (o.Revision != 0 || o.about.claim == nil) {
		if meant := cmp.Or(o.Revision, k.revision); o.in.admittedInTail(o.ID, meant) {
			o.about.over = append(slices.Clip(o.about.over), meant)
		}
	}
}

// overBy lists the id's reservations that have surely ended by a time.
func (r *reservation) overBy(t unit.Time) []call.Revision {
	if k := r.claim; k != nil && (r.ended != nil || len(r.open) == 0 && k.expires.Add(2*Allowance) < t) {
		return append(slices.Clip(r.over), k.revision)
	}
	return r.over
}

func (r *reservation) isOver(named call.Revision) bool {
	return slices.ContainsFunc(r.over, named.SameLife)
}

// mayDoubt reports whether the edge showed itself in doubt, or may have while the request waited.
func (o *op) mayDoubt() bool { return o.inDoubt || o.waited }

// unknownBut reports whether a request is all that the incarnation can have heard of the id.
func (r *reservation) unknownBut(o *op) bool {
	return r.claim == nil && r.ended == nil && !slices.ContainsFunc(r.open, func(other *op) bool { return other != o })
}

// checkDenial fails if an answer says that an id holds nothing, while a caller of an earlier incarnation holds it.
// An incarnation that has itself admitted the id speaks for it, and so does a log that has its Release.
func (c *Checker) checkDenial(o *op, r *reservation, how string) {
	if r.touched || r.mayBe(call.Reserve, o.order) || o.namesLater() {
		return
	}
	for _, in := range r.in.earlier() {
		switch old := in.ids[r.id]; {
		case old == nil || old.claim == nil || old.claim.counted.route == nil:
		case r.releasedAfter(old.claim.first):
		case o.decided.Add(Allowance) < old.claim.expires:
			c.Fail(Lost, "%s on n%d %s, though an earlier incarnation admitted it and it has %v to run", r.id, o.edge.id, how, old.claim.expires.Sub(o.at))
		}
	}
}

// releasedAfter reports whether the log may have a Release of the id from after some request.
func (r *reservation) releasedAfter(admit turn) bool {
	later := func(o *op) bool { return o.Op == call.Release && o.order > admit }
	return r.released && r.ended.order > admit || slices.ContainsFunc(r.open, later)
}
