package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// running returns a cluster that has been committing for a second, led by node 0.
func running(t testing.TB, seed uint64, regions string, adjust ...func(*cluster)) *cluster {
	t.Helper()
	c := newCluster(t, seed, regions, adjust...)
	c.awaitCommit(5 * time.Second)
	c.run(time.Second)
	return c
}

func regional(c *cluster) { c.plan.Stewards[0].Region = "a" }

// backedUpOutside gives each node the next two of other regions as its backups.
func backedUpOutside(c *cluster) {
	nodes := c.plan.Nodes
	for i := range nodes {
		for step := 1; step < len(nodes) && len(nodes[i].Backups) < 2; step++ {
			if other := (i + step) % len(nodes); nodes[other].Region != nodes[i].Region {
				nodes[i].Backups = append(nodes[i].Backups, unit.NodeID(other))
			}
		}
	}
}

func (c *cluster) wantLeaders(want int) {
	c.t.Helper()
	if len(c.leaders) != want {
		c.t.Fatalf("there have been %d leaders, want %d\n%s", len(c.leaders), want, c)
	}
}

func (c *cluster) wantDiscard(node unit.NodeID, why string) {
	c.t.Helper()
	if got := c.nodes[node].discards; len(got) == 0 || !strings.Contains(got[0], why) {
		c.t.Fatalf("node %d discarded its replica for %q, want %q", node, got, why)
	}
}

func TestEverySizeCommitsAndSurvivesAWholeRestart(t *testing.T) {
	for size := 1; size <= 6; size++ {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := running(t, 1, "abcdab"[:size])
			c.wantLeaders(1)
			if c.leader().id != 0 {
				t.Fatalf("node %d leads, want the first founder", c.leader().id)
			}
			for _, n := range c.nodes {
				n.crash()
			}
			for _, n := range c.nodes {
				n.start()
			}
			c.awaitCommit(500 * ms)
			for _, n := range c.nodes {
				if len(n.discards) > 0 {
					t.Fatalf("a clean restart discarded a replica\n%s", c)
				}
			}
		})
	}
}

func TestWholeRestartWithOneMemberDead(t *testing.T) {
	for seed := range uint64(20) {
		c := running(t, seed, "aabbc")
		for _, n := range c.nodes {
			n.crash()
		}
		for _, n := range c.nodes[1:] {
			n.start()
		}
		c.awaitCommit(time.Second)
	}
}

func TestFoundersThatStartLate(t *testing.T) {
	for late, keepsID := range map[time.Duration]bool{time.Second: true, 5 * time.Second: false} {
		c := newCluster(t, 1, "aabbc")
		c.nodes[4].crash()
		c.run(late)
		c.nodes[4].start()
		c.awaitVoters(time.Second, exactly(0, 1, 2, 3, 4))
		if c.wantLeaders(1); keepsID != (len(c.nodes[4].discards) == 0) {
			t.Fatalf("a founder that started %v late\n%s", late, c)
		}
	}
}

func TestFailover(t *testing.T) {
	for _, oneWay := range []time.Duration{ms, 5 * ms, 20 * ms} {
		var times []time.Duration
		for seed := range *seeds / 4 {
			c := running(t, seed, "aabbc", func(c *cluster) { c.delay, c.spread, c.proposeEvery = oneWay, oneWay/2, 5*ms })
			c.run(time.Duration(c.rand.Int64N(int64(heartbeatEvery))))
			old, died := c.leader(), c.now
			old.crash()
			c.await("a new leader", time.Second, func() bool { return c.leader() != nil })
			c.awaitCommit(time.Second - c.now.Sub(died))
			times = append(times, c.now.Sub(died))
		}
		slices.Sort(times)
		t.Logf("%v one way: median %v, p99 %v, worst %v", oneWay, times[len(times)/2], times[len(times)*99/100], times[len(times)-1])
	}
}

func TestFailoverOfACalmGroup(t *testing.T) {
	c := running(t, 1, "aabbc")
	c.proposeEvery = 0
	c.run(5 * time.Second)
	c.nodes[0].crash()
	c.proposeEvery = 5 * ms
	t.Log(c.awaitCommit(time.Second))
}

