// Targets sets the runs of a fleet side by side, and beside what a fleet should achieve.
//
//	targets [-floor BARE.json] [-sim SIM.json] RUN.json...
//
// The files are figures from the judge. A run's round trip is read from the RUN.trip that fleet.sh leaves beside it.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"headroom/internal/lab/judge"
)

// run is one column. What was not measured is zero, and shows as a dash.
type run struct {
	judge.Result
	name      string
	roundTrip judge.Millis
}

func load(path string) (*run, error) {
	r := &run{name: strings.TrimSuffix(filepath.Base(path), ".json")}
	if path != "" {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if err := json.Unmarshal(text, &r.Result); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		trip, _ := os.ReadFile(strings.TrimSuffix(path, ".json") + ".trip")
		micros, _ := strconv.ParseFloat(strings.TrimSpace(string(trip)), 64)
		r.roundTrip = judge.Millis(micros / 1000)
	}
	if r.Counters == nil {
		r.Counters = &judge.Counters{}
	}
	if r.Counters.Refills == nil {
		r.Counters.Refills = &judge.Refills{}
	}
	if r.Counters.StewardMachines == nil {
		r.Counters.StewardMachines = &judge.StewardLoads{Timings: r.Counters.Timings}
	}
	return r, nil
}

func main() {
	floor := flag.String("floor", "", "the figures of benchmarks/bare, on the same machines and trace")
	sim := flag.String("sim", "", "the figures of 'headroom sim', on the same trace")
	flag.Parse()
	if flag.NArg() == 0 {
		log.Fatal("usage: targets [-floor BARE.json] [-sim SIM.json] RUN.json...")
	}
	var runs []*run
	for _, path := range append([]string{*floor, *sim}, flag.Args()...) {
		r, err := load(path)
		if err != nil {
			log.Fatal(err)
		}
		runs = append(runs, r)
	}
	if err := show(os.Stdout, runs[0], runs[1], runs[2:]); err != nil {
		log.Fatal(err)
	}
}

func show(out io.Writer, floor, sim *run, runs []*run) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	row := func(label, target string, cell func(*run) string) {
		fmt.Fprintf(w, "%s\t%s", label, target)
		for _, r := range runs {
			fmt.Fprintf(w, "\t%s", cell(r))
		}
		fmt.Fprintln(w)
	}
	row("Times are in ms", "Target", func(r *run) string { return r.name })
	row("Passed the judge", "true", func(r *run) string { return fmt.Sprint(r.Pass) })
	row("Edges that lost under 1% of their core: worst p99", "5", func(r *run) string { return list(r.Latency.Tail.WorstUnrobbed) })
	row("  those over 5", "0", func(r *run) string {
		return fmt.Sprintf("%d of %d", r.Latency.Tail.SlowUnrobbed.N, r.Latency.Tail.SlowUnrobbed.Of)
	})
	row("  the median one's p99", "", func(r *run) string { return list(r.medianUnrobbed()) })
	row("p99 while cut off", "5", func(r *run) string { return list(r.Latency.Tail.CutOff.P99) })
	row("Fleet p50, p99, p99.9", "", func(r *run) string { return list(r.Latency.Fleet.P50, r.Latency.Fleet.P99, r.Latency.Fleet.P999) })
	row("  p99 over the bare server's", "1.25", func(r *run) string { return list(r.Latency.Fleet.P99 / floor.Latency.Fleet.P99) })
	row("  the median edge's p99", "", func(r *run) string { return list(r.Latency.Tail.MedianP99) })
	row("  p99 in the 5 s after a mass kill", "as the fleet's", func(r *run) string { return list(r.Latency.Tail.Survivors.P99) })
	row("A refill's p50, p99", "", func(r *run) string { return list(r.Counters.Refills.P50, r.Counters.Refills.P99) })
	row("  a round trip, a replica's sync", "", func(r *run) string { return list(r.roundTrip, r.replicaSync()) })
	row("  p50 over two round trips and a sync", "1.3", func(r *run) string { return list(r.Counters.Refills.P50 / r.refillFloor()) })
	row("  the longest, at most", "300", func(r *run) string { return list(r.Counters.Refills.Longest) })
	row("False rejects a million; after a retry", "", func(r *run) string {
		return fmt.Sprintf("%.1f; %.1f", r.FalseRejects.Whole.All.PerMillion(), r.FalseRejects.AfterRetry.All.PerMillion())
	})
	row("  over the simulator's", "1.2", func(r *run) string {
		return list(r.FalseRejects.Whole.All.Share() / sim.FalseRejects.Whole.All.Share())
	})
	row("Calls that failed at healthy edges", "0", func(r *run) string { return fmt.Sprint(r.Answers.Failed) })
	row("An edge's connections: median, most", "20", func(r *run) string { return list(r.Counters.Median.Peers, r.Counters.Busiest.Peers) })
	row("An edge's MiB: median, most", "64", func(r *run) string { return list(r.Counters.Median.MemoryMiB, r.Counters.Busiest.MemoryMiB) })
	row("The median edge's % of a core", "", func(r *run) string { return list(100 * r.Counters.Median.Cores) })
	row("The busiest steward machine's cores", "", func(r *run) string { return list(r.Counters.StewardMachines.Busiest.Cores) })
	row("Background messages a request", "0.5", func(r *run) string { return list(r.messagesPerRequest()) })
	return w.Flush()
}

func list[T ~int | ~float64](figures ...T) string {
	texts := make([]string, len(figures))
	for i, figure := range figures {
		switch f := float64(figure); {
		case f == 0 || math.IsInf(f, 0) || math.IsNaN(f):
			texts[i] = "-"
		case f >= 10 || f == math.Trunc(f):
			texts[i] = fmt.Sprintf("%.0f", f)
		default:
			texts[i] = fmt.Sprintf("%.2f", f)
		}
	}
	return strings.Join(texts, ", ")
}

func (r *run) medianUnrobbed() judge.Millis {
	edges := slices.DeleteFunc(r.WorstEdges(), func(e *judge.Edge) bool { return e.Machine == nil || e.Machine.Stolen >= judge.MostStolen })
	if len(edges) == 0 {
		return 0
	}
	return edges[len(edges)/2].Latency.P99
}

func (r *run) replicaSync() judge.Millis {
	if timing := r.Counters.StewardMachines.Timings.ReplicaSync; timing != nil {
		return timing.Mean
	}
	return 0
}

// refillFloor is a trip from the edge to the leader, one from there to a follower, and that follower's sync.
func (r *run) refillFloor() judge.Millis {
	if r.roundTrip == 0 {
		return 0
	}
	return 2*r.roundTrip + r.replicaSync()
}

func (r *run) messagesPerRequest() (sum float64) {
	for _, n := range r.Counters.PerRequest {
		sum += n
	}
	return sum
}
