package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestAPastRevisionFromTheLogsLastTickRenewsLongAfterTheFence(t *testing.T) {
	net := network{untrusted: true}.parse(t)
	net.MaxTTL = time.Minute
	c := foundCluster(t, net, 0, 1)
	first := c.must(0, c.reserve("tv", 8*mbps, lasting(time.Minute)))
	c.reboot()
	c.Run(time.Second)
	c.expectLastingRevision(first)
}

// expectLastingRevision modifies a reservation, and names its past revision well after the fence of 11 minutes.
func (c *cluster) expectLastingRevision(first call.Reservation) {
	c.must(0, rated(first, 4*mbps))
	for range 30 {
		c.must(0, call.Request{Op: call.Extend, ID: first.ID, TTL: time.Minute})
		c.Run(30 * time.Second)
	}
	c.must(0, call.Request{Op: call.Extend, ID: first.ID, TTL: time.Minute, Revision: first.Revision})
}

func TestReleasesOfOtherIDsBarNoLostSessionWhenLastingTombstonesRunOut(t *testing.T) {
	c, lost, _ := floodAfterALoss(t)
	c.must(0, regaining(lost))
}

func TestAFloodOfReleasesAndARestartBarOnlyTheSessionsThatWereReleased(t *testing.T) {
	for name, fault := range map[string]func(*cluster){
		"a reboot": (*cluster).reboot,
		"a compaction": func(c *cluster) {
			c.beginCompaction()
			c.reboot() // The start hurries another.
			c.within(10*time.Second, "a compaction ends", func() bool { return !c.compacting() })
			c.reboot()
		},
		"crashes all through a compaction": func(c *cluster) {
			c.beginCompaction()
			for i := 0; i < 200 && c.compacting(); i++ {
				c.Machines[0].Kill()
				c.start(0)
				before := c.logBytes()
				c.Await(200*tick, tick/4, func() bool { return c.logBytes() > before+40<<10 || !c.compacting() })
			}
			if c.compacting() {
				c.t.Fatal("the compaction never ends")
			}
			c.reboot()
		},
		"a second lost disk": func(c *cluster) {
			c.doubt()
			c.reboot()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, lost, released := floodAfterALoss(t)
			fault(c)
			for _, r := range released {
				if a := c.ask(0, regaining(r)); a.Outcome != call.MaybeLost && a.Outcome != call.NotFound {
					t.Errorf("a session that was released gets %+v", a)
				}
			}
			c.must(0, regaining(lost))
		})
	}
}

func (c *cluster) beginCompaction() {
	for !c.compacting() {
		c.floodEvents(100, 100)
	}
}

// The filter that tells the released ids from the others fills up.
func TestKnownIssueFloodUponFloodOfReleasesBarsLostSessions(t *testing.T) {
	t.Parallel()
	c, lost, _ := floodAfterALoss(t)
	for c.ids < 2_000_000 {
		c.flood(func() call.Request { return call.Request{Op: call.Release, ID: c.reserve("", 0).ID} })
		c.Run(2 * call.DeadTime)
	}
	c.expectOutcome(regaining(lost), call.MaybeLost)
}

// floodAfterALoss loses some sessions, and releases all but one of them when there is no room for lasting tombstones.
func floodAfterALoss(t *testing.T) (c *cluster, lost call.Reservation, released []call.Reservation) {
	c = foundCluster(t, network{}.parse(t), smallMachine, 1)
	c.must(0, c.reserve("tv", 8*mbps))
	c.Run(time.Second)
	lost = c.loseDiskAfter(func() call.Reservation {
		for range 20 {
			released = append(released, c.must(0, c.reserve("tv", 1)))
		}
		return c.must(0, c.reserve("tv", mbps))
	})
	c.flood(func() call.Request { return call.Request{Op: call.Release, ID: c.reserve("", 0).ID} })
	c.Run(2 * call.DeadTime)
	for _, r := range released {
		c.must(0, call.Request{Op: call.Release, ID: r.ID})
	}
	c.Run(2 * call.DeadTime)
	return c, lost, released
}

