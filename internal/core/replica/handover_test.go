package replica

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

func TestALeaderWithASlowDiskHandsOverForGood(t *testing.T) {
	for name, c := range map[string]*cluster{"on edges": running(t, 1, "aabbc"), "on machines": seated(t, 1)} {
		slow := c.leader()
		slow.syncTime = 200 * ms
		c.await(name+": a handover", 100*ms, func() bool { return c.leader() != nil && c.leader() != slow })
		next := c.leader()
		if c.run(3 * minTenure); c.leader() != next {
			t.Fatalf("%s: the leadership bounced\n%s", name, c)
		}
	}
}

func TestNeitherOneSlowSyncNorSlowDisksEverywhereMoveTheLeader(t *testing.T) {
	c := running(t, 1, "aabbc")
	c.leader().stalledUntil = c.now.Add(stuckSync - 5*ms)
	c.run(2 * time.Second)
	c.syncTime = 2 * stuckSync
	c.run(2 * minTenure)
	c.wantLeaders(1)
}

func TestDisksThatStallInTurnDoNotSendTheLeadershipRound(t *testing.T) {
	c := running(t, 1, "aabbc")
	changes, last := 0, c.leader()
	for range 8 {
		last.stalledUntil = c.now.Add(2 * stuckSync)
		c.run(minTenure / 10)
		c.await("a leader", time.Second, func() bool { return c.leader() != nil })
		changes, last = changes+one(c.leader() != last), c.leader()
	}
	if changes != 1 {
		t.Fatalf("the leader changed %d times within one tenure", changes)
	}
}

func seat(p *plan.Plan, seats ...unit.NodeID) {
	for _, id := range seats {
		p.Nodes[id].StewardMachine = true
	}
	p.Stewards[0].Seats = seats
}

// seated is a steward on five machines, with its first seat leading.
func seated(t *testing.T, seed uint64) *cluster {
	c := running(t, seed, "aabbcdd", func(c *cluster) {
		seat(c.plan, 2, 4, 0, 1, 3)
		c.delay, c.spread = ms, ms/4
	})
	c.await("the first seat leads", 2*minTenure, func() bool { return c.leader() == c.nodes[2] })
	return c
}

func TestTheNextSeatLeadsSoonAfterAMachineVanishes(t *testing.T) {
	for seed := range uint64(10) {
		c := seated(t, seed)
		c.run(time.Second + c.upTo(heartbeatEvery))
		c.nodes[2].crash()
		c.run(5 * ms)
		if took := c.awaitCommit(time.Second); took > 220*ms || c.leader() != c.nodes[4] {
			t.Fatalf("a commit took %v\n%s", took, c)
		}
		c.run(2 * replaceAfter)
		if voters := c.leader().group().Voters(); slices.Max(voters) > 4 {
			t.Fatalf("an edge has joined: %v", voters)
		}
		c.nodes[2].start()
		c.await("the first seat leads again", 2*minTenure, func() bool { return c.leader() == c.nodes[2] })
	}
}

func TestEdgesStayMembersUntilTheMachinesHaveJoined(t *testing.T) {
	c := running(t, 1, "aabbcabc")
	for _, n := range c.nodes[5:] {
		n.crash()
	}
	c.changePlan(func(p *plan.Plan) { seat(p, 6, 7, 5) })
	c.run(2 * replaceAfter)
	c.awaitVoters(time.Second, exactly(0, 1, 2, 3, 4))
	for _, n := range c.nodes[5:] {
		n.start()
	}
	c.awaitVoters(10*time.Second, exactly(5, 6, 7))
	c.await("the first seat leads", 2*minTenure, func() bool { return c.leader() == c.nodes[6] })

	c.changePlan(func(p *plan.Plan) {
		p.Stewards[0].Seats = nil
		for _, id := range []int{5, 6, 7} {
			p.Nodes[id].State = plan.Draining
		}
	})
	c.awaitVoters(10*time.Second, exactly(0, 1, 2, 3, 4))
}

func TestALeaderStaysWhileEveryDiskStallsAlike(t *testing.T) {
	for _, syncTime := range []time.Duration{1100 * ms, 2200 * ms, 4400 * ms} {
		for _, proposeEvery := range []time.Duration{20 * ms, 3 * time.Second} {
			for name, c := range map[string]*cluster{"on edges": running(t, 1, "abc"), "on machines": seated(t, 1)} {
				first := c.leader()
				c.proposeEvery = time.Second // No sync is under way when the disks slow down, so none is ahead of another.
				c.run(500 * ms)
				c.syncTime, c.proposeEvery = syncTime, proposeEvery
				for i, n := range c.nodes {
					n.syncTime = time.Duration(i) * syncTime / 20
				}
				for range 600 {
					if c.run(100 * ms); c.leader() != first {
						t.Fatalf("%s, with syncs of %v, the lead has moved\n%s", name, syncTime, c)
					}
				}
			}
		}
	}
}

func TestSlowMembersReplaceALeaderThatCannotGoOn(t *testing.T) {
	for name, fail := range map[string]func(*testNode){
		"its log hangs":     func(n *testNode) { n.stalledUntil = n.c.now.Add(time.Hour) },
		"another log hangs": func(n *testNode) { n.handle(func() { n.host.SetStalled(true) }) },
		"it is stopping":    func(n *testNode) { n.handle(func() { n.host.SetFitness(Unfit) }) },
		"it is dead":        (*testNode).crash,
	} {
		for _, syncTime := range []time.Duration{1100 * ms, 2200 * ms, 4400 * ms} {
			for seed := range uint64(3) {
				c := running(t, seed, "abc")
				first := c.leader()
				c.syncTime, c.proposeEvery = syncTime, 3*time.Second
				c.run(10 * time.Second)
				fail(first)
				c.await(name, 15*syncTime, func() bool { return c.leader() != nil && c.leader() != first })
			}
		}
	}
}