func TestRestartOfAFollowerCostsNoElection(t *testing.T) {
	c := running(t, 1, "aabbc")
	for _, n := range c.nodes[1:] {
		n.crash()
		c.run(time.Second)
		n.start()
		c.run(time.Second)
	}
	c.wantLeaders(1)
	c.awaitVoters(ms*100, exactly(0, 1, 2, 3, 4))
}

func TestSlowDisksElectOneLeaderAndKeepIt(t *testing.T) {
	for seed := range uint64(10) {
		c := newCluster(t, seed, "aabbc", func(c *cluster) { c.syncTime, c.proposeEvery = 700*ms, 200*ms })
		c.awaitCommit(20 * time.Second)
		c.run(30 * time.Second)
		c.wantLeaders(1)
	}
}

func TestAPauseOfEveryNodeCostsNoElection(t *testing.T) {
	c := running(t, 1, "aabbc")
	for _, n := range c.nodes {
		n.paused = true
	}
	c.run(time.Minute)
	for _, n := range slices.Backward(c.nodes) {
		n.resume()
		c.run(20 * ms)
	}
	c.run(2 * time.Second)
	c.wantLeaders(1)
	if g := c.leader().group(); g.roster.Index != foundingIndex {
		t.Fatalf("members changed: %v", g.roster)
	}
}

func TestAMemberThatHearsNothingDisturbsNobody(t *testing.T) {
	c := running(t, 1, "aabbc")
	c.blocked = func(_, to unit.NodeID, _ wire.Message) bool { return to == 1 }
	c.run(5 * time.Second)
	c.wantLeaders(1)
	c.nodes[0].crash()
	c.run(100 * ms)
	c.awaitCommit(time.Second)
}

func TestALeaderThatHearsNothingResigns(t *testing.T) {
	c := running(t, 1, "aabbc")
	c.blocked = func(_, to unit.NodeID, _ wire.Message) bool { return to == 0 }
	c.await("another leader", 3*time.Second, func() bool { return c.leader() != nil && c.leader().id != 0 })
	if c.nodes[0].leading() {
		t.Fatal("the deaf leader still leads")
	}
}

func TestTraffic(t *testing.T) {
	c := running(t, 1, "aabbc", func(c *cluster) { c.spread = 1 })
	c.proposeEvery = 0
	c.run(3 * time.Second)
	sent, frames := c.sent, len(c.nodes[1].frames)
	c.run(10 * time.Second)
	idle := c.sent - sent
	if idle > 10*(20+10) || len(c.nodes[1].frames) != frames {
		t.Fatalf("ten idle seconds took %d messages and %d frames", idle, len(c.nodes[1].frames)-frames)
	}
	sent = c.sent
	for range 100 {
		c.nodes[0].handle(c.nodes[0].propose)
		if took := c.awaitCommit(time.Second); took > 2*c.delay+c.syncTime+ms/2 {
			t.Fatalf("a commit took %v, more than a round trip and one sync", took)
		}
		c.run(95 * ms)
	}
	if extra := c.sent - sent - idle; extra > 100*8 || len(c.nodes[1].frames) != frames+100 {
		t.Fatalf("100 entries took %d messages and %d frames", extra, len(c.nodes[1].frames)-frames)
	}
}

func TestCompactionBoundsTheLogAndSnapshotsCatchUp(t *testing.T) {
	c := running(t, 1, "aabbc", func(c *cluster) { c.padding, c.proposeEvery = 4000, 5*ms })
	c.nodes[4].crash()
	c.run(5 * time.Second)
	c.nodes[4].start()
	c.nodes[3].crash()
	c.nodes[3].start()
	c.proposeEvery = 0
	c.run(2 * time.Second)
	for _, n := range c.nodes {
		size := 0
		for _, f := range n.frames {
			size += len(f.Data)
		}
		if size > compactAfter+100_000 || int(n.machine().count) != len(c.history[0]) || len(n.discards) > 0 {
			t.Fatalf("node %d keeps %d bytes, and has %d of %d entries\n%s", n.id, size, n.machine().count, len(c.history[0]), c)
		}
	}
}

