package quota

import (
	"slices"

	"headroom/internal/core/edge/record"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/work"
)

// What a break has restored is in use, if at all, only under a fence. It needs quota from when an answer first confirms it, and is
// then called covered. So a share that is overdrawn can still cover a part of its use. That needs two things: the process must know all
// that has been covered, and no fence may have become quota. Otherwise use counts whole. See journal/renewing-in-part.md.

// Provision is how much of a share's uncovered use could be covered, given the room on the other links of its routes.
// Safety does not rest on it.
type Provision struct {
	ByRank [plan.MaxClasses]unit.Kbps
	Lacks  unit.Kbps // So much more could be, if this share had the room.
	Least  unit.Kbps // Less quota would cover nothing.
}

func (p *Provision) before(rank int) (sum unit.Kbps) {
	for _, amount := range p.ByRank[:rank] {
		sum += amount
	}
	return sum
}

// CountApart is for the process in which the edge has broken, before its first answer. An order to end a fence may have outlasted the break.
func (q *Accounts) CountApart() {
	q.apart = !slices.ContainsFunc(q.state.Stewards, func(d record.Dealings) bool { return d.Ending.Fences != nil })
}

// CountsApart reports whether only the covered use needs quota.
func (q *Accounts) CountsApart() bool { return q.apart }

// CountWhole undoes CountApart for good.
func (q *Accounts) CountWhole() {
	if !q.apart {
		return
	}
	q.apart = false
	for _, a := range q.accounts {
		q.pacer.Spend(work.Cost(len(a.shares)) * work.Glance)
		for _, s := range a.shares {
			if s.excused > 0 || s.Overdrawn() {
				q.Touch(s)
			}
			s.excused, s.provision = 0, nil
		}
	}
}

// Provide has a share hold quota for no more of its uncovered use than can be covered.
func (q *Accounts) Provide(s *Share, p *Provision) {
	if !q.apart || s.account == nil {
		return
	}
	excused, was := s.excused, s.provision
	s.excused, s.provision = max(0, q.uncovered(s, s.Rank)-p.before(plan.MaxClasses)), p
	if q.boundExcuse(s); s.excused != excused || was == nil || was.Lacks != p.Lacks {
		q.Touch(s)
	}
	if s.excused > excused && s.CheckedIn() && s.Slack() > 0 { // The steward takes that slack for use, and so would never recall it.
		s.mention(false)
	}
}

// Recounted takes the news that the covered or the uncovered use of some shares has changed.
func (q *Accounts) Recounted(shares []*Share) {
	q.ProvisionsStale = true
	for _, s := range shares {
		if s.excused > 0 {
			q.boundExcuse(s)
			q.Touch(s)
		}
	}
}

// boundExcuse sees to it that nothing covered goes without quota. A link whose quota stands in for a limit's must keep enough for all.
func (q *Accounts) boundExcuse(s *Share) {
	switch {
	case s.excused == 0:
	case slices.ContainsFunc(s.Of.Limits(), func(limit *Share) bool { return limit.inherits }):
		s.excused = 0
	default:
		s.excused = min(s.excused, q.uncovered(s, s.Rank))
	}
}

// Covered is the covered use of a share.
func (q *Accounts) Covered(s *Share) unit.Kbps { return q.covered(s, s.Rank) }

func (q *Accounts) covered(s *Share, fromRank int) unit.Kbps {
	q.pacer.Spend(work.Lookup)
	return q.sums.Part.Use(q.sums.Part.Link(s.Of.Link), fromRank)
}

func (q *Accounts) uncovered(s *Share, fromRank int) unit.Kbps {
	return q.sums.Use(q.sums.Link(s.Of.Link), fromRank) - q.covered(s, fromRank)
}

// CoversPart is the fit test for the covered use alone. A class may not add to that from what more important ones have yet to take.
func (q *Accounts) CoversPart(s *Share, more unit.Kbps, rank int) bool {
	if more > 0 {
		if s.provision == nil {
			return false
		}
		more += q.awaitedAbove(s, rank)
	}
	return q.Covered(s)+more <= s.quota()
}

// LeavesToSlack reports whether a change that takes so much out of the uncovered use needs only slack for what it adds to all use.
// That is so if the share has quota for all that is not excused, and nothing excused becomes covered.
func (q *Accounts) LeavesToSlack(s *Share, covers unit.Kbps, rank int) bool {
	if s.provision == nil || s.short() {
		return false
	}
	if covers > 0 {
		covers += q.awaitedAbove(s, rank)
	}
	return covers <= q.uncovered(s, s.Rank)-s.excused
}

// awaitedAbove is what the classes before a rank have yet to take of a share that has a provision.
func (q *Accounts) awaitedAbove(s *Share, rank int) unit.Kbps {
	return min(s.provision.before(rank), max(0, q.uncovered(s, s.Rank)-q.uncovered(s, rank)))
}

// Fits reports whether all that is known to need a share's quota has it.
func (q *Accounts) Fits(s *Share) bool {
	return s.Covers(0) || q.sums.Part != nil && q.CoversPart(s, 0, 0)
}

// Prospect is the most quota that the share is likely to get, and whether that is less than its use.
func (s *Share) Prospect() (most unit.Kbps, tight bool) {
	switch {
	case !s.CheckedIn() || !s.Overdrawn():
		return 0, false
	case s.draining, s.Leaving, s.wanting && s.gauge.Declined():
		return s.quota(), true
	}
	most = max(s.quota(), s.Capacity-s.fenced())
	return most, most < s.used
}

// Excuses reports whether some of the share's use is to go without quota.
func (s *Share) Excuses() bool { return s.excused > 0 }

// charged is the use that the share wants quota for.
func (s *Share) charged() unit.Kbps { return s.used - s.excused }

func (s *Share) short() bool { return s.charged() > s.quota() }

func (s *Share) shortfall() unit.Kbps { return max(0, s.overdraft()-s.excused) }

// lacks is how much more quota restored reservations wait for, and the least that is of use to them.
func (s *Share) lacks() (amount, least unit.Kbps) {
	if p := s.provision; p != nil {
		return min(s.shortfall()+p.Lacks, s.overdraft()), p.Least
	}
	return s.overdraft(), s.overdraft()
}

// Lacking reports whether restored reservations wait for the share's quota, so that nothing new may have any.
func (s *Share) Lacking() bool {
	amount, _ := s.lacks()
	return amount > 0
}

// AnyOverdrawn reports whether a share that has an account is.
func (q *Accounts) AnyOverdrawn() bool {
	q.pacer.Spend(work.Cost(len(q.shares)) * work.Glance)
	return slices.ContainsFunc(q.accounts, func(a *account) bool { return slices.ContainsFunc(a.shares, (*Share).Overdrawn) })
}

// renewable returns the sums of the use that has a share's quota, and so could free any by giving way.
func (q *Accounts) renewable(s *Share) *usage.Table {
	if q.apart && s.Overdrawn() {
		return q.sums.Part
	}
	return q.sums
}
