package judge

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/wire"
	"headroom/internal/lab/record"
)

// readCounters works out the extras. Each pair of an edge's samples is spread evenly over the
// time between them, and only what falls within the run counts.
func (t *trial) readCounters() {
	if len(t.Samples) == 0 || t.Duration <= 0 {
		return
	}
	var moved, admitted float64
	var total [wire.Classes]float64
	rates := make([][wire.Classes]float64, len(t.res.Timeline))
	previous := make([]*record.Sample, len(t.net.Edges))
	timings, allTimings, machineTimings := make([]timingSums, len(t.net.Edges)), new(timingSums), new(timingSums)
	var refills refillSums
	for i := range t.Samples {
		s := &t.Samples[i]
		before := previous[s.Edge]
		previous[s.Edge] = s
		if before == nil || s.At <= before.At {
			continue
		}
		d, restarted := growth(before, s)
		within := func(from, until time.Duration) float64 {
			return share(max(0, min(until, s.At, t.Duration)-max(from, before.At)), s.At-before.At)
		}
		part := within(0, t.Duration)
		if part == 0 {
			continue
		}
		moved += part * float64(d.Moved)
		admitted += part * float64(d.Admitted)
		edge := &t.res.PerEdge[s.Edge]
		if edge.Load == nil {
			edge.Load = new(Load)
		}
		edge.Load.Cores += part * share(d.CPU, t.Duration)
		edge.Load.MemoryMiB = max(edge.Load.MemoryMiB, float64(s.Memory)/(1<<20))
		edge.Load.Peers = max(edge.Load.Peers, s.Peers)
		edge.Leading = max(edge.Leading, before.Leading, s.Leading)
		timings[s.Edge].add(before, s, restarted)
		t.addRefills(&refills, before, s, restarted)
		if t.net.Edges[s.Edge].StewardMachine {
			machineTimings.add(before, s, restarted)
		} else {
			allTimings.add(before, s, restarted)
		}
		for class, n := range d.Messages {
			total[class] += part * float64(n)
			edge.Load.Messages += part * float64(n) / t.Duration.Seconds()
			for i := t.second(before.At); i <= t.second(s.At); i++ {
				from := time.Duration(i) * time.Second
				rates[i][class] += within(from, from+time.Second) * float64(n)
			}
		}
	}

	c := &Counters{PerRequest: byClass(total, float64(t.res.Answers.Requests)), MovedOverAdmitted: share(moved, admitted)}
	for _, r := range rates {
		c.Rates = append(c.Rates, byClass(r, 1))
	}
	edges, machines := t.res.PerEdge[:t.res.Edges], t.res.PerEdge[t.res.Edges:t.res.Edges+t.stewardMachines()]
	c.Median, c.Busiest = rankLoads(edges, 0.5), rankLoads(edges, 1)
	c.Timings, c.Refills = allTimings.summary(), refills.summary()
	if len(machines) > 0 {
		c.StewardMachines = &StewardLoads{Median: rankLoads(machines, 0.5), Busiest: rankLoads(machines, 1), Timings: machineTimings.summary()}
	}
	for i := range timings {
		t.res.PerEdge[i].Timings = timings[i].summary()
	}
	t.res.Counters = c
	if t.res.Safety.MovedBy == "" && moved > 0 {
		t.res.Safety.MovedBy = "counters"
	}
}

// growth is what the counters gained between two samples. If any fell, the node restarted.
func growth(before, after *record.Sample) (d record.Sample, restarted bool) {
	d = *after
	restarted = d.CPU < before.CPU || d.Moved < before.Moved || d.Admitted < before.Admitted
	d.CPU, d.Moved, d.Admitted = d.CPU-before.CPU, d.Moved-before.Moved, d.Admitted-before.Admitted
	for class, n := range before.Messages {
		restarted = restarted || d.Messages[class] < n
		d.Messages[class] -= n
	}
	if restarted {
		return *after, true
	}
	return d, false
}

func byClass(counts [wire.Classes]float64, over float64) map[string]float64 {
	m := map[string]float64{}
	for class, n := range counts {
		m[wire.Class(class).String()] = share(n, over)
	}
	return m
}

// rankLoads takes the same quantile of each figure over the nodes.
func rankLoads(nodes []Edge, q float64) Load {
	var loads []*Load
	for _, e := range nodes {
		if e.Load != nil {
			loads = append(loads, e.Load)
		}
	}
	if len(loads) == 0 {
		return Load{}
	}
	pick := func(figure func(*Load) float64) *Load {
		slices.SortFunc(loads, func(a, b *Load) int { return cmp.Compare(figure(a), figure(b)) })
		return loads[int(q*float64(len(loads)-1))]
	}
	return Load{
		Cores:     pick(func(l *Load) float64 { return l.Cores }).Cores,
		MemoryMiB: pick(func(l *Load) float64 { return l.MemoryMiB }).MemoryMiB,
		Peers:     pick(func(l *Load) float64 { return float64(l.Peers) }).Peers,
		Messages:  pick(func(l *Load) float64 { return l.Messages }).Messages,
	}
}
