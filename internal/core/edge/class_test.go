package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/exchange"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestEachClassFillsALinkToItsLimitAndNoFurther(t *testing.T) {
	c := newCluster(t, network{classes: threeClasses})
	var held unit.Kbps
	for _, want := range []struct {
		class, named string
		limit        unit.Kbps
	}{{"", "tv", 900 * mbps}, {"call", "call", 980 * mbps}, {"emergency", "", 1000 * mbps}} {
		admitted, last := c.fill(0, "bare", 2*mbps, inClass(want.class))
		if held += unit.Kbps(len(admitted)) * 2 * mbps; held > want.limit || held < want.limit*95/100 {
			t.Fatalf("class %q took the link to %d; its limit is %d", want.class, held, want.limit)
		}
		rejected(t, last, call.LinkFull, "main", want.named)
	}
}

func TestAnImportantCallIsAdmittedOnItsFirstTryOnALinkFullOfTelevision(t *testing.T) {
	c := newCluster(t, network{classes: threeClasses})
	quiet := c.follower()
	c.fill(0, "tv", 25*mbps)
	c.fill(0, "tv", 64)
	c.cutOff[quiet] = true
	c.fill(quiet, "tv", 64) // Television takes all the slack that it may, and none is replaced.
	c.Run(10 * time.Minute)
	for id := range unit.NodeID(usualEdges) {
		c.atOnce(id, c.reserve("tv", 64, inClass("call")))
		c.atOnce(id, c.reserve("tv", 64, inClass("emergency")))
	}
	c.fill(quiet, "tv", 64, inClass("call"))
	c.atOnce(quiet, c.reserve("tv", 64, inClass("emergency")))
}

func TestALimitAddedUnderLoadDrainsAndCountsAnEdgeThatIsCutOff(t *testing.T) {
	c := newCluster(t, network{})
	away := c.follower()
	for range 20 {
		c.must(away, c.reserve("bare", 25*mbps))
	}
	mine, _ := c.fill(0, "bare", 25*mbps)
	c.cutOff[away] = true
	c.apply(network{classes: "[{id: call}, {id: tv, up_to: 70%}]"})
	c.Run(time.Second)
	c.release(0, mine[:4]...)    // At least 800 Mbps are left.
	c.Run(50 * time.Millisecond) // The steward says that the link is no longer full.
	rejected(t, c.ask(0, c.reserve("bare", 25*mbps, waiting)), call.LinkFull, "main", "tv")
	c.must(0, c.reserve("bare", 25*mbps, inClass("call")))
	c.atOnce(0, call.Request{Op: call.Extend, ID: mine[4].ID, TTL: 90 * time.Minute})
	if live := len(c.list(0, "")) + len(c.list(away, "")); live != 20+len(mine)-4+1 {
		t.Fatalf("%d reservations are left of %d", live, 20+len(mine)-4+1)
	}

	c.release(0, mine[4:]...)
	c.cutOff[away] = false
	c.Run(5 * time.Second)
	if again, _ := c.fill(0, "bare", 25*mbps); len(again) < 7 || len(again) > 8 {
		t.Fatalf("%d more fit under a limit that has room for 8", len(again))
	}
	c.apply(network{})
	c.Run(time.Second)
	if more, _ := c.fill(0, "bare", 25*mbps); len(more) < 9 {
		t.Fatalf("only %d more fit once the limit is gone", len(more))
	}
}

func TestALimitAddedDuringACheckInRefusesNoRenewal(t *testing.T) {
	c := newCluster(t, network{})
	edge := c.follower()
	held := c.must(edge, c.reserve("bare", 25*mbps))
	var late []func()
	c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		statement, is := m.(*wire.Statement)
		if is && to == edge && statement.NewestLimit == 0 {
			kept := *statement
			kept.Lines = slices.Clone(kept.Lines)
			late = append(late, func() { c.node(edge).Receive(from, &kept) })
		}
		return is && to == edge
	}
	c.Machines[edge].PowerOff()
	c.start(edge)
	c.Run(time.Second)
	c.apply(network{classes: "[{id: call}, {id: tv, up_to: 70%}]"})
	c.Run(50 * tick)
	for _, deliver := range late {
		c.Machines[edge].Do(deliver)
	}
	c.must(edge, extending(held))
	if a := c.ask(edge, c.reserve("bare", 1)); a.Outcome != call.Rejected {
		t.Errorf("without quota of the limit, a new request is answered %+v", a)
	}
}

func TestAnEdgeKnowsByItselfThatItsOwnUseLeavesNoRoom(t *testing.T) {
	c := newCluster(t, network{classes: threeClasses})
	c.must(0, c.reserve("bare", 800*mbps))
	c.Run(time.Minute)
	rejected(t, c.ask(0, c.reserve("bare", 150*mbps)), call.LinkFull, "main", "tv")
}

func TestARejectionNamesTheNarrowestOfTheLimitsThatAreFull(t *testing.T) {
	c := newCluster(t, network{})
	c.fill(0, "bare", 25*mbps)
	c.apply(network{classes: threeClasses})
	c.Run(time.Second)
	rejected(t, c.ask(0, c.reserve("alt", 901*mbps)), call.LinkFull, "spare", "tv")
	c.apply(network{main: "1100Mbps", classes: "[{id: emergency}, {id: call, up_to: 80%}, {id: tv, up_to: 50%}]"})
	c.Run(time.Second)
	rejected(t, c.ask(0, c.reserve("bare", mbps, waiting)), call.LinkFull, "main", "tv")
	rejected(t, c.ask(0, c.reserve("bare", mbps, waiting, inClass("call"))), call.LinkFull, "main", "call")
}

// A new limit starts with a copy of the edge's quota of the link, which may be more than the whole limit.
func TestAnEdgeNeverHoldsSlackOfANewLimitThatDrains(t *testing.T) {
	for name, overtaken := range map[string]bool{"in order": false, "behind a later statement": true} {
		c := newCluster(t, network{classes: "[{id: call}, {id: tv}]"})
		edge := c.follower()
		c.must(edge, c.reserve("bare", 600*mbps, inClass("call")))
		var (
			leader unit.NodeID
			first  *wire.Statement
			limit  unit.LinkID
		)
		c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			statement, is := m.(*wire.Statement)
			if !is || to != edge {
				return false
			}
			for _, l := range statement.Lines {
				if first == nil && plan.IsLimit(l.Link) && l.Granted >= 600*mbps {
					leader, first, limit = from, new(*statement), l.Link
					first.Lines = slices.Clone(first.Lines)
				}
			}
			return true
		}
		c.apply(network{classes: "[{id: call}, {id: tv, up_to: 30%}]"})
		c.Run(time.Second)
		c.within(5*time.Second, "the steward states the limit", func() bool { return first != nil })
		c.Machines[edge].Do(func() {
			if overtaken {
				next := *first
				next.Header, next.Lines = exchange.Header{Seq: first.Header.Seq + 1, Ack: first.Header.Ack}, nil
				c.node(edge).Receive(leader, &next)
			}
			c.node(edge).Receive(leader, first)
			if s := c.share(edge, limit); s.Quota > s.Used || !s.Full {
				t.Errorf("%s, the statement leaves the edge with %+v", name, s)
			}
		})
	}
}
