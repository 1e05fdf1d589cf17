package replica

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/plan"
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
