package replica

import (
	"cmp"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const (
	replaceAfter    = 10 * time.Second // A member is replaced after this much silence, or of acknowledging nothing.
	learnerPatience = 3 * time.Second  // A silent learner goes sooner, since it is in the way of the next one.
	fewestKept      = 3                // A group that should have more keeps so many voters, since a pair can replace neither.
	inviteAtOnce    = 4
	inviteEvery     = 300 * time.Millisecond
	searchEvery     = time.Second // A search for better members begins again this long after every candidate has failed to answer.
)

// repairer is the part of a leader that keeps the group full, healthy and well placed.
//
// Its invariants are these:
//  1. At most one change of members is proposed and not yet applied.
//  2. A voter that still has its data is removed only once the group is too large with it, and
//     only while a majority of the rest is answering.
//  3. A sound voter is exchanged only for a strictly better plan.Rating, so moves come to an end.
//  4. A removal is committed only once a majority of the voters who stay have saved it.
//  5. A group shrinks to one voter only in a cluster of one, since nobody would witness its commits.
//  6. A working voter that the plan has dropped stays for as long as the group would survive less without it, or until all that are wanted have joined.
type repairer struct {
	g          *Group
	l          *leadership
	changing   bool
	proposedAt unit.Mono

	queue      []candidate   // These nodes are yet to be invited in this search.
	invited    []unit.NodeID // These have been.
	inviteAt   unit.Mono
	disowned   wire.ReplicaID // This one was offered with a declaration, and joins once that is committed.
	disownedTo uint64         // Its declared log ended here, if it has said so.
	bestIn     *plan.Plan     // No exchange improves the present voters under this plan.
}

// candidate is a node that could join. The fields are in order of weight, and lower is better.
type candidate struct {
	bystander int // 0 for an outside witness of an insular roster, which must come first, and else 1.
	rating    plan.Rating
	load      int
	node      unit.NodeID
}

func (c candidate) compareSite(other candidate) int {
	return cmp.Or(cmp.Compare(c.bystander, other.bystander), c.rating.Compare(other.rating))
}

// repair makes at most one change.
func (r *repairer) repair() {
	g, l := r.g, r.l
	if !r.passOnDeclarations() {
		return // Once such a member is removed, no later leader would hear of its declaration.
	}
	if g.host.StaysAlone != nil && g.host.StaysAlone(g) {
		return
	}
	if r.disowned != 0 {
		r.propose(pb.ConfChangeAddLearnerNode, r.disowned)
		return
	}
	for _, f := range l.followers {
		learner := slices.Contains(g.roster.Learners, f.id)
		switch {
		case f.gone && (learner || len(g.roster.Voters) > 2 || g.host.size == 1), learner && (r.failing(f.id) && !r.standsIn(f.id) || g.since(max(f.heardAt, f.excusedUntil)) > learnerPatience):
			r.propose(pb.ConfChangeRemoveNode, f.id)
			return
		case learner && l.caughtUp(f) && !r.awaitsPartner(f.id):
			r.propose(pb.ConfChangeAddNode, f.id)
			return
		}
	}
	size, sound := g.host.size, g.roster.Voters
	if slices.ContainsFunc(sound, r.failing) {
		sound = slices.DeleteFunc(slices.Clone(sound), r.failing)
	}
	room, placed, guarded := size, len(sound), r.guardsSpread(sound)
	if guarded {
		placed -= g.host.plan.Rate(g.steward(), size, nodesOf(sound)).Crowding()
	}
	if placed < size && len(sound) < len(r.working()) {
		room = max(r.interimSize(), min(size, fewestKept))
	}
	switch {
	case len(g.roster.Voters) > room:
		if worst := r.worstVoter(room); worst == g.id {
			l.handOver(func(*follower) bool { return true })
		} else if r.holdsWithout(worst) {
			r.propose(pb.ConfChangeRemoveNode, worst)
		}
	case len(g.roster.Learners) > 1, len(g.roster.Learners) == 1 && !r.awaitsPartner(g.roster.Learners[0]):
	case placed < size:
		joined := slices.Concat(sound, g.roster.Learners)
		r.recruit(func() []candidate { return append(r.successors(joined, guarded), r.standIns()...) }, inviteEvery) // A node that is stopping may be waiting for this.
	case r.bestIn != g.host.plan && !slices.ContainsFunc(l.followers, func(f *follower) bool { return !l.live(f) }):
		r.recruit(r.improvements, searchEvery)
	default:
		r.queue, r.invited = nil, nil
	}
}

// guardsSpread tells whether the group is being changed while every voter works, and can outlive any region both before and after.
// A node that would crowd its region then takes the place of none that is yet to start.
func (r *repairer) guardsSpread(sound []wire.ReplicaID) bool {
	h, voters := r.g.host, r.g.roster.Voters
	switch {
	case !h.spreads, slices.ContainsFunc(voters, r.stuck):
		return false
	case len(sound) < len(voters):
		return h.plan.CanSpread(nodesOf(voters))
	}
	return len(voters) < h.size && h.plan.Spread(nodesOf(voters))
}

// blocked reports whether a change has been waiting for too long, as for a member who stays and takes no part.
func (r *repairer) blocked() bool { return r.changing && r.g.since(r.proposedAt) > changeTimeout }

// working lists the voters that take part, whether or not the plan still wants them.
func (r *repairer) working() []wire.ReplicaID {
	return slices.DeleteFunc(slices.Clone(r.g.roster.Voters), r.stuck)
}

// interimSize is how many voters the group keeps until all that the plan wants have joined.
func (r *repairer) interimSize() int {
	nodes := slices.Concat(nodesOf(r.working()), r.spareEdges())
	slices.Sort(nodes)
	return r.g.host.plan.SizeAmong(slices.Compact(nodes))
}

// awaitsPartner tells whether a learner must not vote before a second can, since its region could then stop the group.
func (r *repairer) awaitsPartner(learner wire.ReplicaID) bool {
	p, voters := r.g.host.plan, r.g.roster.Voters
	for _, f := range r.l.followers {
		if votes := slices.Contains(voters, f.id); votes && !r.l.live(f) || !votes && f.id != learner && r.l.caughtUp(f) {
			return false
		}
	}
	grown := append(slices.Clip(voters), learner)
	last := len(slices.DeleteFunc(slices.Clone(grown), r.failing)) >= r.g.host.size
	makesWay := func(id wire.ReplicaID) bool {
		return r.stuck(id) || r.failing(id) && p.Spread(nodesOf(without(grown, id)))
	}
	return !last && p.Spread(nodesOf(voters)) && !p.Spread(nodesOf(grown)) && !slices.ContainsFunc(voters, makesWay)
}

// pair reports whether a steward has no majority without each of its members, and so can replace neither.
func (h *Host) pair() bool { return h.size == 2 }

// mayHost reports whether the plan wants replicas on a node. One that only a newer plan knows is taken to be such.
func (h *Host) mayHost(node unit.NodeID) bool {
	_, listed := slices.BinarySearch(h.hosts, node)
	return listed || int(node) >= len(h.plan.Nodes)
}

// failing tells whether a member should be replaced.
func (r *repairer) failing(id wire.ReplicaID) bool {
	return !r.g.host.mayHost(id.Node()) || r.stuck(id)
}

func (r *repairer) stuck(id wire.ReplicaID) bool {
	f := r.l.follower(id)
	return f != nil && r.g.since(max(min(f.heardAt, f.keptUpAt), f.excusedUntil)) > replaceAfter
}

// standsIn tells whether a voter is a working edge that steward machines are to replace. Those stay until the machines have joined.
func (r *repairer) standsIn(id wire.ReplicaID) bool {
	h := r.g.host
	return !h.mayHost(id.Node()) && h.node(id.Node()).State == plan.Active && !r.stuck(id)
}

// worstVoter picks the one to do without: one that is failing, or else the one that leaves the best
// placed. Of equals it takes one that is not answering, then the newest, and the leader last.
func (r *repairer) worstVoter(size int) wire.ReplicaID {
	g := r.g
	rest := func(id wire.ReplicaID) plan.Rating {
		return g.host.plan.Rate(r.g.steward(), size, nodesOf(without(g.roster.Voters, id)))
	}
	worth := func(id wire.ReplicaID) int {
		f := r.l.follower(id)
		return one(f == nil) + one(f == nil || r.l.live(f))
	}
	newestFirst := slices.Clone(g.roster.Voters)
	slices.Reverse(newestFirst)
	return slices.MinFunc(newestFirst, func(a, b wire.ReplicaID) int {
		if r.failing(a) || r.failing(b) {
			return cmp.Or(cmp.Compare(one(!r.failing(a)), one(!r.failing(b))), cmp.Compare(one(!r.stuck(a)), one(!r.stuck(b))),
				cmp.Compare(one(r.standsIn(a)), one(r.standsIn(b))), cmp.Compare(min(worth(a), 1), min(worth(b), 1)), rest(a).Compare(rest(b)), cmp.Compare(worth(a), worth(b)))
		}
		return cmp.Or(rest(a).Compare(rest(b)), cmp.Compare(worth(a), worth(b)))
	})
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}

// holdsWithout tells whether a majority of the other voters is answering, and is not about to stop.
func (r *repairer) holdsWithout(id wire.ReplicaID) bool {
	voters, live := r.g.roster.Voters, 1
	for _, f := range r.l.followers {
		stopping := f.fitness == Unfit && r.g.since(f.fitAt) < longestStop && r.g.host.mayHost(f.id.Node()) // One that is draining is Unfit too, but goes on.
		if f.id != id && r.l.live(f) && !stopping && slices.Contains(voters, f.id) {
			live++
		}
	}
	return live >= majority(len(voters)-1)
}

// premature tells whether a follower's ack must not count yet, because it could commit a removal with
// the help of the member that leaves. That member then discards its log, so most of those who stay must have it first.
// One that is gone is not waited for.
func (r *repairer) premature(acker *follower) bool {
	g := r.g
	if r.l.announced && !r.changing {
		return false
	}
	for _, next := range g.pendingRosters() {
		stays := func(id wire.ReplicaID) bool { return slices.Contains(next.Voters, id) }
		if acker.acked < next.Index || stays(acker.id) && stays(g.id) {
			continue
		}
		holders := one(stays(g.id))
		for _, f := range r.l.followers {
			holders += one(stays(f.id) && (f.acked >= next.Index || f.gone))
		}
		if slices.Contains(g.roster.Voters, acker.id) && holders < majority(len(next.Voters)) {
			return true
		}
	}
	return false
}

// additions lists those of some nodes that could join the sound voters.
func (r *repairer) additions(size int, sound []wire.ReplicaID, nodes []unit.NodeID) []candidate {
	rate := r.g.host.plan.RateJoining(r.g.steward(), size, nodesOf(sound))
	return r.candidates(nodes, func(node unit.NodeID) (plan.Rating, bool) { return rate(node), true })
}

// successors lists the hosts that could join some members, or only those that crowd no region.
func (r *repairer) successors(members []wire.ReplicaID, spread bool) []candidate {
	h := r.g.host
	present := h.plan.Rate(r.g.steward(), h.size, nodesOf(members)).Crowding()
	return slices.DeleteFunc(r.additions(h.size, members, h.hosts), func(c candidate) bool { return spread && c.rating.Crowding() > present })
}

// standIns lists the edges that could fill an empty place, while edges still host the steward for machines that have not joined.
func (r *repairer) standIns() []candidate {
	size, staying := r.interimSize(), slices.DeleteFunc(r.working(), func(id wire.ReplicaID) bool { return r.failing(id) && !r.standsIn(id) })
	if spare := r.spareEdges(); len(spare) > 0 && len(staying) < size {
		return r.additions(size, staying, spare)
	}
	return nil
}

// spareEdges lists the active edges, if some voter stands in.
func (r *repairer) spareEdges() []unit.NodeID {
	h := r.g.host
	if !slices.ContainsFunc(r.g.roster.Voters, r.standsIn) {
		return nil
	}
	return slices.DeleteFunc(h.plan.Unretired(), func(id unit.NodeID) bool {
		return h.mayHost(id) || h.node(id).State != plan.Active || h.node(id).IsStandby()
	})
}

// improvements lists the nodes that would be better placed than one of the voters.
func (r *repairer) improvements() []candidate {
	p, voters := r.g.host.plan, r.g.roster.Voters
	var exchanges []func(unit.NodeID) plan.Rating
	for _, id := range voters {
		exchanges = append(exchanges, p.RateJoining(r.g.steward(), r.g.host.size, nodesOf(without(voters, id))))
	}
	present := p.Rate(r.g.steward(), r.g.host.size, nodesOf(voters))
	all := r.candidates(r.g.host.hosts, func(node unit.NodeID) (plan.Rating, bool) {
		best := present
		for _, rate := range exchanges {
			if rating := rate(node); rating.Compare(best) < 0 {
				best = rating
			}
		}
		return best, best != present
	})
	if len(all) == 0 {
		r.bestIn = p
	}
	return all
}

// candidates puts the best placed first. Of equals, this steward's founders come first, since the
// plan spread them with care, and then the nodes that founded the fewest others.
func (r *repairer) candidates(nodes []unit.NodeID, rate func(unit.NodeID) (rating plan.Rating, eligible bool)) (all []candidate) {
	g, p := r.g, r.g.host.plan
	load := make([]int, len(p.Nodes))
	for _, st := range p.Stewards {
		for _, node := range st.Founders {
			load[node]++
		}
	}
	for _, node := range p.Stewards[g.ID()].Founders {
		load[node] = -1
	}
	var witnesses []unit.NodeID
	for _, node := range g.Voters() {
		witnesses = append(witnesses, witnessesOutside(g.host, g.host.node(node).Region, g.roster.Voters)...)
	}
	taken := nodesOf(members(g.roster))
	for _, i := range g.host.Rand.Perm(len(nodes)) {
		node := nodes[i]
		if slices.Contains(taken, node) {
			continue
		}
		if rating, eligible := rate(node); eligible {
			all = append(all, candidate{one(!slices.Contains(witnesses, node)), rating, load[node], node})
		}
	}
	slices.SortStableFunc(all, func(a, b candidate) int { return cmp.Or(a.compareSite(b), cmp.Compare(a.load, b.load)) })
	return all
}

// recruit invites the next few equally placed candidates. The very best one has a head start.
func (r *repairer) recruit(candidates func() []candidate, againAfter time.Duration) {
	g, now := r.g, r.g.host.now
	if now < r.inviteAt {
		return
	}
	batch := inviteAtOnce
	if len(r.queue) == 0 {
		r.queue, r.invited, batch = candidates(), nil, 1
	}
	n := 0
	for ; n < min(batch, len(r.queue)) && r.queue[n].compareSite(r.queue[0]) == 0; n++ {
		node := r.queue[n].node
		r.invited = append(r.invited, node)
		m := &wire.RaftInvite{Route: g.route(anyReplicaOn(node)), Settled: g.settled()}
		if p := g.host.plan; p.Allows(plan.GrowthFeatures) {
			m.Plan = p.Rank()
		}
		g.store.sendAfter(g.store.rosterFrame, m)
	}
	r.queue = r.queue[n:]
	if len(r.queue) > 0 {
		r.inviteAt = now.Add(inviteEvery)
	} else if n > 0 || r.bestIn != g.host.plan {
		r.inviteAt = now.Add(againAfter)
	}
}

func (r *repairer) propose(what pb.ConfChangeType, id wire.ReplicaID) {
	*r = repairer{g: r.g, l: r.l, proposedAt: r.g.host.now}
	r.changing = r.g.raft.ProposeConfChange(&pb.ConfChange{Type: what.Enum(), NodeId: new(uint64(id))}) == nil
	r.g.stirred = true
}
