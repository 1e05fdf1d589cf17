package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func TestAnEdgeCountsAndListsWhatIsStranded(t *testing.T) {
	c := newCluster(t, network{})
	want := []string{c.must(0, c.reserve("bare", 5*mbps)).ID}
	c.admitMany(30_000, func(r *call.Request, _ int) { r.Path, r.Rate = "alt", 1 })
	for _, rate := range []unit.Kbps{8 * mbps, 4 * mbps} {
		want = append(want, c.must(0, c.reserve("bare", rate, inGroup("news"))).ID)
	}
	c.must(0, c.reserve("tv", mbps)) // It has a protection to move to.
	expect := func(ids []string, rate unit.Kbps) {
		t.Helper()
		c.Run(time.Second)
		for _, pageSize := range []int{1, call.MaxPageSize} {
			var listed []string
			live, _ := c.pages(0, call.Request{Op: call.List, Stranded: true, Limit: pageSize})
			for _, r := range live {
				listed = append(listed, r.ID)
			}
			if slices.Sort(listed); !slices.Equal(listed, slices.Sorted(slices.Values(ids))) {
				t.Fatalf("it lists %.200v, and not %v", listed, ids)
			}
		}
		if v := c.node(0).Edge(); v.Stranded != len(ids) || v.StrandedRate != rate {
			t.Fatalf("it counts %d of %d kbps", v.Stranded, v.StrandedRate)
		}
	}
	expect(nil, 0)
	c.setDown(mainLink, true)
	expect(want, 13*mbps)
	c.reboot()
	expect(want, 13*mbps)
	c.ask(0, call.Request{Op: call.Release, ID: want[1]})
	expect([]string{want[0], want[2]}, 9*mbps)
	c.setDown(mainLink, false)
	expect(nil, 0)
}
