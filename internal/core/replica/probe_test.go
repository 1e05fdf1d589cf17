package replica

import (
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func isType(m wire.Message, t pb.MessageType) bool {
	r, ok := m.(*wire.Raft)
	return ok && pb.MessageType(r.Type) == t
}

// The two rules that the probe improves on, as a replica would apply them to what it has heard.
func noProbe(g *Group) { g.probe.end(VoteFloor{}) }

func threeOfFour(g *Group) {
	if s := g.probe; len(s.live) >= 3 {
		s.end(VoteFloor{Term: s.term, Log: s.log})
	}
}

func shipped(*Group) {}

// rollBack restarts a node from an earlier state of its disk, and lets a rule end its probe.
func (c *cluster) rollBack(n *testNode, frames int, rule func(*Group)) {
	n.crash()
	n.frames = n.frames[:frames]
	n.start()
	c.await("the probe", time.Second, func() bool {
		if g := n.group(); g.state == Recovering {
			rule(g)
		}
		return n.group().state != Recovering
	})
}

// quiet returns a cluster led by node 0, in which all hold the same log and nothing is proposed.
func quiet(t *testing.T) *cluster {
	c := running(t, 1, "aabbc")
	c.proposeEvery = 0
	c.run(time.Second)
	c.tolerant = true
	return c
}

// carryOnWithout lets the nodes other than the given ones elect a leader and commit, if they can.
func (c *cluster) carryOnWithout(nodes ...unit.NodeID) {
	c.isolate(nodes...)
	for _, n := range nodes {
		c.nodes[n].crash()
	}
	c.proposeEvery = 20 * ms
	c.run(3 * time.Second)
}

func (c *cluster) wantViolation(want string) {
	c.t.Helper()
	if !strings.HasPrefix(c.violation, want) || want == "" && c.violation != "" {
		c.t.Fatalf("got violation %q, want %q\n%s", c.violation, want, c)
	}
}

func TestAForgottenAckOfACommittedEntry(t *testing.T) {
	play := func(rule func(*Group)) *cluster {
		c := quiet(t)
		before := len(c.nodes[2].frames)
		c.isolate(3, 4)
		c.nodes[0].handle(c.nodes[0].propose)
		c.awaitCommit(time.Second) // on 0, 1 and 2
		c.nodes[0].crash()
		c.blocked = nil
		c.rollBack(c.nodes[2], before, rule)
		c.carryOnWithout(0, 1) // none of the rest has the entry
		return c
	}
	play(noProbe).wantViolation("histories differ")

	c := play(shipped)
	c.wantViolation("")
	c.blocked = nil
	c.nodes[1].start()
	c.awaitCommit(3 * time.Second)
	c.wantViolation("")
}

// Hearing from three of the other four is not enough. The fourth is a paused leader, which holds
// the forgotten ack and finds the rest of its majority after the probe.
func TestAForgottenAckHeldByASilentLeader(t *testing.T) {
	play := func(rule func(*Group)) *cluster {
		c := quiet(t)
		leader, before := c.nodes[0], len(c.nodes[2].frames)

		// The entry reaches node 2, which acknowledges it. The copy for node 1 is slow.
		var slow []byte
		c.blocked = func(from, to unit.NodeID, m wire.Message) bool {
			if from == 0 && to == 1 && slow == nil && isType(m, pb.MsgApp) {
				slow = wire.Append(nil, m)
			}
			return from == 0 && to != 2
		}
		leader.handle(leader.propose)
		c.run(10 * ms)
		leader.paused = true

		// Node 2 forgets it. Nodes 1, 3 and 4 tell it, truly, that they know of no such entry.
		c.blocked = func(_, _ unit.NodeID, m wire.Message) bool { return isType(m, pb.MsgPreVote) }
		c.rollBack(c.nodes[2], before, rule)

		// The slow copy arrives, and the leader wakes up to count three acks.
		c.isolate(0, 1)
		c.deliver(0, 1, slow)
		leader.resume()
		c.run(10 * ms)

		c.carryOnWithout(0, 1)
		if c.leader() == nil {
			t.Fatalf("nodes 2, 3 and 4 elected nobody\n%s", c)
		}
		return c
	}
	play(threeOfFour).wantViolation("histories differ")
	play(shipped).wantViolation("")
}

// The same with a vote: the silent one is a candidate, in a term that nobody else has heard of.
func TestAForgottenVoteHeldByASilentCandidate(t *testing.T) {
	play := func(rule func(*Group)) *cluster {
		c := quiet(t)
		candidate, before, term := c.nodes[1], len(c.nodes[2].frames), c.nodes[0].group().Term()

		// The leader restarts. Node 1 stands, and gets node 2's vote. Its request to node 0 is slow.
		var slow []byte
		c.blocked = func(from, to unit.NodeID, m wire.Message) bool {
			if to == 0 && isType(m, pb.MsgVote) {
				slow = wire.Append(nil, m)
			}
			return isType(m, pb.MsgVote) && to != 2 || isType(m, pb.MsgPreVote) && from != 1
		}
		c.nodes[0].crash()
		c.nodes[0].start()
		c.await("node 2's vote", time.Second, func() bool { return c.nodes[2].group().Term() > term })
		c.run(10 * ms)
		candidate.paused = true
		blocked := c.blocked
		c.blocked = func(from, to unit.NodeID, m wire.Message) bool { return to == candidate.id || blocked(from, to, m) }
		c.rollBack(c.nodes[2], before, rule)

		// Nodes 2, 3 and 4 elect a leader. Then the slow request arrives, and node 1 wakes up.
		c.isolate(0, 1)
		c.await("a leader", 2*time.Second, func() bool { return c.leader() != nil })
		c.nodes[0].group().setIncarnation(c.nodes[2].group().id, 0) // Its vote would give node 2's restart away, and this tests the jump alone.
		c.deliver(1, 0, slow)
		candidate.resume()
		c.run(10 * ms)
		if g := candidate.group(); g.state == Leading && g.Term() == c.leader().group().Term() {
			c.violate("two leaders in term %d", g.Term())
		}
		return c
	}
	play(threeOfFour).wantViolation("two leaders")
	play(shipped).wantViolation("")
}

func TestAVoteFloorIsLoweredWhenTheLogThatItNamesIsLost(t *testing.T) {
	c := quiet(t)
	c.tolerant = false
	c.blocked = func(_, _ unit.NodeID, m wire.Message) bool { return isType(m, pb.MsgApp) }
	c.nodes[0].handle(c.nodes[0].propose)
	for _, n := range c.nodes[1:3] {
		c.rollBack(n, len(n.frames), shipped) // learns of an entry that only the leader has
	}
	c.nodes[0].crash()
	c.blocked, c.proposeEvery = nil, 20*ms
	c.awaitCommit(3 * time.Second)
}

// The three that are left all have to answer, and one of them is draining.
func TestADrainingMemberHelpsToLowerAVoteFloor(t *testing.T) {
	c := quiet(t)
	c.tolerant = false
	c.blocked = func(_, _ unit.NodeID, m wire.Message) bool { return isType(m, pb.MsgApp) }
	c.nodes[0].handle(c.nodes[0].propose)
	c.rollBack(c.nodes[2], len(c.nodes[2].frames), shipped) // It learns of an entry that only the leader has.
	for _, n := range c.nodes[:2] {
		n.wipe()
		n.start()
	}
	c.changePlan(drain(3))
	c.blocked, c.proposeEvery = nil, 20*ms
	c.awaitCommit(5 * time.Second)
}

// Members that were replaced while they were down must not form a group of their own, even with
// the help of one that was rolled back to their time.
func TestFormerMembersDoNotFormAGroup(t *testing.T) {
	c := running(t, 1, "aaaaabbbbb", regional)
	old := c.nodes[2].frames
	c.nodes[3].crash()
	c.nodes[4].crash()
	c.awaitVoters(20*time.Second, func(v []unit.NodeID) bool { return len(v) == 5 && v[3] > 4 })
	c.changePlan(drain(0, 1, 3, 4))
	c.awaitVoters(20*time.Second, func(v []unit.NodeID) bool { return len(v) == 5 && v[0] == 2 })
	c.run(time.Second)

	c.isolate(0, 1, 2, 3, 4)
	c.nodes[2].crash()
	c.nodes[2].frames = old
	for _, n := range c.nodes[2:5] {
		n.start()
	}
	c.run(5 * time.Second)
	c.wantDiscard(3, "removed")
	c.wantDiscard(4, "removed")
	if c.nodes[2].leading() {
		t.Fatalf("the rolled-back member leads\n%s", c)
	}
}

// A learner cannot stand until it knows of its promotion, however good its log is.
func TestVotersDoNotWaitForALearnersLog(t *testing.T) {
	c := running(t, 1, "aabbcc")
	c.changePlan(drain(4))
	leader, learner := c.nodes[0], c.nodes[5]
	c.await("the learner", time.Second, func() bool { return learner.group() != nil })
	c.proposeEvery = 0

	// Everyone gets the promotion, but it is not committed. Only the learner would get more.
	c.await("its promotion", time.Second, func() bool { return len(leader.group().pendingRosters()) > 0 })
	c.blocked = func(from, to unit.NodeID, _ wire.Message) bool { return from != leader.id || to != learner.id }
	leader.handle(leader.propose)
	c.run(10 * ms)

	for _, n := range c.nodes {
		n.crash()
	}
	c.blocked, c.proposeEvery = nil, 20*ms
	for _, n := range c.nodes[1:] {
		n.start()
	}
	c.awaitCommit(3 * time.Second)
}

// Proposals pause during a change of members, but a new leader's first entry may still reach only the learner.
func TestVotersDoNotWaitForALearnersNewerTerm(t *testing.T) {
	c := running(t, 1, "aabbcc")
	c.changePlan(drain(4))
	first, learner := c.nodes[0], c.nodes[5]
	c.await("the learner", time.Second, func() bool { return learner.group() != nil })
	c.proposeEvery = 0
	c.await("its promotion", time.Second, func() bool { return len(first.group().pendingRosters()) > 0 })
	c.blocked = func(_, to unit.NodeID, m wire.Message) bool {
		return isType(m, pb.MsgAppResp) || isType(m, pb.MsgApp) && to != learner.id
	}
	c.run(10 * ms)
	promotion := learner.group().store.log.last()
	first.crash()
	first.start()
	c.await("a new leader's entry", 3*time.Second, func() bool { return learner.group().store.log.last().Term > promotion.Term })
	c.run(10 * ms)

	c.blocked, c.proposeEvery = nil, 20*ms
	for _, n := range c.nodes {
		led := n.group().store.log.last().Term > promotion.Term && n != learner
		if n.crash(); !led {
			n.start()
		}
	}
	c.awaitCommit(3 * time.Second)
}

// The probe's bound on a silent candidate's term rests on this.
func TestAPreVoteIsGrantedOnlyOnceTheTermBeforeIsSaved(t *testing.T) {
	c := quiet(t)
	voter, term, granted := c.nodes[2], c.nodes[2].group().Term()+10, false
	c.blocked = func(from, _ unit.NodeID, m wire.Message) bool {
		if from == voter.id && isType(m, pb.MsgPreVoteResp) && !m.(*wire.Raft).Reject {
			d, err := replay(voter.frames)
			if granted = true; err != nil || d.hard.Term != term-1 {
				t.Fatalf("granted with %+v saved (%v)", d.hard, err)
			}
		}
		return true
	}
	c.run(time.Second)
	g := voter.group()
	route := wire.Route{From: c.nodes[1].group().id, To: g.id}
	c.deliver(1, voter.id, wire.Append(nil, &wire.Raft{Route: route, Incarnation: c.nodes[1].group().incarnation(), Type: uint8(pb.MsgPreVote), Term: term, Entry: g.store.log.last()}))
	c.await("the grant", time.Second, func() bool { return granted })
}

// The holder of the longest log cannot save a term, so it will never campaign.
func TestAMemberWhoseDiskHasStalledKeepsNoVoteFloorUp(t *testing.T) {
	c := quiet(t)
	c.tolerant = false
	c.blocked = func(_, _ unit.NodeID, m wire.Message) bool { return isType(m, pb.MsgApp) }
	c.nodes[0].handle(c.nodes[0].propose)
	for _, n := range c.nodes[1:3] {
		c.rollBack(n, len(n.frames), shipped) // It learns of an entry that only the leader has.
	}
	c.nodes[0].stalledUntil = c.now.Add(time.Hour)
	c.nodes[0].handle(c.nodes[0].propose)
	c.blocked = func(_, _ unit.NodeID, m wire.Message) bool { _, raft := m.(*wire.Raft); return raft }
	c.run(stallAfter + time.Second)
	c.blocked, c.proposeEvery = nil, 20*ms
	c.awaitCommit(5 * time.Second)
}
