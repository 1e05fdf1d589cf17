package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

func TestADeadMemberIsReplacedByOneThatAnswers(t *testing.T) {
	c := running(t, 1, "aabbcbbbaa")
	for _, i := range []int{3, 4, 5, 6, 7} {
		c.nodes[i].crash()
	}
	c.run(replaceAfter - time.Second)
	if g := c.leader().group(); g.roster.Index != foundingIndex {
		t.Fatalf("replaced too early: %v", g.roster)
	}
	c.awaitVoters(5*time.Second, exactly(0, 1, 2, 8, 9))
	c.nodes[3].start()
	c.awaitVoters(5*time.Second, func(v []unit.NodeID) bool { return len(v) == 5 && slices.Contains(v, 3) })
	c.wantDiscard(3, "removed")
}

func TestAMemberWhoseDiskStallsIsReplaced(t *testing.T) {
	c := running(t, 1, "aabbcc")
	c.nodes[4].stalledUntil = c.now.Add(time.Hour)
	c.awaitVoters(replaceAfter+2*time.Second, exactly(0, 1, 2, 3, 5))
}

func TestAGroupDoesNotShrinkForWantOfASpare(t *testing.T) {
	c := running(t, 1, "aabbc")
	c.nodes[4].crash()
	c.run(time.Minute)
	c.nodes[4].start()
	c.run(time.Second)
	if g := c.leader().group(); g.roster.Index != foundingIndex || len(c.nodes[4].discards) > 0 {
		t.Fatalf("members changed\n%s", c)
	}
}

func TestAGroupFollowsTheClusterUpAndDown(t *testing.T) {
	c := running(t, 1, "a")
	c.changePlan(func(p *plan.Plan) { p.Nodes = append(p.Nodes, make([]plan.Node, 4)...) })
	for i := range unit.NodeID(4) {
		c.nodes = append(c.nodes, &testNode{c: c, id: i + 1, used: true})
		c.nodes[i+1].start()
	}
	left := []unit.NodeID{0, 1, 2, 3, 4}
	for {
		c.awaitVoters(5*time.Second, exactly(left...))
		if len(left) == 1 {
			break
		}
		leaving := c.leader().id
		c.changePlan(drain(leaving))
		left = slices.DeleteFunc(left, func(n unit.NodeID) bool { return n == leaving })
		c.await("the drained replica's end", 5*time.Second, func() bool { return c.nodes[leaving].group() == nil })
		c.nodes[leaving].crash()
	}
	c.awaitCommit(time.Second)
}

// regionsOf spells the regions of some nodes, in order.
func (c *cluster) regionsOf(nodes []unit.NodeID) string {
	var regions []string
	for _, n := range nodes {
		regions = append(regions, c.plan.Nodes[n].Region)
	}
	slices.Sort(regions)
	return strings.Join(regions, "")
}

// awaitSpread runs until the voters' regions are one of the wanted ones, and demands that they stay so.
func (c *cluster) awaitSpread(want ...string) {
	c.t.Helper()
	c.awaitVoters(30*time.Second, func(voters []unit.NodeID) bool { return slices.Contains(want, c.regionsOf(voters)) })
	c.run(10 * time.Second)
	settled := c.leader().group().roster.Index
	if c.run(30 * time.Second); c.leader().group().roster.Index != settled || !slices.Contains(want, c.regionsOf(c.leader().group().Voters())) {
		c.t.Fatalf("members keep changing\n%s", c)
	}
}

func TestAStewardFoundedInOneRegionSpreadsAndIsLedFromHome(t *testing.T) {
	for regions, want := range map[string][]string{
		"aaaaab":        {"aaaab"},
		"aaaaabbbbb":    {"aaabb"},
		"aaaaabbbccc":   {"aabbc", "aabcc"},
		"aaaaabbccddee": {"abcde"},
	} {
		t.Run(regions, func(t *testing.T) {
			c := running(t, 1, regions, regional, backedUpOutside)
			if c.awaitSpread(want...); c.plan.Nodes[c.leader().id].Region != "a" {
				t.Fatalf("it is led from outside its region\n%s", c)
			}
		})
	}
}

func TestAReplacementKeepsTheSpread(t *testing.T) {
	for seed := range uint64(10) {
		c := running(t, seed, "abcdeaabbccdde")
		c.nodes[4].crash()
		c.awaitVoters(replaceAfter+2*time.Second, exactly(0, 1, 2, 3, 13))
	}
}

func TestMembersGoWhereTheOperatorWantsThem(t *testing.T) {
	c := running(t, 1, "aabbcabcc")
	c.changePlan(func(p *plan.Plan) {
		p.Nodes[0].Steward, p.Nodes[4].Steward = plan.Avoid, plan.Avoid
		p.Nodes[6].Steward, p.Nodes[8].Steward = plan.Prefer, plan.Prefer
	})
	c.awaitVoters(20*time.Second, func(v []unit.NodeID) bool {
		return len(v) == 5 && v[0] != 0 && !slices.Contains(v, 4) && slices.Contains(v, 6) && slices.Contains(v, 8)
	})
	c.awaitSpread("aabbc", "aabcc", "abbcc")
}

func TestAnAvoidedEdgeServesRatherThanLetOneRegionRule(t *testing.T) {
	c := running(t, 1, "aabbcab", func(c *cluster) { c.plan.Nodes[4].Steward = plan.Avoid })
	c.awaitSpread("aabbc")
}

func TestAStewardComesHomeAfterItsRegionHeals(t *testing.T) {
	c := running(t, 1, "aabbcbcc", regional)
	c.isolate(0, 1)
	c.awaitVoters(30*time.Second, func(v []unit.NodeID) bool { return len(v) == 5 && v[0] > 1 })
	c.blocked = nil
	c.awaitVoters(10*time.Second, func(v []unit.NodeID) bool { return len(v) == 5 && v[1] == 1 && c.leader().id < 2 })
}

func TestLostAndStaleDisksRejoinUnderNewIDs(t *testing.T) {
	for why, spoil := range map[string]func(n *testNode){
		"":        func(n *testNode) { n.wipe() },
		"aside":   func(n *testNode) { n.copied = true },
		"damaged": func(n *testNode) { n.frames, n.damaged = nil, true },
		"older":   func(n *testNode) { n.contradicted = true },
		"empty":   func(n *testNode) { n.frames = nil },
		"lost":    func(n *testNode) { n.frames = n.frames[:len(n.frames)/2] },
	} {
		for _, regions := range []string{"abc", "aabbc"} {
			t.Run(why+"/"+regions, func(t *testing.T) {
				c := running(t, 1, regions)
				n := c.nodes[2]
				old := n.group().id
				n.crash()
				spoil(n)
				n.start()
				c.awaitVoters(2*time.Second, func(v []unit.NodeID) bool { return len(v) == len(regions) && n.group().id != old })
				if c.wantLeaders(1); why != "" {
					c.wantDiscard(2, why)
				}
			})
		}
	}
}

func drain(nodes ...unit.NodeID) func(*plan.Plan) {
	return func(p *plan.Plan) {
		for _, n := range nodes {
			p.Nodes[n].State = plan.Draining
		}
	}
}
