package quota

import (
	"headroom/internal/core/book"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
)

// No reservation lies on the share of a plan.Forecast. Quota of it is only kept for those that will lie on its link, and the policy sees that as used.
// An outage can be planned when more is reserved than will fit, so the quota may fall short. The edge then asks for the rest.

// SetAhead says how much of a forecast's share the reservations will need, after a change of plan.
func (q *Accounts) SetAhead(s *Share, sum unit.Kbps) {
	s.ahead = sum
	q.Touch(s)
}

// UseAhead is SetAhead after a request or an expiry, which the policy counts as demand.
func (q *Accounts) UseAhead(s *Share, k book.Key, sum unit.Kbps) {
	switch more := sum - s.ahead; {
	case more == 0:
		return
	case more > 0:
		s.gauge.Admitted(q.clock.Mono(), policy.Request{ID: k[0], Rate: more})
	default:
		s.gauge.Freed(q.clock.Mono(), -more)
	}
	q.SetAhead(s, sum)
}

// FullAhead reports whether the edge's own reservations leave no room on a forecast for so much more, whatever the steward last said.
func (s *Share) FullAhead(more unit.Kbps) bool { return s.booked()+more > s.Capacity }

// StandbyRise is the most that a share's standby grows if the next limit within it takes so much more than the share does.
// That happens when a lesser class joins a stream, which then no longer counts as use of the band.
func (s *Share) StandbyRise(gap unit.Kbps) unit.Kbps { return min(max(gap, 0), s.band) }
