package edge_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/call"
	"headroom/internal/core/node"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

const pastDead = call.DeadTime + 5*time.Second

func (c *cluster) losePowerInARestart() {
	c.stopCleanly()
	c.cutOff[0] = true
	c.start(0)
	c.Run(2 * time.Second)
	c.Machines[0].PowerOff()
	c.cutOff[0] = false
	c.reboot()
}

// eachStart runs a test with each kind of start that loses no record, and with none.
func eachStart(t *testing.T, test func(c *cluster, start func())) {
	t.Parallel()
	for name, start := range map[string]func(*cluster){
		"no start":                  func(*cluster) {},
		"a crash":                   func(c *cluster) { c.Machines[0].Kill(); c.start(0); c.ready(0) },
		"a power loss":              (*cluster).reboot,
		"a power loss in a restart": (*cluster).losePowerInARestart,
		"a lost disk":               func(c *cluster) { c.wipe(0) },
		"its first folder": func(c *cluster) {
			c.Run(time.Second)
			c.Machines[0].PowerOff()
			c.Machines[0].Disk.Restore(world.New(world.Config{}).Add().Disk.Image())
			c.reboot()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{untrusted: true})
			test(c, func() { start(c) })
		})
	}
}

// logOneMore has every copy of the first edge's log reach well past all that it has answered.
func (c *cluster) logOneMore() {
	c.Run(time.Second)
	c.must(0, c.reserve("tv", 8*mbps))
	c.Run(time.Second)
}

// admitUnheard returns a reservation whose admit the first edge has lost with its disk.
func (c *cluster) admitUnheard() call.Reservation {
	c.logOneMore() // It fetches the quota.
	return c.loseDiskAfter(func() call.Reservation { return c.must(0, c.reserve("tv", mbps)) })
}

// expectOver demands that a reservation's holder is told for good that it has ended.
func (c *cluster) expectOver(r call.Reservation) {
	c.t.Helper()
	if a := c.ask(0, regaining(r)); a.Outcome != call.NotFound && a.Outcome != call.MaybeLost {
		c.t.Fatalf("the Reserve of an ended reservation is answered %+v", a)
	}
}

func TestAFormerHolderWhoseRevisionRanAheadReleasesNoSuccessor(t *testing.T) {
	c := newCluster(t, network{})
	request := c.reserve("tv", 8*mbps)
	c.must(0, request)
	c.mustAll(30_000, func(i int) call.Request {
		return call.Request{Op: call.Modify, ID: request.ID, Rate: 8*mbps - 1 - unit.Kbps(i%2)}
	})
	former := c.get(0, request.ID)
	c.release(0, former)
	c.Run(call.DeadTime)
	for c.ask(0, request).Outcome == call.Ended {
		c.Run(time.Second)
	}
	later := c.must(0, request)
	c.wipe(0)
	c.must(0, naming(call.Release, former))
	c.must(0, extending(later))
}

func TestAReleaseInDoubtEndsOnlyTheLostHolderThatItNames(t *testing.T) {
	c := newCluster(t, network{})
	request := c.reserve("tv", 8*mbps, lasting(3*time.Second))
	former := c.must(0, request)
	c.logOneMore()
	later := c.loseDiskAfter(func() call.Reservation {
		c.Run(request.TTL + pastDead)
		request.TTL = 5 * time.Minute
		return c.must(0, request)
	})
	c.must(0, naming(call.Release, former))
	c.expectOver(former)
	c.Run(pastDead)
	c.expectOver(former)
	c.must(0, regaining(later))
}

// returnsAfterItsMinute releases a reservation, and reports whether its revision is admitted once its tombstone has gone.
func (c *cluster) returnsAfterItsMinute(r call.Reservation, meanwhile func()) bool {
	c.t.Helper()
	c.must(0, naming(call.Release, r))
	meanwhile()
	c.expectOver(r)
	c.Run(pastDead)
	repeat := regaining(r)
	waiting(&repeat)
	return c.ask(0, repeat).Outcome == call.OK
}

