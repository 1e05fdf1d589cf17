package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// loseMessages has the network lose some messages too, until the function that it returns is called.
func (s *stage) loseMessages(lost func(from, to unit.NodeID, m wire.Message) bool) (mend func()) {
	cuts, mended := s.Net.Blocked, false
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		return !mended && lost(from, to, m) || cuts != nil && cuts(from, to, m)
	}
	return func() { mended = true }
}

// hideTwins keeps two machines with one name from learning of each other, so that only the rules for logs protect the edge.
func (s *stage) hideTwins() {
	s.loseMessages(func(_, _ unit.NodeID, m wire.Message) bool {
		_, shows := m.(*wire.Alive)
		return shows
	})
}

// replaceHalf gives a half's name to an empty machine, which pairs. The old one goes on as it is.
func (c *couple) replaceHalf(half **world.Machine) {
	*half = c.Replace((*half).ID)
	c.StartOn(*half)
	c.pairsAgain()
}

// A cut-off leader writes a tail that nobody confirms, and is replaced. Its log is then longer than its successor's.
func TestAReplacedLeaderDoesNotPassForTheStandby(t *testing.T) {
	t.Parallel()
	for _, trust := range []plan.Trust{plan.TrustAlways, plan.TrustNever} {
		for _, tail := range []int{0, 12, 100} {
			t.Run(fmt.Sprint(trust, " with a tail of ", tail), func(t *testing.T) {
				couples(t, trust, func(c *couple) {
					c.hideTwins()
					old, leader := c.own, c.standby
					old.Unplugged = true
					for range tail {
						c.AskOn(old, c.request("out", 1, time.Second), func(*call.Answer) {})
						c.Run(3 * tick)
					}
					c.within(3*time.Second, "the standby takes over", func() bool { return c.Check.View(leader).Ready })
					c.replaceHalf(&c.own)
					old.Unplugged, old.Shuns = false, []unit.NodeID{leader.ID}
					c.within(3*time.Second, "the old machine stands by", func() bool { return !c.Check.View(old).Pair.Leads })
					c.keep()

					leader.Shuns, old.Shuns, c.own.Shuns = c.Others(c.site()...), c.Others(c.site()...), []unit.NodeID{leader.ID}
					c.confirmsNothing(leader, 3*time.Second)
					c.within(5*time.Second, "the new machine takes over", func() bool { return c.Check.View(c.own).Ready })
					c.hasLostNothing(0)
				})
			})
		}
	}
}

// The leader fills the new machine, and crashes without that frame. Its next process finds the old machine's log in its
// tail, and pairs with that one. The new machine's log is then as long as the one with which they paired.
func TestOfTwoMachinesWithOneNameOnlyThePairedOneTakesOver(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		c.hideTwins()
		leader, old := c.own, c.standby
		old.Unplugged = true
		c.keep()
		filled := c.Replace(old.ID)
		c.Run(time.Second)
		leader.Disk.SetHealth(world.Full)
		c.StartOn(filled)
		c.within(5*time.Second, "the new machine is filled", func() bool { return len(filled.Disk.Synced(rig.EdgeLog)) > 0 })
		c.Run(10 * tick)
		filled.Pause()
		leader.Kill()
		leader.Disk.SetHealth(world.Healthy)
		pairs := false
		mend := c.loseMessages(func(from, _ unit.NodeID, m wire.Message) bool { // Home hears of no later frame.
			_, asks := m.(*wire.Pair)
			_, reports := m.(*wire.Report)
			pairs = pairs || asks
			return pairs && reports && from == leader.ID
		})
		c.StartOn(leader)
		old.Unplugged, filled.Unplugged = false, true
		c.within(5*time.Second, "the old machine pairs", func() bool { _, paired := c.Node(leader.ID).Lead(); return paired })
		c.keep()

		leader.PowerOff()
		old.PowerOff()
		filled.Unplugged = false
		filled.Resume()
		c.confirmsNothing(filled, 5*time.Second)
		mend()
		c.StartOn(leader)
		c.serves(10*time.Second, "the leader is back")
		c.hasLostNothing(0)
	})
}

// The leader's disk stalls on the frame that begins a pairing. It gives the pairing up, and then loses power.
func TestAPairingThatIsGivenUpNamesNoUnsavedFrame(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		leader := c.own
		c.standby.Kill()
		c.serves(3*time.Second, "the leader goes on alone")
		c.Run(2 * time.Second)
		stalled := false
		mend := c.loseMessages(func(from, _ unit.NodeID, m wire.Message) bool {
			if said, ok := m.(*wire.Mirrored); ok && from == c.standby.ID && said.Fit && !stalled {
				stalled = true
				leader.Disk.SetHealth(world.Stalled)
			}
			return false
		})
		c.StartOn(c.standby)
		c.within(3*time.Second, "the standby has caught up", func() bool { return stalled })
		c.Run(100 * tick)
		mend()
		c.standby.Pause()
		c.Run(time.Second)
		leader.Crash(keepNothing)
		leader.Disk.SetHealth(world.Healthy)
		c.StartOn(leader)
		c.serves(5*time.Second, "the leader is back")
		c.hasLostNothing(0)
	})
}
