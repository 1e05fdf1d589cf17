package edge_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// refusedOnSpare follows what edge 0 last told a steward of the demand that it has refused on the link spare.
func (c *cluster) refusedOnSpare() *unit.Kbps {
	told := new(unit.Kbps)
	c.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
		if r, ok := m.(*wire.Report); ok && from == 0 && r.Condition != nil {
			*told = 0
			for _, refusal := range r.Condition.Refused {
				if refusal.Link == spare {
					*told = refusal.Rate
				}
			}
		}
		return false
	}
	return told
}

func TestACallerThatObeysAFullLinkAsksSeldomCountsOnceAndGetsTheRoomThatComes(t *testing.T) {
	for class, held := range map[string]unit.Kbps{"emergency": 930 * mbps, "tv": 890 * mbps} {
		for _, holder := range []unit.NodeID{0, 1} {
			t.Run(fmt.Sprint(class, "/", holder), func(t *testing.T) {
				c := newCluster(t, network{classes: threeClasses})
				big := c.must(holder, c.reserve("alt", held, inClass(class)))
				c.fill(holder, "alt", 5*mbps, inClass(class))
				c.Run(2 * time.Minute)
				refused, r := c.refusedOnSpare(), c.reserve("alt", 25*mbps, inClass(class))
				tries := 0
				for began := c.Now(); c.Now()-began < 90*time.Second; tries++ {
					a := c.ask(0, r)
					if a.Outcome != call.Rejected || a.RetryAfter == 0 {
						t.Fatalf("it is answered %+v", a)
					}
					c.Run(a.RetryAfter)
				}
				if tries > 2*90 || *refused != 25*mbps {
					t.Errorf("in 90 s it asks %d times, and counts as %d kbps", tries, *refused)
				}
				c.release(holder, big)
				freed := c.Now()
				for a := c.ask(0, r); a.Outcome != call.OK; a = c.ask(0, r) {
					if c.Run(a.RetryAfter); c.Now()-freed > 3*time.Second {
						t.Fatalf("with room on the link it is still answered %+v", a)
					}
				}
				if c.Run(time.Minute + 10*time.Second); *refused != 0 {
					t.Errorf("a minute and a report later, %d kbps still count as refused", *refused)
				}
			})
		}
	}
}

// cutSpare declares the link spare down, and follows the refusals once edge 0 has heard of that.
func (c *cluster) cutSpare() (refused *unit.Kbps) {
	c.setDown(spare, true)
	c.within(time.Second, "the edge hears", func() bool { return c.share(0, spare).Down })
	return c.refusedOnSpare()
}

func TestRefusedDemandCountsEachTenantsIDAndEachGroupOnce(t *testing.T) {
	c := letting{}.start(t)
	refused := c.cutSpare()
	for range 3 {
		for _, tenant := range everyTenant {
			rejected(t, c.ask(0, c.reserve("alt", mbps, ofTenant(tenant), withID("same"))), call.LinkDown, "spare", "")
		}
		rejected(t, c.ask(0, c.reserve("alt", 8*mbps, inGroup("news"))), call.LinkDown, "spare", "")
	}
	if c.Run(15 * time.Second); *refused != 11*mbps {
		t.Errorf("%d kbps count as refused", *refused)
	}
}

func TestRefusedDemandCountsAGroupOnceHoweverItsMembersNameIt(t *testing.T) {
	c := letting{}.start(t)
	var members []string
	for range 3 {
		members = append(members, c.must(0, c.reserve("tv", mbps, inGroup("news"))).ID)
	}
	refused := c.cutSpare()
	for _, id := range members {
		joins := c.reserve("alt", 8*mbps)
		joins.Options = []call.Option{{Group: "sport"}}
		rejected(t, c.ask(0, joins), call.LinkDown, "spare", "")
		rejected(t, c.ask(0, call.Request{Op: call.Modify, ID: id, Path: "alt"}), call.LinkDown, "spare", "")
	}
	if c.Run(15 * time.Second); *refused != 9*mbps {
		t.Errorf("%d kbps count as refused", *refused)
	}
}

func TestRefusedDemandCountsAnIDOnceThatAsksForOneGroupAfterAnother(t *testing.T) {
	c := letting{}.start(t)
	refused := c.cutSpare()
	rejected(t, c.ask(0, c.reserve("alt", 8*mbps, inGroup("news"))), call.LinkDown, "spare", "")
	for _, channel := range []string{"films", "news", "music", "sport"} {
		rejected(t, c.ask(0, c.reserve("alt", 8*mbps, inGroup(channel), withID("box"))), call.LinkDown, "spare", "")
	}
	if c.Run(15 * time.Second); *refused != 16*mbps {
		t.Errorf("%d kbps count as refused", *refused)
	}
}
