package quota

import (
	"math"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
)

// While reservations wait for a link's quota they have a claim on it, and new requests of the same
// or a later class get only the slack beyond that claim.

// NoRate is more than any rate.
const NoRate unit.Kbps = math.MaxInt64

// claims is what the moves lack of one share.
type claims struct {
	byRank [plan.MaxClasses]usage.Load
	latent [plan.MaxClasses]usage.Load
	wanted usage.Load // The steward is asked for this.
	moves  int

	stranded [plan.MaxClasses]usage.Load // Lesser classes are to give way for this.
	streams  [plan.MaxClasses]overlay    // These are the groups in that.
	waiting  int                         // So many moves wait for them to.

	// A channel is in the load of every route that it takes, but needs a link only once. So all the
	// streams together claim no more than this.
	mostStreams unit.Kbps

	// Less quota than least is of no use to any move. It is worked out afresh in each round.
	least, leastInRound unit.Kbps
	round               uint64
}

// Stake is one move's part of a share's claims.
type Stake struct {
	Claim, Want usage.Load
	Latent      usage.Load // This is claimed only while the slack is of use to a move.
	Made        bool

	Waits    bool       // The share holds the move up, and has lesser classes than the move's.
	Stranded usage.Load // So much could move if those gave way.
	Streams  *Streams   // Its groups are among these. Nil if it has none.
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

// keptForMoves is the slack that a request must leave to the moves of the classes before a rank. A release can make
// the slack of use at any moment, and the moves look at it only in their next round.
func (s *Share) keptForMoves(rank int) unit.Kbps {
	c := s.claims
	kept := c.before(rank)
	if c != nil && s.Slack()-kept >= c.least {
		for _, latent := range c.latent[:rank] {
			kept += c.amount(latent)
		}
	}
	return kept
}

func (s *Share) RoomToMove(rank int) unit.Kbps {
	if s.draining || s.KeptFrom(rank) {
		return 0
	}
	return s.Slack() + s.cushionFor(rank) - s.claims.before(rank)
}

// BeyondCushion is how much of a move's need has to come from the steward. The edge has the rest ready for the move's class.
func (s *Share) BeyondCushion(rank int, need unit.Kbps) unit.Kbps {
	if need == NoRate {
		return need
	}
	return max(need-s.cushionFor(rank), 0)
}

func (c *claims) replace(rank int, was, is Stake) {
	c.byRank[rank] = c.byRank[rank].Minus(was.Claim).Plus(is.Claim)
	c.latent[rank] = c.latent[rank].Minus(was.Latent).Plus(is.Latent)
	c.wanted = c.wanted.Minus(was.Want).Plus(is.Want)
	c.stranded[rank] = c.stranded[rank].Minus(was.Stranded).Plus(is.Stranded)
	c.streams[rank].replace(was.Streams, is.Streams)
	c.moves, c.waiting = c.moves+one(is.Made)-one(was.Made), c.waiting+one(is.Waits)-one(was.Waits)
}

func one(counts bool) int {
	if counts {
		return 1
	}
	return 0
}

func (c *claims) noteLeast(round uint64, least unit.Kbps) {
	switch {
	case c.moves == 1:
		c.least, c.leastInRound = NoRate, NoRate
	case c.round != round:
		c.least, c.leastInRound = c.leastInRound, NoRate
	}
	c.round = round
	c.least, c.leastInRound = min(c.least, least), min(c.leastInRound, least)
}

// Claimant is the move that a stake is for.
type Claimant struct {
	Rank       int
	Round      uint64
	Least      unit.Kbps // Less quota is of no use to it.
	NotFlowing unit.Kbps // The edge's groups would need so much more to all flow on the link.
}

// Restake replaces a move's stake on a share, and has that reviewed.
func (q *Accounts) Restake(s *Share, by Claimant, was, is Stake) {
	if s.claims == nil {
		s.claims = &claims{least: NoRate, leastInRound: NoRate, round: by.Round}
	}
	c := s.claims
	c.replace(by.Rank, was, is)
	if is.Made {
		c.noteLeast(by.Round, by.Least)
	}
	c.mostStreams = by.NotFlowing
	if c.least != NoRate { // A group may flow on the link already, and still be new to a limit.
		c.mostStreams = max(c.mostStreams, c.least)
	}
	q.Touch(s)
	if c.moves == 0 {
		s.claims = nil
	}
}
