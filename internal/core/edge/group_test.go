package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
)

func TestAGroupIsChargedOnceAtItsHighestRateOnEachLink(t *testing.T) {
	c := newCluster(t, network{})
	high := c.must(0, c.reserve("tv", 25*mbps, inGroup("news")))
	c.must(0, c.reserve("tv", 8*mbps, inGroup("news"), lasting(5*time.Second)))
	low := c.must(0, c.reserve("bare", 4*mbps, inGroup("news")))
	c.must(0, c.reserve("alt", 2*mbps, inGroup("news")))
	c.uses(0, 25*mbps, 25*mbps, 2*mbps)
	c.reboot()
	c.uses(0, 25*mbps, 25*mbps, 2*mbps)

	c.release(0, high)
	c.uses(0, 8*mbps, 8*mbps, 2*mbps)
	c.Run(7 * time.Second)
	c.uses(0, 0, 4*mbps, 2*mbps)

	c.must(0, call.Request{Op: call.Modify, ID: low.ID, Path: "alt"})
	c.uses(0, 0, 0, 4*mbps)
	if moved := c.must(0, call.Request{Op: call.Modify, ID: low.ID, Group: "sport"}); moved.Group != "sport" {
		t.Fatalf("the reservation is %+v", moved)
	}
	c.uses(0, 0, 0, 6*mbps)
	c.must(0, call.Request{Op: call.Modify, ID: low.ID, LeaveGroup: true})
	c.must(0, c.reserve("alt", mbps, inGroup("sport")))
	c.uses(0, 0, 0, 7*mbps)
}

func TestAMemberOfAFlowingGroupIsAdmittedOnAFullLinkWhileCutOff(t *testing.T) {
	c := newCluster(t, network{})
	c.must(0, c.reserve("tv", 25*mbps, inGroup("news")))
	c.fill(0, "tv", 25*mbps)
	c.cutOff[0] = true
	for range 2000 {
		c.atOnce(0, c.reserve("tv", 25*mbps, inGroup("news")))
	}
	if a := c.ask(0, c.reserve("tv", 25*mbps, inGroup("sport"))); a.Outcome != call.Rejected {
		t.Fatalf("a new group on a full link is answered %+v", a)
	}
}

func TestARestoredGroupIsKeptAsOneStream(t *testing.T) {
	c := newCluster(t, network{})
	for range 100 {
		c.must(0, c.reserve("tv", 25*mbps, inGroup("news"), ownedBy("home")))
	}
	c.wipe(0)
	if r := c.get(0, "r1"); r.Group != "news" || r.Owner != "home" {
		t.Fatalf("the restored reservation is %+v", r)
	}
	c.uses(0, 25*mbps, 25*mbps, 0)
	c.Run(time.Second)
	c.endFences()
	c.within(5*time.Second, "the reservations are ordinary", func() bool { return c.node(0).Edge().Unconfirmed == 0 })
	c.uses(0, 25*mbps, 25*mbps, 0)
}

func TestLeavingAGroupTakesNothingMoreOfALinkThatIsDown(t *testing.T) {
	c := newCluster(t, network{})
	c.must(0, c.reserve("bare", 25*mbps, inGroup("news")))
	r := c.must(0, c.reserve("bare", 25*mbps, inGroup("news")))
	c.setDown(mainLink, true)
	c.Run(time.Second)
	rejected(t, c.ask(0, call.Request{Op: call.Modify, ID: r.ID, Group: "sport"}), call.LinkDown, "main", "")
	rejected(t, c.ask(0, call.Request{Op: call.Modify, ID: r.ID, LeaveGroup: true}), call.LinkDown, "main", "")
	c.atOnce(0, call.Request{Op: call.Modify, ID: r.ID, Rate: 8 * mbps})
	c.uses(0, 0, 25*mbps)
}
