package replica

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
)

// cityAndIsland has four voters in one region, and the fifth alone in another.
func cityAndIsland(t *testing.T) (c *cluster, city []*testNode) {
	c = newCluster(t, 1, "aaaab", func(c *cluster) {
		for i := range 4 {
			c.plan.Nodes[i].Backups = []unit.NodeID{4}
		}
	})
	c.awaitCommit(5 * time.Second)
	return c, c.nodes[:4]
}

func TestFourMembersThatArePutBackTogetherDoNotOutvoteTheOnlyWitness(t *testing.T) {
	c, city := cityAndIsland(t)
	var old [][]disk.Frame
	for _, n := range city {
		old = append(old, slices.Clone(n.frames))
	}
	c.run(time.Second)
	c.isolate(4)
	for i, n := range city {
		n.crash()
		n.frames = old[i]
		n.start()
	}
	if c.run(5 * time.Second); slices.ContainsFunc(city, (*testNode).leading) {
		t.Fatalf("they lead by their old logs\n%v", c)
	}
}

// This is expected to fail. The four see just what they do in the test above.
func TestKnownIssueFourRebootedMembersOfOneRegionWaitForAnOutsider(t *testing.T) {
	c, city := cityAndIsland(t)
	c.isolate(4)
	for _, n := range city {
		n.crash()
		n.start()
	}
	if c.run(5 * time.Second); slices.ContainsFunc(city, (*testNode).leading) {
		t.Fatal("they have a leader, so this is no longer a known issue")
	}
	c.blocked = nil
	c.awaitCommit(5 * time.Second)
}
