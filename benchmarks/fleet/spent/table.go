//go:build linux

package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"headroom/internal/lab/judge"
)

// edge is a machine with one edge, and what the judge says of that.
type edge struct {
	machine
	*judge.Edge
	bare judge.Latency // The bare server had this on the same machine.
}

// sheet is a table in Markdown, with a column for the median machine, the 90th in a hundred, and the last.
type sheet struct{ *bufio.Writer }

func (s sheet) heading(text string) { fmt.Fprintf(s, "| **%s** | | | |\n", text) }

func (s sheet) row(label string, half, most, last float64) {
	fmt.Fprintf(s, "| %s | %s | %s | %s |\n", label, figure(half), figure(most), figure(last))
}

func figure(f float64) string {
	switch {
	case math.IsNaN(f) || math.IsInf(f, 0):
		return ""
	case f >= 100:
		return fmt.Sprintf("%.0f", f)
	case f >= 10:
		return fmt.Sprintf("%.1f", f)
	}
	return fmt.Sprintf("%.2f", f)
}

// spread adds a row that ranks the machines by its own figure, and leaves out those that have none.
func spread[T any, F ~float64](s sheet, label string, all []T, of func(T) F) {
	if figures := ranked(all, of); len(figures) > 0 {
		s.row(label, figures[len(figures)/2], figures[len(figures)*9/10], figures[len(figures)-1])
	}
}

func ranked[T any, F ~float64](all []T, of func(T) F) (figures []float64) {
	for _, one := range all {
		if f := float64(of(one)); !math.IsNaN(f) && !math.IsInf(f, 0) {
			figures = append(figures, f)
		}
	}
	slices.Sort(figures)
	return figures
}

func table(out io.Writer, run, floor *judge.Result, machines []machine) error {
	edges, stewards := join(run, floor, machines)
	if len(edges) == 0 {
		return errors.New("no machine ran exactly one of this run's edges")
	}
	s := sheet{bufio.NewWriter(out)}
	fmt.Fprintf(s, "| %d edges' machines | Half | 90%% | Last |\n| --- | --- | --- | --- |\n", len(edges))
	s.phases(edges)
	s.requests(edges, run.Duration)
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Compare(a.Latency.P99, b.Latency.P99) })
	most, last := edges[:len(edges)*9/10], edges[len(edges)*9/10:]
	fmt.Fprintln(s, "| **A core's time, in %** | **The 90% with the lowest p99** | **The last 10%** | **Steward machines** |")
	s.cores(machinesOf(most), machinesOf(last), stewards)
	fmt.Fprintln(s, "| **Why an edge was last, by the first cause that fits** | **The 90%** | **The last 10%** | **Those over 5 ms** |")
	s.causes(edges, most, last)
	return s.Flush()
}

func join(run, floor *judge.Result, machines []machine) (edges []edge, stewards []machine) {
	judged, bare := map[string]*judge.Edge{}, map[string]judge.Latency{}
	for _, e := range run.WorstEdges() {
		judged[e.Name] = e
	}
	for _, e := range floor.WorstEdges() {
		bare[e.Name] = e.Latency
	}
	for _, m := range machines {
		switch {
		case len(m.Nodes) != 1 || m.Trace.Elapsed <= 0:
		case judged[m.Nodes[0]] != nil:
			edges = append(edges, edge{m, judged[m.Nodes[0]], bare[m.Nodes[0]]})
		default:
			stewards = append(stewards, m)
		}
	}
	return edges, stewards
}

func machinesOf(edges []edge) (machines []machine) {
	for _, e := range edges {
		machines = append(machines, e.machine)
	}
	return machines
}

func (s sheet) phases(edges []edge) {
	s.heading("Phases of the run, in seconds")
	for _, p := range []struct {
		label    string
		from, to stage
	}{{"Start the edge, until it is ready", arrived, ready}, {"Place the standing reservations", ready, placed}, {"Read every id back", traceEnded, allReadBack}} {
		spread(s, p.label, edges, func(e edge) float64 {
			if _, ok := e.Reached[p.to]; !ok {
				return math.NaN()
			}
			return (e.Reached[p.to] - e.Reached[p.from]).Seconds()
		})
	}
}

