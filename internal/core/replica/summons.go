package replica

import (
	"slices"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// An edge may have been put back along with the members, and then only its backups' copies remember its last promise.
// So a node that has just started bears witness, to others or to its own replicas, only once its edge has caught up.
// Like any witness it is waited for only briefly. See journal/bug-witness-speaks-too-soon.md.

// summons holds the questions that a node has put off.
type summons struct {
	until    unit.Mono // It puts off none from then on.
	answered bool
	probes   []wire.RaftProbe
}

// behind reports whether this node's word is worth waiting for.
func (h *Host) behind() bool { return h.Past.Behind && !h.summons.answered && h.now < h.summons.until }

// letsCatchUp reports whether a node is given the time to read its backups. A silent member is not waited for again as one of those.
func (p *probe) letsCatchUp(node unit.NodeID) bool {
	return !slices.ContainsFunc(p.g.host.node(node).Backups, p.silentMember)
}

// putsOff keeps a question to the node for later, if it is marked as Recovering, and reports whether it has.
func (h *Host) putsOff(m wire.RaftMessage) bool {
	probe, ok := m.(*wire.RaftProbe)
	if !ok || probe.Route.To != anyReplicaOn(h.Self) || !probe.Recovering || !h.behind() {
		return false
	}
	s := &h.summons
	s.probes = append(slices.DeleteFunc(s.probes, func(old wire.RaftProbe) bool { return old.Route == probe.Route }), *probe)
	return true
}

// answerSummons gives the node's word once it has caught up, and returns when to look again.
func (h *Host) answerSummons() unit.Mono {
	s := &h.summons
	if h.behind() {
		return s.until
	}
	if s.answered {
		return unit.Never
	}
	s.answered = true
	for i := range s.probes {
		h.Receive(s.probes[i].Route.From.Node(), &s.probes[i])
	}
	s.probes = nil
	for _, g := range h.groups {
		if g.state == Recovering && g.probe.asked {
			g.probe.learn(g.slot.testify(g.settled()))
		}
	}
	return unit.Never
}
