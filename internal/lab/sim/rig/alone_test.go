package rig_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
	"headroom/internal/serve/operator"
)

// An edge on a trusted disk goes on alone after a reboot. The stories that name a draft are those that broke the first one.

const (
	aloneLease  = 20 * time.Second
	aloneWithin = 2100 * time.Millisecond
	outpostTTL  = 90 * time.Second
)

func outposts(rtc plan.Trust) func() *topology.Topology {
	return func() *topology.Topology {
		net := network()
		net.MaxTTL, net.Lease, net.TrustRTC = 2*time.Minute, aloneLease, rtc
		net.Stewards = []topology.Edge{{ID: "steward-0", Region: "north"}, {ID: "steward-1", Region: "south"}, {ID: "steward-2", Region: "south"}}
		return net
	}
}

// outpost is an edge that is no steward's member, with a film playing and slack to spare.
type outpost struct {
	*stage
	id   unit.NodeID
	m    *world.Machine
	film call.Request
}

func atOutpost(t *testing.T, rtc plan.Trust, story func(c *outpost)) {
	scriptOn(t, outposts(rtc), 2, func(s *stage) { story(s.outpost()) })
}

func (s *stage) outpost() *outpost {
	c := &outpost{stage: s, id: s.outsider(), film: s.request("out", 50*unit.Mbps, outpostTTL)}
	c.m = s.Machines[c.id]
	s.obtain(time.Second, "the film starts", c.id, c.film)
	s.Run(3 * time.Second)
	return c
}

func (c *outpost) cutOff() (heal func()) { return c.Isolate([]unit.NodeID{c.id}) }

func (c *outpost) reboot(dark time.Duration) {
	c.t.Helper()
	c.m.PowerOff()
	c.Run(dark)
	c.StartOn(c.m)
	c.within(aloneWithin, "the edge goes on alone", func() bool { return c.Check.View(c.m).Stage == view.Alone })
}

func (c *outpost) askHere(r call.Request) (answer *call.Answer) {
	c.t.Helper()
	c.AskOn(c.m, r, func(a *call.Answer) { answer = a })
	if !c.Await(5*time.Millisecond, tick/10, func() bool { return answer != nil }) {
		c.failf(check.Stuck, "%v did not answer %+v at once", c.m, r)
	}
	return answer
}

func (c *outpost) small() call.Request { return c.request("out", unit.Mbps, outpostTTL) }

func (c *outpost) renewal() call.Request {
	return call.Request{Op: call.Extend, ID: c.film.ID, TTL: outpostTTL}
}

func (c *outpost) expectToDecide() {
	c.t.Helper()
	brief := c.small()
	for _, r := range []call.Request{brief, c.renewal(), {Op: call.Release, ID: brief.ID}} {
		if a := c.askHere(r); a.Outcome != call.OK {
			c.failf(refused, "%+v gets %+v", r, a)
		}
	}
}

func (c *outpost) expectOnlyReleases() {
	c.t.Helper()
	for _, r := range []call.Request{c.small(), c.film, c.renewal()} {
		if a := c.askHere(r); a.Outcome != call.Rejected || a.Reason != call.CatchingUp {
			c.fatalf("%+v gets %+v", r, a)
		}
	}
	if a := c.askHere(call.Request{Op: call.Get, ID: c.film.ID}); a.Outcome != call.OK || !a.Reservation.Unconfirmed {
		c.fatalf("the film reads as %+v", a)
	}
	if a := c.askHere(call.Request{Op: call.Release, ID: c.small().ID}); a.Outcome != call.OK {
		c.fatalf("a Release gets %+v", a)
	}
}

func (c *outpost) expectToRejoin() {
	c.t.Helper()
	c.HealAll()
	c.within(5*time.Second, "the edge is ready", c.ready(c.id))
	c.expectNoFence()
	c.obtain(time.Second, "the film is confirmed", c.id, c.film)
	c.conclude()
}

