package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// outlastLeaseAfterAFreeze has some machines stand still for a part of the lease. The edge then writes its log until the true lease is over, and reboots.
func (c *outpost) outlastLeaseAfterAFreeze(freezes int, crashes bool, frozen ...*world.Machine) {
	const lost = aloneLease / 2
	for range freezes {
		c.freezeBothClocks(lost/time.Duration(freezes), frozen...)
		for _, m := range frozen {
			m.Clock.Step = -m.Clock.Missed
		}
		c.Run(10 * tick)
	}
	c.Run(time.Second)
	if crashes {
		c.m.Kill()
		c.StartOn(c.m)
	}
	for range aloneLease/2/time.Second + 1 {
		c.Run(time.Second)
		c.askHere(call.Request{Op: call.Modify, ID: c.film.ID, Rate: c.film.Rate - 1})
		c.film.Rate--
	}
	c.reboot(time.Second)
	c.expectNoLease()
}

func (c *outpost) expectNoLease() {
	c.Run(time.Second)
	c.promise(c.Check.View(c.m).SpendsUntil == 0, check.UnbackedQuota, "the edge spends after its lease")
	if c.Check.Violation() == nil {
		c.promise(c.askHere(c.small()).Outcome == call.Rejected, check.UnbackedQuota, "the edge admits after its lease")
	}
}

// freezeWithItsPeers parts all edges from the stewards, and freezes them together.
func (c *outpost) freezeWithItsPeers() {
	var frozen []*world.Machine
	for _, id := range c.Others(c.Plan().Hosts()...) {
		frozen = append(frozen, c.Machines[id])
	}
	c.Isolate(c.Plan().Hosts())
	c.outlastLeaseAfterAFreeze(1, false, frozen...)
}

// No clock in reach has run through the freeze, since even the wall clock is still behind after the boot.
func TestKnownIssueAFreezeOfAnEdgeAndItsPeersLengthensItsLeaseWithoutABatteryClock(t *testing.T) {
	knownBreach(t, outposts(plan.TrustUnset), check.UnbackedQuota, func(s *stage, peersToo bool) {
		c := s.outpost()
		if peersToo {
			c.freezeWithItsPeers()
			return
		}
		heal := c.cutOff()
		c.Isolate(c.Plan().Hosts())
		c.After(aloneLease+3*time.Second, heal)
		c.outlastLeaseAfterAFreeze(1, false, c.m)
	})
}

// Only its own wall clock has run through the freeze. Its peers give it their time.
func TestPeersThatAreFrozenWhileAnEdgeIsOffDoNotLengthenItsLease(t *testing.T) {
	atOutpost(t, plan.TrustUnset, func(c *outpost) {
		var peers []*world.Machine
		for _, id := range c.Others(append(c.Plan().Hosts(), c.id)...) {
			peers = append(peers, c.Machines[id])
		}
		c.Isolate(c.Plan().Hosts())
		c.m.PowerOff()
		c.freezeBothClocks(aloneLease, peers...)
		c.reboot(time.Second)
		c.within(10*time.Second, "it has the time", func() bool { return c.Check.View(c.m).Clock.Trusted })
		c.expectNoLease()
	})
}

func TestAFreezeAndAPowerLossDoNotLengthenALease(t *testing.T) {
	for name, story := range map[string]func(c *outpost){
		"one freeze":           func(c *outpost) { c.cutOff(); c.outlastLeaseAfterAFreeze(1, false, c.m) },
		"many short ones":      func(c *outpost) { c.cutOff(); c.outlastLeaseAfterAFreeze(200, false, c.m) },
		"a crash comes after":  func(c *outpost) { c.cutOff(); c.outlastLeaseAfterAFreeze(1, true, c.m) },
		"its peers freeze too": (*outpost).freezeWithItsPeers,
	} {
		t.Run(name, func(t *testing.T) { atOutpost(t, plan.TrustAlways, story) })
	}
}

func TestAnEdgeThatWasFrozenStillHasTheRestOfItsLease(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.cutOff()
		c.freezeBothClocks(2*time.Second, c.m)
		c.Run(8 * time.Second)
		c.askHere(call.Request{Op: call.Modify, ID: c.film.ID, Rate: c.film.Rate - 1})
		c.reboot(time.Second)
		c.expectToDecide()
	})
}
