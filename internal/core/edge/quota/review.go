package quota

import (
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// reviews is which shares the policy has yet to look at.
type reviews struct {
	touched work.Queue[*Share]
	timed   work.Agenda[*Share]
	all     work.Job // It looks at every share, behind those that have news. It is nil unless that is wanted.
}

const (
	reviewCost = work.Change / 2
	// So many shares are reviewed even in a step without a slice, since a refill may wait for each.
	promptReviews = 128
)

func (q *Accounts) Touch(s *Share) {
	if !s.touched {
		s.touched = true
		q.reviews.touched.Push(s)
	}
}

func (q *Accounts) touchAll() {
	account, next := 0, 0
	q.reviews.all = func() bool {
		switch {
		case account == len(q.accounts):
			return true
		case next < len(q.accounts[account].shares):
			q.reviewOne(q.accounts[account].shares[next])
			next++
		default:
			account, next = account+1, 0
		}
		return false
	}
}

// Review asks the estimators that have news, or whose time has come, what to do.
func (q *Accounts) Review(now unit.Mono) unit.Mono {
	changed, lullAt := q.activity.Review(now)
	if changed {
		q.touchAll()
	}
	r := &q.reviews
	for turn := q.pacer.LongTurn(promptReviews * reviewCost); ; {
		switch {
		case r.touched.Len() == 0 && r.timed.Next() > now && r.all == nil:
			return min(r.timed.Next(), lullAt)
		case !turn.Lasts():
			return lullAt
		case r.touched.Len() > 0:
			s := r.touched.Pop()
			q.reviewOne(s)
			s.touched = false
		case r.all != nil:
			if r.all() {
				r.all = nil
			}
		default:
			q.pacer.Spend(work.Lookup)
			if s, due := r.timed.Take(now); due {
				q.Touch(s)
			}
		}
	}
}

func (q *Accounts) reviewOne(s *Share) {
	q.pacer.Spend(reviewCost)
	q.restock(s)
	s.gauge.Edge, s.gauge.Trusted = &q.activity, q.plan.Nodes[q.self].TrustDisk == plan.TrustAlways
	s.gauge.Sole, s.gauge.OffPathUntil = s.Of.sharers == 1, s.offPathUntil
	next, now := unit.Never, q.clock.Mono()
	if s.CheckedIn() {
		next = max(q.reviewShare(now, s), now+1)
	}
	q.reviews.timed.Set(&s.alarm, s, next)
}
