package replica

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestAMinorityThatIsMovedWhileAStewardShrinksNeedsNoOperator(t *testing.T) {
	for _, regions := range []string{"abc", "abcde"} {
		for seed := range uint64(20) {
			c, copiesAreOld := running(t, seed, regions), seed%2 == 0
			leader := c.leader()
			others := slices.Delete(slices.Clone(c.nodes), int(leader.id), int(leader.id)+1)
			leaver, movers := others[0], others[1:1+len(regions)/2]
			old := map[*testNode][]disk.Frame{}
			for _, moved := range movers {
				old[moved] = slices.Clone(moved.frames)
			}
			c.run(time.Second)
			for _, moved := range movers {
				if moved.stopCleanly(); copiesAreOld {
					moved.frames = old[moved]
				}
			}
			leader.handle(func() {
				leader.group().leadership.repairer.propose(pb.ConfChangeRemoveNode, leaver.group().id)
			})
			c.changePlan(func(p *plan.Plan) { p.Nodes[leaver.id].State = plan.Draining })
			c.run(100 * ms)
			for _, moved := range movers {
				moved.startMoved()
			}
			c.awaitVoters(5*time.Second, func(voters []unit.NodeID) bool {
				return len(voters) == len(regions)-1 && !slices.Contains(voters, leaver.id)
			})
			c.awaitCommit(3 * time.Second)
		}
	}
}

func TestALeaderThatCannotCommitARemovalResigns(t *testing.T) {
	c := running(t, 1, "abc")
	leader := c.leader()
	stayer, leaver := c.nodes[(leader.id+1)%3], c.nodes[(leader.id+2)%3]
	stayer.crash()
	leader.handle(func() {
		leader.group().leadership.repairer.propose(pb.ConfChangeRemoveNode, leaver.group().id)
	})
	c.run(changeTimeout + 2*quorumEvery)
	if leader.machine().leading || leaver.machine().leading {
		t.Fatalf("a member still says that it leads\n%s", c)
	}
	stayer.start()
	c.awaitCommit(3 * time.Second)
}

func TestThreeDoNotShrinkOntoAMemberThatIsStopping(t *testing.T) {
	c := running(t, 1, "abc")
	leader := c.leader()
	moved, leaver := c.nodes[(leader.id+1)%3], c.nodes[(leader.id+2)%3]
	moved.handle(func() { moved.host.SetFitness(Unfit) })
	c.run(100 * ms)
	c.changePlan(func(p *plan.Plan) { p.Nodes[leaver.id].State = plan.Draining })
	c.run(300 * ms)
	moved.stopCleanly()
	moved.startMoved()
	c.awaitVoters(5*time.Second, exactly(min(leader.id, moved.id), max(leader.id, moved.id)))
	c.awaitCommit(time.Second)
}

// A member with a disputed clock or a stalled edge log is Unfit, but its replica works.
func TestThreeShrinkOntoAMemberThatStaysUnfit(t *testing.T) {
	c := running(t, 1, "abc")
	leader := c.leader()
	unfit, leaver := c.nodes[(leader.id+1)%3], c.nodes[(leader.id+2)%3]
	unfit.handle(func() { unfit.host.SetFitness(Unfit) })
	c.run(time.Second)
	c.changePlan(func(p *plan.Plan) { p.Nodes[leaver.id].State = plan.Draining })
	c.awaitVoters(longestStop+time.Second, exactly(min(leader.id, unfit.id), max(leader.id, unfit.id)))
}

// No disk is lost, so at worst the operator has to vouch for one.
func TestAMoveBesideADrainNeedsNoRefounding(t *testing.T) {
	for seed := range uint64(300) {
		c := running(t, seed, "abc")
		order := c.rand.Perm(3)
		moved, leaver := c.nodes[order[0]], c.nodes[order[1]]
		down := c.upTo(20 * ms)
		c.after(c.upTo(down+60*ms), func() { c.changePlan(func(p *plan.Plan) { p.Nodes[leaver.id].State = plan.Draining }) })
		moved.stopCleanly()
		c.run(down)
		moved.startMoved()
		c.run(2 * time.Second)
		moved.handle(func() { moved.host.Vouch() })
		c.awaitCommit(5 * time.Second)
	}
}

// The one that has left has the longer log, and so can give no vote.
func TestTheLastOfAPairLeadsThoughNoLeaderToldItThatTheOtherHadLeft(t *testing.T) {
	c := running(t, 1, "ab", trusted)
	c.proposeEvery = 0
	c.run(time.Second)
	leaver := c.leader()
	stayer := c.nodes[1-leaver.id]
	leaver.handle(func() {
		g := leaver.group()
		if err := g.raft.ProposeConfChange(&pb.ConfChange{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(g.id))}); err != nil {
			t.Fatal(err)
		}
		g.absorb()
	})
	c.blocked = func(from, _ unit.NodeID, _ wire.Message) bool { return from == leaver.id }
	leaver.handle(leaver.propose)
	c.run(100 * ms)
	if len(leaver.group().Voters()) != 1 || len(stayer.group().Voters()) != 2 {
		t.Fatalf("the removal is not known to the leaver alone\n%s", c)
	}
	c.blocked, c.proposeEvery = nil, 20*ms
	c.awaitCommit(5 * time.Second)
}

// The cluster fails the test if two leaders share a term, or two entries an index.
func TestCopiesOfAShrinkingStewardNeverFormASecondGroup(t *testing.T) {
	for seed := range uint64(40) {
		c := running(t, seed, []string{"abc", "abcde"}[seed%2])
		leader, all := c.leader(), slices.Clone(c.nodes)
		leaver := c.nodes[(int(leader.id)+1)%len(c.nodes)]
		c.reaches = func(_, to *testNode) bool {
			return (int(to.id)+len(c.nodes)-int(leader.id))%len(c.nodes) < majority(len(c.nodes))
		}
		leader.handle(func() { leader.group().leadership.repairer.propose(pb.ConfChangeRemoveNode, leaver.group().id) })
		c.changePlan(func(p *plan.Plan) { p.Nodes[leaver.id].State = plan.Draining })
		c.run(100 * ms)
		for range 8 {
			for _, n := range c.nodes {
				if n.twin == nil && c.rand.IntN(2) == 0 {
					n.twin = &testNode{c: c, id: n.id, used: n.used, hosting: n.hosting, frames: slices.Clone(n.frames), twin: n}
					c.nodes[n.id], all = n.twin, append(all, n.twin)
					n.twin.startMoved()
				}
			}
			side := map[*testNode]int{} // Those on side 1 reach both others.
			for _, n := range all {
				side[n] = c.rand.IntN(3)
			}
			c.twinsShare, c.reaches = true, func(from, to *testNode) bool { return side[from]^side[to] != 2 }
			c.run(c.upTo(2 * time.Second))
		}
	}
}

func TestAMovedMemberAsksAgainOneWhoseTwinSaidThatItWasGone(t *testing.T) {
	c := running(t, 1, "abc")
	leader := c.leader()
	moved, other := c.nodes[(leader.id+1)%3], c.nodes[(leader.id+2)%3]
	moved.stopCleanly()
	moved.startMoved()
	moved.handle(func() { moved.host.Receive(other.id, &wire.RaftGone{Route: other.group().route(moved.group().id)}) })
	c.run(3 * time.Second)
	c.wantDiscard(moved.id, "aside")
}
