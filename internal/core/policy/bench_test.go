package policy

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"headroom/internal/core/unit"
)

// BenchmarkDeal times a steward's work for one report, with the passes that fall due meanwhile.
func BenchmarkDeal(b *testing.B) {
	for _, sharers := range []int{10, 1000} {
		for _, each := range []unit.Kbps{100 * unit.Mbps, 2 * unit.Gbps} {
			b.Run(fmt.Sprintf("sharers=%d/mbps=%d", sharers, each/unit.Mbps), func(b *testing.B) {
				const hold = 10 * time.Second
				l := newLink(b, each*unit.Kbps(sharers), sharers)
				rate := func(int) float64 { return 1.1 * float64(each) / meanOfMix / hold.Seconds() }
				for _, e := range l.edges {
					l.pool += e.quota
					e.used = each * 9 / 10 / meanOfMix * meanOfMix
					e.quota, e.ledger, e.owes, l.pool = e.used, e.used, true, l.pool-e.used
					for range e.used / meanOfMix {
						l.after(time.Duration(l.rand.ExpFloat64()*float64(hold)), func() { l.release(e, meanOfMix) })
					}
				}
				l.offer(3*time.Second, hold, rate)
				l.dealing, l.heard = 0, 0
				for b.Loop() {
					l.offer(100*time.Millisecond, hold, rate)
				}
				b.ReportMetric(float64(l.dealing)/float64(l.heard), "ns/report")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

// BenchmarkIdleLinkMemory measures what a leader keeps for a link whose sharers have had no request.
func BenchmarkIdleLinkMemory(b *testing.B) {
	heap := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc)
	}
	for _, sharers := range []int{1, 10} {
		b.Run(fmt.Sprint("sharers=", sharers), func(b *testing.B) {
			for b.Loop() {
				before, links := heap(), make([]Allocator, 1000)
				for i := range links {
					for node := range unit.NodeID(sharers) {
						links[i].Hear(1, node, new(Estimator).Signal(1, 0), 0, 0, true)
					}
					links[i].Allocate(1, Books{Capacity: 10 * unit.Gbps, Pool: 10 * unit.Gbps}, sharers, nil)
				}
				b.ReportMetric((heap()-before)/float64(len(links)), "B/link")
				runtime.KeepAlive(links)
			}
		})
	}
}
