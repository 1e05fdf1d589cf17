package verdict

import (
	"slices"
	"time"

	"headroom/verify/audit/history"
)

// checkPermission wants permission_denied for another tenant's id and for a barred class or route, and a good token refused for nothing else.
func (j *judge) checkPermission(op *history.Op) (Name, string) {
	tenant := history.TenantOf(op.ID)
	asks := op.Call == history.Reserve || op.Call == history.Hint
	barred := asks && !j.Network.Tenant(tenant).MayUse(op.Tags.Class)
	barredPath := asks && !j.Network.Tenant(tenant).MayBook(op.Asked.Path)
	switch {
	case op.Outcome == history.Denied && op.Intrudes:
		j.Evidence[Intrusions]++
	case op.Outcome == history.Denied && barred:
		j.Evidence[BarredClasses]++
	case op.Outcome == history.Denied && barredPath:
		j.Evidence[BarredPaths]++
	case op.Outcome == history.Denied && op.LastHop:
		j.Evidence[LastHops]++
	case op.Outcome == history.Denied, op.Outcome == history.Stranger:
		return LockedOut, "had a token that allows it"
	case op.Intrudes && op.Decided():
		return Trespass, "came from another tenant"
	case op.Outcome == history.Live && history.TenantOf(op.Got.ID) != tenant:
		return Trespass, "shows another tenant's reservation"
	case barred && op.Outcome == history.Live:
		return Trespass, "was admitted in a class that its tenant may not use"
	case (barredPath || op.LastHop) && op.Outcome == history.Live:
		return Trespass, "was admitted on a route that its tenant may not book"
	}
	return "", ""
}

// checkScopes wants a tenant's listings, searches and events to show only its own.
func (j *judge) checkScopes() {
	for _, listing := range j.Listings {
		names := map[string]bool{}
		for _, item := range listing.Items {
			if !listing.Scope.Has(item.ID) {
				j.violate(Trespass, "%s listed %s for the tenant %s at %.3f", listing.Edge, item.ID, listing.Scope, listing.Sent.Seconds())
			}
			if names[history.Bare(item.ID)] {
				j.Evidence[Namesakes]++
			}
			names[history.Bare(item.ID)] = true
		}
		if listing.Scope != history.Everybody && len(listing.Items) > 0 {
			j.Evidence[TenantListings]++
		}
		if listing.Searched && !listing.Incomplete {
			j.Evidence[Searches]++
		}
	}
	for _, feed := range j.Feeds {
		if feed.Scope == history.Everybody {
			continue
		}
		j.Evidence[TenantEvents] += len(feed.Events)
		if i := slices.IndexFunc(feed.Events, func(e history.Event) bool { return !feed.Scope.Has(e.Got.ID) }); i >= 0 {
			j.violate(Trespass, "%s gave the tenant %s an event of %s: %v", feed.Edge, feed.Scope, feed.Events[i].Got.ID, feed.Events[i])
		}
	}
}

// allowance is what a limit counts: a tenant's part of one link at one edge, or that of one of its owners.
type allowance struct{ kind, link, edge, tenant, owner string }

// limit is zero where there is none.
func (a allowance) limit(n history.Network) history.Kbps {
	if a.kind == history.OwnerLimit {
		return n.OwnerLimit
	}
	return n.Tenant(a.tenant).EdgeLimit
}

// allowances gives those that an id counts towards on a link, by the name of their limit.
func allowances(op *history.Op, link, owner string) map[string]allowance {
	tenant := history.TenantOf(op.ID)
	counted := map[string]allowance{history.TenantLimit: {history.TenantLimit, link, op.Edge, tenant, ""}}
	if owner != "" || tenant != "" {
		counted[history.OwnerLimit] = allowance{history.OwnerLimit, link, op.Edge, tenant, owner}
	}
	return counted
}

