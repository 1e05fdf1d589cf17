package scenario_test

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/lab/scenario"
	"headroom/internal/lab/workload"
)

func build(t testing.TB, name string, o scenario.Options) *workload.Workload {
	t.Helper()
	w, err := scenario.New(name, o)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func rowsOf(t testing.TB, w *workload.Workload, wanted func(unit.NodeID) bool) (all []workload.Row) {
	t.Helper()
	rows, err := w.OpenEdges(wanted)
	if err != nil {
		t.Fatal(err)
	}
	defer rows.Close()
	for row, ok := rows.Next(); ok; row, ok = rows.Next() {
		all = append(all, row)
	}
	if err := rows.Err(); err != nil {
		t.Fatal(err)
	}
	return all
}

func everyEdge(unit.NodeID) bool { return true }

func TestEveryScenarioIsAValidWorkloadAtEverySmallSize(t *testing.T) {
	for _, name := range scenario.Names() {
		for _, edges := range []int{1, 2, 3, 4, 5, 6, 7, 12, 33} {
			o := scenario.Options{Edges: edges, Rate: 200, Hold: 5 * time.Second, Duration: 6 * time.Second, Seed: uint64(edges)}
			w, err := scenario.New(name, o)
			if err != nil && edges < 6 && strings.Contains(err.Error(), "edges is") {
				continue
			}
			t.Run(fmt.Sprint(name, edges), func(t *testing.T) {
				if err != nil {
					t.Fatal(err)
				}
				// Load checks the topology, the order and terms of the rows, and the events.
				dir := t.TempDir()
				if err := w.Write(t.Context(), dir); err != nil {
					t.Fatal(err)
				}
				read, err := workload.Load(dir)
				if err != nil {
					t.Fatal(err)
				}
				rows := rowsOf(t, w, everyEdge)
				sameRow := func(a, b workload.Row) bool { // a folder numbers its terms by first use
					same := reflect.DeepEqual(read.Terms.At(a.Terms), w.Terms.At(b.Terms))
					a.Terms, b.Terms = 0, 0
					return same && a == b
				}
				if !reflect.DeepEqual(read.Topology, w.Topology) || !reflect.DeepEqual(read.Events, w.Events) ||
					!slices.EqualFunc(rowsOf(t, read, everyEdge), rows, sameRow) {
					t.Error("the folder differs from the scenario")
				}
				if read.Duration > w.Duration {
					t.Errorf("it lasts %v, not %v", read.Duration, w.Duration)
				}
				if !slices.Contains(w.Topology.Sharers()[w.Focus.Link], w.Focus.Edge) {
					t.Error("the hot edge does not share the focus link")
				}
				checkStandingFit(t, w, rows)
			})
		}
	}
}

func checkStandingFit(t *testing.T, w *workload.Workload, rows []workload.Row) {
	t.Helper()
	used := make([]unit.Kbps, len(w.Topology.Links))
	type stream struct {
		edge  unit.NodeID
		group string
	}
	charged := map[stream]bool{}
	for _, row := range rows {
		if s := (stream{row.Edge, w.Terms.At(row.Terms).Group}); row.Standing() && !charged[s] {
			charged[s] = s.group != ""
			for _, l := range w.Links(row) {
				used[l] += row.Rate
			}
		}
	}
	for i, l := range w.Topology.Links {
		if used[i] > l.Capacity {
			t.Errorf("standing rows take %d kbps of %s, which has %d", used[i], l.ID, l.Capacity)
		}
	}
}

func TestSomeEdgesHaveTheSameRowsAsAmongAll(t *testing.T) {
	for _, name := range []string{"stadium", "mesh", "bursts"} {
		w := build(t, name, scenario.Options{Rate: 20_000, Hold: time.Second, Duration: 2 * time.Second})
		all := rowsOf(t, w, everyEdge)
		for _, wanted := range []func(unit.NodeID) bool{
			func(e unit.NodeID) bool { return e == 0 },
			func(e unit.NodeID) bool { return e%3 == 1 },
			func(unit.NodeID) bool { return false },
		} {
			want := slices.DeleteFunc(slices.Clone(all), func(r workload.Row) bool { return !wanted(r.Edge) })
			if !slices.Equal(rowsOf(t, w, wanted), want) {
				t.Errorf("%s: a part differs from the whole", name)
			}
		}
	}
}

func TestTheSeedDecidesEverything(t *testing.T) {
	generate := func(seed uint64) (string, []workload.Row) {
		w := build(t, "faults", scenario.Options{Rate: 50, Seed: seed})
		var text bytes.Buffer
		if err := w.Topology.Write(&text); err != nil {
			t.Fatal(err)
		}
		return text.String() + fmt.Sprint(w.Events), rowsOf(t, w, everyEdge)
	}
	network, rows := generate(1)
	if again, rowsAgain := generate(1); again != network || !slices.Equal(rows, rowsAgain) {
		t.Error("one seed gave two workloads")
	}
	if other, otherRows := generate(2); other == network || slices.Equal(rows, otherRows) {
		t.Error("two seeds gave one workload")
	}
}

func near(got, want, tolerance float64) bool { return math.Abs(got-want) <= tolerance*want }

func TestSizeEstimatesTheRows(t *testing.T) {
	for _, name := range scenario.Names() {
		options := scenario.Options{Rate: 600, Hold: 30 * time.Second}
		if name == "sizes" {
			options = scenario.Options{} // smaller flows have no room for its rare huge requests, and get more small ones
		}
		w := build(t, name, options)
		rows := rowsOf(t, w, everyEdge)
		standing := slices.IndexFunc(rows, func(r workload.Row) bool { return !r.Standing() })
		if !near(float64(standing), float64(w.Size.Standing), 0.05) || !near(float64(len(rows)-standing), float64(w.Size.Timed), 0.05) {
			t.Errorf("%s: %d standing and %d timed rows, estimated as %+v", name, standing, len(rows)-standing, w.Size)
		}
	}
}

func TestFullSizes(t *testing.T) {
	for _, size := range []struct{ edges, links, rate, standing int }{{400, 2000, 50_000, 6e6}, {1000, 5000, 250_000, 15e6}} {
		for _, name := range []string{"steady", "stadium", "shift", "mesh"} {
			w := build(t, name, scenario.Options{Edges: size.edges})
			if len(w.Topology.Links) != size.links || !near(float64(w.Size.Standing), float64(size.standing), 0.03) {
				t.Errorf("%s, %d edges: %d links and %d standing", name, size.edges, len(w.Topology.Links), w.Size.Standing)
			}
			if rate := float64(w.Size.Timed) / w.Duration.Seconds(); !near(rate, float64(size.rate), 0.05) {
				t.Errorf("%s, %d edges: %.0f reserves a second", name, size.edges, rate)
			}
			wide, thin := 0, 0
			for l, sharers := range w.Topology.Sharers() {
				link := w.Topology.Links[l]
				isThin := topology.IsThin(link.Capacity, len(sharers), w.Largest)
				if len(sharers) == 0 || isThin && unit.LinkID(l) == w.Focus.Link {
					t.Errorf("%s, %d edges: %v has %d sharers", name, size.edges, link, len(sharers))
				}
				if len(sharers) >= 50 {
					if wide++; isThin {
						thin++
					}
				}
			}
			if thin == 0 || 2*thin >= wide {
				t.Errorf("%s, %d edges: %d of %d widely shared links are thin", name, size.edges, thin, wide)
			}
		}
	}
}

// In a stationary state reservations end as fast as they start, from the first second on.
func TestStandingHoldsAreStationaryAndHeavyTailed(t *testing.T) {
	w := build(t, "steady", scenario.Options{Duration: time.Minute})
	const span = 10 * time.Second
	var ends [6]float64
	var holds []time.Duration
	for _, row := range rowsOf(t, w, everyEdge) {
		end, released := row.ReleaseAt()
		if !released {
			end = row.At + row.TTL
		} else if row.Hold >= row.TTL {
			t.Fatalf("%+v expires before its release", row)
		}
		if end < w.Duration {
			ends[end/span]++
		}
		if !row.Standing() {
			holds = append(holds, end-row.At)
		}
	}
	// Nothing is rejected here, so ends climb from the carried rate towards the offered one.
	for i, n := range ends {
		if rate := n / span.Seconds(); rate < 0.88*1500 || rate > 1500*1.02 {
			t.Errorf("span %d: %.0f reservations end a second, where 1500 start", i, rate)
		}
	}
	slices.Sort(holds)
	if least, median, most := holds[0], holds[len(holds)/2], holds[len(holds)-1]; least > 2*time.Second || median > time.Minute || most < 2*time.Hour {
		t.Errorf("holds run from %v through %v to %v", least, median, most)
	}
}

func TestStadiumSurgesTwentyfoldAloneOnItsLink(t *testing.T) {
	w := build(t, "stadium", scenario.Options{Edges: 400, Rate: 3000, Hold: time.Second})
	start, peak := w.Events[0].At, w.Events[1].At
	if sharers := len(w.Topology.Sharers()[w.Focus.Link]); sharers != 301 || peak-start != 10*time.Second {
		t.Fatalf("%d sharers, and a ramp of %v", sharers, peak-start)
	}
	var before, after float64
	for _, row := range rowsOf(t, w, everyEdge) {
		switch hot := row.Edge == w.Focus.Edge; {
		case hot != slices.Contains(w.Links(row), w.Focus.Link):
			t.Fatalf("%+v: the link is not the hot edge's alone", row)
		case hot && !row.Standing() && row.At < start:
			before += 1 / start.Seconds()
		case hot && row.At >= peak:
			after += 1 / (w.Duration - peak).Seconds()
		}
	}
	if !near(after/before, 20, 0.12) {
		t.Errorf("the hot edge went from %.0f to %.0f requests a second", before, after)
	}
}

func TestIdleFallsSilent(t *testing.T) {
	w := build(t, "idle", scenario.Options{Rate: 200})
	quiet := w.Events[0].At
	for _, row := range rowsOf(t, w, everyEdge) {
		end, released := row.ReleaseAt()
		if !released {
			end = max(row.At, 0) + row.TTL
		}
		if row.At >= quiet || end >= quiet && end <= w.Duration {
			t.Fatalf("%+v breaks the silence from %v", row, quiet)
		}
	}
}

func TestEveryFaultIsRepaired(t *testing.T) {
	repairs := map[workload.Action]workload.Action{
		workload.Kill: workload.Restart, workload.Pause: workload.Resume, workload.Cut: workload.Heal, workload.Slow: workload.Heal,
	}
	seen := map[workload.Action]bool{}
	for _, name := range []string{"faults", "slow", "outages", "primetime"} {
		w := build(t, name, scenario.Options{})
		for i, e := range w.Events {
			seen[e.Action] = true
			if repair, needed := repairs[e.Action]; needed && !slices.ContainsFunc(w.Events[i:], func(r workload.Event) bool {
				return r.Action == repair && r.Target == e.Target && r.At <= w.Duration-5*time.Second
			}) {
				t.Errorf("%s: %v is not repaired in time", name, e)
			}
		}
	}
	for _, a := range workload.Actions {
		if !seen[a] && a != workload.Clock && a != workload.Impair && a != workload.Repair { // only the simulator has these
			t.Errorf("no scenario has %s", a)
		}
	}
}

func TestBadOptionsAreNamed(t *testing.T) {
	for want, o := range map[string]scenario.Options{
		"edges is -1":     {Edges: -1},
		"edges is 10001":  {Edges: 10_001},
		"rate is NaN":     {Rate: math.NaN()},
		"duration is 1ms": {Duration: time.Millisecond},
		"hold is 1h0m0s":  {Hold: time.Hour},
		"skew is 9":       {Skew: 9},
		"lower the rate":  {Rate: 1e7},
	} {
		if _, err := scenario.New("steady", o); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want %q", o, err, want)
		}
	}
	if _, err := scenario.New("stadion", scenario.Options{}); err == nil || !strings.Contains(err.Error(), "steady, stadium") {
		t.Errorf("an unknown name gave %v", err)
	}
}

func BenchmarkRows(b *testing.B) {
	w := build(b, "steady", scenario.Options{Edges: 400})
	n := 0
	for b.Loop() {
		rows, err := w.Open()
		if err != nil {
			b.Fatal(err)
		}
		for _, ok := rows.Next(); ok; _, ok = rows.Next() {
			n++
		}
	}
	b.ReportMetric(float64(n)/b.Elapsed().Seconds(), "rows/s")
}
