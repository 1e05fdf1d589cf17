package rig_test

import (
	"strings"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

// These stories of going on alone have quiet edges, long blackouts, and faults in the middle of a heal.

// No request calls for a frame, so the lease itself must.
func TestAnEdgeThatHasLongBeenIdleGoesOnAlone(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.Run(3 * aloneLease)
		c.cutOff()
		c.reboot(aloneLease / 2)
		c.expectToDecide()
		c.expectToRejoin()
	})
}

func TestABlackoutThatOutlastsTheLeaseIsNotCalledUnmeasured(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.cutOff()
		c.reboot(2 * aloneLease)
		c.expectOnlyReleases()
		if shown := c.Status(c.id); shown.ClockSuspect || !strings.Contains(shown.WhyItAdmitsNothing, "no lease left") {
			c.fatalf("status shows %v", shown)
		}
		c.expectToRejoin()
	})
}

// Each reboot comes a little later in the heal than the last.
func TestPowerFailsAtEveryMomentOfTheHeal(t *testing.T) {
	for _, crash := range []bool{false, true} {
		for after := time.Duration(0); after < 2500*time.Millisecond; after = after*5/4 + 5*time.Millisecond {
			t.Run(after.String(), func(t *testing.T) {
				atOutpost(t, plan.TrustAlways, func(c *outpost) {
					heal := c.cutOff()
					c.reboot(time.Second)
					admitted := c.small()
					c.obtain(tick, "it admits", c.id, admitted)
					heal()
					c.Run(after)
					if c.cutOff(); crash {
						c.m.Kill()
					} else {
						c.m.PowerOff()
					}
					c.StartOn(c.m)
					c.Run(aloneWithin)
					c.expectToDecide()
					c.obtain(tick, "what it admitted is confirmed", c.id, admitted)
					c.expectToRejoin()
				})
			})
		}
	}
}

func TestPowerFailsAgainAtEveryMomentOfAStart(t *testing.T) {
	for _, crash := range []bool{false, true} {
		for _, ms := range []int{1, 100, 1000, 1995, 2000, 2001, 2002, 2003, 2005, 2010, 2020, 2100} {
			after := time.Duration(ms) * time.Millisecond
			t.Run(after.String(), func(t *testing.T) {
				atOutpost(t, plan.TrustAlways, func(c *outpost) {
					c.cutOff()
					c.m.PowerOff()
					c.StartOn(c.m)
					if c.Run(after); crash {
						c.m.Kill()
					} else {
						c.m.PowerOff()
					}
					c.StartOn(c.m)
					c.Run(aloneWithin)
					c.expectToDecide()
					c.expectToRejoin()
				})
			})
		}
	}
}

func TestManyRebootsLengthenNoLease(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.cutOff()
		cut := c.Now()
		for c.Now()-cut < aloneLease/2 {
			c.reboot(100 * time.Millisecond)
			c.expectToDecide()
		}
		for c.Now()-cut < aloneLease {
			c.reboot(100 * time.Millisecond)
		}
		c.expectOnlyReleases()
		c.expectToRejoin()
	})
}

func TestEnsureIsDecidedAloneAndOnlyWithinTheLease(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.cutOff()
		c.reboot(time.Second)
		r := c.small()
		r.Op, r.Sequence = call.Ensure, 1
		if a := c.askHere(r); a.Outcome != call.OK {
			c.fatalf("an Ensure gets %+v", a)
		}
		c.Run(aloneLease)
		for range 2 {
			if a := c.askHere(r); a.Outcome != call.Rejected || a.Reason != call.CatchingUp {
				c.fatalf("past the lease, %+v gets %+v", r, a)
			}
			r.Sequence++
		}
		c.expectToRejoin()
	})
}

func TestAnEdgeGoesOnAloneUnderAShortHorizon(t *testing.T) {
	short := func() *topology.Topology {
		net := outposts(plan.TrustAlways)()
		net.ShortTTL = 10 * time.Second
		return net
	}
	scriptOn(t, short, 2, func(s *stage) {
		c := s.outpost()
		c.cutOff()
		c.reboot(time.Second)
		c.obtain(tick, "a session starts", c.id, c.request("out", unit.Mbps, 5*time.Second))
		c.obtain(tick, "the film is confirmed", c.id, c.film)
		c.Run(aloneLease + 15*time.Second)
		c.expectOnlyReleases()
		c.expectToRejoin()
	})
}

