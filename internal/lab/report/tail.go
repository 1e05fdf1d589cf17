package report

import (
	"cmp"
	"fmt"
	"slices"

	"headroom/internal/lab/judge"
)

func latencies(res *judge.Result) section {
	s, l, tail := section{Title: "Latency, from when a request was due"}, res.Latency, res.Latency.Tail
	group := func(label string, l judge.Latency, format string, args ...any) {
		if l.Count > 0 {
			s.add(label, "%s %s", latency(l), fmt.Sprintf(format, args...))
		}
	}
	s.add("fleet", "%s", latency(l.Fleet))
	s.add("hot edge", "%s", latency(l.Hot))
	s.add("worst edge", "%s on %s", latency(l.Worst), l.WorstEdge)
	group("stewards' leaders", tail.Leaders, "on %s edges", Count(tail.LeaderCount))
	group("busiest leader", tail.BusiestLeader, "on %s", tail.BusiestLeaderOn)
	group("while cut off", tail.CutOff, "of %s answers", Count(tail.CutOff.Count))
	group("after a mass kill", tail.Survivors, "on survivors, for %.0f s", judge.AfterMassKill.Seconds())
	group("worst survivor", tail.WorstSurvivor, "on %s", tail.WorstSurvivorOn)
	if l.SendDelay.Max > 0 {
		s.add("generator's part", "%s", latency(l.SendDelay))
	}
	s.add("the edges' p99s", "median %.2f, p90 %.2f, p99 %.2f ms; %s over %v", tail.MedianP99, tail.P90P99, tail.P99P99, outOf(tail.SlowEdges), judge.SlowAnswer)
	if tail.SlowUnrobbed.Of > 0 {
		s.add(fmt.Sprintf("with under %.0f%% stolen", 100*judge.MostStolen), "%s over %v; at worst %.2f ms, on %s", outOf(tail.SlowUnrobbed), judge.SlowAnswer, tail.WorstUnrobbed, tail.WorstUnrobbedOn)
	}
	if tail.SlowEdges.N > 0 {
		s.add(fmt.Sprint("answers over ", judge.SlowAnswer), "%s; %.0f%% of them on the worst tenth of the edges", percent(tail.Slow.Share()), 100*tail.WorstTenth.Share())
	}
	return s
}

// worstEdges sets the slowest edges beside the median one, with all that could explain them.
func worstEdges(res *judge.Result) section {
	s, edges := section{Title: "Edges with the highest p99, and the median one (ms; answer, sync and turn are the edge's own p99s)"}, res.WorstEdges()
	if len(edges) == 0 || res.Clock.Parts == 1 && res.Latency.Tail.SlowEdges.N == 0 {
		return s
	}
	s.Table = [][]string{{
		"edge", "a second", "p50", "p99", "max", "sent late", "answer", "sync", "turn",
		"leads", "cpu", "MiB", "peers", "messages", "busy", "stolen", "worst second",
	}}
	shown := min(10, len(edges)/4+1)
	for _, e := range edges[:shown] {
		s.Table = append(s.Table, edgeRow(e, res.Duration))
	}
	if median := len(edges) / 2; median >= shown {
		s.Table = append(s.Table, edgeRow(edges[median], res.Duration))
	}
	return s
}

func edgeRow(e *judge.Edge, run judge.Seconds) []string {
	f := fmt.Sprintf
	bound := func(t *judge.Timing) string {
		if t == nil {
			return ""
		}
		return f("<%g", t.P99AtMost)
	}
	load, machine, worst := make([]string, 5), make([]string, 2), ""
	if l := e.Load; l != nil {
		load = []string{Count(e.Leading), f("%.0f%%", 100*l.Cores), f("%.0f", l.MemoryMiB), Count(l.Peers), f("%.0f", l.Messages)}
	}
	if m := e.Machine; m != nil {
		machine = []string{f("%.0f%%", 100*m.Busy), f("%.1f%%", 100*m.Stolen)}
	}
	if len(e.SlowSeconds) > 0 {
		worst = f("%d s: %d of %d slow", e.SlowSeconds[0].Second, e.SlowSeconds[0].Slow, e.Slow)
	}
	return slices.Concat([]string{
		e.Name, f("%.0f", float64(e.Odds.Of)/max(float64(run), 1)), f("%.2f", e.Latency.P50), f("%.2f", e.Latency.P99), f("%.1f", e.Latency.Max),
		f("%.2f", e.SendDelay.P99), bound(e.Timings.Answer), bound(e.Timings.EdgeSync), bound(e.Timings.Turn),
	}, load, machine, []string{worst})
}

// addTimings gives what all nodes timed, and what their machines were doing.
func (s *section) addTimings(res *judge.Result) {
	add := func(label string, t *judge.Timing) {
		if t != nil {
			s.add(label, "mean %.2f ms; %s over 1 ms, %s over 2.5, %s over 5", t.Mean, percent(t.Over["1ms"]), percent(t.Over["2.5ms"]), percent(t.Over["5ms"]))
		}
	}
	all := res.Counters.Timings
	add("an answer", all.Answer)
	add("an edge's sync", all.EdgeSync)
	add("a replica's sync", all.ReplicaSync)
	add("a turn", all.Turn)
	if m := res.Counters.StewardMachines; m != nil {
		add("a steward machine's sync", m.Timings.ReplicaSync)
		add("its turn", m.Timings.Turn)
	}

	var machines []*judge.Machine
	for _, e := range res.PerEdge[:res.Edges] {
		if e.Machine != nil {
			machines = append(machines, e.Machine)
		}
	}
	if len(machines) == 0 {
		return
	}
	spread := func(figure func(*judge.Machine) float64) string {
		slices.SortFunc(machines, func(a, b *judge.Machine) int { return cmp.Compare(figure(a), figure(b)) })
		return fmt.Sprintf("%.1f%% (at most %.1f%%)", 100*figure(machines[len(machines)/2]), 100*figure(machines[len(machines)-1]))
	}
	s.add("median machine", "busy %s, stolen %s, generator %s of a core", spread(func(m *judge.Machine) float64 { return m.Busy }),
		spread(func(m *judge.Machine) float64 { return m.Stolen }), spread(func(m *judge.Machine) float64 { return m.Generator }))
}
