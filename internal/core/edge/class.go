package edge

import (
	"cmp"
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// A class's limit on a link is escrowed like a further link, so no class can pass its limit for the
// same reason that no link can be overbooked. A link's shares nest: the link's own binds every class,
// and each limit binds fewer than the one before.
//
// What lies between two of those capacities is a band, which only the more important classes may use.
// A band is of no use to an edge that holds none of it, so each edge keeps a standby of every band,
// whether or not it has had such a request. The policy sees the standby as used, and never takes it back.
// Safety does not rest on the standby.

// The standbys of all edges together are at most standbyShare of a link, because they count against
// the last 5% that may lie idle. But an edge's standby is enough for two calls if its band allows.
const (
	standbyShare           = 2 * plan.Percent
	leastStandby unit.Kbps = 128
)

// bindLimits gives each link's share the shares of its limits.
func (e *Edge) bindLimits() {
	for _, a := range e.accounts {
		a.shares = slices.DeleteFunc(a.shares, func(s *share) bool {
			gone := s.isLimit() && e.plan.Limit(s.link) == nil
			if s.nest, s.band = nil, 0; gone {
				delete(e.shares, s.link)
				s.account, e.limitsChanged = nil, true
			}
			return gone
		})
	}
	for _, limit := range e.plan.Limits {
		link := e.shares[limit.Link]
		if link == nil || link.account == nil {
			continue
		}
		s := e.share(limit.ID)
		if s.account == nil {
			s.account, link.account.shares, e.limitsChanged = link.account, append(link.account.shares, s), true
		}
		s.of, s.rank, s.class = link, limit.Class, e.plan.Classes[limit.Class].Name
		s.name, s.capacity, s.leaving = link.name, limit.Capacity, link.leaving
		if link.nest == nil {
			link.nest = []*share{link}
		}
		link.nest = append(link.nest, s)
	}
	for _, a := range e.accounts {
		for _, s := range a.shares {
			s.standby, s.standbyWanted = 0, 0
			s.sizeBands(len(e.plan.Sharers(s.link)))
			e.touch(s)
		}
	}
}

// sizeBands puts a link's nest in order, and works out this edge's part of each band.
func (s *share) sizeBands(sharers int) {
	if s.nest == nil || s.leaving {
		return
	}
	slices.SortFunc(s.nest[1:], func(a, b *share) int { return cmp.Compare(a.rank, b.rank) })
	edges, bands := unit.Kbps(sharers), unit.Kbps(len(s.nest)-1)
	for i, inner := range s.nest[1:] {
		if outer := s.nest[i]; inner.rank > outer.rank {
			outer.band = min((outer.capacity-inner.capacity)/edges, max(standbyShare.Of(s.capacity)/bands/edges, leastStandby))
		}
	}
}

// knowsLimit reports whether the plan is new enough to have had a limit. The zero id stands for no limit.
func (e *Edge) knowsLimit(id unit.LinkID) bool {
	return id < plan.FirstLimit+unit.LinkID(e.plan.LimitsMade)
}

// keepStandby sets the standbys of a link's shares from their present quota and use. The standby of
// a band shrinks as its own classes use it, and is needed on every share that binds those classes.
func (s *share) keepStandby() {
	var wanted unit.Kbps
	for i := len(s.nest) - 2; i >= 0; i-- {
		outer, inner := s.nest[i], s.nest[i+1]
		wanted += max(0, outer.band-(outer.used-inner.used))
		if outer.standbyWanted = wanted; outer.draining {
			outer.standby = 0
		} else {
			outer.standby = min(wanted, max(0, outer.quota()-outer.used-outer.setAside()))
		}
	}
}

// standbyFor is how much of a share's standby a class may use: all but what more important classes lack.
func (s *share) standbyFor(rank int) unit.Kbps {
	if s.standby == 0 {
		return 0
	}
	own := s.of
	for _, inner := range s.of.nest {
		if inner.rank <= rank {
			own = inner
		}
	}
	return max(0, s.standby-(s.standbyWanted-own.standbyWanted))
}

// restock brings the standbys of the links that have news up to date, and asks for the quota that
// standbys and moves lack. It runs before the policy reviews those links.
func (e *Edge) restock() {
	for i := 0; i < len(e.touched); i++ { //nolint:intrange // The list grows meanwhile.
		s := e.touched[i]
		if s.of.nest != nil {
			s.of.keepStandby()
			for _, sibling := range s.of.nest {
				if sibling.standby != sibling.standbyShown {
					sibling.standbyShown = sibling.standby
					e.touch(sibling)
				}
			}
		}
		amount, least := s.standbyWanted-s.standby, unit.Kbps(1)
		if s.claims != nil && amount == 0 {
			least = s.claims.least
		}
		if s.claims != nil {
			amount += s.claims.amount(s.claims.wanted)
		}
		if amount > 0 || s.wanting {
			e.want(s, amount, min(least, amount))
			s.wanting = amount > 0
		}
	}
}
