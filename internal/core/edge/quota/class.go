package quota

import (
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// A class's limit on a link is escrowed like a further link, so no class can pass its limit for the
// same reason that no link can be overbooked. A link's shares nest: the link's own binds every class,
// and each limit binds fewer than the one before.
//
// What lies between two of those capacities is a band, which only the more important classes may use.
// A band is of no use to an edge that holds none of it, so each edge keeps a cushion of every band,
// whether or not it has had such a request. The policy sees the cushion as used, and never takes it back.
// Safety does not rest on the cushion.

// The cushions of all edges together are at most cushionShare of a link or a limit, because they count against the last 5% that
// may lie idle. An edge's cushion is raised to two calls if its band allows, as far as they all stay within mostCushion.
const (
	cushionShare, mostCushion           = 2 * plan.Percent, 4 * plan.Percent
	twoCalls                  unit.Kbps = 128
)

// sizeBands works out this edge's part of each of a link's bands.
func (s *Share) sizeBands() {
	if s.nest == nil || s.Leaving {
		return
	}
	edges, bands := unit.Kbps(s.sharers), unit.Kbps(len(s.nest)-1)
	for i, inner := range s.nest[1:] {
		if outer := s.nest[i]; inner.Rank > outer.Rank {
			each := min(max(cushionShare.Of(outer.Capacity)/bands/edges, twoCalls), mostCushion.Of(outer.Capacity)/bands/edges)
			outer.band = min((outer.Capacity-inner.Capacity)/edges, each)
		}
	}
}

// knowsLimit reports whether the plan is new enough to have had a limit. The zero id stands for no limit.
func (q *Accounts) knowsLimit(id unit.LinkID) bool {
	return id < plan.FirstLimit+unit.LinkID(q.plan.LimitsMade)
}

// KeepCushion sets the cushions of a link's shares from their present quota and use. The cushion of
// a band shrinks as its own classes use it, and is needed on every share that binds those classes.
func (s *Share) KeepCushion() {
	var wanted unit.Kbps
	for i := len(s.nest) - 2; i >= 0; i-- {
		outer, inner := s.nest[i], s.nest[i+1]
		wanted += max(0, outer.band-(outer.used-inner.used))
		outer.cushionWanted = wanted
		if outer.draining {
			outer.cushion = 0
		} else {
			outer.cushion = min(wanted, max(0, outer.quota()-outer.charged()))
		}
	}
}

// cushionFor is how much of a share's cushion a class may use: all but what more important classes lack.
func (s *Share) cushionFor(rank int) unit.Kbps {
	if s.cushion == 0 {
		return 0
	}
	return max(0, s.cushion-s.wantedAbove(rank))
}

// wantedAbove is how much of a share the classes before some rank want as their cushion.
func (s *Share) wantedAbove(rank int) unit.Kbps {
	own := s.Of
	for _, inner := range s.Of.nest {
		if inner.Rank <= rank {
			own = inner
		}
	}
	return s.cushionWanted - own.cushionWanted
}

// restock brings the cushions of a share's link up to date, and asks for the quota that the share's cushion,
// the moves and the renewals lack, ahead of any edge's band. It runs before the policy reviews the share.
func (q *Accounts) restock(s *Share) {
	q.excuse(s)
	if s.Of.nest != nil {
		s.Of.KeepCushion()
		for _, sibling := range s.Of.nest {
			if sibling.cushion != sibling.cushionShown && sibling != s {
				q.Touch(sibling)
			}
			sibling.cushionShown = sibling.cushion
		}
	}
	amount, least := s.cushionWanted-s.cushion, unit.Kbps(1)
	if s.claims != nil && amount == 0 {
		least = s.claims.least
	}
	if s.claims != nil {
		amount += s.claims.amount(s.claims.wanted)
	}
	switch is := q.restored(s); {
	case is == nil:
	case s.short(), amount == 0:
		amount, least = is.Want(), is.Least
	default:
		amount += is.Want()
	}
	if amount > 0 || s.wanting {
		s.gauge.Want(amount, min(least, amount))
		s.wanting = amount > 0
	}
}
