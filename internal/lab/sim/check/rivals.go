package check

import (
	"maps"
	"slices"

	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/world"
)

// A lone member and its clone each commit alone, so their histories part when the original is replaced. The later term
// bars the other's entries from then on, and an edge that heeded those would hold more than the books show.
// Each is still held to the history that they share, and to its own.

// showing is a ledger and its place in a history.
type showing struct {
	at   position
	view view.Steward
}

// branch is what one machine has shown of a steward.
type branch struct {
	shared  showing // the last before the machine was replaced
	last    showing
	digests map[position]uint64 // of what it has shown as a lone member
}

func (s *steward) branchOf(m *world.Machine) *branch {
	if s.branches[m] == nil {
		s.branches[m] = &branch{digests: map[position]uint64{}}
	}
	return s.branches[m]
}

// hasRival reports whether another machine of the same node has shown the latest ledger alone.
// A later term then makes this one's ledger count, even if it has not moved.
func (s *steward) hasRival(m *world.Machine) bool {
	return s.lone != nil && s.lone != m && s.lone.ID == m.ID
}

// rivals reports whether a ledger and the latest one come from two machines of a steward's only member.
// They stay apart once the clone has gained voters, for as long as its original leads in no later term.
func (s *steward) rivals(m *world.Machine, v *view.Steward) bool {
	if !s.hasRival(m) || len(v.Voters) != 1 || v.Generation != s.view.Generation {
		return false
	}
	leftAlone := m.Replaced() && !slices.ContainsFunc(s.branchOf(m).shared.view.Voters, func(id unit.NodeID) bool { return id != m.ID }) // It may not have founded it yet.
	return len(s.view.Voters) == 1 || leftAlone && (!v.Leading || v.Term < s.view.Term)
}

// fork is the last ledger that a machine must share with the one that last showed the latest as a lone member.
func (s *steward) fork(m *world.Machine) showing {
	own, other := s.branchOf(m).shared, s.branchOf(s.lone).shared
	if !s.lone.Replaced() || m.Replaced() && other.at.after(own.at) {
		return own
	}
	return other
}

// followBranch holds a machine to its own history, and reports whether the ledger is part of the one that counts.
func (c *Checker) followBranch(m *world.Machine, s *steward, now showing, sum uint64) bool {
	b, v := s.branchOf(m), &now.view
	before := b.last
	if now.at.after(before.at) {
		if b.last = now; !m.Replaced() {
			b.shared = now
		}
	}
	if len(v.Voters) == 1 {
		c.agree(m, b.digests, now, sum)
	}
	if !s.rivals(m, v) {
		return true
	}
	fork := s.fork(m)
	if !now.at.after(fork.at) || v.Leading && v.Term == s.view.Term {
		return true
	}
	if fork.at.after(before.at) {
		before = fork
	}
	if now.at.after(before.at) && now.at.generation == before.at.generation {
		c.compare(&before.view, v)
	}
	if !v.Leading || v.Term < s.view.Term {
		return false
	}
	maps.DeleteFunc(s.digests, func(at position, _ uint64) bool { return at.after(fork.at) })
	maps.Copy(s.digests, b.digests)
	s.showing = showing{position{generation: now.at.generation}, now.view}
	return true
}
