package policy

import (
	"slices"
	"testing"

	"headroom/internal/core/unit"
)

// tops is where an edge's steps end, after it has sent 100 signals.
func tops(pattern []unit.Kbps, thrift float64) (tops []unit.Kbps) {
	var c census
	var s sizes
	for range 100 {
		for _, size := range pattern {
			s.add(0, size)
		}
		c.take(s.summary().Sample)
	}
	var top float64
	for _, s := range c.steps(nil, &demand{mean: meanOfMix, peak: float64(slices.Max(pattern)), peakShare: 0.001, thrift: thrift}) {
		top += s.size
		tops = append(tops, kbps(top))
	}
	return tops
}

func TestStepsEndAtTheSizesAskedFor(t *testing.T) {
	for name, c := range map[string]struct {
		sizes  []unit.Kbps
		thrift float64
		want   []unit.Kbps
	}{
		"each size is worth less":          {[]unit.Kbps{64, 64, 2000, 25_000}, 0, []unit.Kbps{64, 2000, 25_000}},
		"a rare size is skipped":           {[]unit.Kbps{15_000, 25_000, 25_000, 25_000}, 0, []unit.Kbps{25_000}},
		"a small size is barely skipped":   {[]unit.Kbps{8000, 25_000, 25_000, 25_000}, 0, []unit.Kbps{25_000}},
		"thrift makes it a step of itself": {[]unit.Kbps{8000, 25_000, 25_000, 25_000}, thrift, []unit.Kbps{8000, 25_000}},
	} {
		if got := tops(c.sizes, c.thrift); !slices.Equal(got, c.want) {
			t.Errorf("%s: steps end at %v, not %v", name, got, c.want)
		}
	}
}
