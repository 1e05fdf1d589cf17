package edge

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
)

// This file says what each move claims of the shares that it lacks.

// A move that has got nowhere for this long asks for more only of the links that it is short of.
const moveLull = 300 * time.Millisecond

// room is the least quota that any of the shares that the move needs could give it now.
func (m *move) room() unit.Kbps {
	room := noRate - 1
	for _, s := range m.gains {
		room = min(room, s.roomToMove(m.rank))
	}
	return room
}

// stakeOn says what a move claims and wants of a share.
func (m *move) stakeOn(now unit.Mono, s *share, stuck bool) stake {
	whole := stake{claim: m.load, want: m.load, made: true}
	switch {
	case m.load == usage.Load{}, m.overdue && m.least == noRate: // Quota is not what it lacks.
		return stake{}
	case now < m.startAt:
		return stake{claim: m.load, made: true}
	case !stuck:
		return whole
	case m.limitedWithin(now, s):
		return stake{}
	case !m.heldUpBy(now, s): // More of this link would only lie idle.
		part := m.load.UpTo(max(m.room(), m.least))
		return stake{claim: part, want: part, made: true}
	case s.hopeless(now, m.least) && !s.full(): // Smaller requests must not be refused on a link with room.
		return stake{want: m.load, made: true}
	}
	return whole
}

// heldUpBy reports whether a share is unlikely to give the move all that it needs soon.
func (m *move) heldUpBy(now unit.Mono, s *share) bool {
	return s.full() || s.roomToMove(m.rank) < m.least && (now.Sub(m.movedAt) > moveLull || s.hopeless(now, m.least))
}

// limitedWithin reports whether a narrower limit on a share's link has no room for the move. What is
// left of the share is then a band of the more important classes, and the move must not hold any of it.
func (m *move) limitedWithin(now unit.Mono, s *share) bool {
	return slices.ContainsFunc(m.gains, func(limit *share) bool {
		return limit.of == s.of && limit.capacity < s.capacity && limit.roomToMove(m.rank) < m.least && m.heldUpBy(now, limit)
	})
}

// restake brings a move's claims up to date, and has their shares reviewed.
func (w *mover) restake(now unit.Mono, m *move) {
	stuck := m.overdue && slices.ContainsFunc(m.gains, func(s *share) bool { return m.heldUpBy(now, s) })
	for i, s := range m.gains {
		was, is := m.stakes[i], m.stakeOn(now, s, stuck)
		if !was.made && !is.made {
			continue
		}
		w.quota.restake(s, claimant{rank: m.rank, round: w.round, least: m.least, notFlowing: w.books.notFlowing(s)}, was, is)
		m.stakes[i] = is
	}
}
