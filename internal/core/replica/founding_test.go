package replica

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const lateFounder, witness unit.NodeID = 4, 5

// founded starts five founders, and one edge that bears witness to an entry.
func founded(t *testing.T, seed uint64, witnessed func(*cluster) wire.EntryID) *cluster {
	c := newCluster(t, seed, "aabbcc", func(c *cluster) { c.plan.Links = []plan.Link{{Sharers: []unit.NodeID{witness}}} })
	c.nodes[witness].host.Witnessed = func(wire.Group) wire.Witness { return wire.Witness{Entry: witnessed(c)} }
	return c
}

func lastCommitted(c *cluster) (entry wire.EntryID) {
	if n := c.leader(); n != nil {
		entry = n.group().Committed()
	}
	return entry
}

func TestAFounderThatHearsLastKeepsItsPlace(t *testing.T) {
	for name, slow := range map[string]unit.NodeID{"a member answers late": 1, "an edge answers late": witness} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(10) {
				c := founded(t, seed, lastCommitted)
				c.blocked = func(from, to unit.NodeID, m wire.Message) bool {
					_, asks := m.(*wire.RaftProbe)
					return from == slow && to == lateFounder && !asks
				}
				c.awaitCommit(500 * ms)
				if n := c.nodes[lateFounder]; n.group() == nil || n.group().state != Recovering {
					t.Fatalf("the founder was not left behind\n%s", c)
				}
				c.blocked = nil
				c.awaitVoters(time.Second, exactly(0, 1, 2, 3, 4))
				if c.leader().group().RosterIndex() != foundingIndex {
					t.Fatalf("a founder was replaced\n%s", c)
				}
			}
		})
	}
}

func TestFoundersThatLackWhatAnEdgeRemembersAreDiscarded(t *testing.T) {
	for name, dark := range map[string]bool{"all answer": false, "one is dark": true} {
		t.Run(name, func(t *testing.T) {
			c := founded(t, 1, func(*cluster) wire.EntryID { return wire.EntryID{Term: 2, Index: 50} })
			if dark {
				c.nodes[lateFounder].crash()
			}
			c.run(10 * time.Second)
			for node := range lateFounder {
				c.wantDiscard(node, "empty")
			}
			c.wantLeaders(0)
		})
	}
}

// A leader waits for silence before it believes a node that never knew the replica as a member.
func TestAFounderDiscardedOnAnEdgesWordKnowsThatItWasAMember(t *testing.T) {
	c := founded(t, 1, func(*cluster) wire.EntryID { return wire.EntryID{Term: 2, Index: 50} })
	c.run(10 * time.Second)
	for _, n := range c.nodes[:plan.Members] {
		if tombstone := n.host.slot(0).tombstone; !isMember(tombstone.Roster, wire.NewReplicaID(n.id, founderNumber)) {
			t.Errorf("node %d has the tombstone %+v", n.id, tombstone)
		}
	}
}

// The only member that is left with the last commits is silent.
func TestTwoLostDisksThatAreSetUpAgainMakeNoMajorityWithThoseThatLag(t *testing.T) {
	c := running(t, 1, "aabbc")
	c.isolate(3, 4)
	c.awaitCommit(3 * time.Second)
	c.run(time.Second)
	c.isolate(2)
	for _, n := range c.nodes[:2] {
		n.crash()
		n.frames = nil
		n.start()
	}
	c.run(10 * time.Second)
	if n := c.leader(); n != nil {
		t.Errorf("the group has a leader: %v", c)
	}
}

// A founder that needs no probe, or takes itself for intact, makes a majority with one that is late.
func TestAFounderDoubtsLeaveThatAnotherArbiterMayHaveGivenToo(t *testing.T) {
	const ordered = plan.FirstFounding + 10
	for name, want := range map[string]struct {
		arbiter plan.Steward
		doubts  bool
	}{
		"the Arbiter that ordered it":     {plan.Steward{Founders: []unit.NodeID{0, 1, 2}, FoundedAt: plan.FirstFounding}, false},
		"one that was refounded before":   {plan.Steward{Founders: []unit.NodeID{1, 2}, Generation: 1, FoundedAt: ordered - 1}, false},
		"one that was refounded since":    {plan.Steward{Founders: []unit.NodeID{1, 2}, Generation: 1, FoundedAt: ordered + 1}, true},
		"one whose only voter is its own": {plan.Steward{Founders: []unit.NodeID{0}, FoundedAt: plan.FirstFounding}, true},
	} {
		c := newCluster(t, 1, "abc", trusted, func(c *cluster) { c.plan.Stewards[plan.Arbiter] = want.arbiter })
		h := c.nodes[0].host
		h.SetStarted(plan.FirstFounding)
		c.changePlan(func(p *plan.Plan) {
			p.Stewards = append(p.Stewards, plan.Steward{Founders: []unit.NodeID{0, 1, 2}, FoundedAt: ordered})
		})
		h.Chosen(h.slot(1).bid())
		if g := h.Group(1); want.doubts != (g.state == Recovering) || want.doubts == g.intact() {
			t.Errorf("with leave from %s, it is %v, and intact: %v", name, g.state, g.intact())
		}
	}
}

