package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// withEdge makes the last node an edge of the steward, and the others its steward machines.
func withEdge(c *cluster) {
	edge := len(c.nodes) - 1
	c.plan.Links = []plan.Link{{Sharers: []unit.NodeID{unit.NodeID(edge)}}}
	c.plan.Stewards[0].Founders = c.plan.Stewards[0].Founders[:edge]
	for i := range edge {
		c.plan.Nodes[i].StewardMachine = true
	}
}

// blackout cuts the power of every node, and starts some again.
func (c *cluster) blackout(back ...unit.NodeID) {
	for _, n := range c.nodes {
		n.crash()
	}
	c.run(time.Second)
	for _, id := range back {
		c.nodes[id].start()
	}
}

func TestABoundOnlyMemberNeedsEveryNodeToAnswer(t *testing.T) {
	c := running(t, 1, "aaa", trusted, func(c *cluster) {
		c.plan.Links, c.plan.Stewards[0].Founders = []plan.Link{{Sharers: []unit.NodeID{1, 2}}}, []unit.NodeID{0}
		c.plan.Nodes[0].StewardMachine = true
	})
	c.blackout(0, 1)
	if c.run(time.Minute); c.leader() != nil {
		t.Errorf("it leads, although it may be a clone whose original has served the dark node\n%v", c)
	}
	c.nodes[2].start()
	c.awaitCommit(1500 * ms)
}

func TestABareMajorityOfBoundReplicasGoesOnAfterABlackout(t *testing.T) {
	for regions, back := range map[string][]unit.NodeID{"aa": {0}, "abca": {1, 2}, "aabbca": {2, 3, 4}, "aaabbb": {0, 1, 2}} {
		for _, edgeReturns := range []bool{false, true} {
			c := running(t, 1, regions, trusted, withEdge, backedUpOutside)
			c.blackout(back...)
			if len(back) == 1 && !edgeReturns { // An only member waits until it has some node to serve.
				c.run(5 * time.Second)
			}
			if len(back) == 1 || edgeReturns {
				c.nodes[len(regions)-1].start()
			}
			if took := c.awaitCommit(1500 * ms); took < waitForAll && len(back) > 1 {
				t.Errorf("%s: the members gave the rest only %v", regions, took)
			}
			c.wantNoDiscards()
		}
	}
}

func TestOneBoundReplicaRebootsWhileAMinorityIsDark(t *testing.T) {
	c := running(t, 1, "aabbc", trusted)
	for _, n := range c.nodes[2:] {
		n.crash()
	}
	c.run(time.Minute)
	c.nodes[2].start()
	c.awaitCommit(1500 * ms)
}

// lagging returns a group in which node 1 lacks entries that nodes 0 and 2 have committed, and how many frames node 2 had before those.
func lagging(t *testing.T) (c *cluster, frames int) {
	c = running(t, 1, "abca", trusted, withEdge)
	frames = len(c.nodes[2].frames)
	c.isolate(1)
	c.nodes[0].crashInBoot()
	c.nodes[0].start()
	c.run(2 * time.Second)
	c.nodes[3].witnessed = c.leader().group().Committed()
	c.blackout(3)
	c.blocked = nil
	return c, frames
}

func TestABoundReplicaThatIsBehindAnEdgeKeepsItsData(t *testing.T) {
	c, _ := lagging(t)
	c.blackout(1, 2, 3)
	c.awaitCommit(1500 * ms)
	c.wantNoDiscards()
}

func TestABoundFounderThatHasHeldNoEntryKeepsItsPlace(t *testing.T) {
	c := running(t, 1, "abc", trusted, func(c *cluster) {
		c.blocked = func(_, to unit.NodeID, m wire.Message) bool { return to == 2 && isType(m, pb.MsgApp) }
	})
	c.blackout(1, 2)
	c.blocked = nil
	c.awaitCommit(1500 * ms)
}

func TestAnEdgeStopsABareMajorityWhoseTrustIsMisplaced(t *testing.T) {
	c, frames := lagging(t)
	c.nodes[2].frames = c.nodes[2].frames[:frames]
	c.blackout(1, 2, 3)
	c.wantNoCommit(5 * time.Second)
	if got, heard := c.nodes[2].group().Term(), c.nodes[3].witnessed.Term; got < heard {
		t.Errorf("the replica is in term %d, and would acknowledge a leader from before term %d", got, heard)
	}
	c.blackout(1, 2) // What the edge has said outlasts it.
	c.wantNoCommit(5 * time.Second)
	c.nodes[0].start()
	c.awaitCommit(3 * time.Second)
}

