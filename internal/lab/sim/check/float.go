package check

import (
	"slices"

	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// An edge may hear of a grant before it is committed. The committed ledger must then bound what edges have beyond their charges:
// its pool does for those that are afloat, and what it withholds does for those that are unreported since an election.

// page is what one ledger says of a resource.
type page struct {
	steward  unit.StewardID
	resource *view.Link
	edges    []view.Standing
}

// caps says how much of a resource may float, in all and to one edge.
func (p page) caps() *ledger.Link {
	return &ledger.Link{Capacity: p.resource.Capacity, Deputies: p.resource.Deputies}
}

func (p page) standing(node unit.NodeID) view.Standing {
	if i := slices.IndexFunc(p.edges, func(s view.Standing) bool { return s.Node == node }); i >= 0 {
		return p.edges[i]
	}
	return view.Standing{}
}

// floatOf is the most that an edge may have beyond its charges, of what outlasts a time.
func (p page) floatOf(node unit.NodeID, after unit.Time) (most unit.Kbps) {
	outlasts := func(horizon unit.Time) bool { return horizon != 0 && horizon.Add(deadlineError) > after }
	s := p.standing(node)
	if s.Afloat && outlasts(s.Horizon) {
		most += min(p.caps().EdgeFloat(), p.resource.Pool)
	}
	if s.Unreported && outlasts(s.Horizon) || outlasts(s.UnreportedFence) {
		most += p.resource.Withheld
	}
	return most
}

func (b *books) floatOf(node unit.NodeID, after unit.Time) (most unit.Kbps) {
	for _, p := range b.ledgers {
		most += p.floatOf(node, after)
	}
	return most
}

// floatHeard is floatOf, less what an edge that can admit shows it has not been granted. So a float hides no reservation
// that the edge has forgotten. The link's own books show that for its limits too.
func (b *books) floatHeard(s *stake, node unit.NodeID, now unit.Time) (most unit.Kbps) {
	if plan.IsLimit(b.id) || s.inHand(now)[0] == 0 {
		return b.floatOf(node, 0)
	}
	for _, p := range b.ledgers {
		most += min(p.floatOf(node, 0), p.heardBeyond(s, node))
	}
	return max(most, 0)
}

// heardBeyond is how much more an edge has from a steward than is committed, which a return on its way makes negative.
// It cannot tell before a check-in, nor what was floated to an earlier incarnation.
func (p page) heardBeyond(s *stake, node unit.NodeID) unit.Kbps {
	beyond, checkedIn := s.quotaFrom(p.steward, p.resource.Link)
	if !checkedIn {
		return unknown
	}
	for _, h := range p.resource.Holders {
		if h.Node == node && !h.Fence {
			beyond -= h.Quota
		}
	}
	if p.standing(node).UnreportedFence != 0 {
		beyond += p.resource.Withheld
	}
	return beyond
}

// quotaFrom is the most that any of an edge's processes has of a link in its account with a steward.
func (s *stake) quotaFrom(steward unit.StewardID, link unit.LinkID) (most unit.Kbps, checkedIn bool) {
	for _, h := range s.hands {
		for _, a := range h.accounts {
			if share := shareOf(&a, link); share != nil && a.Steward == steward && a.CheckedIn {
				most, checkedIn = max(most, share.Quota), true
			}
		}
	}
	return most, checkedIn
}

// checkFloat adds up what the edges have beyond their charges.
// That of an edge which is afloat at only some of a link's stewards, or beside an unreported fence, may be of either kind.
func (c *Checker) checkFloat(l *link, b *books, class int) {
	var afloat, lost, either, room, withheld unit.Kbps
	for node := range unit.NodeID(len(l.stakes)) {
		s := &l.stakes[node]
		beyond := s.live[class] + s.inHand(c.world.Time())[class] - b.held(node, 0)
		switch {
		case beyond <= 0:
		case !slices.ContainsFunc(b.ledgers, func(p page) bool { s := p.standing(node); return !s.Afloat || s.UnreportedFence != 0 }):
			afloat += beyond
		case !slices.ContainsFunc(b.ledgers, func(p page) bool { return p.standing(node).Afloat }):
			lost += beyond
		default:
			either += beyond
		}
	}
	for _, p := range b.ledgers {
		r := p.resource
		room, withheld = room+min(r.Pool, max(p.caps().Float()-r.Withheld, 0)), withheld+r.Withheld
	}
	if afloat > room {
		c.Fail(UnbackedQuota, "on %s, edges have %d kbps that are not committed, but the ledger lets only %d float", c.resourceName(l, b), afloat, room)
	}
	if lost += max(afloat+either-room, 0); lost > withheld {
		c.Fail(UnbackedQuota, "on %s, edges have %d kbps that an election has lost, but the ledger withholds only %d", c.resourceName(l, b), lost, withheld)
	}
	if lost > 0 && b.fresh {
		c.Counts.LostGrants++
	}
}
