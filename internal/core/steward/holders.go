package steward

import (
	"slices"

	"headroom/internal/core/ledger"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file is home's part in an edge with two machines. Package edge/pair has the rules.

// mayStart keeps a machine from superseding a run, unless it could go on from all that the run has confirmed, or nobody could.
func (l *leader) mayStart(edge, machine unit.NodeID, m *wire.TakeNumber, forgotten bool) bool {
	holders, ground := l.holders(edge, forgotten), m.Ground
	switch {
	case ground == wire.GivesWay:
		return false
	case !holders.HasOther(edge, machine), ground == wire.OtherIsLost:
		return true
	case !holders.Has(edge, machine):
		return false
	}
	return (ground == wire.OtherAgrees || ground == wire.OtherSilent && l.knowsHolders(edge, forgotten)) && !l.lacksHeard(edge, m.End)
}

// lacksHeard reports whether a log cannot be a holder's. A machine that has been replaced has a holder's name, but not its log.
func (l *leader) lacksHeard(edge unit.NodeID, end *unit.Mark) bool {
	a := l.ahead.Account(edge)
	return end != nil && a != nil && end.Compare(a.Mark) < 0
}

// knowsHolders is false from a refounding until a run of the edge has checked in.
func (l *leader) knowsHolders(edge unit.NodeID, forgotten bool) bool {
	return !forgotten || l.ahead.Account(edge) != nil
}

// holders leaves out a standby that is retired. A home that has forgotten an edge takes either machine to have the better log.
func (l *leader) holders(edge unit.NodeID, forgotten bool) (holders wire.Halves) {
	if !l.knowsHolders(edge, forgotten) {
		return wire.HalvesOf(edge, l.plan.Halves(edge)...)
	}
	if r := l.ahead.Register(edge); r != nil {
		holders = r.Holders
	}
	if l.plan.Retired(holders.Standby) {
		holders.Standby = 0
	}
	return holders
}

// pair answers a run that is no longer the newest with the register, which stops it.
func (l *leader) pair(s *session, machine unit.NodeID, m *wire.Pair) {
	halves := []unit.NodeID{machine}
	if m.Pairing.With != nil {
		halves = append(halves, *m.Pairing.With)
	}
	if !l.isHomeOf(s.node) || !l.plan.HadStandby(s.node) || slices.ContainsFunc(halves, func(id unit.NodeID) bool { return l.plan.EdgeOf(id) != s.node }) {
		return
	}
	l.do(ledger.Op{Pair: &ledger.Pairing{Node: s.node, Run: m.Run, Change: m.Pairing.Change, Holders: wire.HalvesOf(s.node, halves...), From: m.Pairing.From}})
	if r := l.ahead.Register(s.node); r != nil && r.Numbered.ID == m.Run {
		l.send(s, &wire.Paired{Group: l.name, Term: l.term, Run: m.Run, Change: r.Pairings})
	} else {
		l.send(s, l.register(s.node, l.mayHaveForgotten(s.node, 0)))
	}
}
