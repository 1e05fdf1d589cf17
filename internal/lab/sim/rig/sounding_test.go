package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// In these stories a leader must find out whether it hears its home, before it takes a step that only home can complete.

// It must not have its standby struck off, since it would never hear the answer. In the control it cannot send either.
func TestALeaderThatHearsNothingMakesWay(t *testing.T) {
	keptEitherWay(t, pairedNetwork(plan.TrustAlways), func(s *stage, sends bool) {
		c := coupleOn(s)
		leader, _ := c.roles()
		c.Net.Blocked = func(from, to unit.NodeID, _ wire.Message) bool { return to == leader.ID || from == leader.ID && !sends }
		c.Run(5 * time.Second)
		c.promiseRenewal()
	})
}

// The leader has yet to learn that home is out of reach, and must not stand down for a standby that cannot take over.
func TestADiskThatFillsJustAfterACutStopsNoPair(t *testing.T) {
	scriptOn(t, pairedNetwork(plan.TrustAlways), 8, func(s *stage) {
		c := coupleOn(s)
		crowded := c.crowdable()
		c.Run(3 * time.Second)
		c.Isolate(c.site())
		c.Run(100 * tick)
		crowded[c.Serving(pairedEdge).ID] = true
		renewed := false
		for end := c.Now() + 15*time.Second; c.Now() < end; c.Run(100 * tick) {
			counts := c.Now() > end-5*time.Second
			for _, id := range c.site() {
				c.AskOn(c.Machines[id], call.Request{Op: call.Extend, ID: c.kept[0], TTL: quarterHour}, func(a *call.Answer) { renewed = renewed || counts && a.Outcome == call.OK })
			}
		}
		c.promise(renewed, refused, "neither half renews")
	})
}

// unpluggings cut the leader off from all. Only after a hang-up does it ask to go on alone without having heard its home.
var unpluggings = map[string]func(*couple){
	"in silence": func(c *couple) { c.own.Unplugged = true },
	"with a hang-up": func(c *couple) {
		c.own.Unplugged = true
		c.own.Do(func() { c.Node(c.own.ID).Receive(c.standby.ID, &wire.HungUp{}) })
	},
}

func TestALeaderThatAwaitsItsHomeDoesNotCallASilentStandbyPaired(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		leader, standby := c.roles()
		c.Isolate(c.site())
		standby.Pause()
		c.Run(time.Second)
		paired := c.Check.View(leader).Pair.Paired
		standby.Resume()
		c.Run(time.Second)
		c.promiseRenewal()
		c.promise(!paired, refused, "the leader has said that it is paired")
	})
}
