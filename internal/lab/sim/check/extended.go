package check

import (
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// A reservation whose expiry was carried over from another incarnation takes a later one when a late copy brings that.
// This file says which expiries it may take, and whose record then counts its bandwidth.

// grant is bandwidth that an incarnation has given until an expiry, or may have.
type grant struct {
	charge
	expires unit.Time
}

type grants []grant

// cover reports whether one of the grants holds all that an answer shows on a route.
func (all grants) cover(route []unit.LinkID, got *call.Reservation) bool {
	return slices.ContainsFunc(all, func(g grant) bool {
		return g.expires == got.Expires && g.rate >= got.Rate && g.group == got.Group && sameLinks(g.route, route)
	})
}

// noteGrant adds the claim's present terms to its past ones.
func (k *claim) noteGrant() {
	if !k.grants.cover(k.route, &call.Reservation{Rate: k.rate, Group: k.group, Expires: k.expires}) {
		k.grants = append(k.grants, grant{k.charge, k.expires})
	}
}

// grantedElsewhere lists the terms on which other incarnations gave the expiry of an answer to the same holder.
// There are none unless the record has a carried expiry. A fence's end or a forfeit has torn down the records that it covers.
func (c *Checker) grantedElsewhere(o *op, r *reservation, got *call.Reservation) (found grants) {
	if r.claim == nil || !r.claim.carried {
		return nil
	}
	for _, other := range r.namesakes() {
		var terms charge
		if other.releasedBefore(o.restoredTo) {
			continue
		}
		if k := other.claim; k != nil {
			if !k.revision.SameLife(got.Revision) {
				continue
			}
			terms = k.charge
			found = append(found, k.grants...)
		}
		if slices.ContainsFunc(other.open, func(change *op) bool { return c.mayHaveGiven(change, other, got) }) {
			found = append(found, grant{terms, got.Expires})
		}
	}
	return slices.DeleteFunc(found, func(g grant) bool { return g.expires != got.Expires })
}

// releasedBefore reports whether a log that reaches a time holds the record's release. A shorter one may end at an extension.
func (r *reservation) releasedBefore(reaches unit.Time) bool {
	return r.released && !r.mayBe(call.Release, anyTurn) && r.changed != nil && *r.changed < reaches
}

// mayHaveGiven reports whether an unanswered request about a record may have given an answer's holder its expiry.
func (c *Checker) mayHaveGiven(o *op, r *reservation, got *call.Reservation) bool {
	return o.Op == call.Extend && (o.Revision == 0 || o.Revision.SameLife(got.Revision)) && (r.ended == nil || o.order < r.ended.order) &&
		o.earliest() <= got.Expires && got.Expires <= o.latest(c.world.Time())
}

// countLengthened follows an answer that shows a restored reservation with one incarnation's terms and another's expiry.
// Unless the other gave as much, no record counts that bandwidth for so long, so the first one's now does.
func (c *Checker) countLengthened(o *op, r *reservation, got *call.Reservation) {
	for _, old := range r.namesakes() {
		k := old.claim
		if k == nil || k.revision != got.Revision || k.rate != got.Rate || k.expires >= got.Expires {
			continue
		}
		if elsewhere := c.grantedElsewhere(o, old, got); len(elsewhere) > 0 && !elsewhere.cover(k.route, got) {
			k.expires = got.Expires
			k.noteGrant()
			c.world.After(k.expires.Sub(c.world.Time()), func() { c.recount(old) })
			c.recount(old)
		}
	}
}
