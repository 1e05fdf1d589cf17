package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// In these stories a pair stops, although one of its halves could go on. All are expected to fail.

// promiseRenewal asks both halves for a second, and ends the story in a breach unless one of them renews.
func (c *couple) promiseRenewal() {
	renewed := false
	for end := c.Now() + time.Second; c.Now() < end; c.Run(100 * tick) {
		for _, id := range c.site() {
			c.AskOn(c.Machines[id], call.Request{Op: call.Extend, ID: c.kept[0], TTL: time.Hour}, func(a *call.Answer) { renewed = renewed || a.Outcome == call.OK })
		}
	}
	c.promise(renewed, refused, "neither half renews")
}

// In the control the leader is cut off from its standby too.
func TestKnownIssueALeaderThatReachesOnlyItsStandbyKeepsTheLead(t *testing.T) {
	knownBreach(t, pairedNetwork(plan.TrustAlways), refused, func(s *stage, hearsStandby bool) {
		c := coupleOn(s)
		leader, follower := c.roles()
		cut := c.Others(leader.ID)
		if hearsStandby {
			cut = c.Others(leader.ID, follower.ID)
		}
		c.sever([]unit.NodeID{leader.ID}, cut)
		c.Run(3 * lease)
		c.promiseRenewal()
	})
}

// The leader has yet to learn that home is out of reach, and closes its log for a standby that cannot take over.
func TestKnownIssueARestartJustAfterACutStopsAPair(t *testing.T) {
	knownBreach(t, lastingPair, refused, func(s *stage, soon bool) {
		c := coupleOn(s)
		leader, _ := c.roles()
		c.Isolate(c.site())
		if c.Run(100 * tick); !soon {
			c.Run(30 * time.Second)
		}
		leader.Do(c.Node(leader.ID).LeaveLogOpen)
		c.stop(leader.ID)
		c.StartOn(leader)
		c.Run(5 * time.Second)
		c.promiseRenewal()
	})
}

// In the control its process is killed, and so leaves the log open.
func TestKnownIssueAnUnpairedEdgeThatIsStoppedInACutDoesNotGoOn(t *testing.T) {
	knownBreach(t, lastingPair, refused, func(s *stage, cleanly bool) {
		c := coupleOn(s)
		c.standby.PowerOff()
		c.Run(5 * time.Second)
		c.Isolate(c.site())
		if c.Run(15 * time.Second); cleanly {
			c.own.Stop(nil)
			c.within(10*time.Second, "it stops", func() bool { return !c.own.Up() })
		} else {
			c.own.Kill()
		}
		c.StartOn(c.own)
		c.Run(5 * time.Second)
		c.promiseRenewal()
	})
}

func lastingPair() *topology.Topology {
	net := pairedNetwork(plan.TrustAlways)()
	net.Lease = 10 * time.Minute
	return net
}
