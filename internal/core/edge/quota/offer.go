package quota

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A run that has closed offers its slack to each steward, until that one has taken the offer.

// BeginOffers is told for how long the reservations last. A clock that is not trusted cannot say, and gives zeros.
func (q *Accounts) BeginOffers(from unit.Time, lasts time.Duration) {
	q.closing = wire.Closing{From: from, Lasts: lasts}
	for _, a := range q.accounts {
		a.offering = a.checkedIn
		if a.offering {
			a.gate, a.wake = q.log.Latest(), 0
			a.end.Restart()
		}
	}
}

func (q *Accounts) Offering() bool {
	return slices.ContainsFunc(q.accounts, func(a *account) bool { return a.offering })
}

func (q *Accounts) hearOfferTaken(from unit.NodeID, m *wire.Standing) {
	a := q.account(m.Group)
	if a == nil || m.Void || m.Term < a.Term || m.Epoch < a.epoch {
		return
	}
	a.offering = a.offering && !m.Closed && m.Epoch == a.epoch
	if a.Follow(from, m.Term, m.Voters) {
		a.end.Restart()
		a.wake = 0
	}
}

func (q *Accounts) FlushOffers(now unit.Mono) unit.Mono {
	wake := unit.Never
	for _, a := range q.accounts {
		if a.offering && now >= a.wake {
			q.serve(now, a)
		}
		if a.offering {
			wake = min(wake, a.wake)
		}
	}
	return wake
}

func (q *Accounts) HearClosed(from unit.NodeID, m wire.Message) {
	switch m := m.(type) {
	case *wire.Redirect:
		q.hearRedirect(m)
	case *wire.Standing:
		q.hearOfferTaken(from, m)
	}
}
