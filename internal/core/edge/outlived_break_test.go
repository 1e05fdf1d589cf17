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
	c.must(0, rated(first, 4*mbps))
	for range 10 {
		c.must(0, call.Request{Op: call.Extend, ID: first.ID, TTL: time.Minute})
		c.Run(30 * time.Second)
	}
	c.must(0, call.Request{Op: call.Extend, ID: first.ID, TTL: time.Minute, Revision: first.Revision})
}

func TestReleasesOfOtherIDsBarNoLostSessionWhenLastingTombstonesRunOut(t *testing.T) {
	c, lost := floodAfterALoss(t)
	c.must(0, regaining(lost))
}

// This is expected to fail. Which ids those Releases named is only in memory.
func TestKnownIssueAFloodOfReleasesAndARestartBarLostSessions(t *testing.T) {
	c, lost := floodAfterALoss(t)
	c.reboot()
	c.expectOutcome(regaining(lost), call.MaybeLost)
}

func floodAfterALoss(t *testing.T) (c *cluster, lost call.Reservation) {
	c = startCluster(t, network{}, smallMachine, 1)
	c.must(0, c.reserve("tv", 8*mbps))
	c.Run(time.Second)
	lost = c.loseDiskAfter(func() call.Reservation { return c.must(0, c.reserve("tv", mbps)) })
	c.flood(func() call.Request { return call.Request{Op: call.Release, ID: c.reserve("", 0).ID} })
	c.Run(2 * call.DeadTime)
	return c, lost
}

func TestAnEventConfirmsWhatWaitedForALimitThatWasLiftedWhileItsEdgeWasDown(t *testing.T) {
	c := newCluster(t, network{classes: "[{id: call}, {id: tv, up_to: 20%}]"})
	held := c.must(0, c.reserve("bare", 150*mbps))
	c.doubt()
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
