package replica

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// large is a steward on five machines that keeps a fifth of 50,000 links.
func large(t *testing.T, seed uint64) *cluster {
	c := seated(t, seed)
	c.changePlan(func(p *plan.Plan) { p.Links = slices.Repeat([]plan.Link{{Sharers: []unit.NodeID{5, 6}}}, 10_000) })
	c.run(time.Second + c.upTo(heartbeatEvery))
	clear(c.leaders)
	return c
}

func TestACrashCostsOneElectionAlthoughTheTakeoverFillsTheCore(t *testing.T) {
	for name, fail := range map[string]func(*testNode){"killed": (*testNode).kill, "vanished": (*testNode).crash} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				c := large(t, seed)
				c.onLead = func(n *testNode) { n.busyUntil = c.now.Add(3 * time.Second) }
				fail(c.leader())
				c.run(30 * time.Second)
				if c.wantLeaders(1); c.leader() != c.nodes[4] {
					t.Fatalf("the second seat does not lead\n%s", c)
				}
			}
		})
	}
}

func TestALaterSeatThatHasWonKeepsTheLeadUntilTheFirstReturns(t *testing.T) {
	c := large(t, 1)
	c.nodes[4].paused = true
	c.nodes[2].kill()
	c.run(time.Second)
	c.nodes[4].resume()
	c.run(3 * minTenure)
	c.wantLeaders(1)
	c.nodes[2].start()
	c.await("the first seat leads again", time.Second, c.nodes[2].leading)
}

func TestALargeStewardOutstaysAStallButNotASlowDisk(t *testing.T) {
	c := large(t, 1)
	first := c.leader()
	first.stalledUntil = c.now.Add(300 * ms)
	c.run(time.Second)
	c.wantLeaders(0)
	first.syncTime = 200 * ms
	c.await("a handover", time.Second, func() bool { return c.leader() != nil && c.leader() != first })
}

func TestADiskThatIsSlowOnlyWhileItLeadsWinsTheLeadBackEverLater(t *testing.T) {
	c := large(t, 1)
	first := c.leader()
	c.onLead = func(n *testNode) { first.syncTime = time.Duration(one(n == first)) * 40 * ms }
	c.onLead(first)
	c.run(2 * time.Minute)
	c.wantLeaders(9) // It leaves, and then tries again after 5, 10, 20 and 40 s.
}

func TestALargeStewardWaitsOutALongStepButReplacesAVanishedLeaderWithinASecond(t *testing.T) {
	c := large(t, 1)
	first := c.leader()
	first.paused = true
	c.run(300 * ms)
	first.resume()
	c.run(time.Second)
	c.wantLeaders(0)
	first.crash()
	c.run(5 * ms)
	c.awaitCommit(700 * ms)
}

func (n *testNode) proposeBytes(size int) {
	n.c.padding = size
	n.handle(n.propose)
	n.c.padding = 0
}

func TestOrderingALargePlanStartsNoElection(t *testing.T) {
	c := seated(t, 1)
	c.changePlan(func(p *plan.Plan) { p.Nodes[6].Paths = make([]plan.Path, 500_000) })
	c.run(2 * minTenure)
	clear(c.leaders)
	first := c.leader()

	first.paused = true // It copies the plan,
	c.run(400 * ms)
	first.resume()
	c.run(time.Second)
	c.wantLeaders(0)

	first.stalledUntil = c.now.Add(300 * ms) // and saves it.
	first.proposeBytes(largeFrame)
	c.run(time.Second)
	c.wantLeaders(0)

	first.stalledUntil = c.now.Add(300 * ms) // It saves it again once it is committed.
	c.run(floodLasts)
	c.wantLeaders(0)

	first.syncTime = 200 * ms
	c.await("a handover from a disk that stays slow", time.Second, func() bool { return c.leader() != nil && c.leader() != first })

	c.leader().crash()
	first.syncTime = 0
	c.run(5 * ms)
	c.awaitCommit(700 * ms)
}

func TestACompactionKeepsFewWholePlans(t *testing.T) {
	c := seated(t, 1)
	first := c.leader()
	for range 12 {
		first.proposeBytes(keptBytes / 4)
		c.run(100 * ms)
	}
	kept := 0
	for _, e := range first.group().store.log.entries {
		kept += len(e.GetData())
	}
	if kept > 2*keptBytes {
		t.Fatalf("the log keeps %d MiB", kept>>20)
	}
}
