package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func members(r wire.Roster) []wire.ReplicaID { return slices.Concat(r.Voters, r.Learners) }

func isMember(r wire.Roster, id wire.ReplicaID) bool {
	return slices.Contains(r.Voters, id) || slices.Contains(r.Learners, id)
}

func nodesOf(ids []wire.ReplicaID) []unit.NodeID {
	nodes := make([]unit.NodeID, len(ids))
	for i, id := range ids {
		nodes[i] = id.Node()
	}
	return nodes
}

func without(ids []wire.ReplicaID, id wire.ReplicaID) []wire.ReplicaID {
	return slices.DeleteFunc(slices.Clone(ids), func(other wire.ReplicaID) bool { return other == id })
}

func majority(n int) int { return n/2 + 1 }

// changed returns the roster after an entry, and the change in it. The change is nil if the entry
// holds none that can be made, which every replica judges alike.
func changed(r wire.Roster, e *pb.Entry) (wire.Roster, *pb.ConfChange) {
	if e.GetType() != pb.EntryConfChange {
		return r, nil
	}
	change := new(pb.ConfChange)
	if proto.Unmarshal(e.GetData(), change) != nil {
		return r, nil
	}
	id := wire.ReplicaID(change.GetNodeId())
	next := wire.Roster{Index: e.GetIndex(), Voters: without(r.Voters, id), Learners: without(r.Learners, id)}
	switch change.GetType() {
	case pb.ConfChangeAddLearnerNode:
		next.Learners = append(next.Learners, id)
	case pb.ConfChangeAddNode:
		next.Voters = append(next.Voters, id)
	case pb.ConfChangeRemoveNode:
	default:
		return r, nil
	}
	if !validRoster(next) {
		return r, nil
	}
	return next, change
}

// pendingRosters lists the memberships that the unapplied part of the log leads through.
func (g *Group) pendingRosters() (pending []wire.Roster) {
	r := g.roster
	for _, e := range g.store.log.after(g.applied) {
		if next, change := changed(r, e); change != nil {
			r = next
			pending = append(pending, r)
		}
	}
	return pending
}

// votes tells whether this replica knows that it is a voter.
func (g *Group) votes() bool {
	r := g.roster
	for _, next := range g.pendingRosters() {
		if next.Index <= g.store.hard.Commit {
			r = next
		}
	}
	return slices.Contains(r.Voters, g.id)
}

func (g *Group) settled() wire.Settled {
	entry, _ := g.store.log.id(g.store.hard.Commit)
	return wire.Settled{Entry: entry, Roster: g.roster}
}

// catchUpOnRoster applies a change of members that the log holds, and that is committed although no leader has said so.
// The member that it removes may have the longer log, and so never give the vote that the old roster needs.
func (g *Group) catchUpOnRoster(known wire.Settled) {
	own, held := g.store.log.id(known.Entry.Index)
	if g.election.led() || !held || own != known.Entry || known.Roster.Index <= g.roster.Index || known.Roster.Index > own.Index {
		return
	}
	g.commitTo(known.Roster.Index)
	if len(g.roster.Voters) == 1 {
		g.recoverAgain() // An only voter needs a bar.
	}
}

func settledIn(s *wire.RaftSnapshot) wire.Settled {
	return wire.Settled{Entry: s.Last, Roster: s.Roster}
}

const removal = "it was removed from the group"

// removedBy reports whether another's roster shows that this replica has been removed. A replica is never
// discarded on its own word: until some other knows of the change, they may need its vote.
func (g *Group) removedBy(s wire.Settled) bool {
	return g.state != Blank && s.Roster.Index >= g.roster.Index && !isMember(s.Roster, g.id)
}

// hasRemoved reports whether a sender has been removed, as far as that is certain from the index of its
// roster. A stranger with a later roster than ours joined in entries that we have yet to apply.
func (g *Group) hasRemoved(from wire.ReplicaID, roster uint64) bool {
	return roster <= g.roster.Index && !isMember(g.roster, from)
}

// tellMembers tells a replica who the members are, once that is saved.
func (g *Group) tellMembers(to wire.ReplicaID) {
	g.store.sendAfter(g.store.rosterFrame, &wire.RaftMembers{Route: g.route(to), Settled: g.settled()})
}