func TestAnEdgeThatLosesPowerWhileCutOffGoesOnByItsBatteryClock(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.cutOff()
		c.reboot(3 * time.Second)
		c.expectToDecide()
		if shown := c.Status(c.id); !shown.Alone || shown.SpendsUntil == nil || shown.WhyItAdmitsNothing != "" {
			c.fatalf("status shows %v", shown)
		}
		if a := c.askHere(c.request("out", capacity, time.Second)); a.Reason != call.CutOff {
			c.fatalf("more than its quota gets %+v", a)
		}
		c.reboot(time.Second)
		c.expectToDecide()

		c.HealAll()
		for !c.Check.Edge(c.id).Ready { // It answers all through its verdict and its check-ins.
			c.expectToDecide()
		}
		c.expectToRejoin()
	})
}

func TestItsWallClockNeedNotBeRight(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.cutOff()
		c.m.PowerOff()
		c.m.Clock.Step = -time.Hour
		c.reboot(3 * time.Second)
		c.expectToDecide()
		c.m.Kill()
		c.StartOn(c.m)
		c.Run(100 * time.Millisecond)
		c.expectToDecide()
		c.m.Clock.Step = 0
		c.expectToRejoin()
	})
}

func TestAPeersStopwatchDoesAsWell(t *testing.T) {
	atOutpost(t, plan.TrustUnset, func(c *outpost) {
		home, _ := c.Plan().Home(c.id)
		c.sever([]unit.NodeID{c.id}, c.members(home))
		c.reboot(3 * time.Second)
		c.expectToDecide()
		c.expectToRejoin()
	})
}

func TestItSpendsAtAStewardThatIsAwayUntilThatOnesLeaseEnds(t *testing.T) {
	atOutpost(t, plan.TrustUnset, func(c *outpost) {
		c.Net.Blocked = c.withoutSteward(c.id, core)
		c.m.PowerOff()
		c.StartOn(c.m)
		c.within(3*time.Second, "its home checks it in", c.inStage(c.id, view.CheckingIn))
		c.expectToDecide()
		c.crashFor(time.Millisecond, c.id)
		c.Run(100 * time.Millisecond)
		c.expectToDecide()
		c.Run(aloneLease)
		c.expectOnlyReleases()
		c.obtain(time.Second, "its home's link still admits", c.id, c.request("home", unit.Mbps, time.Second))
	})
}

func TestAnEdgeThatCannotMeasureItsDowntimeOnlyTakesReleases(t *testing.T) {
	atOutpost(t, plan.TrustUnset, func(c *outpost) {
		heal := c.cutOff()
		c.reboot(time.Second)
		c.expectOnlyReleases()
		if shown := c.Status(c.id); shown.ClockSuspect || !strings.Contains(shown.WhyItAdmitsNothing, "measured its downtime") {
			c.fatalf("status shows %v", shown)
		}
		home, _ := c.Plan().Home(c.id)
		c.sever([]unit.NodeID{c.id}, c.members(home))
		heal()
		c.obtain(3*time.Second, "a peer measures it after all", c.id, c.small())
		c.expectToRejoin()
	})
}

func TestPeersThatRebootedTooMeasureNothing(t *testing.T) {
	atOutpost(t, plan.TrustUnset, func(c *outpost) {
		home, _ := c.Plan().Home(c.id)
		c.sever([]unit.NodeID{c.id}, c.members(home))
		c.cutPower(c.Others())
		c.startAll(c.Others(c.id)...)
		c.reboot(time.Second)
		c.within(3*time.Second, "it has the time", func() bool { return c.Check.Edge(c.id).Clock.Trusted })
		c.expectOnlyReleases()
	})
}

func TestTheLimitBeginsWithABootAndOutlastsCrashes(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.cutOff()
		c.Run(aloneLease / 2)
		c.reboot(time.Second)
		c.m.Kill()
		c.StartOn(c.m)
		c.Run(100 * time.Millisecond)
		c.expectToDecide()
		c.Run(aloneLease / 2)
		c.expectOnlyReleases()
		c.m.Kill()
		c.StartOn(c.m)
		c.Run(100 * time.Millisecond)
		c.expectOnlyReleases()
		c.expectToRejoin()
	})
}

func TestACrashAloneNeverBeginsTheLimit(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.cutOff()
		c.m.Kill()
		c.Run(aloneLease + time.Second)
		c.StartOn(c.m)
		c.expectToDecide()
	})
}

