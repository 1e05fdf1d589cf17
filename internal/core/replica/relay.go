package replica

import (
	"cmp"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A commit needs only a majority. So a busy leader sends each entry at once to just that many
// followers, the quickest, and lets the others' entries gather until the next heartbeat. That
// saves nearly half of a group's packets and syncs. To Raft it is no more than a slow network.

const (
	// A prompt follower is late after this many of its usual trips, plus lateSlack. Then nothing is kept back.
	lateTrips = 2
	lateSlack = time.Millisecond

	// placeWeight is how much quicker a voter must be, in eighths, to be preferred to the one before
	// it. The roster's first voters campaign first, and can win only with the whole log.
	placeWeight = 3

	maxKeptBytes = 16 << 10
	maxKept      = maxInflight / 4 // entries; the library counts each as in flight
)

// relay is the leader's state for sending entries to one follower.
type relay struct {
	counted   bool       // it is one of the prompt ones that make a majority
	lazy      bool       // its entries may be kept back
	kept      *wire.Raft // an append that has not been sent
	keptBytes int
	flights   []flight      // appends that have been sent and not acknowledged, oldest first
	trip      time.Duration // the usual time until one is; zero before the first
}

type flight struct {
	last   uint64
	sentAt unit.Mono
}

func lastIndex(m *wire.Raft) uint64 { return m.Entry.Index + uint64(len(m.Entries)) }

// keep takes an append if it can wait. If not, what was kept goes first.
func (g *Group) keep(p *peer, m *wire.Raft) bool {
	entries := pb.MessageType(m.Type) == pb.MsgApp && len(m.Entries) > 0
	if !entries || p.kept != nil && lastIndex(p.kept) != m.Entry.Index {
		g.sendKept(p)
	}
	if !entries {
		return false
	}
	for _, e := range m.Entries {
		p.keptBytes += len(e.Data)
	}
	if p.kept != nil {
		m.Entry, m.Entries = p.kept.Entry, append(p.kept.Entries, m.Entries...)
	}
	if p.kept = m; !p.lazy || g.office.changing || p.keptBytes > maxKeptBytes || len(m.Entries) > maxKept {
		g.sendKept(p)
	}
	return true
}

func (g *Group) sendKept(p *peer) {
	if p.kept == nil {
		return
	}
	if len(p.flights) < maxInflight {
		p.flights = append(p.flights, flight{lastIndex(p.kept), g.host.now})
	}
	g.sendAfter(g.termSaved, p.kept)
	p.kept, p.keptBytes = nil, 0
}

// keepNothing makes every follower prompt, until the next heartbeat.
func (g *Group) keepNothing() {
	for _, p := range g.office.peers {
		p.counted, p.lazy = false, false
		g.sendKept(p)
	}
}

// acknowledged notes that the follower has saved the log up to an index.
func (r *relay) acknowledged(index uint64, now unit.Mono) {
	n := 0
	for n < len(r.flights) && r.flights[n].last <= index {
		n++
	}
	if n == 0 {
		return
	}
	took := max(now.Sub(r.flights[n-1].sentAt), 1)
	r.trip = cmp.Or(r.trip, took)
	r.trip += (took - r.trip) / 8
	r.flights = slices.Delete(r.flights, 0, n)
}

// waited is for how long the oldest append has gone unanswered.
func (r *relay) waited(now unit.Mono) time.Duration {
	if len(r.flights) == 0 {
		return 0
	}
	return now.Sub(r.flights[0].sentAt)
}

// lateAt is when to stop counting on the prompt followers.
func (o *leadership) lateAt() unit.Mono {
	at, anyLazy := unit.Never, false
	for _, p := range o.peers {
		if anyLazy = anyLazy || p.lazy; p.counted && len(p.flights) > 0 {
			at = min(at, p.flights[0].sentAt.Add(lateTrips*p.trip+lateSlack))
		}
	}
	if !anyLazy {
		return unit.Never
	}
	return at
}

// choosePrompt picks the followers that the next commits will rest on.
func (g *Group) choosePrompt() {
	o, now := g.office, g.host.now
	type rival struct {
		*peer
		cost time.Duration
	}
	var rivals []rival
	for _, id := range g.roster.Voters {
		if p := o.peer(id); p != nil && g.live(p) && p.streaming && p.trip > 0 && p.waited(now) <= lateTrips*p.trip+lateSlack {
			// A node that is not fit to lead has enough to do, and campaigns late.
			place := len(rivals) + groupSize*int(p.fitness)
			rivals = append(rivals, rival{p, p.trip * time.Duration(8+placeWeight*place)})
		}
	}
	g.keepNothing()
	if g.calm || o.abortAt != 0 {
		return
	}
	slices.SortStableFunc(rivals, func(a, b rival) int { return cmp.Compare(a.cost, b.cost) })
	for i, r := range rivals {
		r.counted = i < majority(len(g.roster.Voters))-1
		r.lazy = !r.counted
	}
}
