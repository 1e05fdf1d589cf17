package policy

import (
	"slices"
	"testing"

	"headroom/internal/core/unit"
)

// tops is where an edge's steps end, after it and another edge have each sent 100 signals.
func tops(own, other []unit.Kbps, seen uint16) (tops []unit.Kbps) {
	var c census
	var tallies [2]tally
	for i, pattern := range [][]unit.Kbps{own, other} {
		var s sizes
		for n := 0; n < 100 && len(pattern) > 0; n++ {
			for _, size := range pattern {
				s.add(size)
			}
			c.take(&tallies[i], s.summary().Sample)
		}
	}
	var top float64
	for _, s := range c.steps(nil, &tallies[0], seen, &demand{peak: float64(slices.Max(append(own, other...))), peakShare: 0.001}) {
		top += s.size
		tops = append(tops, kbps(top))
	}
	return tops
}

func TestStepsEndAtTheSizesAskedFor(t *testing.T) {
	for name, c := range map[string]struct {
		own, other []unit.Kbps
		seen       uint16
		want       []unit.Kbps
	}{
		"each size is worth less":             {[]unit.Kbps{64, 64, 2000, 25_000}, nil, era, []unit.Kbps{64, 2000, 25_000}},
		"a rare size is skipped":              {[]unit.Kbps{15_000, 25_000, 25_000, 25_000}, nil, era, []unit.Kbps{25_000}},
		"a new edge borrows the link's sizes": {nil, []unit.Kbps{2000, 25_000}, 0, []unit.Kbps{2000, 25_000}},
		"an edge's own sizes count for more":  {[]unit.Kbps{25_000}, []unit.Kbps{11_000}, era, []unit.Kbps{25_000}},
	} {
		if got := tops(c.own, c.other, c.seen); !slices.Equal(got, c.want) {
			t.Errorf("%s: steps end at %v, not %v", name, got, c.want)
		}
	}
}
