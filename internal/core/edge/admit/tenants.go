package admit

import (
	"cmp"
	"slices"
	"strings"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/charge"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/edge/routes"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// This file holds tenants to their classes and paths, and tenants and owners to their limits. A change of plan ends nothing that is live.
// What a tenant may no longer use runs to its expiry. What is above a lowered limit may go on being extended, but may not grow.

// denied refuses a choice that its tenant may not have, unless it only lowers or moves what the tenant has already.
func (d *Desk) denied(c *choice, was *charge.Holding, old *book.Entry) *call.Answer {
	p, id := d.Router.Plan, book.TenantOf(c.Text, &c.Entry)
	tenant, class := p.Tenant(unit.Tenant(id)), p.CountsAs(c.Route.Class)
	switch keeps := c.Group == was.Group && (c.Route == was.Route || c.SentHome); {
	case keeps && c.Rate <= old.Rate && !c.outlasts(*old):
		return nil
	case tenant == nil:
		return d.deny("the topology has no tenant %q", string(id))
	case !tenant.MayUse(class):
		return d.deny("tenant %s may not use class %q; its classes are %s", tenant.ID, class, strings.Join(tenant.Classes, ", "))
	}
	return d.deniedRoute(tenant, c.Route)
}

// deniedRoute refuses a route that is not the whole of one of a tenant's paths. With only a part,
// the tenant's traffic would cross links whose books know nothing of it.
func (d *Desk) deniedRoute(tenant *plan.Tenant, r *routes.Route) *call.Answer {
	paths := []string{r.Path}
	if r.Path == "" {
		paths = d.Router.PathsOver(r.Links)
	}
	switch {
	case slices.ContainsFunc(paths, tenant.MayBook):
		return nil
	case len(paths) == 0:
		return d.deny("the links of tenant %s must be the whole of one of this edge's paths or protections; name the path instead, in a Modify if the reservation is live", tenant.ID)
	}
	return d.deny("tenant %s may not book path %q; its paths are %.400s", tenant.ID, paths[0], strings.Join(tenant.Paths, ", "))
}

// deniedMove refuses a request that names another route than its reservation has, if its tenant may not book that.
// It is an error in the whole request, like a path that does not exist, and so no other option is tried.
func (d *Desk) deniedMove(r *call.Request, from, to *routes.Route) *call.Answer {
	if r.Tenant == unit.DefaultTenant || from != nil && (to == from || to == from.Home) {
		return nil
	}
	if tenant := d.Router.Plan.Tenant(r.Tenant); tenant != nil {
		return d.deniedRoute(tenant, to)
	}
	return nil
}

func (d *Desk) deny(format string, args ...any) *call.Answer {
	a := d.outsidePlan(format, args...)
	if a.Outcome == call.Invalid {
		a.Outcome = call.Denied
	}
	return a
}

// overLimit rejects a choice that would take its owner or its tenant above a limit on some link.
func (d *Desk) overLimit(c *choice, was *charge.Holding) *call.Answer {
	whose, limit, link := d.OverLimit(&c.Change, was)
	if whose == 0 {
		return nil
	}
	a := c.Route.Shares[link].Rejection(call.OverLimit, quota.RetryLater)
	if a.Limit = whose; c.Rate > limit {
		a.RetryAfter = retryNever
	}
	return a
}

// withSubject returns a refusal that says what was asked for, so that the API can count it and keep it for its owner.
func (d *Desk) withSubject(r *call.Request, live liveTerms, refusal *call.Answer) *call.Answer {
	d.reply = *refusal
	asked := &d.reply.Reservation
	var links []string
	*asked, links = subjectOf(d.Router.Plan, r)
	if live.rate != 0 {
		asked.Owner, asked.Class, asked.Rate = live.owner, live.on.ShownClass, cmp.Or(asked.Rate, live.rate)
		if len(links) == 0 && asked.Path == "" {
			asked.Path, asked.Links = live.on.Path, live.on.LinkNames
		}
	}
	if d.reply.Outcome == call.Rejected {
		d.reply.Advisory = d.Router.Plan.Advises(d.Router.Self, asked.Class)
		if len(links) > 0 {
			asked.Links = d.ownNames(links)
		}
	}
	return &d.reply
}

// subjectOf returns what a request asks for in its best option. The links are the request's own.
func subjectOf(p *plan.Plan, r *call.Request) (asked call.Reservation, links []string) {
	asked = call.Reservation{ID: r.ID, Tenant: r.Tenant, Owner: r.Owner, Class: cmp.Or(r.Class, p.CountsAs("")), Path: r.Path, Rate: r.Rate}
	if links = r.Links; len(r.Options) > 0 {
		best := &r.Options[0]
		if asked.Rate = cmp.Or(best.Rate, r.Rate); namesRoute(*best) {
			asked.Path, links = best.Path, best.Links
		}
	}
	return asked, links
}

// RejectUnread answers a Reserve at an edge that has yet to take up its log, and so has no desk.
func RejectUnread(p *plan.Plan, self unit.NodeID, r *call.Request) *call.Answer {
	a := &call.Answer{Outcome: call.Rejected, Reason: call.CatchingUp, RetryAfter: quota.RetrySoon, Advisory: p.Advises(self, r.Class)}
	if Malformed(r) == nil {
		a.Reservation, _ = subjectOf(p, r)
	}
	return a
}

// liveTerms is what an Extend or a Modify finds, and leaves as it is unless it says otherwise. It is zero for any other request.
type liveTerms struct {
	owner string
	on    *record.Names
	rate  unit.Kbps
}

func (d *Desk) liveTerms(r *call.Request) liveTerms {
	if r.Op != call.Extend && r.Op != call.Modify {
		return liveTerms{}
	}
	k := keyOf(r)
	entry, state := d.Find(k)
	if state != book.Live || d.Book.IsAnothers(k, r.Tenant, r.ID) {
		return liveTerms{}
	}
	_, _, owner := book.Split(d.Text(k), &entry)
	return liveTerms{string(owner), d.Router.RouteOf(&entry).Names, entry.Rate}
}

// ownNames returns a request's links in strings that outlast it.
func (d *Desk) ownNames(links []string) []string {
	names := make([]string, 0, min(len(links), call.MaxLinks))
	for _, name := range links[:cap(names)] {
		if s := d.Quota.LinkNamed(name); s != nil {
			names = append(names, s.Name)
		}
	}
	return names
}
