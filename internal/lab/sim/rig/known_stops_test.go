package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// The leader leaves the offer of its slack to its successor, which is stopped before it has checked in.
func TestKnownIssueHalvesThatAreStoppedTogetherFreezeTheirSlack(t *testing.T) {
	knownBreach(t, pairedNetwork(plan.TrustAlways), refused, func(s *stage, together bool) {
		c := coupleOn(s)
		c.ask(pairedEdge, call.Request{Op: call.Release, ID: c.kept[0]})
		c.Run(time.Second)
		c.own.Stop(nil)
		if c.Run(15 * tick); !together {
			c.Run(time.Second)
		}
		c.stop(c.standby.ID)
		c.Run(15 * time.Second)
		quota, _ := c.held(pairedEdge)
		c.promise(quota == 0, refused, "an edge with no reservation holds quota 15 s after a clean stop")
	})
}

func TestKnownIssueARestartSignalDoesNotSayThatTheFolderHasTheOnlyCopy(t *testing.T) {
	knownBreach(t, outposts(plan.TrustAlways), check.Lost, func(s *stage, restarts bool) {
		c := s.outpost()
		c.cutOff()
		c.obtain(time.Second, "an admit that no backup has", c.id, c.request("out", unit.Mbps, outpostTTL))
		if restarts {
			c.m.Do(c.Node(c.id).LeaveLogOpen)
		}
		c.promise(c.stopKeeps(c.id), check.Lost, "the stop says that other nodes have everything")
	})
}
