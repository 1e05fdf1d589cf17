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
	groupSize       = 5
	perRegion       = 2                // of a core steward's members, where that can be done
	replaceAfter    = 10 * time.Second // of silence, or of acknowledging nothing
	learnerPatience = 3 * time.Second  // a silent learner is in the way of the next one
	inviteAtOnce    = 4
	inviteEvery     = 300 * time.Millisecond
	searchEvery     = time.Second // after every candidate has failed to answer
)

// search is the leader's walk through the nodes that could join.
type search struct {
	queue    []candidate
	invited  []unit.NodeID // in this walk
	inviteAt unit.Mono
}

type candidate struct {
	node       unit.NodeID
	cost, load int
}

// repair makes at most one change towards a full, healthy and well placed group. A voter that
// still has its data is removed only once the group is too large with it.
func (g *Group) repair() {
	o := g.office
	for _, p := range o.peers {
		learner := slices.Contains(g.roster.Learners, p.id)
		switch {
		case p.gone, learner && (g.failing(p.id) || g.since(p.heardAt) > learnerPatience):
			g.propose(pb.ConfChangeRemoveNode, p.id)
			return
		case learner && g.caughtUp(p):
			g.propose(pb.ConfChangeAddNode, p.id)
			return
		}
	}
	size, voters := g.wantedSize(), g.roster.Voters
	sound := voters
	if slices.ContainsFunc(voters, g.failing) {
		sound = slices.DeleteFunc(slices.Clone(voters), g.failing)
	}
	worst := g.worstVoter(sound)
	switch {
	case len(voters) > size && worst == g.id:
		g.handOver(Busy)
	case len(voters) > size:
		if g.holdsWithout(worst) {
			g.propose(pb.ConfChangeRemoveNode, worst)
		}
	case len(g.roster.Learners) > 0:
	case len(sound) < size:
		g.recruit(sound, len(voters)+1)
	default:
		if cost := g.misplacement(worst.Node(), sound, worst); cost > 0 {
			g.recruit(without(sound, worst), cost)
		} else {
			o.search = search{}
		}
	}
}

func (g *Group) wantedSize() int {
	active := 0
	for i := 0; i < len(g.host.plan.Nodes) && active < groupSize; i++ {
		if g.host.plan.Nodes[i].State == plan.Active {
			active++
		}
	}
	return max(active, 1)
}

// failing tells whether a member should be replaced.
func (g *Group) failing(id wire.ReplicaID) bool {
	p := g.office.peer(id)
	return g.host.node(id.Node()).State != plan.Active || p != nil && g.since(min(p.heardAt, p.keptUpAt)) > replaceAfter
}

// misplacement is zero if the placement rules allow a node beside the given members, one of which
// may be left out. The worse it breaks them, the higher it is.
func (g *Group) misplacement(node unit.NodeID, beside []wire.ReplicaID, except wire.ReplicaID) int {
	region, home := g.host.node(node).Region, g.host.plan.Stewards[g.ID()].Region
	if home != "" {
		if region == home {
			return 0
		}
		return 1
	}
	neighbours := 0
	for _, id := range beside {
		if id != except && g.host.node(id.Node()).Region == region {
			neighbours++
		}
	}
	return max(neighbours+1-perRegion, 0)
}

// worstVoter picks the one to do without: failing, or else the most misplaced. Of equals it takes
// one that is not answering, then the newest, and the leader last.
func (g *Group) worstVoter(sound []wire.ReplicaID) (worst wire.ReplicaID) {
	highest := -1
	for _, id := range g.roster.Voters {
		rank := g.misplacement(id.Node(), sound, id)
		if g.failing(id) {
			rank = maxMembers
		}
		rank *= 3
		if p := g.office.peer(id); p != nil && g.live(p) {
			rank++
		} else if p != nil {
			rank += 2
		}
		if rank >= highest {
			worst, highest = id, rank
		}
	}
	return worst
}

// holdsWithout tells whether a majority of the other voters is answering.
func (g *Group) holdsWithout(id wire.ReplicaID) bool {
	live := 1
	for _, p := range g.office.peers {
		if p.id != id && g.live(p) && slices.Contains(g.roster.Voters, p.id) {
			live++
		}
	}
	return live >= majority(len(g.roster.Voters)-1)
}

// recruit invites the next few nodes whose misplacement beside some members is below a limit.
func (g *Group) recruit(beside []wire.ReplicaID, limit int) {
	s, now := &g.office.search, g.host.now
	if now < s.inviteAt {
		return
	}
	if len(s.queue) == 0 {
		*s = search{queue: g.candidates(beside, limit)}
	}
	n := 0
	for ; n < min(inviteAtOnce, len(s.queue)) && s.queue[n].cost == s.queue[0].cost; n++ {
		node := s.queue[n].node
		s.invited = append(s.invited, node)
		g.sendAfter(g.rosterSaved, &wire.RaftInvite{Route: g.route(wire.NewReplicaID(node, 0)), Settled: g.settled()})
		if len(s.invited) == 1 {
			n++
			break // the best has a head start
		}
	}
	if s.queue, s.inviteAt = s.queue[n:], now.Add(inviteEvery); len(s.queue) == 0 {
		s.inviteAt = now.Add(searchEvery)
	}
}

// candidates puts the best placed first. Of equals, this steward's founders come first, since the
// plan spread them with care, and then the nodes that founded the fewest others.
func (g *Group) candidates(beside []wire.ReplicaID, limit int) (all []candidate) {
	p := g.host.plan
	load := make(map[unit.NodeID]int)
	for _, st := range p.Stewards {
		for _, node := range st.Founders {
			load[node]++
		}
	}
	for _, node := range p.Stewards[g.ID()].Founders {
		load[node] = -1
	}
	taken := nodesOf(members(g.roster))
	for _, i := range g.host.Rand.Perm(len(p.Nodes)) {
		node := unit.NodeID(i)
		if cost := g.misplacement(node, beside, 0); cost < limit && p.Nodes[i].State == plan.Active && !slices.Contains(taken, node) {
			all = append(all, candidate{node, cost, load[node]})
		}
	}
	slices.SortStableFunc(all, func(a, b candidate) int { return cmp.Or(cmp.Compare(a.cost, b.cost), cmp.Compare(a.load, b.load)) })
	return all
}

// offered takes the first node that accepts an invitation.
func (g *Group) offered(id wire.ReplicaID) {
	if o := g.office; o != nil && !o.changing && slices.Contains(o.search.invited, id.Node()) {
		g.propose(pb.ConfChangeAddLearnerNode, id)
	}
}

func (g *Group) propose(what pb.ConfChangeType, id wire.ReplicaID) {
	o := g.office
	o.search, g.stirred = search{}, true
	o.changing = g.raft.ProposeConfChange(&pb.ConfChange{Type: what.Enum(), NodeId: new(uint64(id))}) == nil
}

// rosterChanged runs on the leader when a change is applied.
func (g *Group) rosterChanged(change *pb.ConfChange) {
	o, id := g.office, wire.ReplicaID(change.GetNodeId())
	o.changing, o.beatAt = false, g.host.now // the others should not stay under the old roster for long
	g.listPeers()
	if change.GetType() == pb.ConfChangeRemoveNode {
		g.sendAfter(g.rosterSaved, &wire.RaftNotice{Route: g.route(id), Settled: g.settled()})
	}
	g.host.Env.Note("members changed", "steward", g.ID(), "voters", g.Voters(), "learners", g.Learners())
}
