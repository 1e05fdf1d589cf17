package quota

import (
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file tells the stewards how far the edge has got with its moves, and takes their word on whose turn it is.

// turns is what the edge says of its moves.
type turns struct {
	told    wire.Moves
	asked   wire.TurnAsk
	askedAt unit.Mono
}

// AskForTurns voids the turns that were given before some new moves were known.
func (q *Accounts) AskForTurns(now unit.Mono) {
	if t := &q.turns; t.askedAt != now {
		t.asked, t.askedAt = t.asked+1, now
	}
}

// TellMoves says from which rank on the other edges' classes should wait for this one, or zero, and whether any of its own wait.
func (q *Accounts) TellMoves(holds int, waits bool) {
	m := wire.Moves{Holds: holds}
	if !q.HasClassAfter(holds - 1) {
		m.Holds = 0
	}
	if waits {
		m.Ask = q.turns.asked
	}
	if m == q.turns.told || !q.plan.Allows(plan.FrontDoorFeatures) {
		return
	}
	q.turns.told = m
	for _, a := range q.accounts {
		a.urgent, a.news, a.wake = true, true, 0
	}
}

// TurnAt returns when a class may move onto a share unless its steward says more. It asks the link's root, which all of its edges report to.
func (q *Accounts) TurnAt(s *Share, rank int) unit.Mono {
	i, known := q.findAccount(q.plan.Links[s.Of.Link].Steward)
	switch {
	case !known || q.accounts[i].turn.Ask != q.turns.asked:
		return q.turns.askedAt.Add(wire.TurnSilence)
	case q.accounts[i].turn.Lets(rank):
		return 0
	}
	return unit.Never
}
