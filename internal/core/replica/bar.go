package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A steward's only voter may be a clone whose original still leads, and there is no other member to silence that one.
// So the nodes that it canvasses do. Each promises to heed no leader below a new term, as it says what it has heeded so far.
//
// The invariant is that once such a voter has recovered, its log holds every promise that an edge has taken or will take from an
// earlier leader. A leader that meets a bar recovers in its turn. See journal/bug-lone-member-cloned.md.

// barStep puts a bar out of reach of the original, which gains a term at each restart that its boot mark proves.
const barStep = 1000

// barAbove is the term that a probe asks for, given the highest that it knows of. It is zero if it needs none.
func (g *Group) barAbove(term unit.Term) unit.Term {
	if g.state != Recovering || len(g.roster.Voters) > 1 || !g.votes() || g.moved() || g.slot.foundedFirst() || len(g.host.plan.Unretired()) == 1 {
		return 0
	}
	return (term/barStep + 2) * barStep
}

// outbid begins the probe again if a node has promised its term, or a later one, to another process. It reports whether it has.
func (p *probe) outbid(m *wire.RaftNotice) bool {
	g := p.g
	if p.bar == 0 || m.Nonce != p.nonce || m.Bar.Term < p.bar || m.Bar == (wire.Bar{Term: p.bar, For: g.incarnation()}) {
		return false
	}
	g.reachTerm(m.Bar.Term)
	g.probe = newProbe(g, 0)
	return true
}

// canvassAgain repeats the canvass once all have the bar. A node that was wiped after its answer may have asked some that lacked it.
func (p *probe) canvassAgain() {
	if p.bar != 0 && !p.barred && len(p.canvass) > 0 && p.tally().allAnswered && len(p.uncanvassed()) == 0 {
		p.barred, p.canvass, p.nonce, p.askAt = true, canvass{}, p.g.host.Rand.Uint64(), p.g.host.now
	}
}

// foundedByLoneMachine reports whether a steward's only founder is a steward machine, whose clone and original may each lead the Arbiter.
func (h *Host) foundedByLoneMachine(id unit.StewardID) bool {
	st := &h.plan.Stewards[id]
	return st.Generation == 0 && len(st.Founders) == 1 && h.node(st.Founders[0]).StewardMachine
}

// barAdded extends this node's bar for the Arbiter to such stewards, from the first that a plan has just added. Each begins in the term
// of the Arbiter that gave it leave. So a barred original founds none that is heeded, and no canvass need wait for a dark node.
func (h *Host) barAdded(first unit.StewardID) {
	bar := h.bar(h.arbiter(), wire.Bar{})
	for id := first; int(id) < len(h.plan.Stewards); id++ {
		if h.foundedByLoneMachine(id) {
			h.bar(wire.Group{Steward: id}, bar)
		}
	}
}

// foundUnder begins such a steward in the Arbiter's term. If it was ordered before the Arbiter's canvass ended,
// another copy of this machine may have founded it and been heeded, so it needs a canvass of its own.
func (s *slot) foundUnder(arbiter *Group) {
	s.founded = s.founded && s.steward >= arbiter.founding.unbarredBelow
	s.group.reachTerm(arbiter.Term())
	s.group.probe = newProbe(s.group, 0)
}

// raiseBar gives the promise that a message asks for, if it can, and returns the one that is in force.
func (s *slot) raiseBar(m wire.RaftMessage) wire.Bar {
	var asked wire.Bar
	if probe, ok := m.(*wire.RaftProbe); ok {
		asked = wire.Bar{Term: probe.Bar, For: probe.Incarnation}
	}
	g := wire.Group{Steward: s.steward, Generation: s.generation}
	s.host.bar(g, asked)
	bar := s.host.knownBar(g)
	if asked.Term == 0 && s.host.missed(g) {
		bar.For = maybeOutdated
	}
	return bar
}

// knownBar bars every leader that a finished canvass has. It is zero if there may have been one without this disk.
func (h *Host) knownBar(g wire.Group) wire.Bar {
	unmet := h.unmet(g) || h.foundedByLoneMachine(g.Steward) && h.unmet(h.arbiter())
	if bar := h.bar(g, wire.Bar{}); bar.Term != 0 || h.newcomer() || unmet {
		return bar
	}
	bar := leastBar
	if h.Witnessed != nil { // A leader with other voters is heeded unasked, but its term is past any bar from before they joined.
		bar.Term = max(bar.Term, h.Witnessed(g).Entry.Term)
	}
	return bar
}

func (h *Host) arbiter() wire.Group {
	return wire.Group{Steward: plan.Arbiter, Generation: h.plan.Rank().Arbiter}
}

func (h *Host) bar(g wire.Group, asked wire.Bar) wire.Bar {
	if h.RaiseBar == nil {
		return asked
	}
	return h.RaiseBar(g, asked)
}

// Bars reports whether this node must ignore a leader, which it then tells so.
func (h *Host) Bars(leader unit.NodeID, g wire.Group, term unit.Term) bool {
	bar := h.bar(g, wire.Bar{})
	if term < bar.Term {
		h.Env.Send(leader, &wire.Barred{Group: g, Term: bar.Term})
	}
	return term < bar.Term
}

// barsEntries keeps such a leader from growing into a group that needs no canvass.
func (h *Host) barsEntries(m wire.RaftMessage) bool {
	raft, ok := m.(*wire.Raft)
	if !ok || pb.MessageType(raft.Type) != pb.MsgApp && pb.MessageType(raft.Type) != pb.MsgSnap {
		return false
	}
	r := raft.Route
	return h.Bars(r.From.Node(), wire.Group{Steward: r.Steward, Generation: r.Generation}, raft.Term)
}

// Barred deposes a leader that a node no longer heeds. If it has other voters, the bar was for a disk from before they joined.
func (h *Host) Barred(m *wire.Barred) {
	g := h.Group(m.Group.Steward)
	if g == nil || g.generation != m.Group.Generation || g.state != Leading || m.Term <= g.Term() || m.Term >= maxCounter {
		return
	}
	if g.reachTerm(m.Term); len(g.roster.Voters) == 1 {
		g.slot.founded = false
		g.recoverAgain()
	}
}
