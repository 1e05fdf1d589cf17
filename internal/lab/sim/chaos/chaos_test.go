package chaos_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"headroom/internal/lab/sim/chaos"
)

func TestHundredsOfSeedsKeepEveryPromise(t *testing.T) {
	const seeds = 400
	summary := chaos.RunMany(t.Context(), 0, seeds, func(chaos.Outcome) {})
	for _, o := range summary.Failures {
		t.Errorf("headroom sim --chaos --trace --seed %d\n%v", o.Seed, o.Violation)
	}
	missing := slices.DeleteFunc(summary.Missing(), func(name string) bool { return name == chaos.RushFault }) // It has a test of its own.
	if summary.Seeds != seeds || len(missing) > 0 {
		t.Errorf("%d seeds ran, and these never happened: %q", summary.Seeds, missing)
	}
	if u := summary.Meetings.Unmet(); len(u.Pairs) > u.OfPairs/10 || len(u.Triples) > u.OfTriples/4 {
		t.Errorf("%d triples never occurred together, nor these pairs: %q", len(u.Triples), u.Pairs)
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	// These run beside each other, so any state that worlds share would show.
	digests := map[uint64]uint64{}
	seeds := map[uint64]bool{}
	chaos.RunMany(t.Context(), 1000, 40, func(o chaos.Outcome) { digests[o.Seed], seeds[o.Digest] = o.Digest, true })
	if len(seeds) != len(digests) {
		t.Error("different seeds have the same digest")
	}
	chaos.RunMany(t.Context(), 1000, 40, func(o chaos.Outcome) {
		if o.Digest != digests[o.Seed] {
			t.Errorf("seed %d went differently the second time", o.Seed)
		}
	})

	var first, second bytes.Buffer
	traced, again := chaos.Run(1000, &first), chaos.Run(1000, &second)
	if traced.Digest != digests[1000] || !maps.Equal(traced.Counts, again.Counts) {
		t.Error("tracing changed the run")
	}
	if first.Len() == 0 || !bytes.Equal(first.Bytes(), second.Bytes()) {
		t.Error("two traces of one seed differ")
	}
}

func TestAPassInWhichSomethingNeverHappenedIsRefused(t *testing.T) {
	var s chaos.Summary
	for range chaos.EnoughSeeds {
		s.Add(chaos.Outcome{Counts: chaos.Counts{"admits": 5, "reclaims": 0}})
	}
	if missing := s.Missing(); len(missing) != 1 || missing[0] != "reclaims" {
		t.Errorf("missing %q, want reclaims", missing)
	}
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(0); b.Loop(); seed++ {
		chaos.Run(seed, nil)
	}
}
