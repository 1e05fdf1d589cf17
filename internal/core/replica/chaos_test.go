package replica

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

var seeds = flag.Uint64("seeds", 100, "how many seeds TestChaos runs; TestFailover and TestChaosInAPair run a quarter of them")

var layouts = []string{"abc", "abcc", "aabbc", "aabbcc", "aaabbbcc", "aabbbbbb", "aaaaabbc"}

func TestChaos(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			chaos(t, seed, layouts[seed%7])
		})
	}
}

func TestChaosInAPair(t *testing.T) {
	for seed := range *seeds / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			chaos(t, seed, "ab")
		})
	}
}

// On bound disks, any majority must elect a leader after any mix of faults, while the rest stay dark.
func TestChaosOnBoundDisks(t *testing.T) {
	layouts := append([]string{"a", "ab"}, layouts...)
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := running(t, seed, layouts[seed%9], trusted, anyShape)
			for range 5 {
				c.worsen()
				for range 12 {
					c.randomFault()
					c.run(c.upTo([]time.Duration{5 * ms, 50 * ms, time.Second, 3 * time.Second}[c.rand.IntN(4)]))
				}
				c.heal()
				c.darkenAMinority()
				c.run(3 * time.Second) // the longest that a stall or a delayed message lasts
				c.awaitCommit(5 * time.Second)
			}
			for _, n := range c.nodes {
				if slices.ContainsFunc(n.discards, func(why string) bool { return why != removal }) {
					t.Fatalf("a member gave up its data\n%s", c)
				}
			}
		})
	}
}

// darkenAMinority cuts the power of as many nodes as leave a majority of every roster that may be in force, and reboots some of the rest.
func (c *cluster) darkenAMinority() {
	var rosters []wire.Roster
	for _, n := range c.nodes {
		if g := n.group(); g != nil {
			rosters = append(append(rosters, g.roster), g.pendingRosters()...)
		}
	}
	for _, i := range c.rand.Perm(len(c.nodes)) {
		n := c.nodes[i]
		absent := func(id wire.ReplicaID) bool {
			g := c.nodes[id.Node()].group()
			return id.Node() == n.id || g == nil || g.id != id
		}
		needed := slices.ContainsFunc(rosters, func(r wire.Roster) bool {
			return len(slices.DeleteFunc(slices.Clone(r.Voters), absent)) < majority(len(r.Voters))
		})
		if !needed {
			n.crash()
		} else if c.rand.IntN(2) == 0 {
			n.crash()
			n.start()
		}
	}
}

func trusted(c *cluster) {
	for _, n := range c.nodes {
		n.trusted = true
	}
}

func anyShape(c *cluster) {
	c.padding, c.proposeEvery = c.rand.IntN(2)*3000, 30*ms
	if c.rand.IntN(2) == 0 {
		backedUpOutside(c)
	}
	if c.rand.IntN(2) == 0 {
		regional(c)
	}
}

// worsen draws a network and disks for a round of faults.
func (c *cluster) worsen() {
	c.loss = []float64{0, 0.05, 0.3}[c.rand.IntN(3)]
	c.spread, c.syncTime, c.refuses = c.upTo(60*ms), c.upTo(30*ms), c.rand.IntN(2) == 0
	c.twinsShare = c.rand.IntN(2) == 0
}

func TestASeedReplays(t *testing.T) {
	if a, b := chaos(t, 3, layouts[3]), chaos(t, 3, layouts[3]); a.trace != b.trace {
		t.Fatal("two runs of one seed sent different messages")
	}
}

