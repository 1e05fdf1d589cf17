package usage_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
)

const links = 4

var classes = []string{"a", "b", "c"}

// twin is the same sums, worked out from a plain list.
type twin struct {
	links   [][]unit.LinkID // By span.
	classes []string
	ranks   map[string]int
	members []usage.Member
}

func (w *twin) streams(link unit.LinkID, fromRank, without int) (byGroup map[usage.Group]unit.Kbps, sum unit.Kbps) {
	byGroup = map[usage.Group]unit.Kbps{}
	for i, m := range w.members {
		switch {
		case i == without, w.ranks[w.classes[m.Span.Number]] < fromRank, !slices.Contains(w.links[m.Span.Number], link):
		case m.Group == usage.Group{}:
			sum += m.Rate
		default:
			sum += max(0, m.Rate-byGroup[m.Group])
			byGroup[m.Group] = max(byGroup[m.Group], m.Rate)
		}
	}
	return byGroup, sum
}

func TestTheSumsAgreeWithAPlainList(t *testing.T) {
	for seed := range uint64(24) {
		r := rand.New(rand.NewPCG(seed, 0))
		spans, w := make([]*usage.Span, 2+seed), &twin{}
		table := usage.New(func(n uint32) *usage.Span { return spans[n] }, func(class string) int { return w.ranks[class] })
		for n := range spans {
			var route []unit.LinkID
			for _, l := range r.Perm(links)[:1+r.IntN(links)] {
				route = append(route, unit.LinkID(l))
			}
			w.links, w.classes = append(w.links, route), append(w.classes, classes[r.IntN(len(classes))])
			spans[n] = table.NewSpan(route, w.classes[n])
			spans[n].Number = uint32(n)
		}
		groups := []usage.Group{{}}
		for g := range 1 + seed%4*3 {
			groups = append(groups, usage.Group{g + 1})
		}
		for step := 0; step < 1500 || len(w.members) > 0; step++ {
			if growing := step < 1500 && r.IntN(40) >= len(w.members); growing {
				m := usage.Member{Group: groups[r.IntN(len(groups))], Span: spans[r.IntN(len(spans))], Rate: unit.Kbps(1 + r.IntN(1+int(seed*seed)))}
				table.Add(m)
				w.members = append(w.members, m)
			} else {
				i := r.IntN(len(w.members))
				table.Remove(w.members[i])
				w.members = slices.Delete(w.members, i, i+1)
			}
			if step%50 == 0 {
				w.ranks = map[string]int{"a": r.IntN(3), "b": r.IntN(3), "c": r.IntN(3)}
				table.Rerank()
			}
			compare(t, table, w, groups[1:], r)
		}
		if table.Memory() != 0 || table.NotFlowing(table.Link(0)) != 0 {
			t.Fatalf("seed %d: an empty table takes %d bytes", seed, table.Memory())
		}
	}
}

func compare(t *testing.T, table *usage.Table, w *twin, groups []usage.Group, r *rand.Rand) {
	t.Helper()
	link, rank, without := unit.LinkID(r.IntN(links)), r.IntN(3), r.IntN(len(w.members)+1)
	if _, want := w.streams(link, rank, -1); table.Use(table.Link(link), rank) != want {
		t.Fatalf("link %d carries %d from rank %d; want %d", link, table.Use(table.Link(link), rank), rank, want)
	}
	compareSizes(t, table, w, link, rank, r.IntN(rank+1))
	var absent usage.Member
	if without < len(w.members) {
		absent = w.members[without]
	}
	want, _ := w.streams(link, rank, without)
	for _, g := range groups {
		if got := table.Highest(g, table.Link(link), rank, absent); got != want[g] {
			t.Fatalf("a group takes %d of link %d from rank %d; want %d", got, link, rank, want[g])
		}
	}
}

func compareSizes(t *testing.T, table *usage.Table, w *twin, link unit.LinkID, rank, fromRank int) {
	t.Helper()
	got, want := map[unit.Kbps]int{}, map[unit.Kbps]int{}
	for _, size := range table.PartOf(table.Link(link), rank, fromRank).Sizes {
		got[size.Rate] = size.Count
	}
	own, above := map[usage.Group]unit.Kbps{}, map[usage.Group]unit.Kbps{}
	for _, m := range w.members {
		switch r := w.ranks[w.classes[m.Span.Number]]; {
		case r < fromRank, r > rank, !slices.Contains(w.links[m.Span.Number], link):
		case r < rank:
			above[m.Group] = max(above[m.Group], m.Rate)
		case m.Group == usage.Group{}:
			want[m.Rate]++
		default:
			own[m.Group] = max(own[m.Group], m.Rate)
		}
	}
	for g, rate := range own {
		if rate > above[g] {
			want[rate-above[g]]++
		}
	}
	if !maps.Equal(got, want) {
		t.Fatalf("rank %d has the sizes %v; want %v", rank, got, want)
	}
}
