package quota

import (
	"slices"

	"headroom/internal/core/edge/contact"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// A link may have several stewards. The edge asks only one of them for quota, its dealer, and the link's Share is in that account.
// With each of the others it has a side: a Share that is leaving, and whose use is the quota that the edge keeps from there.
// No quota ever passes from one account to another, so a fence, a reclaim or a refounding concerns one account, as on any link.
//
// Safety rests on three rules, which verify/model/dealers.pml checks:
//
//  1. A reservation expires by the horizons of the dealer and of every side from which anything is kept.
//  2. The dealer's quota covers all use beyond what is kept, and the log says what that is before any return relies on it.
//  3. The edge changes its dealer, and settles with any of the stewards, only while all of its use is covered.

// dealers is a Share's place among its link's stewards.
type dealers struct {
	main          *Share   // This is set only on a side.
	sides         []*Share // A limit's are in the order of its link's.
	root, planned unit.StewardID
	toldKept      unit.Kbps // The last report gave this as kept.
}

// own is the quota from the share's own account.
func (s *Share) own() unit.Kbps { return s.granted - s.returned }

// kept is the quota that the share has from its sides.
func (s *Share) kept() (sum unit.Kbps) {
	for _, side := range s.sides {
		sum += min(side.used, side.own())
	}
	return sum
}

// awaited is what the sides of a new limit will have once their ledgers' copies have been heard of.
func (s *Share) awaited() (sum unit.Kbps) {
	for _, side := range s.sides {
		if side.inherits {
			sum += max(side.used-side.own(), 0)
		}
	}
	return sum
}

// ownUse is the part of the use that the share's own account has to cover. The sides cover the first of it.
func (s *Share) ownUse() unit.Kbps {
	main := s.whole()
	left := main.used
	for _, side := range main.sides {
		if side == s {
			return min(left, side.used)
		}
		left -= min(left, side.used)
	}
	return left
}

func (s *Share) whole() *Share {
	if s.main != nil {
		return s.main
	}
	return s
}

// unsettled reports whether the share's account may have to cover more than the edge knows.
func (s *Share) unsettled() bool {
	return s.whole().Overdrawn() || slices.ContainsFunc(s.whole().sides, (*Share).Overdrawn)
}

// uncovered is the most that an operator's word about a fence must leave to the share's account.
func (s *Share) uncovered() unit.Kbps { return max(s.overdraft(), s.whole().overdraft()) }

// sidesHorizon brings a horizon forward to those of the sides. One that lacks what is kept from it allows nothing.
func (s *Share) sidesHorizon(horizon unit.Time) unit.Time {
	for _, side := range s.sides {
		switch {
		case side.Overdrawn():
			return 0
		case side.used > 0:
			horizon = min(horizon, side.account.horizon)
		}
	}
	return horizon
}

func (s *Share) steward() unit.StewardID { return s.account.Group.Steward }

// with returns the share itself or its side, whichever is in a steward's account, or nil.
func (s *Share) with(id unit.StewardID) *Share {
	if s == nil || s.account == nil {
		return nil
	}
	for _, side := range s.sides {
		if side.steward() == id {
			return side
		}
	}
	if s.steward() == id {
		return s
	}
	return nil
}

// shareIn returns an account's share of a link, or nil.
func (q *Accounts) shareIn(a *account, link unit.LinkID) *Share {
	return q.shares[link].with(a.Group.Steward)
}

// withLimits lists a link's share and then its limits'.
func (s *Share) withLimits() []*Share {
	if s.nest == nil {
		return []*Share{s}
	}
	return s.nest
}

// followsStewards reports whether a link's share already has the stewards that a plan gives it.
func (s *Share) followsStewards(l *plan.Link, self unit.NodeID) bool {
	lacks := func(id unit.StewardID) bool { return s.with(id) == nil || s.with(id).account.unplanned }
	return len(l.Blocks) == 0 || s.planned == l.Dealer(self) && !slices.ContainsFunc(l.StewardsOf(self), lacks)
}

// join puts a share in the account with a steward. The log may name one that only a later plan has, which the share then waits for.
func (q *Accounts) join(s *Share, id unit.StewardID) {
	switch {
	case s.account != nil && !s.account.unplanned:
	case int(id) < len(q.plan.Stewards):
		q.openAccount(id).add(s)
	default:
		s.account = &account{Contact: contact.Contact{Group: wire.Group{Steward: id}}, unplanned: true}
	}
}

// setSides gives a link's share and its limits a side with each of the link's other stewards.
func (q *Accounts) setSides(s *Share, l *plan.Link) {
	s.root, s.planned = l.Steward, l.Dealer(q.self)
	split, stewards := q.state.SplitOf(s.Link, l.Steward), l.StewardsOf(q.self)
	for _, kept := range split.Kept {
		stewards = append(stewards, kept.Steward)
	}
	addSide := func(main *Share, id unit.StewardID) *Share {
		side := &Share{Link: main.Link, Leaving: true, used: split.KeptFrom(id, main.Link), dealers: dealers{main: main}}
		q.join(side, id)
		main.sides = append(main.sides, side)
		return side
	}
	for _, id := range stewards {
		if s.with(id) == nil {
			addSide(s, id)
		}
	}
	for i, first := range s.sides {
		first.nest = nil
		for _, main := range s.withLimits() {
			q.pacer.Spend(work.Lookup)
			if i == len(main.sides) {
				addSide(main, first.steward()).inherits = first.CheckedIn() && !first.Overdrawn()
			}
			side := main.sides[i]
			q.join(side, first.steward())
			side.Of, side.reuses, side.Capacity, side.Rank = first, main.reuses, main.Capacity, main.Rank
			first.nest = append(first.nest, side)
		}
	}
}

// mayResplit reports whether the edge knows all of a link's limits, and what it has of each from where.
// Two ledgers copy a new limit at different times, so quota that changed sides between those would be in neither copy.
func (q *Accounts) mayResplit(link *Share) bool {
	unknown := func(limit *Share) bool { return limit.inherits && limit.Of.own() > 0 || limit.awaited() > 0 }
	return !q.state.Plan.After(q.plan.Rank()) && !slices.ContainsFunc(link.Limits(), unknown)
}

func (q *Accounts) logSplit(link *Share) {
	split := record.Split{Link: link.Link, Dealer: link.steward()}
	for _, first := range link.sides {
		if slices.ContainsFunc(first.nest, func(side *Share) bool { return side.used > 0 }) {
			kept := record.Kept{Steward: first.steward()}
			for _, side := range first.nest {
				kept.Amounts = append(kept.Amounts, wire.Amount{Link: side.Link, Kbps: side.used})
			}
			split.Kept = append(split.Kept, kept)
		}
	}
	q.state.SetSplit(split)
	q.save()
	q.log.NoteFreed()
}

// reviewSides brings what a share keeps into line with its sides' quota, and has it follow the dealer that it should have.
func (q *Accounts) reviewSides(s *Share) {
	if !q.mayResplit(s.Of) {
		return
	}
	for _, side := range s.sides {
		kept := side.used
		switch {
		case side.own() > kept && q.outlastsBook(side):
			kept = side.own()
		case side.own() < kept:
			kept = min(kept, side.own()+max(s.used-s.quota(), 0))
		}
		if kept != side.used {
			side.used = kept
			q.logSplit(s.Of)
		}
		if lapsing := s.account.horizon.Sub(side.account.horizon) > q.plan.Lease/2; lapsing || side.draining {
			q.giveUp(side, kept)
		}
	}
	if s.kept() != s.toldKept && s.CheckedIn() {
		s.mention(false)
	}
	if next := s.Of.nextDealer(); next != s.Of && q.outlastsBook(next) && !slices.ContainsFunc(s.Of.withLimits(), (*Share).unsettled) {
		q.changeDealer(s.Of, next)
	}
}

func (q *Accounts) outlastsBook(s *Share) bool {
	return s.CheckedIn() && s.account.horizon >= q.edge.LastExpiry()
}

// nextDealer returns a link's share if that should stay with its dealer, and otherwise the side that should take over.
func (s *Share) nextDealer() *Share {
	planned := s.with(s.planned)
	switch {
	case s.Leaving, s.crowded() || slices.ContainsFunc(s.Limits(), (*Share).crowded):
		return s.with(s.root) // Only one steward that hears every edge can say who gives way.
	case planned.invited:
		return planned
	case !s.CheckedIn() && s.account.Greetings >= greetingsToGiveUp:
		return s.with(s.root)
	}
	return s
}

// greetingsToGiveUp take about four seconds, which is more than an election does.
const greetingsToGiveUp = 10

func (s *Share) crowded() bool {
	lacksRoom := func(s *Share) bool { return s.draining || s.summoned }
	return lacksRoom(s) || slices.ContainsFunc(s.sides, lacksRoom) || s.Relieved() || s.claims != nil && s.claims.waiting > 0
}

// changeDealer has a link's share and its limits change places with one side. They keep all their quota, so no request notices.
func (q *Accounts) changeDealer(link, next *Share) {
	from, to := link.account, next.account
	q.pacer.Spend(work.Cost(len(next.nest)) * (work.Change + work.Cost(len(from.shares)+len(to.shares))*work.Glance))
	for _, side := range next.nest {
		s := side.main
		from.shares[slices.Index(from.shares, s)], to.shares[slices.Index(to.shares, side)] = side, s
		s.holding, side.holding = side.holding, s.holding
		side.used, s.pending, side.pending = side.own(), false, false
		s.mention(true)
		side.mention(false)
	}
	q.logSplit(link)
}

// giveUp returns up to so much of what is kept from a side, as far as the rest of the quota covers the use.
func (q *Accounts) giveUp(side *Share, most unit.Kbps) (given unit.Kbps) {
	s := side.main
	if given = min(most, side.used, side.own(), s.quota()-s.used); given <= 0 {
		return 0
	}
	side.used, side.returned = side.used-given, side.returned+given
	q.logSplit(s.Of)
	side.account.gate = q.log.Latest()
	side.mention(true)
	s.mention(false)
	return given
}

// giveUpKept is giveUp for the sides in turn.
func (q *Accounts) giveUpKept(s *Share, amount unit.Kbps) {
	for _, side := range s.sides {
		if amount > 0 && q.mayResplit(s.Of) {
			amount -= q.giveUp(side, amount)
		}
	}
}

// returnable is how much of its slack a share may hand back now.
func (q *Accounts) returnable(s *Share) unit.Kbps {
	if s.Of.kept() > 0 && !q.mayResplit(s.Of) {
		return 0
	}
	return s.Slack()
}

func (s *Share) holdsAny() bool { return s.own()+s.used+s.fenced() > 0 }
