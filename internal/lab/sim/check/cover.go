package check

import (
	"fmt"
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/world"
)

// This file holds the one invariant that promises 1 and 4 rest on. It is checked after every step,
// for each link and each class's limit on one:
//
//  1. Whatever an edge has live or could admit is covered by the committed ledger's charges for that
//     edge, and expires by their deadlines. That counts every process that could still answer: a replaced
//     machine's, a clone's, and the one that a stopped machine would start without asking anybody.
//  2. Nobody gains the right to spend unless all of that then fits.
//
// It is inductive, so a step that breaks it is the cause, whether or not a link is ever overbooked for it.

// deadlineError is how far two leaders may differ on one deadline. A ledger waits longer than this beyond each.
const deadlineError = 2 * Allowance

// stake is one edge's part of a link.
type stake struct {
	live    load                // by the checker's record
	claims  map[*claim]struct{} // those outside groups
	groups  map[string]stream
	hands   []hand
	reach   unit.Time // nothing that it has ever had, live or in hand, lasts longer
	changed bool
	wasHeld unit.Kbps // by the ledger, before the step being checked
}

// hand is what one process could still admit, by its own count.
type hand struct {
	process *process
	slack   load
	horizon unit.Time // whatever the slack can buy has expired by then

	soon      unit.Time // If it is not zero, only the long slack can buy anything that outlasts it.
	longSlack load
}

// books is one resource as the latest committed ledger has it.
type books struct {
	id      unit.LinkID
	charges []view.Holder
	holders []view.Holder // These are not split by deadline.
	fresh   bool          // the ledger has moved in the step being checked
}

// unknown is the amount of a charge that covers anything.
const unknown = unit.Kbps(1) << 50

func amountOf(h *view.Holder) unit.Kbps {
	if h.Unowned {
		return unknown
	}
	return h.Quota
}

// held is the sum of an edge's charges that outlast a time.
func (b *books) held(node unit.NodeID, after unit.Time) (sum unit.Kbps) {
	for i := range b.charges {
		if h := &b.charges[i]; h.Node == node && h.Horizon.Add(deadlineError) > after {
			sum += amountOf(h)
		}
	}
	return sum
}

// book takes the charges on a steward's links and limits from its latest ledger.
func (c *Checker) book(v *view.Steward) {
	for i := range v.Links {
		l := c.links[v.Links[i].Link]
		l.books, l.changed = append(l.books[:0], booksOf(&v.Links[i])), true
	}
	for i := range v.Limits {
		c.committed[v.Limits[i].Link] = true
		if limit := c.plan.Limit(v.Limits[i].Link); limit != nil {
			l := c.links[limit.Link]
			l.books = append(l.books, booksOf(&v.Limits[i]))
		}
	}
}

func booksOf(resource *view.Link) books {
	b := books{id: resource.Link, holders: resource.Holders, charges: resource.Holders, fresh: true}
	for i, h := range resource.Holders { // What a short deadline will free is a charge of its own.
		if h.Brief > 0 {
			brief := h
			brief.Quota, brief.Horizon = h.Brief, h.Soon
			b.charges = append(slices.Clone(b.charges), brief)
			b.charges[i].Quota -= h.Brief
		}
	}
	return b
}

// Dormant notes the process that a machine would run if it were started now. That could spend what the
// boot mark holds, so it counts until the machine starts or loses power.
func (c *Checker) Dormant(m *world.Machine, n Node) {
	c.Forget(m)
	if n.Plan().Rank().After(c.plan.Rank()) {
		return // Its disk has a plan that no process has adopted yet, and that may free it from a limit.
	}
	p := &process{edge: c.edge(m.ID), machine: m, node: n, view: n.Edge()}
	c.dormant[m] = p
	c.readSlack(p)
	c.checkLinks()
}

// Forget undoes Dormant.
func (c *Checker) Forget(m *world.Machine) {
	if p := c.dormant[m]; p != nil {
		delete(c.dormant, m)
		c.dropHands(p)
	}
}

