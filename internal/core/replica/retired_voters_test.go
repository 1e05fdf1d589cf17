package replica

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// The replica's roster is old, and of the voters in it two are retired and two have lost their disks. The steward needs it for a majority.
func TestARecoveringReplicaDoesNotWaitForRetiredVoters(t *testing.T) {
	for seed := range uint64(5) {
		c := newCluster(t, seed, "aaaaaaa")
		c.awaitVoters(time.Minute, exactly(0, 1, 2, 3, 4))
		behind := c.nodes[0]
		old := slices.Clone(behind.frames)
		leave := func(state plan.NodeState) {
			c.changePlan(func(p *plan.Plan) { p.Nodes[3].State, p.Nodes[4].State = state, state })
		}
		leave(plan.Draining)
		c.awaitVoters(time.Minute, exactly(0, 1, 2, 5, 6))
		leave(plan.Retired)
		c.run(time.Second)
		for _, n := range c.nodes[:5] {
			n.wipe()
		}
		behind.frames, behind.used = old, false
		c.run(time.Second)
		for _, n := range c.nodes[:3] {
			n.start()
		}
		c.awaitCommit(time.Minute)
	}
}

// Of the voters that the replica knows, one is retired and one is dark. The steward needs it for a majority.
func TestARecoveringReplicaLearnsTheRosterFromAVoterThatItDoesNotKnow(t *testing.T) {
	for seed := range uint64(5) {
		c := newCluster(t, seed, "aaaa", trusted, func(c *cluster) {
			c.plan.Stewards[0].Founders, c.plan.Nodes[3].State = []unit.NodeID{0, 1, 2}, plan.Draining
		})
		c.awaitVoters(time.Minute, exactly(0, 1, 2))
		c.run(time.Second)
		c.blocked = func(_, to unit.NodeID, m wire.Message) bool {
			raft, ok := m.(*wire.Raft)
			return to == 1 && ok && len(raft.Entries) > 0
		}
		c.changePlan(func(p *plan.Plan) { p.Nodes[2].State, p.Nodes[3].State = plan.Draining, plan.Active })
		c.awaitVoters(5*time.Second, exactly(0, 1, 3))
		c.changePlan(func(p *plan.Plan) { p.Nodes[2].State = plan.Retired })
		if c.run(time.Second); slices.Contains(c.nodes[1].group().Voters(), 3) {
			t.Fatal("the replica is not behind")
		}
		c.blackout(1, 3)
		c.blocked = nil
		c.awaitCommit(3 * time.Second)
	}
}