func TestAnEventConfirmsWhatWaitedForALimitThatWasLiftedWhileItsEdgeWasDown(t *testing.T) {
	c := newCluster(t, network{classes: "[{id: call}, {id: tv, up_to: 20%}]"})
	held := c.restoreWhatWasGivenAway(150 * mbps) // Its fence has ended, so that it waits for the limit alone.
	c.Run(3 * time.Second)
	page := c.ask(0, call.Request{Op: call.List}).Page
	if !page.Reservations[0].Unconfirmed {
		t.Fatalf("it lists %+v", page.Reservations)
	}
	c.Machines[0].PowerOff()
	c.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
		_, numbers := m.(*wire.Register)
		return numbers && to == 0
	}
	c.start(0)
	c.apply(network{classes: "[{id: call}, {id: tv}]"})
	c.Net.Blocked = nil
	c.ready(0)
	c.Run(3 * time.Second)
	c.expectStory(page.After, held.ID, told{call.Changed, false})
}

func TestARevisionThatWasReplacedInTheLogsLastTickStillRenews(t *testing.T) {
	c := newCluster(t, network{untrusted: true})
	c.logOneMore()
	first := c.must(0, c.reserve("tv", 3*mbps))
	second := c.must(0, rated(first, 2*mbps))
	c.reboot()
	c.Run(time.Second)
	c.must(0, rated(second, mbps))
	c.must(0, extending(first))
	c.reboot()
	c.must(0, extending(first))
}

func (c *cluster) breakWhileRunning() {
	c.Machines[0].Do(c.node(0).DeclarePutBack)
	c.Run(time.Second)
	c.ready(0)
}

func TestAPastRevisionRenewsLongAfterARunningEdgesBreak(t *testing.T) {
	net := network{}.parse(t)
	net.MaxTTL = time.Minute
	c := foundCluster(t, net, 0, 1)
	first := c.must(0, c.reserve("tv", 8*mbps, lasting(time.Minute)))
	c.breakWhileRunning()
	c.expectLastingRevision(first)
}

func TestARevisionThatWasReplacedBeforeARunningEdgesBreakStillRenews(t *testing.T) {
	c := newCluster(t, network{untrusted: true})
	first := c.must(0, c.reserve("tv", 3*mbps))
	second := c.must(0, rated(first, 2*mbps))
	c.Run(time.Second)
	third := c.must(0, rated(second, 4*mbps))
	c.logOneMore()
	c.breakWhileRunning()
	c.must(0, rated(third, mbps))
	unseen := second // Another machine of this edge might have made it.
	unseen.Revision++
	for range 2 {
		c.must(0, extending(first))
		c.must(0, extending(second))
		c.expectOutcome(extending(unseen), call.MaybeLost)
		c.reboot()
	}
}

// This is expected to fail. The log has dropped the event that had the revision.
func TestKnownIssueARevisionThatWasReplacedLongBeforeARunningEdgesBreakReadsAsLost(t *testing.T) {
	c := newCluster(t, network{})
	first := c.must(0, c.reserve("tv", 3*mbps))
	second := c.must(0, rated(first, 2*mbps))
	c.floodEvents(2*call.KeptEvents, 500)
	c.Run(time.Second)
	c.breakWhileRunning()
	c.must(0, rated(second, mbps))
	c.expectOutcome(extending(first), call.MaybeLost)
}

// This is expected to fail. Each change takes the revision a tick further ahead of the clock.
func TestKnownIssueARevisionThatAFloodReplacedBeforeABreakReadsAsLost(t *testing.T) {
	c := newCluster(t, network{untrusted: true})
	var past call.Reservation
	last := c.must(0, c.reserve("tv", 3*mbps))
	for range 20 {
		past, last = last, c.must(0, rated(last, 2*mbps))
	}
	c.reboot()
	c.Run(time.Second)
	c.must(0, rated(last, mbps))
	c.expectOutcome(extending(past), call.MaybeLost)
}
