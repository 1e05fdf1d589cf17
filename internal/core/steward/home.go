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
	r, forgotten := l.ahead.Register(s.node), l.mayHaveForgotten(s.node, m.Seen)
	if repeat := r != nil && r.Numbered.ID == m.Run; !repeat && l.mayStart(s.node, machine, m, forgotten) {
		l.number(s, machine, m.Run, m.Seen, forgotten)
	}
	if s.inTouch && l.ahead.Current(s.caller) == nil {
		l.loseTouch(s)
	}
	l.send(s, l.register(s.node, forgotten))
	if !s.inTouch && l.ahead.Newest(s.node).ID == m.Run { // This saves the run a round trip before its check-in.
		l.sendStanding(s)
	}
}

func (l *leader) number(s *session, machine unit.NodeID, run unit.RunID, seen unit.RunNumber, forgotten bool) {
	l.do(ledger.Op{TakeNumber: &ledger.Numbering{
		Node: s.node, Run: run, Seen: seen, Generation: l.name.Generation, Heard: s.caller,
		Presumed: l.presumedBackups(s.node, forgotten), Key: l.ahead.Inherited.KeyOf(s.node), On: wire.HalvesOf(s.node, machine),
	}})
}

// recordNumber is for a run that checks in with a number which this ledger lacks, since a lone member gave that and was then
// cloned or put back. The register must still name the run and its machine, for the holders go by those.
func (l *leader) recordNumber(s *session, machine unit.NodeID, run unit.Mark) {
	if l.isHomeOf(s.node) && run.Number > l.ahead.Newest(s.node).Number && run.Number.Generation() == l.name.Generation {
		l.number(s, machine, run.Run, run.Number-1, l.mayHaveForgotten(s.node, 0))
	}
}

// gaveNumberAway reports whether this ledger has given such a run's number to another run of a pair. Either would take
// the other's check-in for an earlier one, so only the run that the register names may check in.
func (l *leader) gaveNumberAway(node unit.NodeID, run unit.Mark) bool {
	_, paired := l.plan.Partner(node)
	return paired && l.isHomeOf(node) && l.ahead.Newest(node).Ties(wire.Run{Number: run.Number, ID: run.Run})
}

// mayHaveForgotten reports whether an edge may have run under an earlier generation. Its own number shows that
// if the refounding undid the plan that first added it.
func (l *leader) mayHaveForgotten(node unit.NodeID, seen unit.RunNumber) bool {
	return !l.plan.HomeKnowsEveryRun(node, l.name.Generation) || seen != 0 && seen.Generation() < l.name.Generation
}

// presumedBackups lists the nodes that may have a copy of which this ledger was never told.
// An edge ships only once it has checked in at home, so one that never has can have none.
func (l *leader) presumedBackups(node unit.NodeID, forgotten bool) (list []wire.Listing) {
	neverCheckedIn := !forgotten && l.ahead.Account(node) == nil
	if neverCheckedIn || l.ahead.Register(node) != nil {
		return nil
	}
	for _, keeper := range l.plan.Keepers(node) {
		list = append(list, wire.Listing{Node: keeper})
	}
	return list
}

func (l *leader) register(node unit.NodeID, forgotten bool) *wire.Register {
	m := &wire.Register{Group: l.name, Term: l.term, Voters: slices.Clone(l.group.Voters()), Newest: l.ahead.Newest(node), DistrustedIn: l.site.Plan.Distrusts(node)}
	if a := l.ahead.Account(node); a != nil {
		m.Heard = a.Mark
	} else {
		m.Forgotten = forgotten
	}
	m.Holders = l.holders(node, forgotten)
	if r := l.ahead.Register(node); r != nil {
		m.Backups, m.Key, m.NewestOn = r.List.Backups, r.List.Key, r.NumberedOn
	}
	if m.Key != nil && m.Key.Withdrawn {
		m.Key = nil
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
