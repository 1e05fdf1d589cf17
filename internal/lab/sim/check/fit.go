package check

import (
	"fmt"
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// After a break an account may be overdrawn, and the fence would hide that from the invariant in cover.go.
// So an answer that confirms a reservation is also held to the quota alone: all that its incarnation has
// live and has ever confirmed must fit on each of the reservation's links and class limits, within the horizon.
// Before feature version 8, only the process that broke knows all that has been confirmed. In a later one the rest must then fit too,
// unless the answer is about a reservation that the incarnation may have taken quota for before. So it is too after an order to end a fence.

// need is what an answer says that a process's quota on one link covers.
type need struct {
	in      *incarnation
	id      string
	link    unit.LinkID
	own     load // the reservation's
	use     load
	expires unit.Time
}

// checkConfirmed tries each quota that the process has had when it may have decided the request. Failing that, the present step must end with enough.
func (c *Checker) checkConfirmed(o *op, r *reservation) {
	if !r.in.broke {
		return
	}
	c.Counts.Fits++
	c.takeUp(r)
	for _, l := range c.sure(r).route {
		n := need{in: r.in, id: r.id, link: l, own: c.loadOf(&r.claim.charge), use: r.in.mayUse[l], expires: r.claim.expires}
		suffice := func(accounts []view.Account) bool { return c.shortOf(&n, accounts) == "" }
		met := func() bool { return slices.ContainsFunc(o.accounts, suffice) || suffice(o.process.view.Accounts) }
		if met() {
			continue
		}
		n.use, r.in.mayUse[l] = c.use(r.in, l, o.order, r.in.marks || o.process.broke() || r.mayBeCoveredBefore(o))
		if !met() {
			o.process.needs = append(o.process.needs, n)
		}
	}
	r.confirmed = true
}

// mayBeCoveredBefore reports whether the incarnation has confirmed the reservation before, has moved it by itself, or may have admitted or renewed it.
func (r *reservation) mayBeCoveredBefore(o *op) bool {
	moved := !admits(o) && !sameLinks(r.restored.route, r.claim.route)
	return r.confirmed || moved || slices.ContainsFunc(r.changes, func(earlier *op) bool {
		return earlier.in == r.in && earlier.order < o.order && admits(earlier) && !earlier.void
	})
}

// mayTake adds a charge to an incarnation's bound on its use, which spares most answers a walk through its whole record.
func (c *Checker) mayTake(in *incarnation, ch *charge) {
	for _, l := range ch.route {
		sum := in.mayUse[l]
		sum.add(c.loadOf(ch), 1)
		in.mayUse[l] = sum
	}
}

func (c *Checker) checkNeeds(p *process) {
	for i := range p.needs {
		if lack := c.shortOf(&p.needs[i], p.view.Accounts); lack != "" {
			c.Fail(Overdrawn, "%v confirms %s, but on %s %s", p.machine, p.needs[i].id, c.plan.Links[p.needs[i].link].Name, lack)
		}
	}
	p.needs = nil
}

// use is the least that an incarnation had live on a link when it decided a request, and the most that its claims so far can come to.
func (c *Checker) use(in *incarnation, link unit.LinkID, by turn, onlyConfirmed bool) (sum, most load) {
	groups := map[string]load{}
	for _, r := range in.order {
		if r.claim == nil || r.released || c.world.Time() >= r.claim.expires || !slices.Contains(r.claim.route, link) {
			continue
		}
		most.add(c.loadOf(&r.claim.charge), 1)
		switch sure := c.sure(r); {
		case onlyConfirmed && (r.unvouched || r.keptFrom != nil): // If it is in use, cover.go counts it.
		case r.claim.latest > by, r.mayBeForfeit(), !slices.Contains(sure.route, link):
		case sure.group == "":
			sum.add(c.loadOf(&sure), 1)
		default:
			groups[sure.group] = groups[sure.group].atLeast(c.loadOf(&sure))
		}
	}
	for _, stream := range groups {
		sum.add(stream, 1)
	}
	return sum, most
}

// shortOf says how some accounts fail to meet a need, or is empty.
func (c *Checker) shortOf(n *need, accounts []view.Account) string {
	for i := range accounts {
		a := &accounts[i]
		at := slices.IndexFunc(a.Links, func(s view.Share) bool { return s.Link == n.link })
		switch {
		case at < 0:
			continue
		case !a.CheckedIn && !a.Leased:
			return "it has not checked in"
		case n.expires > a.Horizon:
			return fmt.Sprintf("that expires %v after the horizon", n.expires.Sub(a.Horizon))
		case n.use[0] > a.Links[at].Quota:
			return fmt.Sprintf("it has %d kbps live, and a quota of %d", n.use[0], a.Links[at].Quota)
		}
		for _, share := range a.Limits {
			limit := c.plan.Limit(share.Link)
			if limit != nil && limit.Link == n.link && n.own[limit.Class] > 0 && n.use[limit.Class] > share.Quota && !c.startsWith(limit, n) {
				return fmt.Sprintf("it has %d kbps live under the limit of %s, and a quota of %d", n.use[limit.Class], c.plan.Classes[limit.Class].Name, share.Quota)
			}
		}
		return ""
	}
	return "it has no quota"
}

// startsWith reports whether a need is met by a limit's quota that the edge may not have been told of. A new limit starts as a copy of its link's charges.
func (c *Checker) startsWith(limit *plan.Limit, n *need) bool {
	all := c.links[limit.Link].books
	at := slices.IndexFunc(all, func(b books) bool { return b.id == limit.ID })
	if at < 0 {
		return !c.committed[limit.ID]
	}
	return slices.ContainsFunc(all[at].holders, func(h view.Holder) bool {
		own := !h.Fence || h.Unowned || h.Incarnation == n.in.name
		return h.Node == n.in.edge.id && own && amountOf(&h) >= n.use[limit.Class]
	})
}

func admits(o *op) bool { return o.mayAct(call.Reserve) || o.Op == call.Extend || o.Op == call.Modify }
