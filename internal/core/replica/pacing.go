package replica

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A commit needs only a majority. So a busy leader sends each entry at once to just that many
// followers, the quickest, and lets the others' entries gather until the next heartbeat. That
// saves nearly half of a group's packets and syncs. To Raft it is no more than a slow network.
//
// An entry is never kept inside one region, whose disks could all be put back together.

const (
	// A prompt follower is late after this many of its usual trips, plus lateSlack. Then nothing is kept back.
	lateTrips = 2
	lateSlack = time.Millisecond

	// placeWeight is how much quicker a voter must be, in eighths, to be preferred to the one before
	// it. The roster's first voters campaign first, and can win only with the whole log.
	placeWeight = 3

	maxKeptBytes   = 16 << 10
	maxKeptEntries = maxInflight / 4 // The library counts each as in flight.
)

// pacing is the leader's state for sending entries to one follower.
type pacing struct {
	counted   bool       // The follower is one of the prompt ones that make a majority.
	lazy      bool       // Its entries may be kept back.
	kept      *wire.Raft // This append has not been sent.
	keptBytes int
	sentAt    unit.Mono       // The last append was sent then.
	pending   []pendingAppend // These have been sent and not acknowledged, oldest first.
	trip      time.Duration   // An acknowledgement usually takes this long. It is zero before the first.
}

type pendingAppend struct {
	last   uint64
	sentAt unit.Mono
}

func lastIndex(m *wire.Raft) uint64 { return m.Entry.Index + uint64(len(m.Entries)) }

// sendOrKeep joins an append to what is kept for a follower, and sends that unless it can wait.
func (l *leadership) sendOrKeep(f *follower, m *wire.Raft) {
	if f.kept != nil && lastIndex(f.kept) != m.Entry.Index {
		l.sendKept(f)
	}
	for _, e := range m.Entries {
		f.keptBytes += len(e.Data)
	}
	if f.kept != nil {
		m.Entry, m.Entries = f.kept.Entry, append(f.kept.Entries, m.Entries...)
	}
	if f.kept = m; !f.lazy || m.Known != nil || l.repairer.changing || f.keptBytes > maxKeptBytes || len(m.Entries) > maxKeptEntries {
		l.sendKept(f)
	}
}

func (l *leadership) sendKept(f *follower) {
	if f.kept == nil {
		return
	}
	if f.sentAt = l.g.host.now; len(f.pending) < maxInflight {
		f.pending = append(f.pending, pendingAppend{lastIndex(f.kept), f.sentAt})
	}
	l.g.store.sendAfter(l.g.store.termFrame, f.kept)
	f.kept, f.keptBytes = nil, 0
}

// keepNothing makes every follower prompt, until the next heartbeat.
func (l *leadership) keepNothing() {
	for _, f := range l.followers {
		f.counted, f.lazy = false, false
		l.sendKept(f)
	}
}

// acknowledged notes that the follower has saved the log up to an index.
func (p *pacing) acknowledged(index uint64, now unit.Mono) {
	n := 0
	for n < len(p.pending) && p.pending[n].last <= index {
		n++
	}
	if n == 0 {
		return
	}
	took := max(now.Sub(p.pending[n-1].sentAt), 1)
	p.trip = cmp.Or(p.trip, took)
	p.trip += (took - p.trip) / 8
	p.pending = slices.Delete(p.pending, 0, n)
}

// waited is for how long the oldest append has gone unanswered.
func (p *pacing) waited(now unit.Mono) time.Duration {
	if len(p.pending) == 0 {
		return 0
	}
	return now.Sub(p.pending[0].sentAt)
}

// lateAt is when to stop counting on the prompt followers.
func (l *leadership) lateAt() unit.Mono {
	at, anyLazy := unit.Never, false
	for _, f := range l.followers {
		if anyLazy = anyLazy || f.lazy; f.counted && len(f.pending) > 0 {
			at = min(at, f.pending[0].sentAt.Add(lateTrips*f.trip+lateSlack))
		}
	}
	if !anyLazy {
		return unit.Never
	}
	return at
}

// choosePrompt picks the followers that the next commits will rest on.
func (l *leadership) choosePrompt() {
	g, now := l.g, l.g.host.now
	type option struct {
		*follower
		cost time.Duration
	}
	var options []option
	for _, id := range g.roster.Voters {
		if f := l.follower(id); f != nil && l.live(f) && f.streaming && f.trip > 0 && f.waited(now) <= lateTrips*f.trip+lateSlack {
			// A node that is not fit to lead has enough to do, and campaigns late.
			place := len(options) + plan.Members*int(f.fitness)
			options = append(options, option{f, f.trip * time.Duration(8+placeWeight*place)})
		}
	}
	l.keepNothing()
	if g.election.calm || l.handingOver {
		return
	}
	slices.SortStableFunc(options, func(a, b option) int { return cmp.Compare(a.cost, b.cost) })
	region, leavesRegion := g.host.node(g.host.Self).Region, false
	for i, o := range options {
		outside := g.host.node(o.id.Node()).Region != region
		o.counted = i < majority(len(g.roster.Voters))-1
		leavesRegion = leavesRegion || o.counted && outside
		o.lazy = !o.counted && (leavesRegion || !outside)
	}
}
