package edge

import (
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// reviews is which shares the policy has yet to look at.
type reviews struct {
	touched work.Queue[*share]
	timed   work.Agenda[*share]
	all     work.Job // It looks at every share, behind those that have news. It is nil unless that is wanted.
}

const (
	reviewCost = work.Change / 2
	// So many shares are reviewed even in a step without a slice, since a refill may wait for each.
	promptReviews = 128
)

func (e *Edge) touch(s *share) {
	if !s.touched {
		s.touched = true
		e.reviews.touched.Push(s)
	}
}

func (e *Edge) touchAll() {
	account, next := 0, 0
	e.reviews.all = func() bool {
		switch {
		case account == len(e.accounts):
			return true
		case next < len(e.accounts[account].shares):
			e.reviewOne(e.accounts[account].shares[next])
			next++
		default:
			account, next = account+1, 0
		}
		return false
	}
}

// review asks the estimators that have news, or whose time has come, what to do.
func (e *Edge) review(now unit.Mono) unit.Mono {
	changed, lullAt := e.activity.Review(now)
	if changed {
		e.touchAll()
	}
	r := &e.reviews
	for turn := e.pacer.LongTurn(promptReviews * reviewCost); ; {
		switch {
		case r.touched.Len() == 0 && r.timed.Next() > now && r.all == nil:
			return min(r.timed.Next(), lullAt)
		case !turn.Lasts():
			return lullAt
		case r.touched.Len() > 0:
			s := r.touched.Pop()
			e.reviewOne(s)
			s.touched = false
		case r.all != nil:
			if r.all() {
				r.all = nil
			}
		default:
			e.pacer.Spend(work.Lookup)
			if s, due := r.timed.Take(now); due {
				e.touch(s)
			}
		}
	}
}

func (e *Edge) reviewOne(s *share) {
	e.pacer.Spend(reviewCost)
	e.restock(s)
	s.gauge.Edge, s.gauge.Trusted = &e.activity, e.distrust() == ""
	next, now := unit.Never, e.clock.Mono()
	if s.checkedIn() {
		next = max(e.reviewShare(now, s), now+1)
	}
	e.reviews.timed.Set(&s.alarm, s, next)
}
