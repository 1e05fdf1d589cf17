package usage_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
)

func TestHoldingsAgreeWithAPlainList(t *testing.T) {
	const by usage.Holder = 77
	stake := func(m usage.Member) usage.Stake { return usage.Stake{Group: m.Group, Span: m.Span, Rate: m.Rate} }
	for seed := range uint64(36) {
		r := rand.New(rand.NewPCG(seed, 0))
		spans, w := make([]*usage.Span, 1+seed), &twin{}
		table := usage.New(func(n uint32) *usage.Span { return spans[n] }, func(string) int { return 0 })
		for n := range spans {
			var route []unit.LinkID
			for _, l := range r.Perm(links)[:1+r.IntN(links)] {
				route = append(route, unit.LinkID(l))
			}
			w.links, w.classes = append(w.links, route), append(w.classes, "")
			spans[n] = table.NewSpan(route, "")
			spans[n].Number = uint32(n)
		}
		h, usual := table.NewHoldings(), []int{16, 70, 160}[seed%3]
		for step := 0; step < 600 || len(w.members) > 0; step++ {
			m := usage.Member{Group: usage.Group{r.Uint64N(3)}, Span: spans[r.IntN(len(spans))], Rate: unit.Kbps(1 + r.IntN(50))}
			if step < 600 && r.IntN(usual) >= len(w.members) {
				h.Count(by, stake(m), 1)
				w.members = append(w.members, m)
				continue
			}
			i, changed := r.IntN(len(w.members)), *w
			changed.members = slices.Replace(slices.Clone(w.members), i, i+1, m)
			limit := h.Has(by, 0) + unit.Kbps(r.IntN(50))
			want := slices.IndexFunc(w.links[m.Span.Number], func(l unit.LinkID) bool {
				_, before := w.streams(l, 0, -1)
				_, after := changed.streams(l, 0, -1)
				return after > max(before, limit)
			})
			if got := h.Over(limit, by, stake(m), stake(w.members[i])); got != want {
				t.Fatalf("seed %d, step %d: it is over its limit at place %d, want %d", seed, step, got, want)
			}
			h.Count(by, stake(w.members[i]), -1)
			w.members = slices.Delete(w.members, i, i+1)
			var most unit.Kbps
			for l := range unit.LinkID(links) {
				_, want := w.streams(l, 0, -1)
				if most = max(most, want); h.Has(by, l) != want {
					t.Fatalf("seed %d, step %d: it has %d of link %d, want %d", seed, step, h.Has(by, l), l, want)
				}
			}
			if h.Most() != most {
				t.Fatalf("seed %d, step %d: the most is %d, want %d", seed, step, h.Most(), most)
			}
		}
		if table.Memory() != 0 {
			t.Fatalf("seed %d: %d bytes are left", seed, table.Memory())
		}
	}
}
