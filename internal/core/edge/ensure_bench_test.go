package edge_test

import (
	"fmt"
	"testing"

	"headroom/internal/core/call"
)

// BenchmarkRenew times a renewal by Extend and by Ensure, and a change of channel by Modify and by Ensure.
func BenchmarkRenew(b *testing.B) {
	for _, live := range sizes {
		for _, grouped := range []bool{false, true} {
			for _, op := range []string{"Extend", "Ensure", "Modify", "Change"} {
				if !grouped && (op == "Modify" || op == "Change") {
					continue
				}
				b.Run(fmt.Sprintf("%s/grouped=%t/%d", op, grouped, live), func(b *testing.B) { benchmarkRenew(b, op, grouped, live) })
			}
		}
	}
}

func benchmarkRenew(b *testing.B, op string, grouped bool, live int) {
	const together = 32
	channel := func(n int) string { return fmt.Sprint("channel-", n%200) }
	terms := func(r *call.Request, n int) {
		if grouped {
			r.Group = channel(n)
		}
		if op == "Ensure" || op == "Change" {
			r.Op, r.Sequence = call.Ensure, 1
		}
	}
	l, changes := newLoaded(b, "", live, terms), 1
	l.measure(b, together, "ns/call", func() {
		for range together {
			i := l.Rand.IntN(len(l.standing))
			r := call.Request{Op: call.Extend, ID: l.standing[i], TTL: hour}
			switch changes++; op {
			case "Ensure":
				r.Path, r.Rate = "tv", 8*mbps
				terms(&r, i+1)
			case "Modify":
				r = call.Request{Op: call.Modify, ID: r.ID, Group: channel(changes)}
			case "Change":
				r.Op, r.Sequence, r.Path, r.Rate, r.Group = call.Ensure, call.Sequence(changes), "tv", 8*mbps, channel(changes)
			}
			l.batch = append(l.batch, r)
		}
		l.submit()
	})
}
