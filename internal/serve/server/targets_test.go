package server

import (
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"testing"

	"headroom/internal/core/plan"
)

func planOfNodes(n int) *plan.Plan {
	p := new(plan.Plan)
	for i := range n {
		p.Nodes = append(p.Nodes, plan.Node{Name: fmt.Sprint("edge-", i), Region: "north", APIAddr: fmt.Sprintf("10.0.%d.%d:7101", i/256, i%256)})
	}
	return p
}

func TestTargetsFollowThePlanAndAreEncodedOnceInSlices(t *testing.T) {
	p, pauses := planOfNodes(10_000), 0
	list := &targets{plan: func() *plan.Plan { return p }, pause: func() { pauses++ }}
	read := func() (groups []targetGroup) {
		w := httptest.NewRecorder()
		list.ServeHTTP(w, nil)
		if err := json.Unmarshal(w.Body.Bytes(), &groups); err != nil {
			t.Fatal(err)
		}
		return groups
	}
	if got := read(); len(got) != 10_000 || pauses < 10_000/targetsPerSlice {
		t.Fatalf("%d targets, in %d slices", len(got), pauses)
	}
	if n := testing.AllocsPerRun(10, func() { list.current() }); n > 100 {
		t.Errorf("the same plan again took %v allocations", n)
	}

	p = planOfNodes(3)
	p.Nodes[0].State, p.Nodes[1].State, p.Nodes[2].StewardMachine = plan.Retired, plan.Draining, true
	want := "[{[10.0.0.1:7101] {edge-1 north edge}} {[10.0.0.2:7101] {edge-2 north steward machine}}]"
	if got := fmt.Sprint(read()); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func BenchmarkTargetsOfANewPlan(b *testing.B) {
	p := planOfNodes(10_000)
	for b.Loop() {
		list := &targets{plan: func() *plan.Plan { return p }, pause: func() {}}
		b.ReportMetric(float64(len(list.current())), "bytes")
	}
}