func TestALostAdmitThatIsReleasedStaysEnded(t *testing.T) {
	eachStart(t, func(c *cluster, start func()) {
		if c.returnsAfterItsMinute(c.admitUnheard(), start) {
			c.t.Fatal("a released reservation is admitted again by its revision")
		}
	})
}

func TestALostAdmitThatIsReleasedByItsIDAloneStaysEndedAndFreesTheID(t *testing.T) {
	eachStart(t, func(c *cluster, start func()) {
		lost := c.admitUnheard()
		c.release(0, lost)
		start()
		c.Run(pastDead)
		c.expectOver(lost)
		lost.Revision = 0
		c.must(0, regaining(lost))
	})
}

// A tail begins in the millisecond of the log's last record, and that record's revision must not pass for one of the tail.
func TestTheLastAdmitOfARestoredLogIsNotMadeAgainAfterItsRelease(t *testing.T) {
	returns := func(after func(*cluster)) bool {
		c := newCluster(t, network{untrusted: true})
		saved := c.must(0, c.reserve("tv", mbps))
		after(c)
		c.reboot()
		return c.returnsAfterItsMinute(saved, func() {})
	}
	if returns((*cluster).logOneMore) {
		t.Fatal("an earlier admit is made again")
	}
	if returns(func(c *cluster) { c.Run(2 * time.Second) }) {
		t.Fatal("a released reservation is admitted again, although no record was lost")
	}
}

func TestALostAdmitThatIsMadeAgainAndReleasedStaysEnded(t *testing.T) {
	eachStart(t, func(c *cluster, start func()) {
		lost := c.admitUnheard()
		anew := c.must(0, regaining(lost))
		c.must(0, naming(call.Release, anew))
		c.Run(pastDead)
		start()
		c.expectOver(anew)
		c.expectOver(lost)
	})
}

func TestALostSuccessorsReleaseSparesAFormerHolderThatWasModifiedSince(t *testing.T) {
	c := newCluster(t, network{})
	former, later := c.reuseUnheard(c.reserve("tv", 8*mbps))
	former = c.must(0, rated(former, 2*mbps))
	c.must(0, naming(call.Release, later))
	c.expectStanding(former)
}

func TestARestoredHolderThatIsReleasedLeavesItsIDToALostSuccessorAfterAMinute(t *testing.T) {
	eachStart(t, func(c *cluster, start func()) {
		request := c.reserve("tv", 8*mbps)
		c.must(0, request)
		c.logOneMore()
		former, later := c.reuseUnheard(request)
		c.must(0, naming(call.Release, former))
		released := c.Now()
		start()
		c.Run(released + call.DeadTime - time.Second - c.Now())
		c.expectOutcome(request, call.MaybeLost)
		c.Run(10 * time.Second)
		c.expectOver(former)
		c.expectOutcome(extending(later), call.MaybeLost)
		anew := c.must(0, regaining(later))
		c.must(0, naming(call.Release, former))
		c.expectStanding(anew)
	})
}

func TestWhatExpiredDuringARestartInDoubtStaysEnded(t *testing.T) {
	eachStart(t, func(c *cluster, start func()) {
		c.reboot()
		expired := c.must(0, c.reserve("tv", mbps, lasting(10*time.Second)))
		c.stopCleanly()
		c.Run(15 * time.Second)
		c.start(0)
		c.ready(0)
		c.expectOver(expired)
		start()
		c.expectOver(expired)
		c.Run(pastDead)
		c.expectOver(expired)
	})
}

func TestWhatWasReleasedAfterAPutBackStaysEnded(t *testing.T) {
	eachStart(t, func(c *cluster, start func()) {
		c.Machines[0].Do(c.node(0).DeclarePutBack)
		c.Run(time.Second)
		c.ready(0)
		released := c.must(0, c.reserve("tv", mbps))
		c.release(0, released)
		c.Run(pastDead)
		start()
		c.expectOver(released)
	})
}

