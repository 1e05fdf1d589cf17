package rig_test

import (
	"testing"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// In these stories an edge boots while it is cut off. All are expected to fail.

func (c *outpost) promiseRenewal() {
	renewed := false
	c.AskOn(c.m, c.renewal(), func(a *call.Answer) { renewed = a.Outcome == call.OK })
	c.Run(time.Second)
	c.promise(renewed, refused, "it renews nothing, although its lease has not ended")
}

func TestKnownIssueAStopDuringAStartEndsGoingOnAlone(t *testing.T) {
	knownBreach(t, outposts(plan.TrustAlways), refused, func(s *stage, early bool) {
		c := s.outpost()
		c.cutOff()
		c.m.PowerOff()
		c.StartOn(c.m)
		if c.Run(500 * tick); !early {
			c.Run(aloneWithin)
		}
		c.stop(c.id)
		c.StartOn(c.m)
		c.Run(aloneWithin)
		c.promiseRenewal()
	})
}

func TestKnownIssueARestartBeforeTheDowntimeIsMeasuredLosesTheQuota(t *testing.T) {
	knownBreach(t, outposts(plan.TrustUnset), refused, func(s *stage, restarts bool) {
		c := s.outpost()
		heal := c.cutOff()
		if c.reboot(time.Second); restarts {
			c.m.Kill()
			c.StartOn(c.m)
		}
		c.Run(aloneWithin)
		home, _ := c.Plan().Home(c.id)
		c.sever([]unit.NodeID{c.id}, c.members(home))
		heal()
		c.Run(3 * time.Second)
		c.promiseRenewal()
	})
}

// In the control its battery clock measures the downtime, and what status says is true.
func TestKnownIssueACutOffEdgeSaysThatARebootCostsNothing(t *testing.T) {
	knownBreach(t, outposts(plan.TrustAlways), refused, func(s *stage, unmeasured bool) {
		if unmeasured {
			s.change(func(net *topology.Topology) { net.TrustRTC = plan.TrustUnset })
		}
		c := s.outpost()
		c.cutOff()
		c.Run(6 * time.Second)
		if c.Status(c.id).PowerLoss == v1.PowerLoss_POWER_LOSS_FREE {
			c.reboot(time.Second)
			c.promiseRenewal()
		}
	})
}
