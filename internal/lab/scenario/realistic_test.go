package scenario_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/lab/scenario"
	"headroom/internal/lab/workload"
)

var realistic = []string{"evening", "kickoff", "backbone", "rings", "longtail", "calls"}

func TestRealisticMapsHaveManyWideThinLinks(t *testing.T) {
	for _, name := range realistic {
		w := build(t, name, scenario.Options{Edges: 400, Seed: 1})
		thin, wide := w.Topology.ThinLinks(w.Largest), 0
		for _, l := range thin {
			if l.Sharers >= 50 {
				wide++
			}
		}
		if len(w.Topology.Links) != 2000 || len(thin) < 80 || len(thin) > 450 || wide < 15 {
			t.Errorf("%s: %d links, of which %d are thin and %d of those wide", name, len(w.Topology.Links), len(thin), wide)
		}
		if slices.ContainsFunc(w.Topology.Edges, func(e topology.Edge) bool { return len(e.Paths) != 50 }) {
			t.Errorf("%s: an edge has other than 50 paths", name)
		}
	}
}

func TestRealisticRequestsAreUnevenClumpedAndBrief(t *testing.T) {
	for _, name := range realistic {
		w := build(t, name, scenario.Options{Edges: 40, Seed: 1})
		rows := slices.DeleteFunc(rowsOf(t, w, everyEdge), workload.Row.Standing)
		type path struct {
			edge   unit.NodeID
			number uint16
		}
		counts, perSecond, brief := map[path]float64{}, make([]float64, w.Duration/time.Second), 0
		for _, r := range rows {
			counts[path{r.Edge, r.Path}]++
			perSecond[r.At/time.Second]++
			if r.Hold != workload.Never && r.Hold < 10*time.Second {
				brief++
			}
			if r.Rate < 1500 || r.Rate > w.Largest {
				t.Fatalf("%s: %+v", name, r)
			}
		}
		// On the quiet paths, count the requests that follow another closely, and those that chance would give.
		const soon = 200 * time.Millisecond
		last, quiet, followed, byChance := map[path]time.Duration{}, 0.0, 0.0, 0.0
		for _, r := range rows {
			p := path{r.Edge, r.Path}
			if at, ok := last[p]; ok && counts[p] < 30 {
				quiet++
				byChance += 1 - math.Exp(-counts[p]*soon.Seconds()/w.Duration.Seconds())
				if r.At-at < soon {
					followed++
				}
			}
			last[p] = r.At
		}
		if peak := slices.Max(perSecond); !near(peak, 5000, 0.12) || 2*brief < len(rows) || followed < 2*byChance || quiet > float64(len(rows))/5 {
			t.Errorf("%s: a peak of %.0f a second; of %d requests %d are brief and %.0f on quiet paths, where %.0f follow closely against %.0f by chance",
				name, peak, len(rows), brief, quiet, followed, byChance)
		}
	}
}

func TestFaultsCanBeAddedOnlyOnce(t *testing.T) {
	w := build(t, "kickoff", scenario.Options{Faults: true})
	if !slices.ContainsFunc(w.Events, func(e workload.Event) bool { return e.Action == workload.Wipe }) || w.Duration != time.Minute {
		t.Errorf("%v of %v", w.Duration, w.Events)
	}
	if _, err := scenario.New("faults", scenario.Options{Faults: true}); err == nil {
		t.Error("the script was added twice")
	}
}