func (c *Checker) dropHands(p *process) {
	for _, l := range c.links {
		s := l.stake(p.edge.id)
		s.hands = slices.DeleteFunc(s.hands, func(h hand) bool { return h.process == p })
	}
}

// readSlack takes from a process's view what it could admit now.
func (c *Checker) readSlack(p *process) {
	c.dropHands(p)
	if p.closed() || p.superseded() || p.overtaken() {
		return
	}
	for i := range p.view.Accounts {
		account := &p.view.Accounts[i]
		if !account.CheckedIn && !account.Leased {
			continue
		}
		for _, share := range account.Links {
			l := c.links[share.Link]
			s := l.stake(p.edge.id)
			s.hands = append(s.hands, hand{p, p.slackByClass(account, share, anySlack), account.Horizon, account.Soon, p.slackByClass(account, share, longSlack)})
			s.reach, s.changed, l.changed = max(s.reach, account.Horizon), true, true
		}
		for _, share := range account.Limits {
			if share.Quota > 0 && !c.committed[share.Link] {
				c.Fail(UnbackedQuota, "%v has %d kbps of a class's limit that no ledger has committed", p.machine, share.Quota)
			}
		}
	}
}

func anySlack(s view.Share) unit.Kbps { return max(s.Quota-s.Used+s.Excused, 0) }

// longSlack may be more than the slack, since a short reservation can be renewed into a long one.
func longSlack(s view.Share) unit.Kbps { return s.LongSlack }

// slackByClass is what a process could admit on a link, given its shares of the link's class limits.
func (p *process) slackByClass(account *view.Account, share view.Share, slackOf func(view.Share) unit.Kbps) (slack load) {
	for class := range slack {
		slack[class] = slackOf(share)
	}
	if p.readPlan().Links[share.Link].Capacity == 0 {
		return load{slack[0]} // A removed link has no limits, and admits no class.
	}
	for _, part := range account.Limits {
		if limit := p.readPlan().Limit(part.Link); limit != nil && limit.Link == share.Link {
			for class := limit.Class; class < len(slack); class++ {
				slack[class] = min(slack[class], slackOf(part))
			}
		}
	}
	return slack
}

// inHand is the slack that could buy something which outlasts a time.
func (s *stake) inHand(after unit.Time) (slack load) {
	for i := range s.hands {
		switch h := &s.hands[i]; {
		case h.horizon <= after:
		case h.soon != 0 && h.soon <= after:
			slack.add(h.longSlack, 1)
		default:
			slack.add(h.slack, 1)
		}
	}
	return slack
}

// liveAfter is the bandwidth of a class and the later ones that outlasts a time.
func (s *stake) liveAfter(after unit.Time, class int) unit.Kbps {
	return s.liveOf(class, func(k *claim) bool { return k.expires > after })
}

// liveOf is the bandwidth that some claims take of a class and the later ones.
func (s *stake) liveOf(class int, counts func(*claim) bool) (live unit.Kbps) {
	for k := range s.claims {
		if counts(k) {
			live += k.load[class]
		}
	}
	for _, group := range s.groups {
		var most unit.Kbps
		for _, k := range group.members {
			if counts(k) {
				most = max(most, k.load[class])
			}
		}
		live += most
	}
	return live
}

func (c *Checker) checkLinks() {
	c.checkChanged()
	c.ruleOutRoutes()
}

func (c *Checker) checkChanged() {
	for _, l := range c.links {
		if l.changed {
			c.checkFit(l)
			c.checkCover(l)
			l.changed = false
		}
	}
}

// checkFit is the invariant's second part.
func (c *Checker) checkFit(l *link) {
	now, width, name := c.world.Time(), l.width(), c.plan.Links[l.id].Name
	var live, need load
	for i := range l.stakes {
		live.add(l.stakes[i].live, 1)
		need.add(l.stakes[i].inHand(now), 1)
	}
	need.add(live, 1)
	if live[0] > width {
		c.Fail(Overbooked, "%s has %d kbps live, over its %d", name, live[0], width)
	}
	for class, named := range c.plan.Classes {
		if c.overLimit(l, class, live[class]) {
			c.Fail(OverLimit, "%s has %d kbps live of %s and later classes, over their %d", name, live[class], named.Name, l.ceiling[class])
		}
	}
	if need[0] > width {
		c.Fail(OverGranted, "%s has %d kbps live or in edges' hands, over its %d", name, need[0], width)
	}
	for class, named := range c.plan.Classes {
		if c.overLimit(l, class, need[class]) {
			c.Fail(OverLimit, "%s has %d kbps live or in edges' hands for %s and later classes, over their %d", name, need[class], named.Name, l.ceiling[class])
		}
	}
}

