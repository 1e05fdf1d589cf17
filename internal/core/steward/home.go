package steward

import (
	"slices"

	"headroom/internal/core/ledger"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file is the leader's part in the registers of the edges whose home it is.

func (l *leader) isHomeOf(node unit.NodeID) bool {
	home, has := l.plan.Home(node)
	return has && home == l.name.Steward
}

func (l *leader) takeNumber(s *session, machine unit.NodeID, m *wire.TakeNumber) {
	if !l.isHomeOf(s.node) {
		return
	}
	r := l.ahead.Register(s.node)
	if repeat := r != nil && r.Numbered.ID == m.Run; !repeat && l.mayStart(s.node, machine, m.Ground) {
		l.do(ledger.Op{TakeNumber: &ledger.Numbering{
			Node: s.node, Run: m.Run, Seen: m.Seen, Generation: l.name.Generation, Heard: s.caller, Presumed: l.presumedBackups(s.node),
			On: wire.HalvesOf(s.node, machine),
		}})
	}
	if s.inTouch && l.ahead.Current(s.caller) == nil {
		l.loseTouch(s)
	}
	l.send(s, l.register(s.node))
	if !s.inTouch && l.ahead.Newest(s.node).ID == m.Run { // This saves the run a round trip before its check-in.
		l.sendStanding(s)
	}
}

// mayStart keeps a machine from superseding a run, unless it could go on from all that the run has confirmed, or nobody could.
func (l *leader) mayStart(edge, machine unit.NodeID, ground wire.Ground) bool {
	holders := l.holders(edge)
	switch {
	case !holders.HasOther(edge, machine), ground == wire.OtherIsLost:
		return true
	case !holders.Has(edge, machine):
		return false
	}
	return ground == wire.OtherAgrees || ground == wire.OtherSilent && !l.hasForgotten(edge)
}

// hasForgotten reports whether this home has been refounded, and no run of an edge has checked in since.
func (l *leader) hasForgotten(edge unit.NodeID) bool {
	return l.name.Generation > 0 && l.ahead.Account(edge) == nil
}

// holders leaves out a standby that is retired. A home that has forgotten an edge takes either machine to have the better log.
func (l *leader) holders(edge unit.NodeID) (holders wire.Halves) {
	if l.hasForgotten(edge) {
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
	if !l.isHomeOf(s.node) || slices.ContainsFunc(halves, func(id unit.NodeID) bool { return l.plan.EdgeOf(id) != s.node }) {
		return
	}
	l.do(ledger.Op{Pair: &ledger.Pairing{Node: s.node, Run: m.Run, Change: m.Pairing.Change, Holders: wire.HalvesOf(s.node, halves...), From: m.Pairing.From}})
	if r := l.ahead.Register(s.node); r != nil && r.Numbered.ID == m.Run {
		l.send(s, &wire.Paired{Group: l.name, Term: l.term, Run: m.Run, Change: r.Pairings})
	} else {
		l.send(s, l.register(s.node))
	}
}

// presumedBackups lists the nodes that may have a copy of which this ledger was never told.
// An edge ships only once it has checked in at home, so one that never has can have none.
func (l *leader) presumedBackups(node unit.NodeID) (list []wire.Listing) {
	neverCheckedIn := l.name.Generation == 0 && l.ahead.Account(node) == nil
	if neverCheckedIn || l.ahead.Register(node) != nil {
		return nil
	}
	for _, keeper := range l.plan.Keepers(node) {
		list = append(list, wire.Listing{Node: keeper})
	}
	return list
}

func (l *leader) register(node unit.NodeID) *wire.Register {
	m := &wire.Register{Group: l.name, Term: l.term, Voters: slices.Clone(l.group.Voters()), Newest: l.ahead.Newest(node), DistrustedIn: l.site.Plan.Distrusts(node)}
	if a := l.ahead.Account(node); a != nil {
		m.Heard = a.Mark
	}
	m.Forgotten, m.Holders = l.hasForgotten(node), l.holders(node)
	if r := l.ahead.Register(node); r != nil {
		m.Backups, m.Key, m.NewestOn = r.List.Backups, r.List.Key, r.NumberedOn
	}
	return m
}

func (l *leader) listBackups(s *session, m *wire.ListBackups) {
	if !l.isHomeOf(s.node) || len(m.List.Backups) > len(l.plan.Nodes) {
		return
	}
	l.do(ledger.Op{List: &ledger.Listing{Node: s.node, Run: m.Run, List: m.List}})
	if r := l.ahead.Register(s.node); r != nil && r.ListedBy == m.Run {
		l.send(s, &wire.BackupsListed{Group: l.name, Term: l.term, Run: m.Run, Change: r.List.Change})
	}
}
