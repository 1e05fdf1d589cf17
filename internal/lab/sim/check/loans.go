package check

import (
	"math"
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// This file follows the links that have several stewards. An edge's charges at all of them count together, and so does its quota.

// resources lists all of a ledger's links and limits, the borrowed ones too.
func resources(v *view.Steward) []view.Link { return slices.Concat(v.Links, v.Limits, v.Borrowed) }

// linkOf returns the record of a link, or of a limit's link. It is nil for a limit that the newest plan lacks.
func (c *Checker) linkOf(id unit.LinkID) *link {
	if !plan.IsLimit(id) {
		return c.links[id]
	}
	if limit := c.plan.Limit(id); limit != nil {
		return c.links[limit.Link]
	}
	return nil
}

// part is what one steward's latest ledger has of a link: the link itself, and then its limits.
type part struct {
	steward   unit.StewardID
	plan      plan.Version
	edges     []view.Standing
	resources []view.Link
}

// find returns the part's books of a link or limit. A limit that it has yet to make will be a copy of the link.
func (p *part) find(id unit.LinkID) *view.Link {
	return &p.resources[max(slices.IndexFunc(p.resources, func(r view.Link) bool { return r.Link == id }), 0)]
}

// book takes the charges on a steward's links and limits from its latest ledger.
func (c *Checker) book(v *view.Steward) {
	var moved []*link
	for _, r := range resources(v) {
		l := c.linkOf(r.Link)
		switch {
		case !plan.IsLimit(r.Link):
			l.parts = append(slices.DeleteFunc(l.parts, func(p part) bool { return p.steward == v.Steward }), part{v.Steward, v.Plan, v.Edges, []view.Link{r}})
			moved = append(moved, l)
			continue
		case l != nil:
			own := &l.parts[len(l.parts)-1]
			own.resources = append(own.resources, r)
		}
		c.committed[r.Link] = true
	}
	for _, l := range moved {
		l.joinParts()
		c.checkLoans(l)
	}
}

func (l *link) joinParts() {
	l.books, l.changed = l.books[:0], true
	for _, p := range l.parts {
		for _, r := range p.resources {
			if slices.ContainsFunc(l.books, func(b books) bool { return b.id == r.Link }) {
				continue
			}
			joint := books{id: r.Link, fresh: true}
			for _, each := range l.parts {
				its := each.find(r.Link)
				joint.charges, joint.ledgers = append(joint.charges, its.Holders...), append(joint.ledgers, page{each.steward, its, each.edges})
			}
			l.books = append(l.books, joint)
		}
	}
}

// checkLoans fails unless the root is charged for all that its deputies may grant. That is not known while either is frozen, or has another plan.
func (c *Checker) checkLoans(l *link) {
	at := slices.IndexFunc(l.parts, func(p part) bool { return p.steward == c.plan.Links[l.id].Steward })
	forked := func(p part) bool { return c.stewards[p.steward].forked() }
	if len(l.parts) == 1 || at < 0 || slices.ContainsFunc(l.parts, forked) {
		return
	}
	root := l.parts[at]
	for _, whole := range root.resources {
		var borrowed unit.Kbps
		for _, p := range l.parts {
			if r := p.find(whole.Link); p.steward != root.steward && p.plan == root.plan && r.Link == whole.Link && r.Unknown == 0 {
				borrowed += r.Quota + r.Fenced + r.Pool
			}
		}
		if whole.Unknown == 0 && borrowed > whole.Lent {
			c.Fail(OverGranted, "the deputies have %d kbps of resource %d, and its root has lent %d", borrowed, whole.Link, whole.Lent)
		}
	}
}

// forked reports whether the steward's only member has been cloned. Its latest ledger may then be one that other stewards never hear.
func (s *steward) forked() bool {
	for m, b := range s.branches {
		if m.Replaced() && len(b.digests) > 0 {
			return true
		}
	}
	return false
}

// pooled returns an edge's accounts, or if several have a need's link, one with the quota of all those that last long enough.
func pooled(n *need, accounts []view.Account) []view.Account {
	joint, count := view.Account{CheckedIn: true, Horizon: n.expires}, 0
	has := func(a view.Account) bool { return shareOf(&a, n.link) != nil }
	for _, a := range accounts {
		if has(a) {
			count++
		}
	}
	if count < 2 {
		return accounts
	}
	for _, a := range accounts {
		if has(a) && a.CheckedIn && a.Horizon >= n.expires {
			joint.Links, joint.Limits = addShares(joint.Links, a.Links), addShares(joint.Limits, a.Limits)
		}
	}
	return []view.Account{joint}
}

// jointHand is what a process could admit on a link that is in several of its accounts.
func (p *process) jointHand(link unit.LinkID) hand {
	joint := view.Account{Horizon: math.MaxInt64}
	for _, a := range p.view.Accounts {
		if share := shareOf(&a, link); share != nil && a.CheckedIn {
			joint.Links, joint.Limits = addShares(joint.Links, a.Links), addShares(joint.Limits, a.Limits)
			joint.Horizon = min(joint.Horizon, a.Horizon)
		}
	}
	share := *shareOf(&joint, link)
	return hand{p, p.view.Accounts, p.slackByClass(&joint, share), joint.Horizon}
}

func shareOf(a *view.Account, link unit.LinkID) *view.Share {
	if i := slices.IndexFunc(a.Links, func(s view.Share) bool { return s.Link == link }); i >= 0 {
		return &a.Links[i]
	}
	return nil
}

func addShares(sums, more []view.Share) []view.Share {
	for _, s := range more {
		if i := slices.IndexFunc(sums, func(sum view.Share) bool { return sum.Link == s.Link }); i >= 0 {
			sums[i].Quota, sums[i].Used = sums[i].Quota+s.Quota, sums[i].Used+s.Used
		} else {
			sums = append(sums, s)
		}
	}
	return sums
}

// Pool is what a link's stewards may grant together, by their latest ledgers.
func (c *Checker) Pool(id unit.LinkID) (pool unit.Kbps) {
	for _, p := range c.links[id].parts {
		pool += p.find(id).Pool
	}
	return pool
}
