package replica

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
)

// stopCleanly ends a process as a clean stop does, and returns how long it had to linger.
func (n *testNode) stopCleanly() time.Duration {
	began := n.c.now
	n.handle(func() { n.host.Leave(); n.host.SetFitness(Unfit) })
	n.c.runUntil(2*time.Second, func() bool { return n.host.Spared() && (!n.leading() || len(n.c.nodes) == 1) })
	n.keep(len(n.unsynced))
	n.kill()
	return n.c.now.Sub(began)
}

func (n *testNode) startMoved() {
	n.copied = true
	n.start()
}

func (c *cluster) wantNoDiscards() {
	c.t.Helper()
	if slices.ContainsFunc(c.nodes, func(n *testNode) bool { return len(n.discards) > 0 }) {
		c.t.Fatalf("a replica was discarded\n%s", c)
	}
}

// wantAllBack demands a full group in which no replica is on trial.
func (c *cluster) wantAllBack() {
	c.t.Helper()
	onTrial := func(n *testNode) bool { return len(n.host.Aside()) > 0 }
	c.awaitVoters(3*time.Second, func(v []unit.NodeID) bool {
		return len(v) == c.plan.SizeAmong(c.plan.Unretired()) && !slices.ContainsFunc(c.nodes, onTrial)
	})
}

func (c *cluster) wantNoCommit(d time.Duration) {
	c.t.Helper()
	c.run(time.Second)
	began := c.now
	if c.run(d); c.appliedAt > began {
		c.t.Fatalf("an entry was committed\n%s", c)
	}
}

func TestMovesInTurnNeedNoOperatorHoweverQuickTheyAre(t *testing.T) {
	for _, regions := range []string{"abc", "aabc", "abcd", "aabbc", "aaaaa", "aabbcab"} {
		for seed := range uint64(5) {
			c := running(t, seed, regions)
			for range 2 {
				for _, i := range c.rand.Perm(len(c.nodes)) {
					c.nodes[i].stopCleanly()
					c.after(c.upTo(200*ms), c.nodes[i].startMoved)
					c.runUntil(time.Second, func() bool { return c.nodes[i].host != nil })
				}
			}
			c.awaitCommit(2 * time.Second)
			c.wantAllBack()
		}
	}
}

func TestAStopDoesNotWaitForOneDeadMemberOfFive(t *testing.T) {
	c := running(t, 1, "aabbc")
	c.nodes[4].crash()
	if took := c.nodes[3].stopCleanly(); took > 20*ms {
		t.Fatalf("it lingered for %v", took)
	}
}

// Nothing tells these folders from a backup of the whole cluster, so they wait for an operator.
func TestMostMembersMovedTogetherWaitForAnOperator(t *testing.T) {
	for regions, moved := range map[string]int{"a": 1, "ab": 1, "aa": 2, "abc": 2, "aabbc": 3} {
		c := running(t, 1, regions)
		for _, n := range c.nodes[:moved] {
			n.keep(len(n.unsynced))
			n.crash()
		}
		for _, n := range c.nodes[:moved] {
			n.startMoved()
		}
		c.run(50 * ms)
		c.nodes[0].crashInBoot() // The trial outlasts the process that began it.
		c.nodes[0].start()
		c.wantNoCommit(5 * time.Second)
		for _, n := range c.nodes[:moved] {
			if len(n.group().Awaited()) == 0 {
				t.Fatalf("node %d does not say that it waits\n%s", n.id, c)
			}
			n.handle(func() { n.host.Vouch() })
		}
		c.awaitCommit(3 * time.Second)
		c.wantNoDiscards()
	}
}

func TestAnOldBackupAndASnapshotDoNotVouchForEachOther(t *testing.T) {
	for _, regions := range []string{"ab", "abc"} {
		c := running(t, 1, regions)
		var old [2][]disk.Frame
		for i := range old {
			old[i] = slices.Clone(c.nodes[i].frames)
		}
		c.run(time.Second)
		for i, n := range c.nodes {
			if n.crash(); i < len(old) {
				n.frames = old[i]
			}
		}
		c.nodes[0].startMoved()
		c.nodes[1].start()
		c.wantNoCommit(5 * time.Second)
	}
}

func TestTheOldMachinesOfAMovedClusterFormNoSecondGroup(t *testing.T) {
	for _, proven := range []bool{false, true} {
		c := running(t, 1, "abc")
		var old [3][]disk.Frame
		for i, n := range c.nodes {
			n.stopCleanly()
			old[i] = slices.Clone(n.frames)
			n.startMoved()
		}
		c.awaitCommit(2 * time.Second)
		c.run(time.Second)
		for i, n := range c.nodes {
			n.crash()
			n.frames, n.proven = old[i], proven
		}
		for _, n := range c.nodes {
			n.start()
		}
		c.wantNoCommit(5 * time.Second)
	}
}

func TestAMoveBesideARebootNeedsNoOperator(t *testing.T) {
	c := running(t, 1, "abc")
	c.nodes[0].stopCleanly()
	c.nodes[1].crash()
	c.nodes[0].startMoved()
	c.nodes[1].start()
	c.wantAllBack()
}

// The old machine runs again for a while, and acknowledges what the new one never sees. Then the leader's disk is put back.
func TestAMovedFolderWhoseOriginalRunsAgainCountsOnlyAsEmptied(t *testing.T) {
	for seed := range uint64(5) {
		c := running(t, seed, "aabbc")
		leader := c.leader()
		moved := c.nodes[(leader.id+1)%5]
		moved.stopCleanly()
		original := slices.Clone(moved.frames)
		moved.startMoved()
		c.run(time.Second)
		moved.crash()
		leader.crashInBoot() // The next leader does not know what the copy has acknowledged.
		leader.start()
		c.run(2 * time.Second)
		leader = c.leader()
		witness := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n != leader && n != moved })]
		copied, snapshot := slices.Clone(moved.frames), slices.Clone(leader.frames)

		moved.frames = original
		moved.start()
		c.run(time.Second)
		c.isolate(leader.id, moved.id, witness.id)
		c.awaitCommit(time.Second)
		c.run(100 * ms)

		leader.crash()
		moved.crash()
		leader.frames, moved.frames = snapshot, copied
		c.isolate(witness.id)
		leader.start()
		moved.start()
		c.run(5 * time.Second) // The cluster fails the test if a committed entry is replaced.
		c.blocked = nil
		c.awaitCommit(3 * time.Second)
	}
}

// The first answers show a pair, which has no majority without the copy. The promotion of a third is committed just after.
func TestATrialAsksAgainOnceEveryoneHasAnswered(t *testing.T) {
	c := running(t, 1, "abc")
	leader := c.leader()
	moved, third := c.nodes[(leader.id+1)%3], c.nodes[(leader.id+2)%3]
	third.wipe()
	third.start()
	if !c.runUntil(5*time.Second, func() bool { return len(third.host.Groups()) > 0 && len(leader.group().Learners()) > 0 }) {
		t.Fatalf("the third has not joined\n%s", c)
	}
	leader.stalledUntil = c.now.Add(300 * ms)
	acknowledged := func() bool {
		pending := leader.group().pendingRosters()
		return len(pending) > 0 && leader.group().leadership.follower(moved.group().id).acked >= pending[0].Index
	}
	if !c.runUntil(250*ms, acknowledged) {
		t.Fatalf("the third is not being promoted\n%s", c)
	}
	moved.kill()
	moved.startMoved()
	c.wantAllBack()
}
