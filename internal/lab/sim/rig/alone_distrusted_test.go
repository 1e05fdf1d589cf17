package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// The run has its number and its verdict, so it need not start again. It only has to wait as any untrusted disk's does.
func TestAJudgedRunWaitsForItsCheckInOnceItsDiskIsNoLongerTrusted(t *testing.T) {
	t.Parallel()
	story := func(wentAlone bool) func(*outpost) {
		return func(c *outpost) {
			c.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
				for _, part := range wire.Parts(m) {
					if _, is := part.(*wire.CheckIn); is && from == c.id {
						return true
					}
				}
				return false
			}
			c.m.PowerOff()
			c.StartOn(c.m)
			c.within(time.Second, "the run is judged", c.inStage(c.id, view.Judged))
			if wentAlone {
				c.within(aloneWithin, "it goes on alone", c.inStage(c.id, view.Alone))
				c.expectToDecide()
			}
			c.enactEverywhere(c.edited(func(net *topology.Topology) { net.Edges[c.id].TrustDisk = plan.TrustNever }), nil)
			c.Run(aloneWithin)
			if a := c.askHere(call.Request{Op: call.Release, ID: c.small().ID}); a.Outcome != call.Unavailable {
				c.fatalf("a Release gets %+v", a)
			}
			if v := c.Check.View(c.m); v.Stage != view.Judged || v.Obstacle != view.AwaitsHome {
				c.fatalf("the edge is %s, and waits for %q", v.Stage, v.Waiting)
			}
			c.Net.Blocked = nil
			c.expectToRejoin()
		}
	}
	t.Run("after it has gone on alone", func(t *testing.T) { atOutpost(t, plan.TrustAlways, story(true)) })
	t.Run("before that", func(t *testing.T) { atOutpost(t, plan.TrustAlways, story(false)) })
}

// This is expected to fail. The snapshot has the plan that trusts the disk, and nobody in reach has a later one.
func TestKnownIssueASnapshotFromBeforeTrustWasWithdrawnGoesOnAlone(t *testing.T) {
	knownBreach(t, outposts(plan.TrustAlways), check.OverGranted, func(s *stage, cutOff bool) {
		c := s.outpost()
		putBack := c.snapshot(c.id)
		c.enactEverywhere(c.edited(func(net *topology.Topology) { net.Edges[c.id].TrustDisk = plan.TrustNever }), nil)
		c.obtain(time.Second, "an admit", c.id, c.small())
		c.askHere(call.Request{Op: call.Release, ID: c.film.ID})
		c.obtain(5*time.Second, "another edge takes nearly all", c.Others(append(c.Plan().Hosts(), c.id)...)[0], c.request("out", capacity*9/10, time.Minute))
		c.Run(2 * time.Second)
		if putBack(); cutOff {
			c.cutOff()
		}
		c.StartOn(c.m)
		c.Run(aloneWithin)
	})
}