// overLimit reports whether so much of a class and the later ones is too much for a link. A removed link has no limits, so an edge
// confirms what a break has restored by the link's quota alone. It admits nothing there, so all else is still held to the last limits.
func (c *Checker) overLimit(l *link, class int, taken unit.Kbps) bool {
	if taken <= l.ceiling[class] || l.capacity(c.plan) > 0 {
		return taken > l.ceiling[class]
	}
	restored := map[*claim]bool{}
	for _, e := range c.edges {
		for _, in := range e.incarnations {
			for _, r := range in.order {
				restored[r.claim] = r.claim != nil && !r.touched && r.claim.rate <= r.restored.rate && slices.Contains(r.restored.route, l.id)
			}
		}
	}
	for i := range l.stakes {
		s := &l.stakes[i]
		taken -= s.live[class] - s.liveOf(class, func(k *claim) bool { return !restored[k] })
	}
	return taken > l.ceiling[class]
}

// checkCover is the invariant's first part.
func (c *Checker) checkCover(l *link) {
	if len(l.books) == 0 {
		l.books = []books{{id: l.id}}
	}
	moved := l.books[0].fresh
	for i := range l.books {
		b, class := &l.books[i], 0
		if plan.IsLimit(b.id) {
			limit := c.plan.Limit(b.id)
			if limit == nil {
				continue // An edge with the newest plan is no longer bound by it.
			}
			class = limit.Class
		}
		for id := range l.stakes {
			if b.fresh || l.stakes[id].changed {
				c.checkStake(l, b, unit.NodeID(id), class)
			}
		}
		b.fresh = false
	}
	for id := range l.stakes {
		if s := &l.stakes[id]; moved || s.changed {
			s.changed, s.wasHeld = false, l.books[0].held(unit.NodeID(id), 0)
		}
	}
}

// checkStake compares what an edge needs with its charges: now, and as each of them ends.
func (c *Checker) checkStake(l *link, b *books, node unit.NodeID, class int) {
	s, now := &l.stakes[node], c.world.Time()
	if live, slack, held := s.live[class], s.inHand(now)[class], b.held(node, 0); live+slack > held {
		c.uncovered(l, b, node, "%d kbps live and %d in hand, but the ledger holds %d for it", live, slack, held)
	}
	for i := range b.charges {
		ends := b.charges[i].Horizon.Add(deadlineError)
		if b.charges[i].Node != node || ends >= s.reach {
			continue
		}
		if live, slack, held := s.liveAfter(ends, class), s.inHand(max(now, ends))[class], b.held(node, ends); live+slack > held {
			c.Fail(Outlasts, "n%d has %d kbps live and %d in hand on %s that may last for over %v, but the ledger holds only %d for it that long",
				node, live, slack, c.resourceName(l, b), ends.Sub(now), held)
		}
	}
}

func (c *Checker) uncovered(l *link, b *books, node unit.NodeID, format string, args ...any) {
	name := UnbackedQuota
	if s := &l.stakes[node]; b.fresh && !plan.IsLimit(b.id) && b.held(node, 0) < s.wasHeld {
		name = EarlyReclaim
	}
	c.Fail(name, "on %s, n%d has %s", c.resourceName(l, b), node, fmt.Sprintf(format, args...))
}

func (c *Checker) resourceName(l *link, b *books) string {
	name := c.plan.Links[l.id].Name
	if limit := c.plan.Limit(b.id); limit != nil {
		return "the limit of " + c.plan.Classes[limit.Class].Name + " on " + name
	}
	return name
}
