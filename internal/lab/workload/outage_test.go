package workload

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
)

func TestAnOutageTakesATenthAtThePeakAndSparesTheHotEdge(t *testing.T) {
	for hot := range unit.NodeID(40) {
		w := &Workload{Topology: &topology.Topology{}, Duration: 20 * time.Second, Focus: &Focus{Edge: hot}, Events: []Event{{At: 11 * time.Second, Action: Shift}}}
		for e := range 40 {
			w.Topology.Edges = append(w.Topology.Edges, topology.Edge{ID: fmt.Sprint(e)})
		}
		if err := w.AddOutage(); err != nil {
			t.Fatal(err)
		}
		at := map[Action]time.Duration{Kill: 11 * time.Second, Cut: 11 * time.Second, Restart: 17 * time.Second, Heal: 17 * time.Second}
		hit := map[Action][]unit.NodeID{}
		for _, ev := range w.Events[1:] {
			if hit[ev.Action] = append(hit[ev.Action], ev.Edges...); ev.At != at[ev.Action] || ev.Edges[0] == hot {
				t.Errorf("hot edge %d: %+v", hot, ev)
			}
		}
		if len(hit[Kill]) != 4 || len(hit[Cut]) != 1 || slices.Contains(hit[Kill], hit[Cut][0]) || len(w.EventsAndRepairs()) != len(w.Events) {
			t.Errorf("hot edge %d: %v", hot, hit)
		}
		if w.AddOutage() == nil {
			t.Error("it was added to other faults")
		}
	}
}
