package replica

import (
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A founder that has never held an entry, in a group that has committed some, may be a lost disk that was set up again
// from init's files. It must then give up its id. But every founding has a founder that hears last, and the others need
// not wait for it, since its answer to their probes is all that they need.
//
// The members can tell the two apart. One that knew the founder's present incarnation while its own log was empty could
// have answered then, with nothing to show. So its word proves no loss, and nor does a node's answer to the canvass.
// On such a word the founder asks the members again, and stays only if one of them holds the entry.

// founding is what this process has seen of its group's beginning.
type founding struct {
	cofounders wire.Incarnations // These were known while the log was empty.
	rumour     wire.EntryID      // This is the first entry that the empty replica heard was committed.

	// unbarredBelow is how many stewards the plan had when the replica last recovered as the only voter. Its bar was extended to none of them.
	unbarredBelow unit.StewardID
}

// empty reports whether this is a founder that has never held an entry.
func (g *Group) empty() bool { return g.store.log.last().Index == foundingIndex }

// foundedWith reports whether a prober was already running when this replica was empty.
func (g *Group) foundedWith(m *wire.RaftProbe) bool {
	return incarnationOf(g.founding.cofounders, m.Route.From) == m.Incarnation
}

// suspectsLoss reports whether an answer suggests that an empty founder is a lost disk. One that is intact is only behind.
func (p *probe) suspectsLoss(known wire.Settled, proof bool) bool {
	g := p.g
	running := g.state == Recovering && g.empty() && !g.intact() && known.Entry.Index > foundingIndex
	return running && (proof || g.founding.rumour.Index == 0)
}

// foundEmpty acts on such an answer, which ends the probe.
func (g *Group) foundEmpty(known wire.Settled, proof bool) {
	if proof {
		g.discardEmpty(known)
		return
	}
	g.founding.rumour = known.Entry
	g.store.hearOf(known.Entry)
	g.probe = newProbe(g, 0)
}

// unconfirmed reports whether the members have had their say, and none holds the entry that an empty founder has heard of.
func (p *probe) unconfirmed() bool {
	g := p.g
	return g.state == Recovering && g.empty() && p.jump == 0 && compareLogs(p.log, g.founding.rumour) < 0 &&
		(p.tally().allAnswered || g.host.now >= p.lastCall())
}

// discardEmpty leaves a tombstone that names the members, without which a leader is slow to believe it.
func (g *Group) discardEmpty(known wire.Settled) {
	if known.Roster.Index < g.roster.Index {
		known.Roster = g.roster
	}
	g.slot.discard("it is empty, and the group is already running", known)
}
