package judge

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
)

// Tail says how the slow answers are spread over the edges.
type Tail struct {
	// Percentiles of the edges' own p99s, and how many of those are over SlowAnswer.
	MedianP99 Millis `json:"median_p99_ms"`
	P90P99    Millis `json:"p90_p99_ms"`
	P99P99    Millis `json:"p99_p99_ms"`
	SlowEdges Ratio  `json:"edges_over_5ms"`

	// The same for the edges whose machine was measured, and lost under MostStolen of its time to its host.
	SlowUnrobbed    Ratio  `json:"unrobbed_edges_over_5ms"`
	WorstUnrobbed   Millis `json:"worst_unrobbed_p99_ms"`
	WorstUnrobbedOn string `json:"worst_unrobbed_edge"`

	Slow       Ratio `json:"answers_over_5ms"`
	WorstTenth Ratio `json:"over_5ms_on_worst_tenth"` // of those, on the tenth of the edges with the highest p99

	// Leaders are the edges whose own counters said that they led a steward at some time. The busiest
	// is the one among them that sent most messages.
	Leaders         Latency `json:"leaders"`
	LeaderCount     int     `json:"leader_count"`
	BusiestLeader   Latency `json:"busiest_leader"`
	BusiestLeaderOn string  `json:"busiest_leader_edge"`

	CutOff Latency `json:"cut_off"` // while they were

	// Survivors are the edges that were up in the AfterMassKill after a twentieth or more were killed at once.
	Survivors       Latency `json:"survivors"`
	WorstSurvivor   Latency `json:"worst_survivor"`
	WorstSurvivorOn string  `json:"worst_survivor_edge"`
}

// SlowSecond is a second in which an edge had answers over SlowAnswer.
type SlowSecond struct {
	Second    int     `json:"second"`
	Slow      int64   `json:"over_5ms"`
	Max       Millis  `json:"max_ms"`
	SendDelay Millis  `json:"max_send_delay_ms"` // among the slow ones
	Stolen    float64 `json:"stolen"`            // of its machine's time
}

const (
	// SlowAnswer is the most that a decision should take.
	SlowAnswer = 5 * time.Millisecond

	// MostStolen is the share of its core that a machine can lose before that alone may set its p99.
	MostStolen = 0.01

	// AfterMassKill covers the elections and the new leaders' handshakes.
	AfterMassKill = 5 * time.Second

	slowSecondsKept = 3
)

// massKills returns the time after each kill that took at least a twentieth of the edges, but not one or all.
func (h *history) massKills() (after []window) {
	for _, ev := range h.together() {
		if n := len(ev.Edges); ev.Action == record.Kill && n >= max(2, len(h.spells)/20) && n < len(h.spells) {
			after = append(after, window{ev.At, ev.End() + AfterMassKill})
		}
	}
	return after
}

// explainTail runs once the answers are counted and the counters are read.
func (t *trial) explainTail(l *latencies) {
	tail, edges := &t.res.Latency.Tail, t.res.PerEdge[:t.res.Edges]
	var leaders, survivors Histogram
	var busiest float64
	for i := range edges {
		e := &edges[i]
		tail.Slow.N, tail.Slow.Of = tail.Slow.N+e.Slow, tail.Slow.Of+e.Latency.Count
		if e.Leading > 0 {
			tail.LeaderCount++
			leaders.merge(&l.byEdge[i])
			if e.Load.Messages >= busiest {
				busiest, tail.BusiestLeader, tail.BusiestLeaderOn = e.Load.Messages, e.Latency, e.Name
			}
		}
		survivors.merge(&l.surviving[i])
		if s := l.surviving[i].Summary(); s.P99 > tail.WorstSurvivor.P99 {
			tail.WorstSurvivor, tail.WorstSurvivorOn = s, e.Name
		}
	}
	tail.Leaders, tail.Survivors, tail.CutOff = leaders.Summary(), survivors.Summary(), l.cutOff.Summary()

	worstFirst := t.res.WorstEdges()
	if len(worstFirst) == 0 {
		return
	}
	tail.WorstTenth.Of = tail.Slow.N
	for rank, e := range worstFirst {
		tail.SlowEdges.count(e.Latency.P99 > millis(SlowAnswer))
		if e.Machine != nil && e.Machine.Stolen < MostStolen {
			tail.SlowUnrobbed.count(e.Latency.P99 > millis(SlowAnswer))
			if e.Latency.P99 > tail.WorstUnrobbed {
				tail.WorstUnrobbed, tail.WorstUnrobbedOn = e.Latency.P99, e.Name
			}
		}
		if rank*10 < len(worstFirst) {
			tail.WorstTenth.N += e.Slow
		}
	}
	worseThan := func(percent int) Millis { return worstFirst[len(worstFirst)*(100-percent)/100].Latency.P99 }
	tail.MedianP99, tail.P90P99, tail.P99P99 = worseThan(50), worseThan(90), worseThan(99)
	t.keepSlowSeconds(l.slow)
}

func (t *trial) keepSlowSeconds(slow map[edgeSecond]*SlowSecond) {
	byEdge := map[unit.NodeID][]SlowSecond{}
	for at, s := range slow {
		byEdge[at.edge] = append(byEdge[at.edge], *s)
	}
	for e, all := range byEdge {
		slices.SortFunc(all, func(a, b SlowSecond) int {
			return cmp.Or(cmp.Compare(b.Slow, a.Slow), cmp.Compare(b.Max, a.Max), a.Second-b.Second)
		})
		kept := slices.Clone(all[:min(len(all), slowSecondsKept)])
		for i := range kept {
			from := time.Duration(kept[i].Second) * time.Second
			if m := t.machine(e, window{from, from + time.Second}); m != nil {
				kept[i].Stolen = m.Stolen
			}
		}
		t.res.PerEdge[e].SlowSeconds = kept
	}
}

// WorstEdges lists the edges that answered anything, from the highest p99 down.
func (r *Result) WorstEdges() []*Edge {
	var edges []*Edge
	for i := range r.PerEdge {
		if r.PerEdge[i].Latency.Count > 0 {
			edges = append(edges, &r.PerEdge[i])
		}
	}
	slices.SortStableFunc(edges, func(a, b *Edge) int { return cmp.Compare(b.Latency.P99, a.Latency.P99) })
	return edges
}