func (s sheet) requests(edges []edge, duration judge.Seconds) {
	s.heading("The typical request, in ms")
	spread(s, "From when it was due until its answer", edges, func(e edge) judge.Millis { return e.Latency.P50 })
	spread(s, "The limit: the bare server's on that machine", edges, func(e edge) judge.Millis { return orNone(e.bare.P50) })
	spread(s, "The one over the other", edges, func(e edge) judge.Millis { return e.Latency.P50 / e.bare.P50 })
	spread(s, "Until the generator sent it", edges, func(e edge) judge.Millis { return e.SendDelay.P50 })
	spread(s, "In the edge, as a mean", edges, func(e edge) judge.Millis { return mean(e.Timings.Answer) })
	spread(s, "One commit of its log, as a mean", edges, func(e edge) judge.Millis { return mean(e.Timings.EdgeSync) })
	s.heading("The slowest 1%, in ms")
	spread(s, "From when it was due until its answer", edges, func(e edge) judge.Millis { return e.Latency.P99 })
	spread(s, "The limit: the bare server's on that machine", edges, func(e edge) judge.Millis { return orNone(e.bare.P99) })
	spread(s, "The one over the other", edges, func(e edge) judge.Millis { return e.Latency.P99 / e.bare.P99 })
	spread(s, "Until the generator sent it", edges, func(e edge) judge.Millis { return e.SendDelay.P99 })
	spread(s, "Commits over 2.5 ms, in %", edges, func(e edge) float64 { return 100 * slowCommits(e) })

	s.heading("For each Reserve, with its share of Releases")
	rate := func(e edge) float64 { return float64(e.Latency.Count) / float64(duration) }
	each := func(e edge, total float64) float64 { return total / e.Trace.Elapsed.Seconds() / rate(e) }
	spread(s, "Reserves a second", edges, rate)
	spread(s, "The edge's CPU, in µs", edges, func(e edge) float64 { return each(e, float64(sum(e.Samples[node]).Microseconds())) })
	spread(s, "Its context switches", edges, func(e edge) float64 { return each(e, float64(e.Trace.NodesSwitches)) })
	spread(s, "Its threads' wait for the core, in µs", edges, func(e edge) float64 { return each(e, float64(e.Trace.NodesQueued.Microseconds())) })
	spread(s, "Flushes of the disks", edges, func(e edge) float64 { return each(e, float64(e.Trace.Flushes)) })
	spread(s, "Packets sent", edges, func(e edge) float64 { return each(e, float64(e.Trace.Packets)) })
}

func orNone(m judge.Millis) judge.Millis {
	if m == 0 {
		return judge.Millis(math.NaN())
	}
	return m
}

func mean(t *judge.Timing) judge.Millis {
	if t == nil {
		return orNone(0)
	}
	return t.Mean
}

func slowCommits(e edge) float64 {
	if e.Timings.EdgeSync == nil {
		return math.NaN()
	}
	return e.Timings.EdgeSync.Over["2.5ms"]
}

func sum(spent map[activity]time.Duration) (total time.Duration) {
	for _, d := range spent {
		total += d
	}
	return total
}

func (s sheet) cores(groups ...[]machine) {
	row := func(label string, of func(machine) time.Duration) {
		var percent [3]float64
		for i, group := range groups {
			var part, whole time.Duration
			for _, m := range group {
				part, whole = part+of(m), whole+m.Trace.Elapsed*time.Duration(m.Cores)
			}
			percent[i] = 100 * part.Seconds() / whole.Seconds()
		}
		s.row(label, percent[0], percent[1], percent[2])
	}
	row("The node computes", func(m machine) time.Duration { return m.Samples[node][computing] })
	row("It sends and receives, in the kernel", func(m machine) time.Duration { return m.Samples[node][network] })
	row("It writes and syncs, in the kernel", func(m machine) time.Duration { return m.Samples[node][disk] })
	row("It sleeps, wakes and polls, in the kernel", func(m machine) time.Duration { return m.Samples[node][switching] })
	row("The load generator runs", func(m machine) time.Duration { return sum(m.Samples[generator]) })
	row("The kernel's threads and interrupts serve the disk", func(m machine) time.Duration { return m.Samples[others][disk] })
	row("Others run, such as a tunnel", func(m machine) time.Duration { return sum(m.Samples[others]) - m.Samples[others][disk] })
	row("The host has taken the core", func(m machine) time.Duration { return m.Trace.Stolen })
	row("It waits for the disk", func(m machine) time.Duration { return m.Trace.DiskWait })
	row("It waits for a request", func(m machine) time.Duration { return m.Trace.Idle })
}

// causes counts how many edges each cause fits. One explains the tail only if it fits the last edges more often than the rest.
func (s sheet) causes(all, most, last []edge) {
	counts := ranked(all, func(e edge) float64 { return float64(e.Latency.Count) })
	bare := ranked(all, func(e edge) judge.Millis { return e.bare.P99 })
	causes := []struct {
		label string
		fits  func(edge) bool
	}{
		{"Its host took 1% of its core or more", func(e edge) bool {
			return e.Trace.Stolen.Seconds() >= judge.MostStolen*e.Trace.Elapsed.Seconds()*float64(e.Cores)
		}},
		{"It had twice the median edge's requests", func(e edge) bool { return float64(e.Latency.Count) >= 2*counts[len(counts)/2] }},
		{"The bare server's p99 there was 1.5 times the median", func(e edge) bool { return float64(e.bare.P99) > 1.5*bare[len(bare)/2] }},
		{"Over 1% of its commits took 2.5 ms", func(e edge) bool { return slowCommits(e) > 0.01 }},
		{"None of those", func(edge) bool { return true }},
	}
	slow := slices.DeleteFunc(slices.Clone(all), func(e edge) bool { return e.Latency.P99 <= 5 })
	groups := [][]edge{slices.Clone(most), slices.Clone(last), slow}
	for _, c := range causes {
		fmt.Fprintf(s, "| %s |", c.label)
		for i, group := range groups {
			groups[i] = slices.DeleteFunc(group, c.fits)
			fmt.Fprintf(s, " %d |", len(group)-len(groups[i]))
		}
		fmt.Fprintln(s)
	}
}
