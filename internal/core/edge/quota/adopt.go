package quota

import (
	"cmp"
	"slices"

	"headroom/internal/core/edge/contact"
	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// A new plan is compared with the shares in slices, while the edge goes on under the old one, as it would
// if the plan had come a little later. One step then makes just the changes that were found. So nothing
// else ever sees a mixture of two plans.

// Adoption is a plan that the edge is getting ready for.
type Adoption struct {
	self   unit.NodeID
	shares map[unit.LinkID]*Share
	share  func(unit.LinkID) *Share
	pacer  *work.Pacer
	old    *plan.Plan // It is nil for the first.

	Plan     *plan.Plan
	Prepare  work.Job
	limitsOn map[unit.LinkID][]*plan.Limit
	changes  []linkChange
}

// linkChange is what a plan makes of one of the edge's links.
type linkChange struct {
	share   *Share
	planned *plan.Link
	leaving bool
	limits  []*plan.Limit // The widest comes first.
	nest    []*Share      // It has the link's share and then one for each limit, if there are any.
}

func (q *Accounts) NewAdoption(p *plan.Plan) *Adoption {
	a := &Adoption{Plan: p, self: q.self, shares: q.shares, share: q.Share, pacer: q.pacer, old: q.plan, limitsOn: map[unit.LinkID][]*plan.Limit{}}
	a.Prepare = work.InOrder(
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
func (a *Adoption) mayHold(link unit.LinkID) bool {
	return contact.MayHold(&a.Plan.Links[link], a.self) || a.shares[link] != nil
}

// compareLink notes a link if the plan changes it. The shares that it makes have no account yet, and so take no part.
func (a *Adoption) compareLink(id unit.LinkID) {
	c := linkChange{share: a.share(id), planned: &a.Plan.Links[id], limits: a.limitsOn[id]}
	a.pacer.Spend(work.Lookup * work.Cost(2+len(c.limits)))
	_, sharer := slices.BinarySearch(c.planned.Sharers, a.self)
	c.leaving = !sharer
	slices.SortFunc(c.limits, func(x, y *plan.Limit) int { return cmp.Compare(x.Class, y.Class) })
	if c.changesNothing(a.Plan) && a.old.IsOut(id) == c.planned.Out {
		return
	}
	if len(c.limits) > 0 {
		c.nest = append(make([]*Share, 0, 1+len(c.limits)), c.share)
	}
	for _, limit := range c.limits {
		if s := a.shares[limit.ID]; s == nil || s.account == nil {
			a.pacer.Spend(2 * work.Change)
			a.shares[limit.ID] = &Share{Link: limit.ID, Of: c.share}
		}
		c.nest = append(c.nest, a.shares[limit.ID])
	}
	a.changes = append(a.changes, c)
}

func (c *linkChange) changesNothing(p *plan.Plan) bool {
	s := c.share
	sameLimit := func(s *Share, l *plan.Limit) bool {
		return s.Link == l.ID && s.Capacity == l.Capacity && s.Rank == l.Class && s.class == p.Classes[l.Class].Name
	}
	return s.account != nil && s.reuses == c.planned.Reuses && s.Leaving == c.leaving && s.Name == c.planned.Name && s.Capacity == c.planned.Capacity &&
		s.sharers == len(c.planned.Sharers) && slices.EqualFunc(s.Limits(), c.limits, sameLimit)
}

// Limits returns the shares of the limits on a link.
func (s *Share) Limits() []*Share { return s.nest[min(1, len(s.nest)):] }

// SwitchTo makes a plan the present one.
func (q *Accounts) SwitchTo(a *Adoption, use *usage.Table) {
	raised, latest := q.plan != nil && a.Plan.MaxTTL > q.plan.MaxTTL, q.clock.Now().Add(a.Plan.MaxTTL)
	reranked := q.plan != nil && q.plan.Ranking() != a.Plan.Ranking()
	if q.plan = a.Plan; reranked {
		q.forgetRanks()
	}
	for i := range a.changes { // Links may swap their names, so all the old ones go first.
		if c := &a.changes[i]; c.renames() && q.linkIDs[c.share.Name] == c.share.Link {
			delete(q.linkIDs, c.share.Name)
		}
	}
	dropped := q.dropped.Len()
	for i := range a.changes {
		q.changeLink(&a.changes[i], use)
	}
	for _, account := range q.accounts {
		if q.dropped.Len() > dropped {
			account.shares = slices.DeleteFunc(account.shares, func(s *Share) bool { return s.account == nil })
		}
		if account.checkedIn { // The feature version may have risen.
			q.meet(account.Group)
		}
		if account.Group.Generation != q.plan.Stewards[account.Group.Steward].Generation {
			account.refound(contact.New(q.plan, q.self, account.Group.Steward, nil))
		}
		if raised || latest < account.outgrown {
			account.outgrown = latest
		}
		account.end.Resync(q.clock.Mono())
		account.wake, account.renewAt = 0, 0 // A renewal says which plan the edge follows.
	}
	q.followTrust()
	q.touchAll()
}

func (c *linkChange) renames() bool {
	return c.share.Leaving != c.leaving || c.share.Name != c.planned.Name
}

func (q *Accounts) changeLink(c *linkChange, use *usage.Table) {
	s := c.share
	q.pacer.Spend(work.Lookup * work.Cost(1+len(c.limits)))
	if s.reuses != c.planned.Reuses || s.Capacity == 0 { // A removed link was full, which says nothing of the one that has its number now.
		s.gauge = policy.Estimator{}
	}
	if c.renames() && !c.leaving {
		q.pacer.Spend(work.Lookup)
		q.linkIDs[c.planned.Name] = s.Link
	}
	q.resize(s, c.planned.Capacity)
	s.Leaving, s.Name, s.sharers = c.leaving, c.planned.Name, len(c.planned.Sharers)
	s.reuses, s.Down = c.planned.Reuses, c.planned.Out // MarkDown follows.
	if s.account == nil {
		q.openAccount(c.planned.Steward).add(s)
	}
	for _, old := range s.Limits() {
		if !slices.Contains(c.nest, old) {
			old.account, old.excused, old.renewals = nil, 0, nil
			q.dropped.Push(old)
		}
	}
	s.nest, s.band, s.cushion, s.cushionWanted = c.nest, 0, 0, 0
	for i, limit := range s.Limits() {
		if limit.account == nil {
			s.account.add(limit)
			limit.inherits = s.Spendable() && !s.Overdrawn()
		}
		planned := c.limits[i]
		limit.Name, limit.Leaving, limit.band, limit.cushion, limit.cushionWanted = s.Name, s.Leaving, 0, 0, 0
		q.resize(limit, planned.Capacity)
		limit.Rank, limit.class = planned.Class, q.plan.Classes[planned.Class].Name
		limit.used, limit.excused = use.Use(use.Link(s.Link), limit.Rank), 0
	}
	s.sizeBands()
}

func (a *account) add(s *Share) { s.account, a.shares = a, append(a.shares, s) }

// ForgetDropped does a slice of forgetting the limits that the plan no longer has.
func (q *Accounts) ForgetDropped() {
	for turn := q.pacer.Turn(); q.dropped.Len() > 0 && turn.Lasts(); {
		q.pacer.Spend(work.Lookup)
		if s := q.dropped.Pop(); q.shares[s.Link] == s {
			delete(q.shares, s.Link)
		}
	}
}

// MarkDown marks the shares of the links that are down.
func (q *Accounts) MarkDown(states []wire.LinkState) {
	for _, state := range states {
		if s := q.shares[state.Link]; s != nil {
			s.Down = state.DownIn(q.plan) || q.plan.IsOut(state.Link)
		}
	}
}
