package edge

import (
	"math"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
)

// While reservations wait for a link's quota they have a claim on it, and new requests of the same
// or a later class get only the slack beyond that claim.

// noRate is more than any rate.
const noRate unit.Kbps = math.MaxInt64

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

// claimant is the move that a stake is for.
type claimant struct {
	rank       int
	round      uint64
	least      unit.Kbps // Less quota is of no use to it.
	notFlowing unit.Kbps // The edge's groups would need so much more to all flow on the link.
}

// restake replaces a move's stake on a share, and has that reviewed.
func (q *quota) restake(s *share, by claimant, was, is stake) {
	if s.claims == nil {
		s.claims = &claims{least: noRate, leastInRound: noRate, round: by.round}
	}
	c := s.claims
	c.replace(by.rank, was, is)
	if is.made {
		c.noteLeast(by.round, by.least)
	}
	c.mostStreams = by.notFlowing
	if c.least != noRate { // A group may flow on the link already, and still be new to a limit.
		c.mostStreams = max(c.mostStreams, c.least)
	}
	q.touch(s)
	if c.moves == 0 {
		s.claims = nil
	}
}