func TestAClosedLogNeverGoesOnAloneButARestartLeavesItOpen(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.cutOff()
		c.m.Do(c.Node(c.id).LeaveLogOpen)
		c.stop(c.id)
		c.StartOn(c.m)
		c.Run(10 * time.Millisecond)
		c.expectToDecide()
		c.HealAll()
		c.sever([]unit.NodeID{c.id}, slices.DeleteFunc(c.Others(c.id), func(id unit.NodeID) bool { return id == c.Plan().Nodes[c.id].Backups[0] }))
		c.Run(time.Second) // One backup answers, so the stop closes the log, and no steward takes its slack.
		c.stopAndExpect(false)
		c.cutOff()
		c.StartOn(c.m)
		c.Run(2 * aloneWithin)
		c.expectToWait()
		c.expectToRejoin()
	})
}

func (c *outpost) expectToWait() {
	c.t.Helper()
	c.expectUndecided(c.id, c.small())
	c.expectUndecided(c.id, call.Request{Op: call.Release, ID: c.film.ID})
}

// expectUndecided demands an answer that says nothing of any reservation.
func (s *stage) expectUndecided(edge unit.NodeID, r call.Request) {
	s.t.Helper()
	if r.Op != call.Reserve {
		s.expectOutcome(edge, r, call.Unavailable)
	} else if a := s.ask(edge, r); a.Outcome != call.Rejected || a.Reason != call.CatchingUp || !a.EarlierMayBeLive() {
		s.fatalf("%+v is answered %+v", r, a)
	}
}

// In the draft, it took a Release before its verdict, and a backup's copy then won.
func TestAnUntrustedDiskTakesNoReleaseBeforeItsVerdict(t *testing.T) {
	untrusted := func() *topology.Topology {
		net := outposts(plan.TrustAlways)()
		net.TrustDisk = plan.TrustNever
		return net
	}
	scriptOn(t, untrusted, 2, func(s *stage) {
		c := s.outpost()
		c.cutOff()
		c.m.PowerOff()
		c.StartOn(c.m)
		c.Run(2 * aloneWithin)
		c.expectToWait()
	})
}

// In the draft, a snapshot went on in its old run, wrote past the backups, and outranked them.
// It breaks the operator's word, so only its Releases are asked for here.
func TestWhatASnapshotWritesAloneOutranksNoBackup(t *testing.T) {
	atOutpost(t, plan.TrustUnset, func(c *outpost) {
		image, later := c.m.Disk.Image(), c.small()
		c.obtain(time.Second, "a later film starts", c.id, later)
		c.awaitCaughtUp(c.id)
		copied := c.Check.Edge(c.id).Saved
		c.cutOff()
		c.m.PowerOff()
		c.m.Disk.RollBack(image)
		c.Check.Excuse(c.id)
		c.reboot(time.Second)
		for position(c.Check.Edge(c.id).Saved) <= position(copied)+10 {
			c.askHere(call.Request{Op: call.Release, ID: c.small().ID})
		}
		c.HealAll()
		c.within(10*time.Second, "the edge breaks", c.inStage(c.id, view.InDoubt))
		c.obtain(2*time.Second, "the later film is confirmed", c.id, later)
		if from := c.Check.Edge(c.id).From; !from.Reaches(copied) {
			c.fatalf("the break took the log that ends at %+v, and not the backups' at %+v", from, copied)
		}
	})
}

// replace starts the edge on an empty disk of another machine, while the old one is dark and cut off.
func (c *outpost) replace() {
	c.t.Helper()
	c.m.PowerOff()
	c.m.Unplugged = true
	c.StartOn(c.Replace(c.id))
	c.within(10*time.Second, "the new machine is fenced", func() bool { return c.ShowsFence(c.id) })
}

func (c *outpost) endFence(neverAgain bool) (err error) {
	answered := false
	c.EndChosenFences(c.id, operator.FenceChoice{Every: true, NeverAgain: neverAgain}, func(e error) { err, answered = e, true })
	c.within(time.Second, "the order is answered", func() bool { return answered })
	return err
}

