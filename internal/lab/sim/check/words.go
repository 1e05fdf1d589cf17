package check

import (
	"cmp"
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

// An operator's word changes what is in use, and never what an edge must remember. Traffic that an operator has
// stopped counts again from the answer that confirms its reservation.

// Attested notes that an operator has ended some fences of a process's edge, and has first stopped all that was
// admitted under them, except what the process has on the same terms.
func (c *Checker) Attested(m *world.Machine, fences []unit.IncarnationID) {
	p := c.process(m)
	present := p.incarnation
	p.orderedAfter = cmp.Or(p.orderedAfter, new(p.view.Written))
	ended := func(in *incarnation) bool {
		return in != nil && (slices.Contains(fences, in.name) || slices.Contains(fences, wire.BeforeRefounding) && in.began <= c.refoundedAt)
	}
	for _, in := range present.edge.incarnations {
		for _, old := range in.order {
			switch {
			case in != present && (ended(in) || ended(old.keptFrom)):
				c.handOver(old, present)
			case in == present && slices.Contains(fences, wire.BeforeRefounding) && c.refoundedSince(old.claim):
				// A refounding's fence also covers what the present incarnation had before it, and has not confirmed since.
				old.ordered = true
			}
		}
	}
}

// refoundedSince reports whether the steward of one of a claim's links has been refounded since the claim was last confirmed.
func (c *Checker) refoundedSince(k *claim) bool {
	return k != nil && slices.ContainsFunc(k.route, func(l unit.LinkID) bool {
		return k.confirmedBy < c.stewards[c.plan.Links[l].Steward].foundedAfter
	})
}

// keptTwins lists the records in which other incarnations count a reservation only because an operator kept it.
// That is the same traffic, and the log that has the reservation may also have the operator's order.
func (r *reservation) keptTwins() (twins []*reservation) {
	for _, in := range r.in.edge.incarnations {
		other := in.ids[r.id]
		if other != nil && other != r && other.ordered && r.claim != nil && other.claim != nil && other.claim.revision.SameLife(r.claim.revision) {
			twins = append(twins, other)
		}
	}
	return twins
}

// takeUp stops counting those, once an incarnation has confirmed the reservation and so counts it itself.
func (c *Checker) takeUp(r *reservation) {
	for _, twin := range r.keptTwins() {
		twin.unvouched = true
		c.recount(twin)
	}
}

// mayEndTwins stops counting them for as long as a request may have ended or changed the reservation.
func (c *Checker) mayEndTwins(o *op, r *reservation) {
	if o.Op != call.Release && !o.mayAct(call.Modify) {
		return
	}
	for _, twin := range r.keptTwins() {
		if o.Revision == 0 || o.Revision.SameLife(twin.claim.revision) {
			twin.changedBy = append(twin.changedBy, o)
			c.recount(twin)
		}
	}
}

// handOver stops counting a record. An incarnation that has the same reservation counts it instead.
func (c *Checker) handOver(old *reservation, to *incarnation) {
	if r := to.ids[old.id]; r != nil && r.unvouched && r.sameAs(old) {
		c.Counts.Kept++
		r.unvouched, r.ordered, r.keptFrom = false, true, cmp.Or(old.keptFrom, old.in)
		c.recount(r)
	}
	old.unvouched = true
	c.recount(old)
}

// sameAs reports whether a record surely has an id live on the terms with which another counts it.
func (r *reservation) sameAs(other *reservation) bool {
	a, b := r.claim, other.claim
	if a == nil || b == nil || len(r.open)+len(other.open) > 0 || r.ended != nil || b.counted.rate == 0 {
		return false
	}
	return a.rate == b.rate && a.expires == b.expires && a.group == b.group && a.path == b.path && sameLinks(a.route, b.route)
}

// Forfeited notes that an operator has stopped all the traffic of a dark edge, and has had its quota freed.
func (c *Checker) Forfeited(id unit.NodeID) {
	e := c.edge(id)
	e.forfeited, e.forfeitedAt = true, call.Ticket(len(c.ops))
	for _, in := range e.incarnations {
		for _, r := range in.order {
			r.unvouched = true
			c.recount(r)
		}
	}
}

// mayBeForfeit reports whether the edge may have dropped the reservation. It keeps those whose stewards freed nothing.
func (r *reservation) mayBeForfeit() bool { return r.claim.confirmedBy < r.in.edge.forfeitedAt }
