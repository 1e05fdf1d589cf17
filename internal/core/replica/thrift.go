package replica

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A commit needs only a majority. So a busy leader sends each entry at once to just that many followers,
// the quickest, and lets the others' entries gather until the next heartbeat. To Raft that is no more
// than a slow network. See journal/thrifty-appends.md.
//
// An entry is never kept inside one region, whose disks could all be put back together.

const (
	// A prompt follower is late once it has taken half as long again as usual, and this much more.
	lateSlack = time.Millisecond

	maxKeptBytes   = 32 << 10
	maxKeptEntries = maxInflight / 4 // The library counts each as in flight.
)

// feed is the leader's stream of entries to one follower.
type feed struct {
	pace      feedPace
	kept      *wire.Raft // This append has not been sent.
	keptBytes int
	sentAt    unit.Mono       // The last entries were sent then.
	pending   []pendingAppend // These have been sent and not acknowledged, oldest first.
	trip      time.Duration   // An acknowledgement usually takes this long. It is zero before the first.
}

type feedPace uint8

const (
	eager  feedPace = iota // Entries are sent at once, and nothing depends on how soon they are answered.
	prompt                 // Entries are sent at once, and each commit waits for the answer.
	lazy                   // Entries wait for the heartbeat, unless a prompt follower is late.
)

type pendingAppend struct {
	last   uint64
	sentAt unit.Mono
}

func lastIndex(m *wire.Raft) uint64 { return m.Entry.Index + uint64(len(m.Entries)) }

// sendOrKeep joins an append to what is kept for a follower, and sends that unless it can wait.
func (l *leadership) sendOrKeep(f *follower, m *wire.Raft) {
	if f.kept != nil && (lastIndex(f.kept) != m.Entry.Index || m.Known != nil) {
		l.sendKept(f)
	}
	for _, e := range m.Entries {
		f.keptBytes += len(e.Data)
	}
	if f.kept != nil {
		m.Entry, m.Entries = f.kept.Entry, append(f.kept.Entries, m.Entries...)
	}
	f.kept = m
	large := f.keptBytes > maxKeptBytes || len(m.Entries) > maxKeptEntries
	concernsMembers := m.Known != nil || l.repairer.changing
	if f.pace != lazy || large || concernsMembers {
		l.sendKept(f)
	}
}

func (l *leadership) sendKept(f *follower) {
	if f.kept == nil {
		return
	}
	f.sentAt = l.g.host.now
	if len(f.pending) < maxInflight {
		f.pending = append(f.pending, pendingAppend{lastIndex(f.kept), f.sentAt})
	}
	l.g.store.sendAfter(l.g.store.termFrame, f.kept)
	f.kept, f.keptBytes = nil, 0
}

// keepNothing sends every follower its entries at once, until the next heartbeat.
func (l *leadership) keepNothing() {
	for _, f := range l.followers {
		f.pace = eager
		l.sendKept(f)
	}
}

// acknowledged notes that the follower has saved the log up to an index.
func (f *feed) acknowledged(index uint64, now unit.Mono) {
	n := 0
	for n < len(f.pending) && f.pending[n].last <= index {
		n++
	}
	if n == 0 {
		return
	}
	took := max(now.Sub(f.pending[n-1].sentAt), 1)
	f.trip = cmp.Or(f.trip, took)
	f.trip += (took - f.trip) / 8
	f.pending = slices.Delete(f.pending, 0, n)
}

// lateAt is when the oldest unanswered append will have taken too long.
func (f *feed) lateAt() unit.Mono {
	if len(f.pending) == 0 {
		return unit.Never
	}
	return f.pending[0].sentAt.Add(f.trip + f.trip/2 + lateSlack)
}

// lateAt is when to stop counting on the prompt followers.
func (l *leadership) lateAt() unit.Mono {
	at := unit.Never
	for _, f := range l.followers {
		if f.pace == prompt {
			at = min(at, f.lateAt())
		}
	}
	return at
}

// choosePrompt sends what is kept, and picks the followers that the next commits will rest on.
func (l *leadership) choosePrompt() {
	g := l.g
	l.keepNothing()
	if g.election.calm || l.handingOver {
		return
	}
	region, leavesRegion := g.host.node(g.host.Self).Region, false
	for i, f := range l.quickestVoters() {
		outside := g.host.node(f.id.Node()).Region != region
		switch {
		case i < majority(len(g.roster.Voters))-1:
			f.pace = prompt
		case leavesRegion || !outside:
			f.pace = lazy
		}
		leavesRegion = leavesRegion || outside
	}
}

// quickestVoters lists those that keep up. Each place in the order of campaigning counts as an eighth of a trip,
// since only a voter with the whole log can win.
func (l *leadership) quickestVoters() (voters []*follower) {
	cost := map[*follower]time.Duration{}
	for _, id := range l.g.election.inOrder() {
		if f := l.follower(id); f != nil && l.live(f) && f.streaming && f.trip > 0 && l.g.host.now < f.lateAt() {
			place := len(voters) + plan.Members*int(f.fitness) // A node that is less fit to lead campaigns late.
			voters, cost[f] = append(voters, f), f.trip+f.trip*time.Duration(place)/8
		}
	}
	slices.SortStableFunc(voters, func(a, b *follower) int { return cmp.Compare(cost[a], cost[b]) })
	return voters
}
