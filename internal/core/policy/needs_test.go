package policy

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/unit"
)

// The small request is held up by another link of its path.
func TestAPleaBesideASmallRetryKeepsNoSlack(t *testing.T) {
	l := newLink(t, 10*unit.Gbps, 3)
	pestered, other := l.edges[0], l.edges[1]
	l.fill(other, 2*unit.Gbps)
	l.fill(pestered, 7*unit.Gbps)
	large := Request{ID: 1, Rate: 7 * unit.Gbps}
	for try := range unit.Kbps(100) {
		l.reserve(pestered, Request{ID: l.rand.Uint64(), Rate: 9*unit.Gbps + try})
		pestered.Rejected(l.now, Request{ID: 2, Rate: unit.Mbps}, Fits, Short, 20*tick)
		if try == 50 {
			l.release(pestered, pestered.used)
		}
		if try > 50 && l.reserve(other, large) == Fits {
			return
		}
		l.run(20 * tick)
	}
	t.Errorf("the edge that is refused holds %d kbps", pestered.slack())
}

// Requests that go on coming keep a boost from lapsing.
func TestARecallForARetryTakesABoostToo(t *testing.T) {
	l := newLink(t, unit.Gbps, 2)
	a, now := &l.allocator, l.now
	a.Hear(now, 1, Signal{}, 0, 200*unit.Mbps, false)
	a.Hear(now, 0, Signal{}, 0, 800*unit.Mbps, false)
	a.Allocate(now, Books{Capacity: l.capacity}, 2, nil)
	boosted := a.byNode[1]
	boosted.boost, boosted.recalled = boost{size: 200 * unit.Mbps, linger: time.Minute}, false
	a.weighNeed(now, boosted)

	now = now.Add(tick)
	a.Hear(now, 0, Signal{Need: 950 * unit.Mbps, Least: 950 * unit.Mbps}, 0, 800*unit.Mbps, true)
	orders, _ := a.Allocate(now, Books{Capacity: l.capacity}, 2, nil)
	i := slices.IndexFunc(orders, func(o Order) bool { return o.Node == 1 })
	if i < 0 || !orders[i].Advice.Trim || orders[i].Advice.Keep+orders[i].Advice.Boost > 50*unit.Mbps {
		t.Errorf("the orders are %+v", orders)
	}
}
