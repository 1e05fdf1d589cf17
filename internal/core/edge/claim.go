package edge

import (
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
)

// While reservations wait for a link's quota they have a claim on it, and new requests of the same
// or a later class get only the slack beyond that claim.

// A move that has got nowhere for this long asks for more only of the links that it is short of.
const moveLull = 300 * time.Millisecond

// claims is what the moves lack of one share.
type claims struct {
	byRank [plan.MaxClasses]usage.Load
	wanted usage.Load // The steward is asked for this.
	moves  int
	// A channel is in the load of every route that it takes, but needs a link only once. So all the
	// streams together claim no more than this.
	mostStreams unit.Kbps

	// Less quota than least is of no use to any move. It is worked out afresh in each round.
	least, leastInRound unit.Kbps
	round               uint64
}

// stake is one move's part of a share's claims.
type stake struct {
	claim, want usage.Load
	made        bool
}

func (c *claims) amount(l usage.Load) unit.Kbps { return l.Plain + min(l.Streams, c.mostStreams) }

// before is the sum of the claims of the classes before a rank.
func (c *claims) before(rank int) unit.Kbps {
	if c == nil {
		return 0
	}
	var sum usage.Load
	for _, claim := range c.byRank[:rank] {
		sum = sum.Plus(claim)
	}
	return c.amount(sum)
}

func (s *share) roomToMove(rank int) unit.Kbps {
	if s.draining {
		return 0
	}
	return s.slack() + s.standbyFor(rank) - s.claims.before(rank)
}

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
		if s.claims == nil {
			s.claims = &claims{least: noRate, leastInRound: noRate, round: w.round}
		}
		c := s.claims
		c.replace(m.rank, was, is)
		if is.made {
			c.noteLeast(w.round, m.least)
		}
		c.mostStreams = w.books.notFlowing(s)
		if c.least != noRate { // A group may flow on the link already, and still be new to a limit.
			c.mostStreams = max(c.mostStreams, c.least)
		}
		w.quota.touch(s)
		if c.moves == 0 {
			s.claims = nil
		}
		m.stakes[i] = is
	}
}

func (c *claims) replace(rank int, was, is stake) {
	c.byRank[rank] = c.byRank[rank].Minus(was.claim).Plus(is.claim)
	c.wanted = c.wanted.Minus(was.want).Plus(is.want)
	switch {
	case is.made && !was.made:
		c.moves++
	case was.made && !is.made:
		c.moves--
	}
}

func (c *claims) noteLeast(round uint64, least unit.Kbps) {
	switch {
	case c.moves == 1:
		c.least, c.leastInRound = noRate, noRate
	case c.round != round:
		c.least, c.leastInRound = c.leastInRound, noRate
	}
	c.round = round
	c.least, c.leastInRound = min(c.least, least), min(c.leastInRound, least)
}