func TestABoundFounderThatIsShownItsOrderAgainMakesNoMajorityWithALateOne(t *testing.T) {
	c := running(t, 1, "abc", trusted)
	for _, n := range c.nodes {
		n.handle(func() { n.host.SetStarted(plan.FirstFounding) })
	}
	c.isolate(2)
	before := c.plan
	c.changePlan(func(p *plan.Plan) { p.Stewards[0].Generation, p.Stewards[0].FoundedAt = 1, unit.Time(c.now) })
	c.awaitCommit(time.Second)
	c.isolate(1)
	n, after := c.nodes[0], c.plan
	n.crash()
	n.frames, c.plan = nil, before
	n.start()
	n.handle(func() { n.host.TakeOrder(after); n.host.SetPlan(after) })
	c.run(5 * time.Second)
	if n.leading() || c.nodes[2].leading() {
		t.Errorf("the group has a second leader: %v", c)
	}
}

// Both machines of node 0 were set up from init's files, and both passed their probes before anything was committed.
func TestARebootDoesNotLiftABoundReplicaOverItsTwin(t *testing.T) {
	for seed := range uint64(10) {
		c := newCluster(t, seed, "abc", trusted, func(c *cluster) {
			c.blocked = func(_, _ unit.NodeID, m wire.Message) bool { _, raft := m.(*wire.Raft); return raft }
		})
		c.run(time.Second)
		first := c.nodes[0]
		first.crash()
		second := first.clone(nil)
		c.run(time.Second)
		c.isolate(2)
		c.awaitCommit(3 * time.Second)
		second.crash()
		second.swapWithTwin()
		c.isolate(1)
		first.start()
		c.run(5 * time.Second)
		if first.leading() || c.nodes[2].leading() {
			t.Errorf("the group has a second leader: %v", c)
		}
	}
}

func TestTwinsFromOneFolderDrawIncarnationsOutOfReachOfEachOthersReboots(t *testing.T) {
	const machines, reboots = 300, 100
	var drawn []wire.Incarnation
	for seed := range uint64(machines) {
		drawn = append(drawn, newCluster(t, seed, "abc", trusted).nodes[0].group().incarnation())
	}
	slices.Sort(drawn)
	for i, higher := range drawn[1:] {
		if gap := higher - drawn[i]; gap <= reboots*intactStep {
			t.Fatalf("two of them are only %d apart", gap)
		}
	}
}

// The founder has passed its probe, but until it holds the log that it was shown, its trusted disk does not speak for it.
func TestKnownIssueAFounderThatHasHadNoEntryMakesNoMajorityAfterABlackout(t *testing.T) {
	const late, dark unit.NodeID = 2, 0
	for name, starved := range map[string]bool{"it has had entries": false, "it has had none": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, "abc", trusted)
			c.blocked = func(_, to unit.NodeID, m wire.Message) bool {
				_, answer := m.(*wire.RaftProbeReply)
				return to == late && answer
			}
			c.awaitCommit(time.Second)
			c.blocked = func(_, to unit.NodeID, m wire.Message) bool {
				_, raft := m.(*wire.Raft)
				return to == late && raft && starved
			}
			c.run(time.Second)
			if g := c.nodes[late].group(); g == nil || g.state != Following || g.empty() != starved {
				t.Fatalf("the founder has not passed its probe with such a log\n%s", c)
			}

			for _, n := range c.nodes {
				if n.crash(); n.id != dark {
					n.start()
				}
			}
			c.blocked = nil
			if starved {
				c.run(time.Minute)
				if c.leader() != nil {
					t.Fatal("the group has a leader, so this is no longer a known issue")
				}
				c.wantDiscard(late, "empty")
				c.nodes[dark].start()
			}
			c.awaitCommit(5 * time.Second)
		})
	}
}

func TestAFounderSavesItsStewardsSecretBeforeAnyCommit(t *testing.T) {
	const ordered = plan.FirstFounding + 10
	secret := proof.Secret{7}
	for name, found := range map[string]func(c *cluster, h *Host) unit.StewardID{
		"added": func(c *cluster, h *Host) unit.StewardID {
			c.changePlan(func(p *plan.Plan) {
				p.Stewards = append(p.Stewards, plan.Steward{Founders: []unit.NodeID{0, 1, 2}, FoundedAt: ordered})
			})
			winner := h.slot(1).bid()
			winner.Secret = secret
			c.nodes[0].handle(func() { h.Chosen(winner) })
			return 1
		},
		"refounded": func(c *cluster, h *Host) unit.StewardID {
			next := *c.plan
			next.Stewards = []plan.Steward{{Founders: []unit.NodeID{0, 1, 2}, Generation: 1, FoundedAt: ordered}}
			given := h.FirstState
			h.FirstState = func(id unit.StewardID, _ proof.Secret) []byte { return given(id, secret) } // It comes with the order.
			c.nodes[0].handle(func() { h.TakeOrder(&next); h.SetPlan(&next) })
			return 0
		},
	} {
		c := running(t, 1, "abc")
		h := c.nodes[0].host
		h.SetStarted(plan.FirstFounding)
		state, written := c.nodes[0].machine().Snapshot(), &writeLog{Env: h.Env, frames: map[disk.LogID][]disk.Frame{}}
		h.Env, h.FirstState = written, func(_ unit.StewardID, given proof.Secret) []byte {
			return map[proof.Secret][]byte{secret: state}[given]
		}
		if d, err := replay(written.frames[logOf(found(c, h))]); err != nil || !slices.Equal(d.snapshot.State, state) {
			t.Errorf("the founder of a steward that is %s has saved %+v: %v", name, d, err)
		}
	}
}

// writeLog keeps what is written, and syncs nothing.
type writeLog struct {
	env.Env
	frames map[disk.LogID][]disk.Frame
}

func (w *writeLog) Write(log disk.LogID, f disk.Frame) { w.frames[log] = append(w.frames[log], f) }
