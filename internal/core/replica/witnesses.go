package replica

import (
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Members that were put back together pass each other's probes. The steward's edges know better: each remembers an entry that was
// committed when it was last promised anything, and every node adds that to its answer to a probe. It raises the vote floor like any other.
// So a probe asks some edges too, unless the members that needed no recovery share one with every majority.
//
// It waits for them only briefly, since a blackout must end without those that stay dark. An edge that
// it misses stops the steward with its first message. See journal/forgetful-stewards.md.

const (
	waitForWitnesses = time.Second // This leaves time for a handshake across the world.
	mostWitnesses    = 64          // Any edge that has renewed its horizon since the disks' time will do, and each costs a handshake.
)

// witnesses is a probe's question to the steward's edges. The zero value has not been put.
type witnesses struct {
	silent []unit.NodeID
	until  unit.Mono
}

func (w *witnesses) replied(node unit.NodeID) {
	w.silent = slices.DeleteFunc(w.silent, func(n unit.NodeID) bool { return n == node })
}

func (w *witnesses) awaited(now unit.Mono) []unit.NodeID {
	if now >= w.until {
		return nil
	}
	return w.silent
}

// needsWitnesses reports whether the members' answers could set or lower the vote floor although all of them have forgotten the same.
func (p *probe) needsWitnesses(count answers) bool {
	switch g := p.g; {
	case p.jump != 0, !count.blocking: // The first round has asked, or the canvass does.
		return false
	case g.state != Recovering:
		return !p.led && p.awaitsLostLog()
	}
	return !count.vouched && !p.g.slot.foundedFirst()
}

// awaitsWitnesses reports whether some have yet to answer, or cannot be called because the plan does not list them.
func (p *probe) awaitsWitnesses() bool {
	return p.g.host.plan.Outline || len(p.witnesses.awaited(p.g.host.now)) > 0
}

// callWitnesses puts the question, unless that has been done.
func (p *probe) callWitnesses() {
	if p.witnesses.until != 0 || p.g.host.plan.Outline {
		return
	}
	h, asked := p.g.host, p.g.Voters() // A member answers for its node.
	edges := slices.DeleteFunc(h.edgesOf(p.g.ID()), func(n unit.NodeID) bool { return n == h.Self || slices.Contains(asked, n) })
	h.Rand.Shuffle(len(edges), func(i, j int) { edges[i], edges[j] = edges[j], edges[i] })
	p.witnesses, p.askAt = witnesses{silent: edges[:min(len(edges), mostWitnesses)], until: h.now.Add(waitForWitnesses)}, h.now
}

// edgesOf lists the nodes that may hold quota from a steward.
func (h *Host) edgesOf(steward unit.StewardID) (edges []unit.NodeID) {
	listed := make([]bool, len(h.plan.Nodes))
	for i := range h.plan.Links {
		if link := &h.plan.Links[i]; link.Steward == steward {
			for _, node := range slices.Concat(link.Sharers, link.Former) {
				listed[node] = true
			}
		}
	}
	for node, holds := range listed {
		if holds && h.plan.Nodes[node].State != plan.Retired {
			edges = append(edges, unit.NodeID(node))
		}
	}
	return edges
}

// testify adds to what a replica or a tombstone knows to be committed whatever else this node has heard of.
func (s *slot) testify(known wire.Settled) wire.Settled {
	var heard [2]wire.EntryID
	if s.group != nil {
		heard[0] = s.group.store.recovery.HeardOf
	}
	if s.host.Witnessed != nil {
		heard[1] = s.host.Witnessed(wire.Group{Steward: s.steward, Generation: s.generation}).Entry
	}
	for _, entry := range heard {
		if compareLogs(entry, known.Entry) > 0 {
			known.Entry = entry
		}
	}
	return known
}

// Committed returns the last entry that this replica holds and knows to be committed.
func (g *Group) Committed() wire.EntryID { return g.settled().Entry }

// Needs returns the index of the last entry that this replica has heard was committed, and how far its own log can match that history.
func (g *Group) Needs() (committed, held uint64) {
	needed, last := g.slot.testify(g.settled()).Entry, g.store.log.last()
	if compareLogs(last, needed) < 0 {
		return needed.Index, min(last.Index, needed.Index-1)
	}
	return needed.Index, last.Index
}

// Disband discards this replica, because the group has agreed that its state is void.
func (g *Group) Disband(why string) { g.slot.discard(why, g.settled()) }
