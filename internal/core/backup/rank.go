package backup

import (
	"cmp"

	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
)

// This file ranks whole logs. A run that goes on alone bears the number of the run before it, so two logs with one
// number may end in different runs. verify/model/ranks.pml checks the order.

// tip is where a log ends, and how much of it the edge's own disk had synced.
type tip struct{ end, synced unit.Mark }

// against returns the mark by which a log ranks beside another. What a stalled stop has shipped without the disk
// was never answered, so it counts for nothing against another run.
func (t tip) against(other tip) unit.Mark {
	if t.end.Run == other.end.Run {
		return t.end
	}
	return t.synced
}

// compare ranks two of a keeper's copies. Their edge has found that the later one lacks nothing of the earlier.
func (x extent) compare(y extent) int {
	a, b := tip{x.end, x.heard()}, tip{y.end, y.heard()}
	return a.against(b).Compare(b.against(a))
}

func (b *source) tip() tip {
	t := tip{b.said.Whole, b.said.Whole}
	if heard := b.said.Heard; heard.Run == t.end.Run && t.end.Reaches(heard) {
		t.synced = t.end.At(heard.In(t.end.Run))
	}
	return t
}

// Learn takes the lineage of a log that has been read. Only that shows where its last numbered run ended, so the log may now rank lower.
func (s *Search) Learn(runs lineage.Lineage) {
	for _, alone := range runs[len(runs)-runs.Alone():] {
		s.forks[alone.Run] = runs.Numbered()
	}
}

// numbered is where the last run with a number of its own ended, as far as that is known of the log that ends at a mark.
func (s *Search) numbered(end unit.Mark) unit.Mark {
	if fork, known := s.forks[end.Run]; known && fork.Number == end.Number {
		return fork
	}
	return end
}

// outranks goes first by that, since an old disk can write any length alone.
func (s *Search) outranks(a, b tip) bool {
	x, y := a.against(b), b.against(a)
	return cmp.Or(s.numbered(x).Compare(s.numbered(y)), x.Compare(y)) > 0
}