func TestAnEdgeThatIsStoppedWhileItGoesOnAloneLosesNothing(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.cutOff()
		c.reboot(time.Second)
		admitted := c.small()
		c.obtain(tick, "it admits", c.id, admitted)
		c.m.Do(c.Node(c.id).LeaveLogOpen)
		c.stop(c.id)
		c.StartOn(c.m)
		c.Run(100 * time.Millisecond)
		c.expectToDecide()
		c.stop(c.id)
		c.StartOn(c.m)
		c.Run(100 * time.Millisecond)
		c.expectToDecide()
		c.HealAll()
		c.obtain(5*time.Second, "what it admitted is confirmed", c.id, admitted)
		c.expectToRejoin()
	})
}

func TestADiskThatIsLostWhileItsEdgeGoesOnAloneLeavesAFence(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.cutOff()
		c.reboot(time.Second)
		lost := c.small()
		c.obtain(tick, "it admits", c.id, lost)
		c.Run(time.Second)
		c.m.PowerOff()
		c.m.Disk.Wipe()
		c.Check.Excuse(c.id)
		c.HealAll()
		c.StartOn(c.m)
		c.within(10*time.Second, "the edge breaks", c.inStage(c.id, view.InDoubt))
		c.expectOutcome(c.id, call.Request{Op: call.Extend, ID: lost.ID, TTL: time.Second}, call.MaybeLost)
		c.obtain(2*time.Second, "the film is confirmed", c.id, c.film)
		if !c.ShowsFence(c.id) {
			c.fatalf("no fence keeps the room of what was lost")
		}
	})
}

// Its backups are the only nodes in reach that know better, and it has no number to seal them with.
func TestItsBackupsKeepAnOldDiskFromGoingOnAlone(t *testing.T) {
	withoutMachines := func() *topology.Topology {
		net := outposts(plan.TrustAlways)()
		net.Stewards = nil
		return net
	}
	for name, late := range map[string]time.Duration{"at once": 0, "after its start": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, withoutMachines, 2, func(s *stage) {
				c := &outpost{stage: s, id: holder, m: s.Machines[holder]}
				c.Run(3 * time.Second)
				image, later := c.m.Disk.Image(), c.small()
				c.obtain(time.Second, "a later film starts", c.id, later)
				if c.awaitCaughtUp(c.id); late > 0 { // Until they speak, it would spend what the old log shows.
					c.Run(aloneLease)
				}
				c.m.PowerOff()
				c.m.Disk.RollBack(image)
				c.Check.Excuse(c.id)
				backupsAt := c.Now() + late
				c.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
					switch m.(type) {
					case *wire.Register, *wire.Standing:
						return to == c.id
					case *wire.Sealed:
						return c.Now() < backupsAt
					}
					return false
				}
				c.StartOn(c.m)
				c.Run(late + aloneWithin)
				c.expectUndecided(c.id, call.Request{Op: call.Get, ID: later.ID})
				c.Net.Blocked = nil
				c.obtain(10*time.Second, "the later film is confirmed", c.id, later)
			})
		})
	}
}

// What it gave back while it was not trusted reached no log.
func TestADiskThatIsTrustedAgainSpendsNoQuotaFromBefore(t *testing.T) {
	for _, after := range []time.Duration{0, 2 * time.Millisecond, 2 * time.Second} {
		t.Run(after.String(), func(t *testing.T) {
			atOutpost(t, plan.TrustAlways, func(c *outpost) {
				c.edit(func(net *topology.Topology) { net.Edges[c.id].TrustDisk = plan.TrustNever })
				c.obtain(5*time.Second, "another edge takes its slack", c.Others(c.id)[0], c.request("out", capacity-2*c.film.Rate, outpostTTL))
				c.propose(c.edited(func(net *topology.Topology) { net.Edges[c.id].TrustDisk = plan.TrustAlways }))
				c.within(time.Second, "it is trusted again", func() bool { return c.Check.View(c.m).DiskTrusted })
				c.Run(after)
				c.cutOff()
				c.Check.Excuse(c.id)
				c.m.PowerOff()
				c.StartOn(c.m)
				c.Run(aloneWithin)
				if a := c.askHere(c.request("out", 2*c.film.Rate, time.Second)); a.Outcome != call.Rejected {
					c.fatalf("it answers %+v", a)
				}
				if after >= time.Second {
					c.obtain(tick, "the film is confirmed", c.id, c.film)
				}
			})
		})
	}
}

