package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/planlog"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

func (c *cluster) expectVerdict(want view.Verdict) {
	c.t.Helper()
	c.ready(0)
	if v := c.node(0).Edge(); v.Verdict != want {
		c.t.Fatalf("the verdict is %q and not %q, because %s", v.Verdict, want, v.Start)
	}
}

func (c *cluster) expectNoFence() {
	c.t.Helper()
	for _, m := range c.Machines {
		c.ready(m.ID)
		if v := c.node(m.ID).Edge(); len(v.Fences) > 0 || v.Verdict == view.Broke {
			c.t.Errorf("e%d has broken, because %s", m.ID, v.Start)
		}
	}
}

// hold drops the first edge's messages of one type, until the function that it returns is called.
func hold[M wire.Message](c *cluster) (release func()) {
	usual := c.Net.Blocked
	c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		_, held := m.(M)
		return from == 0 && held || usual(from, to, m)
	}
	return func() { c.Net.Blocked = usual }
}

func TestABlackoutOfTheWholeFleetCostsNothing(t *testing.T) {
	c := newCluster(t, network{})
	held := c.must(0, c.reserve("tv", 900*mbps))
	for _, m := range c.Machines {
		c.cutOff[m.ID] = true
	}
	c.Run(20 * time.Second)
	held = c.must(0, rated(held, 800*mbps))
	for _, m := range c.Machines {
		m.PowerOff()
		c.start(m.ID)
	}
	clear(c.cutOff)
	c.expectNoFence()
	c.expectStanding(held)
	c.atOnce(0, extending(held))
}

func TestAnOldFolderDoesNotOutrankItsBackupsHoweverOftenItStarts(t *testing.T) {
	c := newCluster(t, network{})
	m := c.Machines[0]
	old := m.Disk.Image()
	held := c.must(0, c.reserve("tv", mbps))
	c.Run(2 * time.Second)
	m.PowerOff()
	m.Disk.Restore(old)
	release := hold[*wire.Seal](c)
	for range 3 {
		m.PowerOff()
		c.start(0)
		c.Run(5 * time.Second)
		c.expectOutcome(naming(call.Get, held), call.Unavailable)
	}
	release()
	c.expectVerdict(view.Broke)
	c.expectStanding(held)
}

func TestASecondCopyOfAClosedLogDoesNotContinue(t *testing.T) {
	c := newCluster(t, network{})
	m := c.Machines[0]
	c.stopCleanly()
	closed := m.Disk.Image()
	hold[*wire.Ship](c)
	for _, want := range []view.Verdict{view.ClosedLog, view.Broke} {
		m.PowerOff()
		m.Disk.Restore(closed)
		c.start(0)
		c.expectVerdict(want)
	}
}

func TestANewDiskContinuesAClosedCopy(t *testing.T) {
	c := newCluster(t, network{untrusted: true})
	held := c.must(0, c.reserve("tv", 900*mbps))
	for range 2 {
		c.stopCleanly()
		c.wipe(0)
		c.expectNoFence()
		c.atOnce(0, extending(held))
		c.Run(5 * time.Second)
	}
}

func TestABreakIsFencedEvenIfAnotherRunChecksItIn(t *testing.T) {
	c := newCluster(t, network{})
	held := c.must(0, c.reserve("tv", 100*mbps))
	c.Run(2 * time.Second)
	c.Machines[0].PowerOff()
	c.Machines[0].Disk.Wipe()
	release := hold[*wire.CheckIn](c)
	c.start(0)
	c.Run(10 * time.Second)
	c.Machines[0].Kill()
	c.start(0)
	c.expectOutcome(naming(call.Release, held), call.Unavailable)
	release()
	c.reboot()
	if c.expectVerdict(view.BoundDisk); c.share(0, mainLink).Fenced < held.Rate {
		t.Errorf("the link has %+v", c.share(0, mainLink))
	}
}

func TestABreakWaitsForADarkBackupUntilItIsGivenUp(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	m, backups := c.Machines[0], c.node(0).Plan().Nodes[0].Backups
	away := backups[0]
	c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		return from == 0 && to == away && m.Class() == wire.ClassBackup
	}
	lost := c.must(0, c.reserve("tv", mbps))
	c.Run(2 * time.Second)
	m.PowerOff()
	m.Disk.Wipe()
	away = backups[1]
	c.start(0)
	c.Run(time.Minute)
	if v := c.node(0).Edge(); v.Obstacle != view.AwaitsBackups || !slices.Equal(v.Awaited, backups[1:]) {
		t.Fatalf("it waits for %s", v.Waiting)
	}
	m.Do(func() { c.node(0).GiveUpBackups(backups) })
	c.expectVerdict(view.Broke)

	// The copy that was done without is of an earlier incarnation, so it forces no further break.
	incarnation := c.node(0).Edge().Saved.Incarnation
	away = 0
	c.Run(10 * time.Second)
	c.reboot()
	if v := c.node(0).Edge(); v.Saved.Incarnation != incarnation {
		t.Errorf("it broke again, because %s", v.Start)
	}
	c.expectOutcome(extending(lost), call.MaybeLost)
}

