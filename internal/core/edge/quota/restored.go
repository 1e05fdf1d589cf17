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
// then called covered. Until then it is excused: it takes no quota, and the policy does not see it as use. That needs two things: the process
// must know all that has been covered, and no fence may have become quota. Otherwise use counts whole. See journal/renewing-in-part.md.

// CountApart is for a process that knows all that has been covered, before its first answer: the one in which the edge has broken,
// or a later one whose log says so. An order to end a fence may have outlasted the break.
func (q *Accounts) CountApart() {
	q.apart = !slices.ContainsFunc(q.state.Stewards, func(d record.Dealings) bool { return d.Ending.Fences != nil })
	q.logApart(q.apart && q.plan.Allows(plan.GrowthFeatures))
}

func (q *Accounts) logApart(apart bool) {
	if b := &q.state.Breaks; b.Apart != apart {
		b.Apart = apart
		q.save()
	}
}

// CountsApart reports whether only the covered use needs quota.
func (q *Accounts) CountsApart() bool { return q.apart }

// CountWhole undoes CountApart for good.
func (q *Accounts) CountWhole() {
	if q.apart {
		q.apart = false
		q.logApart(false)
		q.ExcuseAll()
	}
}

// ExcuseAll works out what is excused on every share.
func (q *Accounts) ExcuseAll() {
	q.CoverChanged = true
	for _, a := range q.accounts {
		q.excuseAll(a)
	}
}

func (q *Accounts) excuseAll(a *account) {
	q.pacer.Spend(work.Cost(len(a.shares)) * work.Glance)
	for _, s := range a.shares {
		q.excuse(s)
	}
}

// Recounted takes the news that a giver has been covered, changed or ended on some shares.
func (q *Accounts) Recounted(shares []*Share, g Giver) {
	q.CoverChanged = true
	for _, s := range shares {
		if s.renewals != nil {
			s.renewals.forget(g)
			q.Touch(s)
		}
		q.excuse(s)
	}
}

// excuse brings a share's excused use up to date. A settled account declares all of its use as quota, and a link whose quota
// stands in for a limit's must keep enough for all, so neither excuses any. Nor does a link that is removed,
// or that the edge's paths have left, since quota that it gave back there would never come again.
func (q *Accounts) excuse(s *Share) {
	was := s.excused
	s.excused = 0
	if q.apart && s.account != nil && !s.Leaving && !s.removed && !q.settled(s.account) && !slices.ContainsFunc(s.Of.Limits(), func(limit *Share) bool { return limit.inherits }) {
		s.excused = q.uncovered(s, plan.MaxClasses)
	}
	if s.excused != was {
		q.Touch(s)
	}
}

// Covered is the covered use of a share.
func (q *Accounts) Covered(s *Share) unit.Kbps { return q.useBefore(q.sums.Part, s, plan.MaxClasses) }

// useBefore is what the classes before a rank take of a share by some sums, which may be nil.
func (q *Accounts) useBefore(sums *usage.Table, s *Share, rank int) unit.Kbps {
	if sums == nil {
		return 0
	}
	q.pacer.Spend(work.Lookup)
	return sums.UseBetween(sums.Link(s.Of.Link), s.Rank, rank)
}

// uncovered is how much the covered use of the classes before a rank may yet rise.
func (q *Accounts) uncovered(s *Share, rank int) unit.Kbps {
	return q.useBefore(q.sums, s, rank) - q.useBefore(q.sums.Part, s, rank)
}

// CoversPart is the fit test for the covered use alone.
func (q *Accounts) CoversPart(s *Share, more unit.Kbps) bool { return q.Covered(s)+more <= s.quota() }

// LeavesToSlack reports whether a change that takes so much out of the uncovered use needs only slack for what it adds to all use.
// That is so if the share has quota for all that is not excused, and nothing excused becomes covered.
func (q *Accounts) LeavesToSlack(s *Share, covers unit.Kbps) bool {
	return !s.short() && covers <= q.uncovered(s, plan.MaxClasses)-s.excused
}

// Fits reports whether all that is known to need a share's quota has it.
func (q *Accounts) Fits(s *Share) bool {
	return s.Covers(0) || q.sums.Part != nil && q.CoversPart(s, 0)
}

// Excuses reports whether some of the share's use is to go without quota.
func (s *Share) Excuses() bool { return s.excused > 0 }

// charged is the use that the share holds quota for.
func (s *Share) charged() unit.Kbps { return s.used - s.excused }

func (s *Share) short() bool { return s.Overdrawn() && s.charged() > s.quota() }

// AllFits reports whether all use has quota, which it will keep.
func (q *Accounts) AllFits() bool {
	q.pacer.Spend(work.Cost(len(q.shares)) * work.Glance)
	for _, s := range q.shares {
		if s.used > 0 && (!s.Spendable() || s.Overdrawn() || s.Excuses()) {
			return false
		}
	}
	return true
}

// renewable returns the sums of the use that has a share's quota, and so could free any by giving way.
func (q *Accounts) renewable(s *Share) *usage.Table {
	if q.apart && (s.Overdrawn() || s.Excuses()) {
		return q.sums.Part
	}
	return q.sums
}
