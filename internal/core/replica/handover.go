package replica

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/unit"
)

const (
	handoverTimeout = 300 * time.Millisecond // Nothing can be proposed meanwhile.
	handoverRetry   = time.Second
	longestStall    = 30 * time.Second // After this, any member that can still save is the better leader.
	minTenure       = 5 * time.Second  // A leader that is only misplaced stays this long, so that leadership does not bounce.
	// A leader that cannot serve stays only as long as it takes to learn who can. The time of a node that has just
	// started is confirmed within a round trip. Edges need longer to tell a new leader whom else they cannot reach.
	unreadyTenure, missedTenure = 300 * time.Millisecond, 3 * time.Second
)

// diskDue is when to look at the sync under way, unless that has been done.
func (l *leadership) diskDue() unit.Mono {
	if at := l.g.slot.stuckAt(); at > l.consideredAt {
		return at
	}
	return unit.Never
}

// service is how well a member could serve the edges.
type service struct {
	unready  bool
	missedBy int // So many edges cannot reach it.
}

func (g *Group) service(node unit.NodeID, f Fitness) service {
	s := service{unready: f >= Unready}
	if g.host.MissedBy != nil {
		s.missedBy = g.host.MissedBy(g.ID(), node)
	}
	return s
}

// compare puts the better first.
func (s service) compare(other service) int {
	return cmp.Or(cmp.Compare(one(s.unready), one(other.unready)), cmp.Compare(s.missedBy, other.missedBy))
}

// tenure is how long a leader stays although another would serve better.
func (s service) tenure() time.Duration {
	if s.unready {
		return unreadyTenure
	}
	return missedTenure
}

func (l *leadership) service(f *follower) service { return l.g.service(f.id.Node(), f.fitness) }

// considerHandover passes the leadership on if another voter would lead better.
func (l *leadership) considerHandover() {
	g, disk := l.g, &l.g.slot.syncs
	fitness := g.fitness()
	l.consideredAt = g.host.now
	// Where every disk stalls in turn, a successor that passed the leadership on as quickly would send it round and round.
	stuck := g.host.now >= max(g.slot.stuckAt(), g.succeedsUntil)
	own := g.service(g.host.Self, fitness)
	costly := disk.slowFor+g.slot.syncing() >= g.host.priceOfLeaving()
	quicker := func(f *follower) bool {
		ahead := stuck && f.acked > g.applied // It has saved what this disk has not.
		return costly && (slower(disk.best(), f.sync) || ahead && slower(g.slot.slowestSync(), f.sync))
	}
	successor := l.handOver(func(f *follower) bool {
		switch order := l.service(f).compare(own); {
		case fitness == Unfit: // A disk that is about as slow would stall in its turn, and each election takes several syncs.
			return g.host.mustNotLead() || g.slot.stalledFor() > min(slowFactor*f.sync, longestStall)
		case order != 0:
			return order < 0 && g.since(l.began) >= own.tenure()
		case quicker(f):
			return true
		case g.since(l.began) < minTenure, slower(2*f.sync, disk.worst()): // The margin keeps a slow disk from winning it back.
			return false
		}
		return f.fitness < fitness || f.fitness == fitness && !f.strained && g.betterSeated(f.id.Node())
	})
	if successor == nil {
		return
	}
	if fitness == Unfit { // It must first save the whole log, which may take it two syncs.
		l.abortAt = l.abortAt.Add(min(2*successor.sync, replaceAfter))
		l.handoverAt = max(l.handoverAt, l.abortAt)
	}
	if quicker(successor) {
		g.slot.remorse.begin(g.host.now, g.slot.slowestSync())
	}
}

// betterSeated reports whether a machine's seat is worth a takeover. The first seat is, since the plan has spread
// those evenly. So is an earlier one that brings the lead back to the steward's region.
func (g *Group) betterSeated(node unit.NodeID) bool {
	h, st := g.host, g.steward()
	homecoming := h.node(node).Region == st.Region && h.node(h.Self).Region != st.Region
	return st.Seat(node) < st.Seat(h.Self) && (st.Seat(node) == 0 || homecoming)
}

// handOver passes the leadership to the best of the voters that keep up and are wanted, and returns that one, or nil.
func (l *leadership) handOver(wanted func(*follower) bool) *follower {
	g, now := l.g, l.g.host.now
	if now < l.handoverAt {
		return nil
	}
	var able []*follower
	for _, f := range l.followers {
		if f.fitness != Unfit && l.caughtUp(f) && slices.Contains(g.roster.Voters, f.id) && wanted(f) {
			able = append(able, f)
		}
	}
	if len(able) == 0 {
		return nil
	}
	g.host.Rand.Shuffle(len(able), func(i, j int) { able[i], able[j] = able[j], able[i] })
	successor := slices.MinFunc(able, func(a, b *follower) int {
		return cmp.Or(
			l.service(a).compare(l.service(b)),
			cmp.Compare(one(slower(a.sync, b.sync)), one(slower(b.sync, a.sync))),
			cmp.Compare(a.fitness, b.fitness),
			cmp.Compare(g.steward().Seat(a.id.Node()), g.steward().Seat(b.id.Node())),
		)
	})
	l.handingOver, l.abortAt, l.handoverAt = true, now.Add(handoverTimeout), now.Add(handoverRetry)
	g.raft.TransferLeader(uint64(successor.id))
	return successor
}