func TestHandover(t *testing.T) {
	setAll := func(c *cluster, f Fitness) {
		for _, n := range c.nodes {
			n.host.SetFitness(f)
		}
	}
	t.Run("an unfit leader hands over at once", func(t *testing.T) {
		c := running(t, 1, "aabbc")
		setAll(c, Busy)
		c.nodes[0].host.SetFitness(Unfit)
		c.await("the handover", 200*ms, func() bool { return !c.nodes[0].leading() })
		c.awaitCommit(100 * ms)
	})
	t.Run("a busy leader hands over only to a fit member", func(t *testing.T) {
		c := running(t, 1, "aabbc")
		setAll(c, Busy)
		c.run(20 * time.Second)
		c.wantLeaders(1)
		c.nodes[3].host.SetFitness(Fit)
		c.run(20 * time.Second)
		if c.wantLeaders(2); c.leader().id != 3 {
			t.Fatalf("node %d leads", c.leader().id)
		}
	})
	t.Run("unfit members lead as a last resort", func(t *testing.T) {
		c := running(t, 1, "aabbc")
		setAll(c, Unfit)
		c.nodes[0].crash()
		c.run(100 * ms)
		c.awaitCommit(3 * time.Second)
	})
	t.Run("a handover that gets lost is called off", func(t *testing.T) {
		c := running(t, 1, "aabbc")
		c.blocked = func(_, _ unit.NodeID, m wire.Message) bool { return isType(m, pb.MsgTimeoutNow) }
		c.nodes[0].host.SetFitness(Unfit)
		c.run(200 * ms)
		c.awaitCommit(handoverTimeout)
		c.wantLeaders(1)
	})
	t.Run("a leader whose disk stalls hands over", func(t *testing.T) {
		c := running(t, 1, "aabbc")
		c.nodes[0].stalledUntil = c.now.Add(time.Hour)
		c.run(100 * ms)
		c.awaitCommit(stallAfter + 300*ms)
	})
}

func TestRefoundingDropsTheOldGroup(t *testing.T) {
	c := running(t, 1, "aabbcc")
	old, machine := c.plan, c.nodes[0].machine()
	c.changePlan(func(p *plan.Plan) {
		p.Stewards[0] = plan.Steward{Generation: 1, Founders: []unit.NodeID{5, 0, 1}, FoundedAt: unit.Time(c.now)}
	})
	if machine.leading || c.nodes[2].group() != nil {
		t.Fatal("the old generation still runs")
	}
	c.awaitVoters(5*time.Second, func(v []unit.NodeID) bool { return len(v) == 5 })

	// The replica's log may reach the disk before the plan does.
	n, current := c.nodes[1], c.plan
	n.crash()
	c.plan = old
	if n.start(); n.group() != nil {
		t.Fatal("a replica runs ahead of its plan")
	}
	c.plan = current
	if n.handle(func() { n.host.SetPlan(current) }); n.group() == nil || n.machine().count == 0 {
		t.Fatalf("the replica did not come back with its data\n%s", c)
	}
}

func TestOnlyADiskOlderThanTheOrderFounds(t *testing.T) {
	for born, founds := range map[unit.Time]bool{99: true, 100: false} {
		c := newCluster(t, 1, "a", func(c *cluster) { c.plan.Stewards[0].Founders = nil })
		n := c.nodes[0]
		n.wipe()
		c.run(time.Duration(born - plan.FirstFounding))
		n.start()
		c.run(time.Second)
		n.crash() // The disk's age outlasts the process.
		n.start()
		c.changePlan(func(p *plan.Plan) { p.Stewards[0] = plan.Steward{Founders: []unit.NodeID{0}, FoundedAt: 100} })
		if c.run(time.Second); n.leading() != founds {
			t.Errorf("a disk from time %d leads: %v", born, !founds)
		}
	}
}

func TestALaterFormatIsRefused(t *testing.T) {
	logs := map[disk.LogID]disk.Contents{replicaLog: {Frames: []disk.Frame{{Data: []byte{15 << 3, 1}}}}}
	if _, err := Open(Config{Env: new(testNode)}, &plan.Plan{}, logs, 0); !errors.Is(err, codec.ErrUnknown) {
		t.Fatalf("got %v", err)
	}
}

// The stewards' stopwatch counts from HeldSince on the node's own clock, so too early a time makes it fast.
func TestAPauseDoesNotBackdateLaterEntries(t *testing.T) {
	c := running(t, 1, "aabbc")
	n := c.nodes[1]
	n.paused = true
	c.run(5 * time.Second)
	n.resume()
	c.run(2 * time.Second)
	if age := c.now.Sub(n.group().HeldSince()); age < 0 || age > time.Second {
		t.Fatalf("an entry of the last second is said to be %v old", age)
	}
}
