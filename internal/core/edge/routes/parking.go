package routes

import (
	"slices"
	"time"

	"headroom/internal/core/edge/quota"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
)

// A move needs all of its shares at once, and each steward serves its own link alone. So one that lacks some share for long
// parks: it asks only for that share, and leaves the rest to others. Once it has that, it tries for them all again.
//
// Moves that each have what another lacks could change places for ever. So they go by the order of the shares' ids, which
// all edges agree on. A move parks on the first that it lacks, and lets go of the later ones a while before the earlier.

// parking is where a move stands in that.
type parking struct {
	awaited *quota.Share // It is nil unless the move is parked.
	since   unit.Mono    // It has been parked since then, or else trying again.

	// No reservation that quota would help takes less of each gain. The last pass found the first, and the present one is finding the second.
	takes, taking []unit.Kbps
}

// Lacks notes a reservation that lacks only quota. It is given the most that it lacks, and what it would take of any share.
func (m *Move) Lacks(most unit.Kbps, takes func(*quota.Share) unit.Kbps) {
	m.lacking = min(m.lacking, most)
	for i, s := range m.gains {
		if i == len(m.taking) {
			m.taking = append(m.taking, quota.NoRate)
		}
		m.taking[i] = min(m.taking[i], takes(s))
	}
}

// attempt is how long a move may hold some shares while it waits for others.
func (m *Move) attempt() time.Duration { return max(moveLull, m.refillTime()) }

// keeps reports whether a parked move holds on to what lesser classes have given up of a share's link. It does once all that must give way
// on the awaited share have been refused, and so are going to end. Otherwise newcomers would take that again, and it might never have all at once.
func (m *Move) keeps(s *quota.Share) bool {
	gaveWay := func(gain *quota.Share) bool { return gain.Of == s.Of && gain.GaveWay() }
	return m.owed != usage.Load{} && m.awaited.RefusedEnough() && slices.ContainsFunc(m.gains, gaveWay)
}

// park parks a move or ends that, and returns when to look again.
func (m *Move) park(now unit.Mono) unit.Mono {
	var first *quota.Share
	stays := false
	for i, least := range m.takes {
		if s := m.gains[i]; m.Overdue && max(s.RoomToMove(m.Rank), 0) < least {
			stays = stays || s == m.awaited
			if (first == nil || s.Link < first.Link) && !m.limitedWithin(now, s) {
				first = s
			}
		}
	}
	if m.awaited != nil && !stays {
		m.awaited, m.since = nil, now
	}
	if first == nil {
		return unit.Never
	}
	if ends := max(m.since, m.movedAt, m.startAt).Add(m.attempt()); now < ends {
		return ends
	}
	if m.awaited != nil {
		return unit.Never
	}
	m.awaited, m.since = first, now
	return now.Add(m.attempt())
}

// parkedStake is stakeOn for a move that is parked.
func (m *Move) parkedStake(now unit.Mono, s *quota.Share) quota.Stake {
	switch need := m.need(); {
	case s == m.awaited && (s.Full() || s.HadRoomFor(m.asksOf(s))):
		return quota.Stake{Claim: need, Want: need, Made: true}
	case s == m.awaited: // Smaller requests must not be refused on a link with room.
		return quota.Stake{Latent: need, Want: need, Made: true}
	case s.Link < m.awaited.Link && now < m.since.Add(m.attempt()):
		return quota.Stake{Claim: need.UpTo(m.least), Want: need.UpTo(m.least), Made: true}
	}
	return quota.Stake{}
}