// chaos runs rounds of random faults, each with at most one spoilt disk, and demands
// a whole group after each.
func chaos(t *testing.T, seed uint64, regions string) *cluster {
	c := running(t, seed, regions, anyShape)
	for range 3 {
		c.worsen()
		victim := c.nodes[c.rand.IntN(len(c.nodes))]
		for _, n := range c.nodes {
			n.trusted = n != victim && seed>>n.id&1 == 1
		}
		old, spoilAt := victim.frames, c.rand.IntN(20)
		var lost bool
		for step := range 20 {
			if step == spoilAt {
				lost = c.spoil(victim, old)
			} else if c.rand.IntN(4) == 0 {
				old = victim.frames
			}
			c.randomFault()
			c.run(c.upTo([]time.Duration{50 * ms, time.Second, time.Second, 8 * time.Second}[c.rand.IntN(4)]))
		}
		c.heal()
		c.run(3 * time.Second) // the longest that a stall or a delayed message lasts
		if len(c.nodes) == 2 && lost {
			return c // A pair cannot replace a member whose replica is lost.
		}
		c.awaitCommit(5 * time.Second)
		c.run(time.Second)
		c.awaitVoters(15*time.Second, func(v []unit.NodeID) bool { return len(v) == c.plan.SizeAmong(c.plan.Unretired()) })
		c.run(time.Second)
	}
	return c
}

func (c *cluster) upTo(d time.Duration) time.Duration {
	return 1 + time.Duration(c.rand.Int64N(int64(d)))
}

// spoil reports whether the replica is lost, rather than only old.
func (c *cluster) spoil(n *testNode, old []disk.Frame) (lost bool) {
	if c.rand.IntN(3) == 0 {
		n.clone(old)
		return false
	}
	n.crash()
	switch c.rand.IntN(8) {
	case 0:
		n.wipe()
	case 1:
		n.frames, n.copied = old, true
	case 2:
		n.frames, n.damaged = nil, true
	case 3:
		n.frames = nil
	case 4, 5:
		n.frames = n.frames[:max(len(n.frames)-1-c.rand.IntN(3), 0)]
	default:
		n.frames = old
	}
	n.frames = slices.Clone(n.frames)
	d, err := replay(n.frames)
	lost = n.copied || err != nil || d.log.last().Index == foundingIndex
	n.start()
	return lost
}

func (c *cluster) randomFault() {
	n := c.nodes[c.rand.IntN(len(c.nodes))]
	if leader := c.leader(); leader != nil && c.rand.IntN(3) == 0 {
		n = leader
	}
	if n.twin != nil && c.rand.IntN(2) == 0 {
		n.swapWithTwin()
	}
	switch c.rand.IntN(14) {
	case 0:
		c.stop(n)
	case 1:
		c.stop(n)
		n.start()
	case 2:
		n.paused = n.host != nil
	case 3:
		n.stalledUntil = c.now.Add(c.upTo(3 * time.Second))
	case 4:
		c.isolate(n.id, unit.NodeID(c.rand.IntN(len(c.nodes))))
	case 5:
		cuts := c.rand.Uint64() & c.rand.Uint64()
		c.blocked = func(from, to unit.NodeID, _ wire.Message) bool { return cuts>>(from*8+to)&1 == 1 }
	case 6:
		n.handle(func() { n.host.SetFitness(Fitness(c.rand.IntN(int(Unfit) + 1))) })
	case 7:
		for _, n := range c.nodes {
			c.stop(n)
		}
		for _, n := range c.nodes {
			n.start()
		}
	case 8:
		c.blocked = nil
	case 9:
		n.kill()
	case 10: // its connections are reset, but it lives
		for _, other := range c.nodes {
			if c.rand.IntN(4) > 0 {
				c.hangUp(n.id, other.id)
			}
		}
	default:
		c.revive(n)
	}
}

// stop ends a node's process, and half of the time its boot too.
func (c *cluster) stop(n *testNode) {
	if c.rand.IntN(2) == 0 {
		n.crashInBoot()
	} else {
		n.crash()
	}
}

func (c *cluster) revive(n *testNode) {
	if n.resume(); n.host == nil {
		n.start()
	}
}

func (c *cluster) heal() {
	c.blocked, c.loss, c.spread, c.syncTime = nil, 0, 2*ms, ms
	for _, n := range c.nodes {
		if n.twin != nil {
			n.twin.crash()
			n.twin = nil
		}
		c.revive(n)
		n.host.SetFitness(Fit)
	}
}
