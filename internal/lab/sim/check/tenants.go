package check

import (
	"cmp"
	"reflect"
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// Tenants, limits and atomic batches.
const (
	Trespass   Name = "trespass"   // a tenant is shown other than its own, or holds a class or a route that it never might
	OverHeld   Name = "over-held"  // an owner or a tenant holds more of a link than any plan has let it
	Miscounted Name = "miscounted" // an edge's count of what a tenant holds is not what it lists
	HalfBatch  Name = "half-batch" // some of an atomic batch has taken effect, and not all
)

// CheckConfined fails unless a tenant's page is just its own part of an operator's, which was asked for in the same step.
func (c *Checker) CheckConfined(edge unit.NodeID, r *call.Request, whole, own *call.Page) {
	live := slices.DeleteFunc(slices.Clone(whole.Reservations), func(v call.Reservation) bool { return v.Tenant != r.Tenant })
	events := slices.DeleteFunc(slices.Clone(whole.Events), func(v call.Event) bool { return v.Reservation.Tenant != r.Tenant })
	bothEnd := whole.Next == 0 && own.Next == 0 && (r.Op == call.List || whole.CaughtUp && own.CaughtUp)
	if bothEnd && (!sameItems(live, own.Reservations) || !sameItems(events, own.Events)) {
		c.Fail(Trespass, "n%d shows %s %+v, and an operator %+v", edge, r.Tenant.Name(), own, whole)
	}
}

func sameItems[T any](a, b []T) bool {
	return slices.EqualFunc(a, b, func(x, y T) bool { return reflect.DeepEqual(x, y) })
}

// mostHeld is the most that a tenant's reservations take of any link, or only those of one owner if that is not nil.
func mostHeld(live []call.Reservation, tenant unit.Tenant, owner *string) (most unit.Kbps) {
	type stream struct{ link, name string }
	streams, sums := map[stream]unit.Kbps{}, map[string]unit.Kbps{}
	for _, r := range live {
		if r.Tenant != tenant || owner != nil && r.Owner != *owner {
			continue
		}
		for _, link := range r.Links {
			s := stream{link, cmp.Or(r.Group, r.ID)}
			sums[link] += max(0, r.Rate-streams[s])
			streams[s], most = max(streams[s], r.Rate), max(most, sums[link])
		}
	}
	return most
}

// CheckHoldings holds a listing against all the plans that its edge has had, and against the edge's view of that moment.
func (c *Checker) CheckHoldings(v *view.Edge, page *call.Page) {
	live, plans := page.Reservations, c.edge(v.Node).plans
	within := func(held, limit unit.Kbps) bool { return limit == 0 || held <= limit }
	for _, r := range live {
		byOwner, byTenant := mostHeld(live, r.Tenant, &r.Owner), mostHeld(live, r.Tenant, nil)
		ever := func(allows func(*plan.Tenant) bool) bool {
			return slices.ContainsFunc(plans, func(p *plan.Plan) bool { return p.Tenant(r.Tenant) != nil && allows(p.Tenant(r.Tenant)) })
		}
		switch {
		case (r.Owner != "" || r.Tenant != unit.DefaultTenant) && !slices.ContainsFunc(plans, func(p *plan.Plan) bool { return within(byOwner, p.OwnerLimit) }):
			c.Fail(OverHeld, "the owner of %s holds %d kbps of a link of n%d", r.ID, byOwner, v.Node)
		case r.Tenant == unit.DefaultTenant:
		case !ever(func(t *plan.Tenant) bool { return within(byTenant, t.EdgeLimit) }):
			c.Fail(OverHeld, "%s holds %d kbps of a link of n%d", r.Tenant, byTenant, v.Node)
		case !ever(func(t *plan.Tenant) bool { return t.MayUse(r.Class) }):
			c.Fail(Trespass, "n%d lists %s in class %q", v.Node, r.ID, r.Class)
		case !slices.ContainsFunc(plans, func(p *plan.Plan) bool { return allowsRoute(p, plans, c.plan.EdgeOf(v.Node), &r) }):
			c.Fail(Trespass, "n%d lists %s of %s on path %q and links %v", v.Node, r.ID, r.Tenant, r.Path, r.Links)
		}
	}
	renamed := slices.ContainsFunc(c.plan.Links, func(l plan.Link) bool { return l.Was != "" }) // A listing may then have two names for one link.
	for _, t := range v.Tenants {
		if held := mostHeld(live, t.ID, nil); t.ID != unit.DefaultTenant && len(live) == v.Live && !renamed && t.Held != held {
			c.Fail(Miscounted, "n%d counts %+v, and lists %d kbps", v.Node, t, held)
		}
	}
}

// allowsRoute reports whether a plan lets a listed tenant have a reservation's path, or else its links as the whole of a path.
// The links may have the names of any of the plans.
func allowsRoute(p *plan.Plan, plans []*plan.Plan, edge unit.NodeID, r *call.Reservation) bool {
	tenant := p.Tenant(r.Tenant)
	if tenant == nil || int(edge) >= len(p.Nodes) {
		return false
	}
	shown := func(l unit.LinkID) bool {
		return slices.ContainsFunc(plans, func(q *plan.Plan) bool { return int(l) < len(q.Links) && slices.Contains(r.Links, q.Links[l].Name) })
	}
	just := func(links []unit.LinkID) bool {
		return len(links) == len(r.Links) && !slices.ContainsFunc(links, func(l unit.LinkID) bool { return !shown(l) })
	}
	return slices.ContainsFunc(p.Nodes[edge].Paths, func(path plan.Path) bool {
		given := tenant.Paths == nil || slices.Contains(tenant.Paths, path.Name)
		return given && (path.Name == r.Path || r.Path == "" && (just(path.Links) || just(path.Protect)))
	})
}

// CheckPair takes the answers to two Gets of one step. Their ids have only ever been given the same terms, in atomic batches.
func (c *Checker) CheckPair(edge unit.NodeID, a, b *call.Answer) {
	knows := func(a *call.Answer) bool {
		return a.Outcome == call.OK || a.Outcome == call.NotFound || a.Outcome == call.MaybeLost
	}
	x, y := &a.Reservation, &b.Reservation
	if knows(a) && knows(b) && !c.edge(edge).forfeited && (x.Rate != y.Rate || x.Expires != y.Expires) {
		c.Fail(HalfBatch, "n%d has %+v and %+v", edge, *x, *y)
	}
}
