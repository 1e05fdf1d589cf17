package steward

import (
	"cmp"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// This file tells edges when a lesser class may move after a cut. An edge that has yet to hear of the cut may have more important
// ones to move, so the leader first calls the roll. It is all soft state, and only delays moves. See journal/outages.md.

// The turn is worked out this far apart, or further among many edges.
const turnGap, turnGapPerEdge = 2 * time.Millisecond, 10 * time.Microsecond

// rollCall lasts while any edge waits for its turn.
type rollCall struct {
	since unit.Mono
	plan  plan.Rank // This is the newest of those edges' plans.

	lookedAt, dueAt unit.Mono
}

// mover is a session's part in the turns.
type mover struct {
	wire.Moves
	called bool // It has yet to answer the roll call.
	turn   wire.Turn
}

// hearMoves takes that part of an edge's latest report.
func (l *leader) hearMoves(now unit.Mono, s *session, m wire.Moves) {
	unanswered := s.urgent || s.end.Wake() != unit.Never
	s.mover.Moves, s.mover.called = m, s.mover.called && unanswered
	switch {
	case m.Ask == 0:
		s.mover.turn = wire.Turn{}
	case m.Ask != s.mover.turn.Ask:
		s.mover.turn = wire.Turn{Ask: m.Ask, Held: 1}
		l.callRoll(now, s.condition.Plan)
	}
	if r := l.roll; r != nil {
		r.dueAt = min(r.dueAt, r.lookedAt.Add(max(turnGap, time.Duration(len(l.roster))*turnGapPerEdge)))
	}
}

func (l *leader) callRoll(now unit.Mono, under plan.Rank) {
	if r := l.roll; r != nil && !under.After(r.plan) {
		return
	}
	l.roll = &rollCall{since: now, plan: under}
	l.site.Pacer.Spend(work.Cost(len(l.roster)) * work.Glance)
	for _, s := range l.roster {
		if s.mover.called = true; s.inTouch {
			s.news, s.urgent = true, true
			l.list(s)
		}
	}
}

// holds returns from which rank on the classes must wait for an edge, or zero, and when its silence would end that.
func (r *rollCall) holds(now unit.Mono, s *session) (rank int, until unit.Mono) {
	until = max(r.since, s.heardAt).Add(wire.TurnSilence)
	if !s.inTouch { // Only one that the cut has just brought to this steward is worth waiting for.
		until = min(until, s.openedAt.Add(2*wire.TurnSilence))
	}
	switch {
	case now >= until:
		return 0, unit.Never
	case s.mover.called, r.plan.After(s.condition.Plan):
		return 1, until
	}
	return s.mover.Holds, until
}

// giveTurns returns when to call it again.
func (l *leader) giveTurns(now unit.Mono) unit.Mono {
	r := l.roll
	if r == nil {
		return unit.Never
	}
	if now < r.dueAt {
		return r.dueAt
	}
	l.site.Pacer.Spend(work.Cost(len(l.roster)) * 2 * work.Glance)
	r.lookedAt, r.dueAt = now, unit.Never
	held := 0
	for _, s := range l.roster {
		if rank, until := r.holds(now, s); rank > 0 {
			held, r.dueAt = min(cmp.Or(held, rank), rank), min(r.dueAt, until)
		}
	}
	asked := false
	for _, s := range l.roster {
		if !s.inTouch || s.mover.Ask == 0 {
			continue
		}
		if asked = true; s.mover.turn.Held != held {
			s.mover.turn.Held, s.news, s.urgent = held, true, true
			l.list(s)
		}
	}
	if !asked || held == 0 {
		l.roll = nil
		return unit.Never
	}
	return r.dueAt
}
