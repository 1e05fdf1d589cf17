package lineage

import (
	"testing"

	"headroom/internal/core/unit"
)

func TestAFullAncestryReflectsOnlyTheRunsThatItHasReadAndForgotten(t *testing.T) {
	run := func(n int) unit.Mark { return unit.Mark{Run: unit.RunID(2*n + 1), Pos: unit.Position(n)} }
	runs := func(first, count int) (l Lineage) {
		for n := range count {
			l = append(l, run(first+n))
		}
		return l
	}
	full := runs(100, maxRuns)
	for name, c := range map[string]struct {
		l, other Lineage
		change   int
		want     bool
	}{
		"only the other remembers it": {full, runs(90, maxRuns), 95, true},
		"both have forgotten it":      {full, runs(110, maxRuns), 5, true},
		"it came later":               {full, runs(110, maxRuns), 105 + maxRuns, false},
		"nothing has been forgotten":  {runs(100, 10), runs(90, maxRuns), 95, false},
		"the runs are unread":         {full.Unread(), runs(90, maxRuns), 95, false},
		"they do not overlap":         {full, runs(5000, maxRuns), 3000, false},
	} {
		if got := c.l.Reflection(c.other).Reflects(StampAt(run(c.change))); got != c.want {
			t.Errorf("%s: reflected is %t", name, got)
		}
	}
}