func TestABareMajorityOfBoundReplicasLowersAVoteFloor(t *testing.T) {
	c := running(t, 1, "abc", trusted)
	c.proposeEvery = 0
	c.run(time.Second)
	c.blocked = func(_, _ unit.NodeID, m wire.Message) bool { return isType(m, pb.MsgApp) }
	c.nodes[0].handle(c.nodes[0].propose)
	c.rollBack(c.nodes[1], len(c.nodes[1].frames), shipped) // It learns of an entry that only the leader has.
	c.nodes[0].crash()
	c.blocked, c.proposeEvery = nil, 20*ms
	c.awaitCommit(3 * time.Second)
}

// Node 2 is put back while it is not trusted. It starts once, and is trusted only from its next start on.
func TestTrustDoesNotSettleWhatAnEarlierStartLeftInDoubt(t *testing.T) {
	for name, first := range map[string][]unit.NodeID{"it had not recovered": {2}, "it had not caught up": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			c, frames := lagging(t)
			n := c.nodes[2]
			n.frames, n.trusted, c.nodes[3].witnessed = n.frames[:frames], false, wire.EntryID{}
			c.blocked = func(from, to unit.NodeID, m wire.Message) bool {
				if reply, ok := m.(*wire.RaftProbeReply); ok && from == 0 && to == 2 { // It does not know how far its log is committed.
					reply.Settled.Entry = wire.EntryID{}
					c.after(ms, func() { c.deliver(from, to, wire.Append(nil, reply)) })
					return true
				}
				_, raft := m.(*wire.Raft)
				return raft || from == 0
			}
			c.blackout(first...)
			c.run(3 * time.Second)
			n.trusted = true
			c.blackout(1, 2)
			c.blocked = nil
			c.wantNoCommit(10 * time.Second)
			c.nodes[0].start()
			c.awaitCommit(5 * time.Second)
		})
	}
}

func TestReplicasStopWhenTheirEdgeLearnsThatTheDiskWentBack(t *testing.T) {
	c, frames := lagging(t)
	n := c.nodes[2]
	n.frames = n.frames[:frames]
	c.blackout(1, 2)
	c.run(100 * ms)
	n.handle(func() { n.host.SetAside("a backup has more") })
	c.wantNoCommit(5 * time.Second)
	c.blackout(1, 2)
	c.wantNoCommit(5 * time.Second)
	c.wantNoDiscards()
	c.nodes[0].start()
	c.awaitCommit(5 * time.Second)
	c.awaitVoters(3*time.Second, exactly(0, 1, 2))
	c.wantDiscard(2, "aside")
}

func TestOneMemberThatWentBackNeedsNoOperator(t *testing.T) {
	for _, regions := range []string{"ab", "abc", "aabbc"} {
		for _, alone := range []bool{false, true} {
			c := running(t, 1, regions, trusted)
			n := c.nodes[1]
			old := slices.Clone(n.frames)
			c.run(time.Second)
			for _, other := range c.nodes {
				if other == n || !alone {
					other.crash()
				}
			}
			n.frames = old
			c.heal()
			c.run(time.Second)
			n.handle(func() { n.host.SetAside("a backup has more") })
			c.run(100 * ms)
			c.wantAllBack()
		}
	}
}

// Most machines' identifiers change at once, while the group runs.
func TestForeignReplicasKeepTheirDataUntilAnOperatorVouches(t *testing.T) {
	c := running(t, 1, "abc", trusted)
	c.nodes[0].crash()
	c.nodes[1].crash()
	c.nodes[0].copied, c.nodes[1].copied = true, true
	c.blackout(0, 1, 2)
	c.wantNoCommit(5 * time.Second)
	c.blackout(1, 2) // The disk is bound to its new machine by now.
	c.wantNoCommit(5 * time.Second)
	c.nodes[1].handle(func() { c.nodes[1].host.Vouch() })
	c.awaitCommit(3 * time.Second)
	c.wantNoDiscards()
}

func TestABoundReplicaThatLearnsItsTrustWasWithdrawnNeedsMoreThanABareMajority(t *testing.T) {
	c, frames := lagging(t)
	c.plan.Nodes[2].TrustDisk, c.nodes[2].frames = plan.TrustAlways, c.nodes[2].frames[:frames]
	c.blackout(1, 2)
	c.run(100 * ms)
	c.changePlan(func(p *plan.Plan) { p.Nodes[2].TrustDisk = plan.TrustNever })
	c.run(5 * time.Second)
	if c.leader() != nil {
		t.Fatalf("the group has a leader: %v", c)
	}
	c.nodes[0].start()
	c.awaitCommit(3 * time.Second)
}

