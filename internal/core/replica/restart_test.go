package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/disk"
	"headroom/internal/core/invariant"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestAnyThreeElectALeaderAfterCrashesInOneBoot(t *testing.T) {
	for dark := range 20 {
		c := running(t, 1, "aabbc")
		for _, n := range c.nodes {
			n.crashInBoot()
		}
		for i, n := range c.nodes {
			if first := dark / 4; i != first && i != (first+1+dark%4)%5 {
				n.start()
			}
		}
		c.awaitCommit(5 * stagger)
	}
}

func TestThreeRebootedMembersWaitUntilAnOperatorVouches(t *testing.T) {
	c := running(t, 1, "aabbc")
	for _, n := range c.nodes {
		n.crash()
	}
	for _, n := range c.nodes[2:] {
		n.start()
	}
	c.run(5 * time.Second)
	for _, n := range c.nodes[2:] { // A crash must not excuse a replica that had yet to recover.
		n.crashInBoot()
		n.start()
	}
	c.run(5 * time.Second)
	for _, n := range c.nodes[2:] {
		if c.leader() != nil || !slices.Equal(n.group().Awaited(), []unit.NodeID{0, 1}) {
			t.Fatalf("node %d does not wait for nodes 0 and 1\n%s", n.id, c)
		}
	}
	for _, n := range c.nodes[2:] {
		n.handle(func() { n.host.Vouch() })
	}
	c.awaitCommit(time.Second)
}

func TestAVoteFloorOutlastsACrash(t *testing.T) {
	c := quiet(t)
	before := len(c.nodes[2].frames)
	c.isolate(3, 4)
	c.nodes[0].handle(c.nodes[0].propose)
	c.awaitCommit(time.Second) // Nodes 0, 1 and 2 hold the entry.
	c.nodes[0].crash()
	c.blocked = func(_, _ unit.NodeID, m wire.Message) bool { return isType(m, pb.MsgApp) }
	c.rollBack(c.nodes[2], before, shipped)
	c.run(10 * ms)
	if c.nodes[2].crashInBoot(); !c.nodes[2].proven {
		t.Fatal("the replica's log is not proven")
	}
	c.nodes[2].start()
	c.carryOnWithout(0, 1)
	c.wantViolation("")
}

func TestADisownedReplicaRejoinsUnderANewID(t *testing.T) {
	c := running(t, 1, "aabbc")
	n, old := c.nodes[0], c.nodes[0].group().id
	n.handle(n.host.Disown)
	c.awaitVoters(3*time.Second, func(v []unit.NodeID) bool { return len(v) == 5 && n.group().id != old })
}

// The clone recovers while its original is paused. Then the original wakes beside the leader and one
// follower, and the clone is left with the other two. Each side has three processes.
func TestACloneAndItsOriginalDoNotEachMakeAMajority(t *testing.T) {
	for _, cloned := range []int{0, 2} {
		c := running(t, 1, "aabbc")
		original := c.nodes[cloned]
		original.paused = true
		clone := original.clone(original.frames)
		c.await("the clone's recovery", time.Second, func() bool { return clone.group().state != Recovering })
		withOriginal := []unit.NodeID{1, unit.NodeID(2 - cloned)}
		c.reaches = func(from, to *testNode) bool {
			side := func(n *testNode) bool { return n == original || slices.Contains(withOriginal, n.id) }
			return side(from) == side(to)
		}
		original.resume()
		c.run(10 * time.Second)
		c.reaches = nil
		original.crash()
		clone.twin = nil
		c.awaitCommit(5 * time.Second)
	}
}

// Node 0 is paused throughout the clone's recovery, so only node 1's vote can tell it of the clone.
func TestALeaderThatMissedAClonesProbeLearnsOfItFromAVote(t *testing.T) {
	c := quiet(t)
	c.tolerant = false
	original := c.nodes[2]
	original.paused, c.nodes[0].paused = true, true
	c.blocked = func(_, to unit.NodeID, m wire.Message) bool { return to == 0 || isType(m, pb.MsgPreVote) }
	clone := original.clone(original.frames)
	c.await("the clone's recovery", time.Second, func() bool { return clone.group().state != Recovering })

	c.reaches = func(from, to *testNode) bool {
		return (from == original || from.id < 2) == (to == original || to.id < 2)
	}
	c.blocked = func(from, to unit.NodeID, m wire.Message) bool {
		_, isRaft := m.(*wire.Raft)
		return !isRaft || from == 2 && to == 1 || isType(m, pb.MsgPreVote) && (from == 1 || from == 2)
	}
	original.resume()
	c.nodes[0].resume()
	c.proposeEvery = 20 * ms
	c.run(10 * time.Second)
	if leader := c.leader(); leader == nil || leader.id < 3 {
		t.Fatalf("the clone's side should lead\n%s", c)
	}
}

func TestARegionPutBackDoesNotStartItsStewardAgain(t *testing.T) {
	for _, regions := range []string{"aaaaabbbbb", "aaaaabbbccc", "aaaaabbccddee"} {
		for _, from := range []string{"init", "a snapshot"} {
			t.Run(regions+"/"+from, func(t *testing.T) {
				c := newCluster(t, 1, regions, regional, backedUpOutside)
				c.awaitCommit(5 * time.Second)
				old := make([][]disk.Frame, 5)
				for i := range old {
					if from != "init" {
						old[i] = slices.Clone(c.nodes[i].frames)
					}
				}
				c.run(20 * time.Second)
				c.isolate(0, 1, 2, 3, 4)
				for i, n := range c.nodes[:5] {
					n.crash()
					n.frames = old[i]
					n.start()
				}
				c.run(5 * time.Second)
				c.blocked = nil
				if c.run(20 * time.Second); strings.Contains(regions, "c") {
					c.awaitCommit(time.Second)
				}
			})
		}
	}
}

func TestAnEntryThatCannotBeReadStopsTheProcess(t *testing.T) {
	c := running(t, 1, "aabbc")
	defer func() {
		if v, ok := recover().(invariant.BrokenError); !ok || !strings.Contains(v.Rule, "from the future") {
			t.Fatalf("the process went on, or stopped with %q", v.Rule)
		}
	}()
	c.unreadable = true
	c.run(time.Second)
}
