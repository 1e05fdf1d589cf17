package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Two grants of a pre-vote for one term are held up, and arrive during the pre-vote for the next.
// Were they counted, the candidate would be two terms past a majority, beyond a recovery probe's jump.
func TestALateGrantDoesNotCountForALaterTerm(t *testing.T) {
	c := quiet(t)
	candidate, term := c.nodes[1], c.nodes[0].group().Term()
	c.nodes[0].crash()
	c.nodes[0].start()
	var late []*wire.Raft
	granted := map[unit.NodeID]bool{}
	c.blocked = func(from, to unit.NodeID, m wire.Message) bool {
		r, isRaft := m.(*wire.Raft)
		if isType(m, pb.MsgPreVoteResp) && to == candidate.id && !r.Reject && !granted[from] {
			if granted[from] = true; len(granted) > 2 {
				return false
			}
			late = append(late, r)
		}
		return isRaft && (!isType(m, pb.MsgPreVote) || from != candidate.id || r.Term != term+1)
	}
	c.await("its candidacy", 10*time.Second, func() bool { return candidate.group().Term() == term+1 })
	c.await("its next pre-vote", 10*time.Second, func() bool { return candidate.group().role == raft.StatePreCandidate })
	for _, m := range late {
		c.deliver(m.Route.From.Node(), candidate.id, wire.Append(nil, m))
	}
	if c.run(5 * ms); len(late) != 2 || candidate.group().Term() != term+1 {
		t.Fatalf("after %d late grants for term %d:\n%s", len(late), term+1, c)
	}
}

func TestALateHandoverStartsNoElection(t *testing.T) {
	c := quiet(t)
	leader, other := c.nodes[0].group(), c.nodes[1].group()
	for _, term := range []unit.Term{leader.Term() - 1, leader.Term() + 1} {
		c.deliver(0, 1, wire.Append(nil, &wire.Raft{
			Route: leader.route(other.id), Incarnation: leader.incarnation(), Type: uint8(pb.MsgTimeoutNow), Term: term,
		}))
	}
	c.run(time.Second)
	c.wantLeaders(1)
}
