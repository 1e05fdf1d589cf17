package policy

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

// An ask, its answer and a return for every request would make three. With leave asked for each return, it took 4.9.
func TestATightLinkTakesUnderThreeMessagesARequest(t *testing.T) {
	const hold, sharers = 4 * time.Second, 100
	l := newLink(t, 20*unit.Gbps, sharers)
	perSecond := float64(l.capacity) / meanOfMix / hold.Seconds()
	each := func(int) float64 { return perSecond / sharers }
	l.offer(4*hold, hold, each)
	l.resetCounts()
	l.offer(2*hold, hold, each)
	if sent := float64(l.messages) / (perSecond * 2 * hold.Seconds()); sent > 3 {
		t.Errorf("it took %.2f", sent)
	}
}

func TestWhatIsOnlyComingIsGrantedOnATightLinkOnlyToARetry(t *testing.T) {
	const size = 10 * unit.Mbps
	for _, need := range []unit.Kbps{0, size} {
		var a Allocator
		now, books := unit.Mono(time.Hour), Books{Capacity: 100 * size, Pool: 10 * size, Coming: 10 * size}
		a.Hear(now, 0, Signal{Requests: 1000, Sizes: Sizes{Samples: 32, Mean: size, Large: size, Peak: size}, Need: need, Least: need}, 90*size, 90*size, true)
		orders, _ := a.Allocate(now, books, wideSharers, nil)
		if len(orders) != 1 || orders[0].Grant != need || orders[0].Send != Quiet {
			t.Errorf("a need of %d kbps gets %+v", need, orders)
		}
	}
}
