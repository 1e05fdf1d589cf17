package replica

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// An edge may have been put back along with the members, and then only its backups' copies remember its last promise.
// So a node that has just started bears witness, to others or to its own replicas, only once its edge has caught up.
// It waits only briefly for a dark backup, and longer for a copy that is on its way. See journal/bug-witness-speaks-too-soon.md.

// waitForCopies bounds what one slow line can add to an election.
const waitForCopies = 5 * time.Second

// summons holds the questions that a node has put off.
type summons struct {
	began  unit.Mono
	behind [2]bool // Its own replicas last heard that it was so, for one backup and for every one.
	probes []wire.RaftProbe
}

// behind reports whether this node's word is worth waiting for, by one who needs it to have read every backup or just one.
func (h *Host) behind(everyBackup bool) bool {
	return h.Past.Behind && (everyBackup || h.Past.Unheard || h.Past.Reading) && h.now < h.catchesUpBy()
}

// wantsEveryBackup reports whether a node is given the time to hear from both. A silent member is not waited for again as one of those.
func (p *probe) wantsEveryBackup(node unit.NodeID) bool {
	return !slices.ContainsFunc(p.g.host.node(node).Backups, p.silentMember)
}

func (h *Host) catchesUpBy() unit.Mono {
	if h.Past.Reading {
		return h.summons.began.Add(waitForCopies)
	}
	return h.summons.began.Add(waitForWitnesses)
}

// putsOff keeps a replica's question to the node for later, and reports whether it has. One that is marked as Recovering wants every backup.
func (h *Host) putsOff(m wire.RaftMessage) bool {
	probe, ok := m.(*wire.RaftProbe)
	if !ok || probe.Route.To != anyReplicaOn(h.Self) || probe.Route.From == anyReplicaOn(probe.Route.From.Node()) || !h.behind(probe.Recovering) {
		return false
	}
	s := &h.summons
	s.probes = append(slices.DeleteFunc(s.probes, func(old wire.RaftProbe) bool { return old.Route == probe.Route }), *probe)
	if h.Past.Reading {
		h.sendBareNotice(probe)
	}
	return true
}

func (h *Host) sendBareNotice(probe *wire.RaftProbe) {
	back := probe.Route
	back.From, back.To = back.To, back.From
	h.Env.Send(back.To.Node(), &wire.RaftNotice{Route: back, Nonce: probe.Nonce})
}

// putOff takes a witness's word that it is still reading a copy, which is a notice that says nothing else.
func (p *probe) putOff(m *wire.RaftNotice) {
	if w := &p.witnesses; m.Nonce == p.nonce && slices.Contains(w.silent, m.Route.From.Node()) {
		w.until = p.g.host.now.Add(waitForWitnesses)
	}
}

// answerSummons gives the node's word as it catches up, and returns when to look again.
func (h *Host) answerSummons() unit.Mono {
	s := &h.summons
	for _, probe := range slices.Clone(s.probes) {
		if !h.behind(probe.Recovering) {
			s.probes = slices.DeleteFunc(s.probes, func(old wire.RaftProbe) bool { return old.Route == probe.Route })
			h.Receive(probe.Route.From.Node(), &probe)
		}
	}
	if now := [...]bool{h.behind(false), h.behind(true)}; now != s.behind {
		s.behind = now
		for _, g := range h.groups {
			if g.state == Recovering && g.probe.asked {
				g.probe.learn(g.slot.testify(g.settled()))
			}
		}
	}
	if h.behind(true) {
		return h.catchesUpBy()
	}
	return unit.Never
}
