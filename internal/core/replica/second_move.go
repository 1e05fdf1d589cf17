package replica

import (
	"slices"

	"headroom/internal/core/wire"
)

// A moved replica is set aside because the originals of the moved members might be running as a majority. They cannot be if this
// one's folder had heard of the other moves before it was copied: its original refuses theirs, as it does any earlier incarnation.
// Every majority since then has had a member that was not moved, so an ordinary recovery will do.

// clears reports whether a voter's answer fits that account. One that was moved must still be the very process that the folder had heard from.
func (g *Group) clears(m *wire.RaftProbeReply) bool {
	if m.Aside {
		return m.Incarnation != 0 && m.Incarnation == incarnationOf(g.slot.knewAtCopy, m.Route.From)
	}
	return m.Recovered && !m.Led && m.Settled.Roster.Index == g.roster.Index && len(m.Pending) == 0
}

// weigh takes an answer to the probe of a replica that is set aside.
func (p *probe) weigh(m *wire.RaftProbeReply) {
	if g := p.g; g.aside() && g.clears(m) && slices.Contains(g.roster.Voters, m.Route.From) {
		p.cleared[m.Route.From] = !m.Aside
	}
}

// acquitted reports whether all the answers fit, and the members that were not moved need just this one for a majority.
func (p *probe) acquitted() bool {
	g, unmoved := p.g, 0
	for _, stayed := range p.cleared {
		unmoved += one(stayed)
	}
	voters := len(g.roster.Voters)
	return voters >= 3 && len(p.cleared) == voters-1 && unmoved+1 == majority(voters) && g.votes() && len(g.pendingRosters()) == 0
}

// neededToShrink reports whether a majority has a leader without this replica, but cannot finish removing another member without it.
// Any two majorities share a member, so of two copies that rely on this the second hears of the first, and its original counts no more.
func (p *probe) neededToShrink() bool {
	count, voters := p.tally(), p.electorates()[0].Voters
	sound := slices.DeleteFunc(slices.Clone(voters), func(id wire.ReplicaID) bool { return !slices.Contains(p.recovered, id) })
	return count.allAnswered && count.vouched && len(sound) >= majority(len(voters))
}

// besideSoundPartner reports whether this is one of a pair, was written over in place, and has heard that the other needs no recovery.
// The other then has every commit, and could never replace this one.
func (p *probe) besideSoundPartner() bool {
	g := p.g
	sound := func(id wire.ReplicaID) bool { return p.cleared[id] }
	return g.aside() && g.store.recovery.Overwritten && len(g.roster.Voters) == 2 && slices.ContainsFunc(g.roster.Voters, sound) && g.votes() && len(g.pendingRosters()) == 0
}

// acquit lets the replica recover like one that has stayed on its machine.
func (g *Group) acquit(left Suspicion) {
	g.store.recovery.Suspicion, g.slot.knewAtCopy = left, nil
	g.store.recoveryChanged()
	g.probe = newProbe(g, 0)
}