func TestAPutBackOfARunningEdgeAdmitsOnlyWhatItsDiskLacked(t *testing.T) {
	c := newCluster(t, network{})
	m := c.Machines[0]
	c.logOneMore()
	saved := c.must(0, c.reserve("tv", mbps))
	c.Run(time.Second)
	c.cutOff[0] = true
	image := m.Disk.Image()
	lost := c.must(0, c.reserve("tv", mbps))
	m.PowerOff()
	m.Disk.Restore(image)
	c.cutOff[0] = false
	c.reboot()
	own := c.must(0, c.reserve("tv", mbps))
	c.release(0, saved, own)
	c.Run(pastDead)
	m.Do(c.node(0).DeclarePutBack)
	c.Run(time.Second)
	c.ready(0)
	c.expectOver(saved)
	c.expectOver(own)
	c.must(0, regaining(lost))
}

func TestAPutBackOfARunFromBeforeAnUpgradeRevivesNoReleasedReservation(t *testing.T) {
	c := foundClusterAt(t, plan.BaseFeatures, network{}.parse(t), littleMemory, 1)
	c.logOneMore()
	finished := placement.Amend(c.node(0).Plan(), func(next *plan.Plan) { next.Features = plan.SupportedFeatures })
	c.onLeader("the upgrade is finished", func(n *node.Node) error { return n.ProposePlan(finished) })
	c.Run(10 * time.Second)
	released := c.must(0, c.reserve("tv", mbps))
	c.release(0, released)
	c.must(0, c.reserve("tv", mbps, lasting(10*time.Second))) // Later ends follow, since the log's last ones are remembered.
	c.Run(pastDead)
	c.release(0, c.must(0, c.reserve("tv", mbps)))
	c.Machines[0].Do(c.node(0).DeclarePutBack)
	c.Run(time.Second)
	c.ready(0)
	if a := c.ask(0, regaining(released)); a.Outcome != call.MaybeLost {
		t.Errorf("its Reserve is answered %+v", a)
	}
}

func TestALoopOfLossesKeepsTheTailOfTheFirst(t *testing.T) {
	const rememberedTails = 32
	c := newCluster(t, network{untrusted: true})
	lost := c.admitUnheard()
	for range rememberedTails - 1 {
		c.reboot()
		c.endFences() // They would fill the link.
	}
	c.expectOutcome(extending(lost), call.MaybeLost)
	c.must(0, regaining(lost))
}

// releaseALostAdmit does that under a short max_ttl, and returns the Reserve that asks for it again.
func releaseALostAdmit(t *testing.T) (*cluster, call.Request) {
	short := network{}.parse(t)
	short.MaxTTL, short.Lease = time.Minute, time.Minute
	c := foundCluster(t, short, 0, 1)
	c.must(0, c.reserve("tv", 8*mbps, lasting(time.Minute)))
	c.Run(time.Second)
	lost := c.loseDiskAfter(func() call.Reservation { return c.must(0, c.reserve("tv", mbps, lasting(time.Minute))) })
	c.release(0, lost)
	again := regaining(lost)
	again.TTL = time.Minute
	return c, again
}

func TestALostAdmitThatIsReleasedStaysEndedWhenItsLastingTombstoneGoes(t *testing.T) {
	c, again := releaseALostAdmit(t)
	for range 200 {
		c.Run(time.Second)
		c.expectOutcome(again, call.MaybeLost)
	}
}

// A machine that ran on after it was replaced has made revisions that lie in no gap.
func TestAnEdgeInDoubtDoesNotCallAnEarlierHolderOfALiveIDEnded(t *testing.T) {
	c := newCluster(t, network{untrusted: true})
	c.reboot()
	c.Run(2 * time.Second)
	request := c.reserve("tv", mbps)
	unheardOf := call.Reservation{ID: request.ID, Revision: call.FirstRevision(c.Time())}
	c.logOneMore()
	c.reboot()
	c.must(0, request)
	c.expectOutcome(extending(unheardOf), call.MaybeLost)
	c.expectOutcome(call.Request{Op: call.Reserve, ID: request.ID, Path: "tv", Rate: mbps, TTL: hour, Revision: unheardOf.Revision}, call.Exists)
}
