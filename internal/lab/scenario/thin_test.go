package scenario_test

import (
	"testing"
	"time"

	"headroom/internal/lab/scenario"
	"headroom/internal/lab/workload"
)

// squeezed counts the wide thin links that the first seconds' requests would soon overfill: they
// start under 95%, and are asked for their whole capacity every half minute.
func squeezed(t *testing.T, w *workload.Workload) (n int) {
	standing, asked := make([]float64, len(w.Topology.Links)), make([]float64, len(w.Topology.Links))
	for _, r := range rowsOf(t, w, everyEdge) {
		for _, l := range w.Links(r) {
			if r.Standing() {
				standing[l] += float64(r.Rate)
			} else {
				asked[l] += float64(r.Rate) * float64(30*time.Second) / float64(w.Duration)
			}
		}
	}
	for _, thin := range w.Topology.ThinLinks(w.Largest) {
		capacity := float64(w.Topology.Links[thin.Link].Capacity)
		if 8*thin.Sharers >= len(w.Topology.Edges) && standing[thin.Link] < 0.95*capacity && asked[thin.Link] > 1.5*capacity {
			n++
		}
	}
	return n
}

func TestSeedsDifferInTheirOverloadedThinLinks(t *testing.T) {
	counts := map[int]bool{}
	for seed := range uint64(5) {
		counts[squeezed(t, build(t, "longtail", scenario.Options{Edges: 120, Seed: seed, Duration: 2 * time.Second}))] = true
	}
	if len(counts) < 3 {
		t.Fatalf("the seeds give only these numbers of such links: %v", counts)
	}
}