func TestAMemberTellsAnOldDiskThatItsTrustWasWithdrawn(t *testing.T) {
	c, frames := lagging(t)
	c.plan.Nodes[2].TrustDisk, c.nodes[2].frames = plan.TrustAlways, c.nodes[2].frames[:frames]
	c.blackout(1, 2)
	later := *c.plan
	later.Version, later.Nodes = later.Version+1, slices.Clone(later.Nodes)
	later.Nodes[2].TrustDisk = plan.TrustNever
	c.nodes[1].handle(func() { c.nodes[1].host.SetPlan(&later) })
	c.blocked = func(_, _ unit.NodeID, m wire.Message) bool { _, namesPlan := m.(*wire.RaftTestimony); return namesPlan }
	if c.run(5 * time.Second); c.leader() != nil {
		t.Fatalf("the group has a leader: %v", c)
	}
	c.changePlan(func(p *plan.Plan) { p.Nodes[2].TrustDisk = plan.TrustNever })
	c.nodes[0].start()
	c.awaitCommit(3 * time.Second)
}

func TestAnAttestedOnlyMemberServesWhicheverOfManyEdgesReturns(t *testing.T) {
	c := running(t, 1, strings.Repeat("a", 2*mostWitnesses), trusted, func(c *cluster) {
		c.plan.Links, c.plan.Stewards[0].Founders = []plan.Link{{Sharers: c.plan.Unretired()[1:]}}, []unit.NodeID{0}
		c.plan.Nodes[0].StewardMachine = true
	})
	for edge := range unit.NodeID(8) { // Some of them are not among the witnesses that it draws.
		c.blackout(0)
		c.run(2 * time.Second)
		c.nodes[1+edge].start()
		c.nodes[0].handle(func() { c.nodes[0].host.Vouch() })
		c.awaitCommit(2 * time.Second)
	}
}

func TestMachinesWaitForALaterPlanOnlyIfAnEdgeHasNamedIt(t *testing.T) {
	for _, byEdge := range []bool{false, true} {
		c := running(t, 1, "abca", trusted, withEdge, func(c *cluster) { c.plan.MachinesOnly = true })
		c.blackout(1, 2, 3)
		for _, n := range c.nodes[1:3] {
			later := plan.Rank{Version: c.plan.Version + 1}
			if n.host.HeardPlan(later); byEdge {
				n.host.EdgeNamed(later)
			}
		}
		if c.run(3 * time.Second); byEdge != (c.leader() == nil) {
			t.Errorf("an edge has named it: %v\n%v", byEdge, c)
		}
	}
}

// namePlanOfOneEdge gives the edge a later plan, which the running machines have heard of from another machine too.
func namePlanOfOneEdge(c *cluster, machines ...unit.NodeID) {
	later := *c.plan
	later.Version++
	c.nodes[3].handle(func() { c.nodes[3].host.SetPlan(&later) })
	for _, id := range machines {
		c.nodes[id].host.HeardPlan(later.Rank())
		c.nodes[id].host.EdgeNamed(later.Rank())
	}
}

func (*testMachine) Orders(plan.Rank, [][]byte) bool { return false }

// Their disks may have gone back, or the edge may lie.
func TestKnownIssueMachinesWaitHalfAMinuteForAPlanThatNoLogInReachHas(t *testing.T) {
	c := running(t, 1, "abca", trusted, withEdge, func(c *cluster) { c.plan.MachinesOnly = true })
	c.blackout(1, 2, 3)
	namePlanOfOneEdge(c, 1, 2)
	c.wantNoCommit(25 * time.Second)
	c.awaitCommit(10 * time.Second)
}

func TestUnboundMachinesNeverGiveUpOnALaterPlanThatAnEdgeShows(t *testing.T) {
	c := running(t, 1, "abca", withEdge, func(c *cluster) { c.plan.MachinesOnly = true })
	c.blackout(0, 1, 2, 3)
	namePlanOfOneEdge(c, 0, 1, 2)
	c.wantNoCommit(2 * time.Minute)
	c.changePlan(func(*plan.Plan) {})
	c.awaitCommit(5 * time.Second)
}
