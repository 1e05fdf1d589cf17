package replica

import (
	"cmp"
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
// The members' plan may have gone back too, and lack the very edge that knows. So the probe also asks a few other nodes,
// fetches any later plan that an answer names, and then asks the edges that are new in it and the nodes to which it moves the steward.
//
// It waits for them only briefly, since a blackout must end without those that stay dark. An edge that
// it misses stops the steward with its first message.

const (
	waitForWitnesses = time.Second // This leaves time for a handshake across the world.
	mostWitnesses    = 64          // Any edge that has renewed its horizon since the disks' time will do, and each costs a handshake.
	mostInformants   = 16          // Any node that has not gone back will do.
)

// witnesses is a probe's question to the steward's edges. The zero value has not been put.
type witnesses struct {
	silent  []unit.NodeID
	until   unit.Mono
	under   *plan.Plan // The edges of this plan have been called.
	reached bool       // Some node has answered.
	namedAt unit.Mono  // An answer first named a later plan then, or none has.
}

// witnessReplied notes an answer. A node with a later plan is awaited until that has arrived, or it falls silent.
// An edge cannot give the plan by itself, so a replica whose disk is believed awaits it only as long as a jury may take.
func (p *probe) witnessReplied(m *wire.RaftTestimony) {
	h, w, node := p.g.host, &p.witnesses, m.Route.From.Node()
	w.reached = true
	switch i := slices.Index(w.silent, node); {
	case i < 0:
	case m.Plan.After(h.plan.Rank()):
		w.namedAt = cmp.Or(w.namedAt, h.now)
		givesUp := p.g.intact() && h.now.Sub(w.namedAt) >= waitForJury
		if h.plan.HasAuthority(node) || !givesUp && p.missesPlan() {
			w.until = h.now.Add(waitForWitnesses)
		}
		h.Env.Send(node, &wire.Ping{Plan: h.plan.Rank()})
	default:
		w.silent = slices.Delete(w.silent, i, i+1)
	}
}

// awaitedWitnesses leaves out the nodes of silent members, which have had their time.
func (p *probe) awaitedWitnesses() []unit.NodeID {
	if p.g.host.now >= p.witnesses.until {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(p.witnesses.silent), p.silentMember)
}

func (p *probe) silentMember(node unit.NodeID) bool {
	return slices.ContainsFunc(p.g.roster.Voters, func(id wire.ReplicaID) bool { return id.Node() == node && id != p.g.id && !p.answered(id) })
}

// needsWitnesses reports whether the members' answers could set or lower the vote floor although all of them have forgotten the same.
func (p *probe) needsWitnesses(count answers) bool {
	switch g := p.g; {
	case p.jump != 0, !count.blocking: // The first round has asked, or the canvass does.
		return false
	case g.state != Recovering:
		return !p.led && p.awaitsLostLog()
	}
	return !count.vouched
}

// awaitsWitnesses reports whether some have yet to answer, or cannot be called because the plan does not list them.
func (p *probe) awaitsWitnesses() bool {
	return p.g.host.plan.Outline || len(p.awaitedWitnesses()) > 0 || p.awaitsJury() || p.awaitsSource()
}

// callWitnesses puts the question, and puts it again to the edges and the hosts that a later plan has given the steward.
func (p *probe) callWitnesses() {
	h, w := p.g.host, &p.witnesses
	if cutOff := len(w.silent) > 0 && len(p.live) == 0 && !w.reached; cutOff && h.node(h.Self).StewardMachine {
		w.until = h.now.Add(waitForWitnesses) // It has nobody to serve, and may be a clone whose original has.
	}
	if w.under == h.plan || h.plan.Outline {
		return
	}
	first, called := w.under == nil, edgesOf(h.plan, p.g.ID())
	if !first {
		known := edgesOf(w.under, p.g.ID())
		called = slices.DeleteFunc(called, func(n unit.NodeID) bool { _, old := slices.BinarySearch(known, n); return old })
	}
	h.Rand.Shuffle(len(called), func(i, j int) { called[i], called[j] = called[j], called[i] })
	for _, edge := range called { // Where edges are few, their backups are asked too.
		called = append(called, h.node(edge).Backups...)
	}
	called = called[:min(len(called), mostWitnesses)]
	called = append(called, p.laterHosts()...)
	outsider := func(n unit.NodeID) bool { return !slices.Contains(p.g.Voters(), n) }
	if first && (len(called) > 0 || slices.ContainsFunc(h.informants(), outsider)) { // A member's own answer names no plan.
		called = slices.Concat(called, p.g.Voters(), h.informants())
	}
	if w.under, w.namedAt = h.plan, 0; first || len(called) > 0 {
		called = slices.Compact(slices.Sorted(slices.Values(append(called, p.awaitedWitnesses()...))))
		w.silent = slices.DeleteFunc(called, func(n unit.NodeID) bool { return n == h.Self })
		w.until, p.askAt = h.now.Add(waitForWitnesses), h.now
	}
}

// laterHosts lists the nodes to which the steward may have moved since its members' time: its seats, and some hosts that a later plan has added.
func (p *probe) laterHosts() []unit.NodeID {
	h := p.g.host
	seats := h.plan.Stewards[p.g.ID()].Seats
	known := slices.Clone(p.g.Voters())
	var added []unit.NodeID
	if under := p.witnesses.under; under != nil {
		known = append(known, under.Stewards[p.g.ID()].Seats...)
		had := under.Hosts()
		added = slices.DeleteFunc(h.plan.Hosts(), func(n unit.NodeID) bool { _, old := slices.BinarySearch(had, n); return old })
	}
	return slices.DeleteFunc(slices.Concat(seats, added[:min(len(added), mostInformants)]), func(n unit.NodeID) bool { return slices.Contains(known, n) })
}

func (h *Host) otherActive() []unit.NodeID {
	return slices.DeleteFunc(h.plan.Unretired(), func(n unit.NodeID) bool { return n == h.Self || h.node(n).State != plan.Active })
}

// informants is an even sample of the other active nodes. It is the same for every steward, so that they share its handshakes.
func (h *Host) informants() []unit.NodeID {
	others := h.otherActive()
	sample := make([]unit.NodeID, min(len(others), mostInformants))
	for i := range sample {
		sample[i] = others[(int(h.Self)+i*len(others)/len(sample))%len(others)]
	}
	return sample
}

// edgesOf lists, in order, the nodes that may hold quota from a steward, or have it as their home, and their standbys.
func edgesOf(p *plan.Plan, steward unit.StewardID) (edges []unit.NodeID) {
	listed := make([]bool, len(p.Nodes))
	for i := range p.Links {
		if link := &p.Links[i]; link.Steward == steward {
			for _, node := range slices.Concat(link.Sharers, link.Former) {
				listed[node] = true
			}
		}
	}
	for node, holds := range listed {
		if home, has := p.Home(unit.NodeID(node)); (holds || has && home == steward) && p.Nodes[node].State != plan.Retired {
			edges = append(edges, p.Halves(unit.NodeID(node))...)
		}
	}
	slices.Sort(edges)
	return edges
}

// witnessed lists what this node's edge has witnessed of the steward, and what others have told it.
func (s *slot) witnessed() []wire.Commit {
	g := wire.Group{Steward: s.steward, Generation: s.generation}
	known := s.host.hosting.of(g)
	return []wire.Commit{commitOf(g, s.host.witnessed(g)), {Group: g, Entry: known.Heard, Proof: known.HeardProof}}
}

// credits reports whether a commit counts of which only an edge has told. A steward machine's word is taken, so it repeats none that it cannot check.
func (s *slot) credits(c wire.Commit) bool {
	h := s.host
	switch {
	case !h.plan.WantsProof(), !h.plan.HasAuthority(h.Self):
		return true
	case !s.holdsData():
		return false
	}
	genuine, canTell := s.group.machine.Recognises(c)
	twinMayDiffer := len(s.group.roster.Voters) == 1 // Two copies of an only voter may each have drawn a secret.
	return genuine || !canTell || twinMayDiffer
}

// latest returns the last of an entry and of those commits that count.
func (s *slot) latest(entry wire.EntryID, told ...wire.Commit) wire.EntryID {
	for _, c := range told {
		if compareLogs(c.Entry, entry) > 0 && s.credits(c) {
			entry = c.Entry
		}
	}
	return entry
}

// credit returns as much of a node's word as counts. An edge that can be no member knows of none.
func (s *slot) credit(from unit.NodeID, known wire.Settled, witnessed ...wire.Commit) wire.Settled {
	if !s.host.plan.HasAuthority(from) {
		known = wire.Settled{Entry: s.latest(wire.EntryID{}, wire.Commit{Entry: known.Entry})}
	}
	known.Entry = s.latest(known.Entry, witnessed...)
	return known
}

// sift returns a message without what does not count.
func (s *slot) sift(m wire.RaftMessage) wire.RaftMessage {
	switch m := m.(type) {
	case *wire.RaftGone:
		sifted := *m
		sifted.Settled = s.credit(m.Route.From.Node(), m.Settled)
		return &sifted
	case *wire.RaftTestimony:
		sifted := *m
		sifted.Settled = s.credit(m.Route.From.Node(), m.Settled, m.Witnessed...)
		return &sifted
	}
	return m
}

// testify adds to what a replica or a tombstone knows to be committed whatever else this node has heard of.
func (s *slot) testify(known wire.Settled) wire.Settled {
	known.Entry = s.latest(known.Entry, s.witnessed()...)
	if s.group != nil {
		known.Entry = later(known.Entry, s.group.store.recovery.HeardOf)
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
