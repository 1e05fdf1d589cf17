package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func atRates(rates ...unit.Kbps) func(*call.Request) {
	return func(r *call.Request) {
		for _, rate := range rates {
			r.Options = append(r.Options, call.Option{Rate: rate})
		}
	}
}

func (c *cluster) expectRates(batch call.Request, want ...unit.Kbps) {
	c.t.Helper()
	var got []unit.Kbps
	for _, part := range c.expect(call.OK, batch).Page.Parts {
		got = append(got, part.Reservation.Rate)
	}
	if !slices.Equal(got, want) {
		c.t.Fatalf("the parts get %v kbps; want %v", got, want)
	}
}

func TestABatchFallsBackToOptionsThatFitTogether(t *testing.T) {
	for name, v := range map[string]struct {
		others              unit.Kbps
		first, second, want []unit.Kbps
	}{
		"the later part":        {0, []unit.Kbps{60_000, 10_000}, []unit.Kbps{60_000, 10_000}, []unit.Kbps{60_000, 10_000}},
		"beside another edge's": {50_000, []unit.Kbps{30_000, 10_000}, []unit.Kbps{30_000, 10_000}, []unit.Kbps{30_000, 10_000}},
		"the earlier part":      {0, []unit.Kbps{95_000, 92_000, 10_000}, []unit.Kbps{60_000, 10_000}, []unit.Kbps{10_000, 60_000}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{main: "100Mbps"})
			if v.others > 0 {
				c.must(1, c.reserve("bare", v.others))
			}
			c.Run(2 * time.Second)
			c.expectRates(patiently(atomically(c.reserve("bare", 0, atRates(v.first...)), c.reserve("bare", 0, atRates(v.second...)))), v.want...)
		})
	}
}

func TestEachPartOfABatchHasTheCushionOfItsOwnClass(t *testing.T) {
	c := newCluster(t, network{main: "100Mbps", classes: "[{id: voice}, {id: video, up_to: 98%}]", edges: 1})
	c.must(0, c.reserve("bare", 97*mbps))
	c.Run(time.Second)
	sound := func(rate unit.Kbps) call.Request { return c.reserve("bare", rate, inClass("voice")) }
	c.expect(call.Rejected, patiently(atomically(sound(1500), sound(1500), c.reserve("bare", 1))))
	c.expect(call.Rejected, patiently(atomically(sound(1), c.reserve("bare", 1500))))
	c.expectRates(patiently(atomically(sound(1500), c.reserve("bare", mbps))), 1500, mbps)
}

func TestABatchThatEndsWithItsPresentTermsIsNeverShed(t *testing.T) {
	c := newCluster(t, network{})
	held := []call.Reservation{c.must(0, c.reserve("bare", 100)), c.must(0, c.reserve("bare", 100))}
	raise := atomically(about(held[0], call.Modify, atRates(mbps, 100)), about(held[1], call.Modify, atRates(mbps, 100)))
	lower := atomically(about(held[0], call.Modify, toRate(100)), about(held[1], call.Modify, toRate(100)))
	kept := 0
	for round := range 400 {
		for edge := range unit.NodeID(usualEdges) {
			c.askAll(edge, c.reserve("bare", 2*mbps, lasting(2*time.Second)), c.reserve("bare", 2*mbps, lasting(3*time.Second)))
		}
		c.Run(10 * time.Millisecond)
		if a := c.expect(call.OK, []call.Request{raise, patiently(raise)}[round%2]); a.Part(1).Reservation.Rate == 100 {
			kept++
		}
		c.expect(call.OK, lower)
	}
	if kept == 0 {
		t.Fatal("the link was never full")
	}
}

func TestABatchFallsBackToOptionsThatFitItsOwnersLimit(t *testing.T) {
	c := foundCluster(t, letting{ownerLimit: 10 * mbps}.parse(t), 0, 1)
	home := ownedBy("home")
	c.expectRates(patiently(atomically(c.reserve("bare", 0, home, atRates(8*mbps, 2*mbps)), c.reserve("bare", 4*mbps, home))), 2*mbps, 4*mbps)
}

func TestWhatABatchFreesOfACushionGoesToNoLesserClass(t *testing.T) {
	c := newCluster(t, network{main: "100Mbps", classes: "[{id: voice}, {id: video, up_to: 98%}]"})
	sound := c.must(0, c.reserve("bare", 300, inClass("voice")))
	for rate := 64 * mbps; rate > 0; rate /= 2 {
		c.ask(1, patiently(c.reserve("bare", rate, inClass("voice"))))
		c.Run(2 * time.Second)
	}
	c.expectParts(patiently(atomically(about(sound, call.Release), c.reserve("bare", 300))), call.Aborted, call.Rejected)
	c.expect(call.OK, atomically(about(sound, call.Release), c.reserve("bare", 300, inClass("voice"))))
}

func TestABatchFallsBackWhicheverLinkItsRejectionNames(t *testing.T) {
	among := func(options ...call.Option) func(*call.Request) {
		return func(r *call.Request) { r.Options = options }
	}
	onMain := func(rate unit.Kbps) call.Option { return call.Option{Path: "bare", Rate: rate} }
	onSpare := func(rate unit.Kbps) call.Option { return call.Option{Path: "alt", Rate: rate} }
	for _, last := range []string{"full", "down"} {
		t.Run("the last option's link is "+last, func(t *testing.T) {
			c := newCluster(t, network{})
			c.must(0, c.reserve("alt", 700*mbps))
			if last == "down" {
				c.setDown(spare, true)
			}
			c.Run(2 * time.Second)
			first, second := c.reserve("bare", 0, atRates(600*mbps, 100*mbps)), c.reserve("bare", 0, among(onMain(500*mbps), onSpare(400*mbps)))
			c.expectRates(patiently(atomically(first, second)), 100*mbps, 500*mbps)
		})
	}
	t.Run("an earlier part can leave the link", func(t *testing.T) {
		c := newCluster(t, network{})
		held := c.must(0, c.reserve("bare", 700*mbps))
		c.Run(2 * time.Second)
		c.expectRates(patiently(atomically(about(held, call.Modify, among(onMain(600*mbps), onSpare(500*mbps))), c.reserve("bare", 800*mbps))), 500*mbps, 800*mbps)
	})
}
