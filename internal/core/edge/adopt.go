package edge

import (
	"cmp"
	"slices"

	"headroom/internal/core/edge/contact"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// A new plan is compared with the shares in slices, while the edge goes on under the old one, as it would
// if the plan had come a little later. One step then makes just the changes that were found. So nothing
// else ever sees a mixture of two plans.

// adoption is a plan that the edge is getting ready for.
type adoption struct {
	self   unit.NodeID
	shares map[unit.LinkID]*share
	share  func(unit.LinkID) *share
	pacer  *work.Pacer

	plan     *plan.Plan
	prepare  work.Job
	limitsOn map[unit.LinkID][]*plan.Limit
	changes  []linkChange
}

// linkChange is what a plan makes of one of the edge's links.
type linkChange struct {
	share   *share
	planned *plan.Link
	leaving bool
	limits  []*plan.Limit // The widest comes first.
	nest    []*share      // It has the link's share and then one for each limit, if there are any.
}

func (q *quota) newAdoption(p *plan.Plan) *adoption {
	a := &adoption{plan: p, self: q.self, shares: q.shares, share: q.share, pacer: q.pacer, limitsOn: map[unit.LinkID][]*plan.Limit{}}
	a.prepare = work.InOrder(
		work.Count(len(p.Limits), func(i int) {
			a.pacer.Spend(work.Lookup)
			if limit := &p.Limits[i]; a.mayHold(limit.Link) {
				a.limitsOn[limit.Link] = append(a.limitsOn[limit.Link], limit)
			}
		}),
		work.Count(len(p.Links), func(i int) {
			a.pacer.Spend(2 * work.Glance)
			if a.mayHold(unit.LinkID(i)) {
				a.compareLink(unit.LinkID(i))
			}
		}),
	)
	return a
}

// mayHold reports whether the edge needs an account for a link.
func (a *adoption) mayHold(link unit.LinkID) bool {
	return contact.MayHold(&a.plan.Links[link], a.self) || a.shares[link] != nil
}

// compareLink notes a link if the plan changes it. The shares that it makes have no account yet, and so take no part.
func (a *adoption) compareLink(id unit.LinkID) {
	c := linkChange{share: a.share(id), planned: &a.plan.Links[id], limits: a.limitsOn[id]}
	a.pacer.Spend(work.Lookup * work.Cost(2+len(c.limits)))
	_, sharer := slices.BinarySearch(c.planned.Sharers, a.self)
	c.leaving = !sharer
	slices.SortFunc(c.limits, func(x, y *plan.Limit) int { return cmp.Compare(x.Class, y.Class) })
	if c.changesNothing(a.plan) {
		return
	}
	if len(c.limits) > 0 {
		c.nest = append(make([]*share, 0, 1+len(c.limits)), c.share)
	}
	for _, limit := range c.limits {
		if s := a.shares[limit.ID]; s == nil || s.account == nil {
			a.pacer.Spend(2 * work.Change)
			a.shares[limit.ID] = &share{link: limit.ID, of: c.share}
		}
		c.nest = append(c.nest, a.shares[limit.ID])
	}
	a.changes = append(a.changes, c)
}

func (c *linkChange) changesNothing(p *plan.Plan) bool {
	s := c.share
	sameLimit := func(s *share, l *plan.Limit) bool {
		return s.link == l.ID && s.capacity == l.Capacity && s.rank == l.Class && s.class == p.Classes[l.Class].Name
	}
	return s.account != nil && s.reuses == c.planned.Reuses && s.leaving == c.leaving && s.name == c.planned.Name && s.capacity == c.planned.Capacity &&
		s.sharers == len(c.planned.Sharers) && slices.EqualFunc(s.limits(), c.limits, sameLimit)
}

// limits returns the shares of the limits on a link.
func (s *share) limits() []*share { return s.nest[min(1, len(s.nest)):] }

// switchTo makes a plan the present one.
func (q *quota) switchTo(a *adoption, use *usage.Table) {
	q.plan = a.plan
	for i := range a.changes { // Links may swap their names, so all the old ones go first.
		if c := &a.changes[i]; c.renames() && q.linkIDs[c.share.name] == c.share.link {
			delete(q.linkIDs, c.share.name)
		}
	}
	dropped := q.dropped.Len()
	for i := range a.changes {
		q.changeLink(&a.changes[i], use)
	}
	for _, account := range q.accounts {
		if q.dropped.Len() > dropped {
			account.shares = slices.DeleteFunc(account.shares, func(s *share) bool { return s.account == nil })
		}
		if account.Group.Generation != q.plan.Stewards[account.Group.Steward].Generation {
			account.refound(contact.New(q.plan, q.self, account.Group.Steward, nil))
		}
		account.end.Resync(q.clock.Mono())
		account.wake, account.renewAt = 0, 0 // A renewal says which plan the edge follows.
	}
	q.touchAll()
}

func (c *linkChange) renames() bool {
	return c.share.leaving != c.leaving || c.share.name != c.planned.Name
}

func (q *quota) changeLink(c *linkChange, use *usage.Table) {
	s := c.share
	q.pacer.Spend(work.Lookup * work.Cost(1+len(c.limits)))
	if c.renames() && !c.leaving {
		q.pacer.Spend(work.Lookup)
		q.linkIDs[c.planned.Name] = s.link
	}
	s.leaving, s.name, s.capacity, s.sharers = c.leaving, c.planned.Name, c.planned.Capacity, len(c.planned.Sharers)
	s.reuses = c.planned.Reuses
	if s.account == nil {
		q.openAccount(c.planned.Steward).add(s)
	}
	for _, old := range s.limits() {
		if !slices.Contains(c.nest, old) {
			old.account = nil
			q.dropped.Push(old)
		}
	}
	s.nest, s.band, s.standby, s.standbyWanted = c.nest, 0, 0, 0
	for i, limit := range s.limits() {
		if limit.account == nil {
			s.account.add(limit)
			limit.inherits = s.checkedIn() && !s.overdrawn()
		}
		planned := c.limits[i]
		limit.name, limit.leaving, limit.band, limit.standby, limit.standbyWanted = s.name, s.leaving, 0, 0, 0
		limit.capacity, limit.rank, limit.class = planned.Capacity, planned.Class, q.plan.Classes[planned.Class].Name
		limit.used = use.Use(use.Link(s.link), limit.rank)
	}
	s.sizeBands()
}

func (a *account) add(s *share) { s.account, a.shares = a, append(a.shares, s) }

// forgetDropped does a slice of forgetting the limits that the plan no longer has.
func (q *quota) forgetDropped() {
	for turn := q.pacer.Turn(); q.dropped.Len() > 0 && turn.Lasts(); {
		q.pacer.Spend(work.Lookup)
		if s := q.dropped.Pop(); q.shares[s.link] == s {
			delete(q.shares, s.link)
		}
	}
}

// markDown marks the shares of the links that are down.
func (q *quota) markDown(states []wire.LinkState) {
	for _, state := range states {
		if s := q.shares[state.Link]; s != nil {
			s.down = state.DownIn(q.plan)
		}
	}
}
