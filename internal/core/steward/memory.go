package steward

import (
	"headroom/internal/core/ledger"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file stops a steward whose ledger has gone back in time.
//
// A leader that has been deposed also lacks what its successor has promised. So the evidence takes
// effect only as an operation, which no such leader can commit.

// crossExamine voids the ledger if it lacks the last promise that the sender of a message remembers.
func (l *leader) crossExamine(edge unit.NodeID, m wire.Message) {
	var remembered wire.Promise
	switch m := m.(type) {
	case *wire.Hello:
		remembered = m.Promise
	case *wire.TakeNumber:
		remembered = m.Promise
	case *wire.CheckIn:
		remembered = m.Promise
	case *wire.Report:
		remembered = m.Promise
	}
	if remembered > l.ahead.Promised(edge) && !l.ahead.Void {
		l.site.Env.Note("an edge remembers a promise that this leader's books lack", "steward", l.name.Steward, "holder", edge)
		l.do(ledger.Op{Refute: &ledger.Testimony{Node: edge, Promise: remembered}})
	}
}

// post sends a message that rests on nothing uncommitted.
func (l *leader) post(to unit.NodeID, m wire.Message) {
	if l.ahead.Void {
		return
	}
	if s, ok := m.(*wire.Statement); ok {
		s.Witness.Entry = l.group.Committed()
	}
	l.site.Env.Send(to, m)
}

// disband gives up a void ledger, and warns its edges. Every replica that learns of it does so, until too few are left for a leader.
func (s *Steward) disband() {
	for _, a := range s.committed.Accounts {
		s.site.Env.Send(a.Node, &wire.Standing{Group: wire.Group{Steward: s.group.ID(), Generation: s.group.Generation()}, Void: true})
	}
	s.group.Disband("its books have gone back in time, so the steward must be refounded")
}
