package quota

import (
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// A statement may show a grant that is not yet committed, and an election may lose that. This file tells the
// next leader what the edge holds. See ledger/float.go.
//
// An account that is not settled tells nothing. Its restored reservations may have been released, or may rest on
// a grant that an earlier incarnation was floated, so neither its use nor its totals show what it needs.

// stateTotals adds the edge's term to a report, and to a full one all that it has been granted.
func (q *Accounts) stateTotals(a *account, r *wire.Report) {
	switch term := q.knownTerm(a); {
	case term == 0, !q.settled(a):
	case !r.Header.Full:
		r.Term = term
	case !q.knowsEveryLink(), slices.ContainsFunc(a.shares, (*Share).Overdrawn): // An earlier run may have had more than the totals show.
	default:
		q.pacer.Spend(work.Cost(len(a.shares)) * work.Glance)
		r.Term, r.Granted = term, a.keep(func(s *Share) unit.Kbps { return s.granted }).Amounts
	}
}

// knownTerm is the term before which the edge takes no statement, if the formats can hold that yet.
func (q *Accounts) knownTerm(a *account) unit.Term {
	if !q.plan.Allows(plan.FrontDoorFeatures) {
		return 0
	}
	return a.Term
}

// use is what a new run can say of the grants to the last.
func (q *Accounts) use(a *account) *wire.Use {
	if !q.settled(a) || !q.knowsEveryLink() {
		return &wire.Use{}
	}
	return &wire.Use{Covered: true, Amounts: a.keep((*Share).ownUse).Amounts}
}