func (c *outpost) expectLeaseRefusal(err error) {
	c.t.Helper()
	if err == nil || !strings.Contains(err.Error(), "--never-again") {
		c.failf(refused, "within the lease, the order gets %v", err)
	}
}

// In the draft, the order was kept until the lease was over, and the old machine had admitted by then.
func TestAFenceEndIsRefusedWithinTheLeaseAndNotKept(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.replace()
		refusal := c.endFence(false)
		c.reboot(time.Second)
		c.expectToDecide()
		c.expectLeaseRefusal(refusal)
		c.Run(aloneLease)
		if !c.ShowsFence(c.id) {
			c.fatalf("the refused order has been carried out")
		}
		if err := c.endFence(false); err != nil {
			c.fatalf("after the lease: %v", err)
		}
		c.within(time.Second, "the fence ends", func() bool { return !c.ShowsFence(c.id) })
		c.reboot(time.Second)
		c.expectOnlyReleases()
	})
}

func TestTheWaitGoesByTheLeaseThatWasGiven(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.replace()
		c.edit(func(net *topology.Topology) {
			net.Lease = time.Second
			for i := range net.Edges {
				net.Edges[i].TrustDisk = plan.TrustNever
			}
		})
		c.Run(3 * time.Second)
		c.expectLeaseRefusal(c.endFence(false))
		c.refoundAll()
		c.within(10*time.Second, "the refounding's fence stands", func() bool { return c.ShowsFence(c.id) })
		c.Run(3 * time.Second)
		c.expectLeaseRefusal(c.endFence(false))
	})
}

func TestNeverAgainWaivesTheWait(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.replace()
		if err := c.endFence(true); err != nil {
			c.fatalf("%v", err)
		}
		c.within(time.Second, "the fence ends", func() bool { return !c.ShowsFence(c.id) })
	})
}

func TestADeadEdgesQuotaIsFreedOnlyAfterItsLease(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.cutOff()
		c.Run(aloneLease / 2)
		c.expectToDecide()
		c.m.PowerOff()
		dark, freed := c.Now(), false
		c.within(2*aloneLease, "the quota is freed", func() bool {
			c.ForfeitDisks(c.id, disk.MayStart, func() { freed = true })
			c.Run(500 * time.Millisecond)
			if held, _ := c.held(c.id); freed && c.Now()-dark < aloneLease/4 {
				c.reboot(0)
				c.expectToDecide()
				c.fatalf("the edge admits, although its steward holds only %v", held)
			}
			return freed
		})
		c.reboot(0)
		c.Run(tick)
		c.expectOnlyReleases()
	})
}

// The edge is idle, so only the return calls for a frame. The power fails as soon as the steward has it.
func TestAReturnIsInTheLogBeforeItsStewardHearsOfIt(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		had, _ := c.held(c.id)
		c.m.Disk.SetHealth(world.Stalled)
		synced := c.m.Disk.Image()
		c.Ask(c.Others(c.id)[0], call.Request{Op: call.Reserve, ID: "all", Path: "out", Rate: capacity - 2*c.film.Rate, TTL: time.Second}, nil)
		c.Run(time.Second)
		c.cutOff()
		c.m.PowerOff()
		c.m.Disk.SetHealth(world.Healthy)
		c.m.Disk.RollBack(synced)
		c.reboot(0)
		c.expectToDecide()
		if has, _ := c.held(c.id); has < had {
			c.fatalf("the steward has taken %v back, which the log lacks", had-has)
		}
	})
}

func TestAStoppedEdgesQuotaIsFreedAtOnce(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.stop(c.id)
		c.m.PowerOff()
		freed := false
		c.within(3*time.Second, "the quota is freed", func() bool {
			c.ForfeitDisks(c.id, disk.MayStart, func() { freed = true })
			c.Run(500 * time.Millisecond)
			return freed
		})
	})
}