func TestAnEdgeGoesOnAloneOnlyOnceTheUpgradeIsFinished(t *testing.T) {
	scriptOn(t, outposts(plan.TrustAlways), 2, func(s *stage) {
		c := s.outpost()
		heal := c.cutOff()
		c.m.PowerOff()
		c.StartOn(c.m)
		c.Run(2 * aloneWithin)
		c.expectToWait()
		heal()
		c.within(5*time.Second, "the edge is ready", c.ready(c.id))
		c.enactEverywhere(placement.Amend(c.Plan(), func(p *plan.Plan) { p.Features = plan.GrowthFeatures }), nil)
		c.Run(2 * c.Plan().Renewal())
		c.cutOff()
		c.reboot(time.Second)
		c.expectToDecide()
		c.expectToRejoin()
	}, func(s *stage) { s.FoundAt(plan.GrowthFeatures - 1) })
}

// The stop refills a backup from memory, so that copy ends past the last numbered run on the disk.
func TestWhatAStalledStopShippedOutranksNothingThatWasAnsweredAlone(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		backup := c.Plan().Nodes[c.id].Backups[0]
		c.m.Disk.SetHealth(world.Stalled)
		synced := c.m.Disk.Image()
		c.AskOn(c.m, c.small(), func(*call.Answer) {})
		c.wipe(backup)
		c.Start(backup)
		c.Run(time.Second)
		c.stop(c.id)
		c.cutOff()
		c.m.PowerOff()
		c.m.Disk.SetHealth(world.Healthy)
		c.m.Disk.RollBack(synced)
		c.reboot(0)
		admitted := c.small()
		c.obtain(tick, "it admits", c.id, admitted)
		c.refoundAll(c.id)
		c.HealAll()
		c.within(10*time.Second, "the edge breaks", c.inStage(c.id, view.InDoubt))
		c.expectOutcome(c.id, call.Request{Op: call.Get, ID: admitted.ID}, call.OK)
	})
}

func TestACleanStopVouchesForNoBootThatWentBeforeItAlone(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.cutOff()
		c.reboot(time.Second)
		c.stop(c.id)
		c.propose(c.edited(func(net *topology.Topology) { net.Edges[c.id].TrustDisk = plan.TrustNever }))
		c.Run(time.Second)
		c.HealAll()
		c.StartOn(c.m)
		c.within(10*time.Second, "the edge breaks", c.inStage(c.id, view.InDoubt))
	})
}

// The old disk goes on alone from an earlier position than its backups have, so the break undoes all that it answered.
// The checker must not take those answers for a part of the copy, whose run has the same number.
func TestABreakUndoesWhatAnOldDiskAnsweredAlone(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		image := c.m.Disk.Image()
		for range 20 {
			c.obtain(time.Second, "a brief one", c.id, c.request("out", unit.Mbps, 100*time.Millisecond))
		}
		c.awaitCaughtUp(c.id)
		c.Run(aloneLease)
		c.cutOff()
		c.m.PowerOff()
		c.m.Disk.RollBack(image)
		c.Check.Excuse(c.id)
		c.reboot(0)
		late := c.small()
		late.Op, late.Sequence, late.Wait = call.Ensure, 20, time.Second
		c.expectOutcome(c.id, call.Request{Op: call.Release, ID: late.ID, Sequence: 24}, call.OK)
		c.HealAll()
		c.within(10*time.Second, "the edge breaks", c.inStage(c.id, view.InDoubt))
		c.obtain(5*time.Second, "the lost Release bars nothing", c.id, late)
	})
}