func TestAWitnessThatSpeaksLateForcesABreak(t *testing.T) {
	c := newCluster(t, network{})
	c.revertBehindTheBackups()
	release := hold[*wire.Seal](c)
	hold[*wire.Ship](c)
	c.start(0)
	c.expectVerdict(view.BoundDisk)
	release()
	c.Run(5 * time.Second)
	c.expectVerdict(view.Broke)
}

func TestTrustThatComesDuringAStartDoesNotSpeakForTheDisk(t *testing.T) {
	c := newCluster(t, network{untrusted: true})
	c.must(0, c.reserve("tv", mbps))
	release := hold[*wire.Seal](c)
	c.Machines[0].PowerOff()
	c.start(0)
	c.apply(network{})
	c.Machines[0].PowerOff()
	release()
	c.start(0)
	c.expectVerdict(view.Broke)
}

func TestAContradictionOutlastsTheStartThatHeardIt(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	m, backups := c.Machines[0], c.node(0).Plan().Nodes[0].Backups
	c.revertBehindTheBackups()
	usual := c.Net.Blocked
	c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		return from == 0 && to == backups[1] && m.Class() == wire.ClassBackup
	}
	c.start(0)
	c.Run(10 * time.Second)
	m.PowerOff()
	c.Net.Blocked = usual
	hold[*wire.Seal](c)
	hold[*wire.Ship](c)
	c.start(0)
	c.Run(10 * time.Second)
	if v := c.node(0).Edge(); v.Obstacle != view.AwaitsBackups {
		t.Errorf("it is %s, because %s", v.Stage, v.Start)
	}
}

// revertBehindTheBackups puts the first edge's trusted disk back to a point that only its backups have heard past.
func (c *cluster) revertBehindTheBackups() {
	m, held := c.Machines[0], c.must(0, c.reserve("tv", 100*mbps))
	c.Run(2 * time.Second)
	release := hold[*wire.Report](c)
	c.Run(time.Second)
	old := m.Disk.Image()
	c.must(0, extending(held))
	c.Run(2 * time.Second)
	m.PowerOff()
	m.Disk.RollBack(old)
	release()
}

func TestAnAttestedDiskContinues(t *testing.T) {
	c := newCluster(t, network{untrusted: true})
	c.must(0, c.reserve("tv", mbps))
	c.Machines[0].PowerOff()
	c.start(0)
	c.Machines[0].Do(func() { c.node(0).AttestDisk() })
	c.expectNoFence()
}

func TestNoProcessResumesARunAfterAnotherHasTakenANumber(t *testing.T) {
	c := newCluster(t, network{})
	m := c.Machines[0]
	c.apply(network{spare: "2Gbps"})
	c.Run(time.Second)
	m.Kill()
	sound := m.Disk.Image()
	m.Disk.Corrupt(planlog.ID)
	release := hold[*wire.Seal](c)
	c.start(0)
	c.within(5*time.Second, "it has a number", func() bool { return c.node(0).Edge().Run == 2 })
	m.Kill()
	m.Disk.RollBack(sound)
	release()
	c.start(0)
	c.expectVerdict(view.MarkedLog)
}

func TestALogThatOutgrowsItsCopiesRefusesOnlyNewReservations(t *testing.T) {
	net := network{}.parse(t)
	net.CopySize = 2 << 20
	c := foundCluster(t, net, 0, 1)
	var ids []string
	for more := c.batch(); len(more) > 0; more = c.batch() {
		if ids = append(ids, more...); len(ids) > net.CopySize/40 {
			t.Fatal("it admits more than a copy could hold")
		}
	}
	for range 10 {
		if n := c.askEach(ids, call.Request{Op: call.Extend, TTL: hour}); n != len(ids) || n == 0 || c.logBytes() > net.CopySize {
			t.Fatalf("%d of %d are renewed, in a log of %d bytes", n, len(ids), c.logBytes())
		}
	}
}

func TestAnEdgeIsReadyOnlyOnceItKnowsTheQuotaOfAllThatItHolds(t *testing.T) {
	const paths = 1000 // Their lines take ten pages.
	c := foundCluster(t, homes(t, paths, ""), 0, 1)
	c.stand(paths, paths, func(*call.Request, int) {})
	c.reboot()
	if n := c.node(0).Edge().Unconfirmed; n > 0 {
		t.Errorf("it is ready with %d reservations unconfirmed", n)
	}
}

func TestANewDiskIsTrustedByAPlanThatComesAfterItsVerdict(t *testing.T) {
	c := newCluster(t, network{untrusted: true})
	c.apply(network{})
	c.must(0, c.reserve("tv", 900*mbps))
	c.stopCleanly()
	usual := c.Net.Blocked
	c.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
		_, isPlan := m.(*wire.NewPlan)
		return to == 0 && (isPlan || m.Class() == wire.ClassRaft)
	}
	c.Machines[0].Disk.Wipe()
	c.start(0)
	c.within(5*time.Second, "it has its verdict", func() bool { return c.node(0).Edge().Verdict == view.ClosedLog })
	if c.node(0).Plan().Version != 1 {
		t.Fatal("it has not started by its folder's plan")
	}
	c.Net.Blocked = usual
	c.Run(10 * time.Second)
	c.reboot()
	c.expectNoFence()
}