func TestACopyIsAttestedOnlyAfterItsOriginalsLease(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.m.PowerOff()
		copied := c.Replace(c.id)
		copied.Disk.Restore(c.m.Disk.Image())
		c.sever([]unit.NodeID{c.id}, c.Plan().Nodes[c.id].Backups)
		c.StartOn(copied)
		c.Run(time.Second)
		attest := func() (err error) {
			err = errors.New("no answer")
			copied.Do(func() { err = rig.Attest(copied, &v1.AttestRequest{Disk: v1.Disk_DISK_INTACT}) })
			c.Run(tick)
			return err
		}
		c.expectLeaseRefusal(attest())
		c.Run(aloneLease)
		if err := attest(); err != nil {
			c.fatalf("after the lease: %v", err)
		}
		c.within(5*time.Second, "the copy continues", func() bool { return c.Check.Edge(c.id).Verdict == view.BoundDisk })
	})
}

// In the draft, it checked in there, and lifted the fence over its successor's quota.
func TestAReplacedMachineThatGoesOnAloneLiftsNoFenceAtARefoundedHome(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.replace()
		successor := c.Machines[c.id]
		c.obtain(2*time.Second, "the successor admits", c.id, c.request("out", unit.Gbps, outpostTTL))
		c.reboot(time.Second)
		c.expectToDecide()
		successor.PowerOff()
		c.refoundAll(c.id)
		c.m.Unplugged = false
		c.within(10*time.Second, "the old machine breaks", func() bool { return c.Check.View(c.m).Stage == view.InDoubt })
		c.Run(3 * time.Second)
		if !slices.ContainsFunc(c.Books(core).Holders, func(h view.Holder) bool { return h.Node == c.id && h.Fence }) {
			c.fatalf("no fence stands: %+v", c.Books(core))
		}
	})
}

// In the draft, the close reached only the backups. A new folder went on from it, and so did the old machine.
func TestAStalledTrustedDisksCloseCountsNowhere(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.m.Disk.SetHealth(world.Stalled)
		synced := c.m.Disk.Image()
		c.stop(c.id)
		c.m.PowerOff()
		c.m.Disk.SetHealth(world.Healthy)
		c.m.Disk.RollBack(synced)
		c.m.Unplugged = true
		c.StartOn(c.Replace(c.id))
		c.within(10*time.Second, "the new folder is ready", c.ready(c.id))
		for range 10 {
			c.ask(c.id, c.request("out", 20*unit.Mbps, outpostTTL))
		}
		c.reboot(0)
		c.expectToDecide()
		c.expectVerdict(c.id, view.Broke)
	})
}

// A start that is stopped declares its log complete, and a copy then continues with no fence.
func TestALogThatWasDeclaredCompleteNeverGoesOnAlone(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.cutOff()
		c.m.PowerOff()
		c.StartOn(c.m)
		c.Run(100 * time.Millisecond)
		c.m.Do(c.Node(c.id).StopAlone)
		c.stop(c.id)
		c.m.PowerOff()
		c.StartOn(c.m)
		c.Run(2 * aloneWithin)
		c.expectToWait()
	})
}

func TestARunThatWasOverruledDoesNotGoOnAloneAgain(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.cutOff()
		c.reboot(time.Second)
		c.refoundAll(c.id)
		c.HealAll()
		was, again := view.Alone, 0
		c.within(10*time.Second, "the edge breaks", func() bool {
			stage := c.Check.View(c.m).Stage
			if stage == view.Alone && was != view.Alone {
				again++
			}
			was = stage
			return stage == view.InDoubt
		})
		if again > 1 { // The plan that refounds its home makes it start again, before that home has spoken.
			c.failf(check.Stuck, "it went on alone %d more times", again)
		}
	})
}

func TestAnEdgeThatWentOnAloneBreaksIfItsDiskIsNoLongerTrusted(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.cutOff()
		c.reboot(time.Second)
		admitted := c.small()
		c.obtain(tick, "it admits", c.id, admitted)
		c.propose(c.edited(func(net *topology.Topology) { net.Edges[c.id].TrustDisk = plan.TrustNever }))
		c.Run(time.Second)
		c.HealAll()
		c.within(10*time.Second, "the edge breaks", c.inStage(c.id, view.InDoubt))
		c.obtain(2*time.Second, "what it admitted alone is confirmed", c.id, admitted)
	})
}
