package replica

import (
	"slices"

	"headroom/internal/core/wire"
)

// A moved replica is on trial because the originals of the moved members might be running as a majority. They cannot be if this
// one's folder had heard of the other moves before it was closed: its original refuses theirs, as it does any earlier incarnation.
// Every majority since then has had a member that was not moved, so an ordinary recovery will do. See journal/bug-second-move-needs-attest.md.

// clears reports whether a voter's answer fits that account. One that was moved must still be the very process that the folder had heard from.
func (g *Group) clears(m *wire.RaftProbeReply) bool {
	if m.Moved {
		return m.Incarnation != 0 && m.Incarnation == incarnationOf(g.slot.knewAtClose, m.Route.From)
	}
	return m.Recovered && !m.Led && m.Settled.Roster.Index == g.roster.Index && len(m.Pending) == 0
}

// acquitted takes an answer to a moved replica's probe, and reports whether that has ended its trial.
// It does so only for a replica that the members which were not moved need for a majority.
func (p *probe) acquitted(m *wire.RaftProbeReply) bool {
	g := p.g
	if !g.moved() || !g.clears(m) || !slices.Contains(g.roster.Voters, m.Route.From) {
		return false
	}
	if p.cleared == nil {
		p.cleared = map[wire.ReplicaID]bool{}
	}
	p.cleared[m.Route.From] = !m.Moved
	unmoved := 0
	for _, stayed := range p.cleared {
		unmoved += one(stayed)
	}
	if voters := len(g.roster.Voters); !g.votes() || len(p.cleared) < voters-1 || voters < 3 || unmoved+1 != majority(voters) || len(g.pendingRosters()) > 0 {
		return false
	}
	g.store.recovery.Suspicion, g.slot.knewAtClose = unsuspected, nil
	g.store.recoveryChanged()
	g.probe = newProbe(g, 0)
	return true
}