// checkLimits wants nobody to hold more than a limit, or to be rejected short of it. The first topology has the highest.
func (j *judge) checkLimits() {
	live := map[allowance]level{}
	j.allotted = map[allowance]level{}
	for a, holds := range j.holdsByAllowance() {
		live[a], j.allotted[a] = sum(holds, j.whenKnown), sum(holds, whenHeld)
		if top := live[a].peak(span{0, history.Never}); top.kbps > a.limit(j.Network) {
			j.violate(OverHeld, "%+v had %d kbps live of %d at %v", a, top.kbps, a.limit(j.Network), top.at)
		}
	}
	for i := range j.Ops {
		op := &j.Ops[i]
		switch {
		case op.Reason == history.OverLimit:
			j.checkOverLimit(op)
		case len(live) > 0 && op.First && op.Outcome == history.Live && op.Got.Group == "":
			j.checkFitsLimits(op, live)
		}
	}
}

func (j *judge) holdsByAllowance() map[allowance][]hold {
	counted := map[allowance][]hold{}
	for link, holds := range j.holds {
		for _, h := range holds {
			shown := h.story[slices.IndexFunc(h.story, func(op *history.Op) bool { return op.Outcome == history.Live })]
			for _, a := range allowances(shown, link, shown.Got.Owner) {
				if a.limit(j.Network) != 0 {
					counted[a] = append(counted[a], h)
				}
			}
		}
	}
	return counted
}

// whenKnown is when a hold is live and its edge must know of it. A fence backs a tail's bandwidth, but not for any one tenant.
func (j *judge) whenKnown(h hold) span {
	for _, l := range j.losses {
		if slices.ContainsFunc(h.story, func(op *history.Op) bool { return !reads(op) && mayHaveApplied(op) && l.mayTake(op) }) {
			h.live.to = min(h.live.to, l.Began)
		}
	}
	return h.live
}

// checkFitsLimits holds a new admit to the limits of the earliest topology that its edge may still follow, or of any later one.
func (j *judge) checkFitsLimits(op *history.Op, live map[allowance]level) {
	for _, link := range j.linksOf(op) {
		for _, a := range allowances(op, link, op.Tags.Owner) {
			if live[a] == nil {
				continue
			}
			used := live[a].peak(span{op.Done, op.Done}).kbps
			if !slices.ContainsFunc(j.eras[op.Edge][j.firstDue(op):], func(e era) bool { return e.from <= op.Done && used <= a.limit(e.plan) }) {
				j.violate(OverHeld, "%+v had %d kbps live once %s was admitted: %v", a, used, op.ID, op)
			}
		}
	}
}

func (j *judge) checkOverLimit(op *history.Op) {
	a, counted := allowances(op, op.Link, op.Tags.Owner)[op.Limit]
	switch {
	case op.Call == history.Extend:
		j.violate(WrongLimit, "%s %s was refused a renewal for a limit: %v", op.Edge, op.ID, op)
	case !op.First || !j.settled(op):
	case !counted || !j.fills(op, a):
		j.violate(WrongLimit, "%s %s had room under its %s: %v", op.Edge, op.ID, op.Limit, op)
	case op.Limit == history.OwnerLimit:
		j.Evidence[FullOwners]++
	default:
		j.Evidence[FullTenants]++
	}
}

// fills reports whether a request would have passed a limit at any time in the second before it. A busy edge may
// free what has expired that late. A count that has leaked still shows, since it lowers every peak.
func (j *judge) fills(op *history.Op, a allowance) bool {
	used, limit := op.Asked.Kbps, a.limit(j.planAt(op.Sent).Network)
	if held := j.allotted[a]; held != nil {
		used += held.peak(span{op.Sent - time.Second, op.Done}).kbps
	}
	return limit != 0 && used > limit
}

// atLimit reports whether a request's owner or tenant had no room for it on a link.
func (j *judge) atLimit(op *history.Op, link string) bool {
	for _, a := range allowances(op, link, op.Tags.Owner) {
		if j.fills(op, a) {
			return true
		}
	}
	return false
}
