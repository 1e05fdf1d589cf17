package judge

import (
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/record"
)

// longestWait is what a longer wait, or one that never ended, counts as.
const longestWait = time.Minute

// Histogram gathers latencies. The zero value is empty.
type Histogram struct{ micros *hdr.Histogram }

// Add counts one latency.
func (h *Histogram) Add(d time.Duration) {
	if h.micros == nil {
		h.micros = hdr.New(1, longestWait.Microseconds(), 2)
	}
	_ = h.micros.RecordValue(min(max(d, 0), longestWait).Microseconds()) // fails only out of range
}

// Summary gives the percentiles.
func (h *Histogram) Summary() Latency {
	if h.micros == nil {
		return Latency{}
	}
	at := func(percent float64) Millis { return Millis(h.micros.ValueAtPercentile(percent)) / 1000 }
	return Latency{Count: h.micros.TotalCount(), P50: at(50), P99: at(99), P999: at(99.9), Max: at(100)}
}

type latencies struct {
	fleet, admits, sendDelay Histogram
	byEdge, bySecond         []Histogram
}

func newLatencies(edges, seconds int) *latencies {
	return &latencies{byEdge: make([]Histogram, edges), bySecond: make([]Histogram, seconds)}
}

func (l *latencies) add(r *record.Request, edge unit.NodeID, second int) {
	wait := r.Answered - r.Due
	switch r.First {
	case call.OK:
		l.admits.Add(wait)
	case record.Silent:
		wait = longestWait
	}
	l.fleet.Add(wait)
	l.byEdge[edge].Add(wait)
	l.bySecond[second].Add(wait)
	l.sendDelay.Add(r.Sent - r.Due)
}

func (l *latencies) report(res *Result, hot unit.NodeID) {
	out := &res.Latency
	out.Fleet, out.Admits, out.SendDelay = l.fleet.Summary(), l.admits.Summary(), l.sendDelay.Summary()
	for i := range l.byEdge {
		e := &res.PerEdge[i]
		if e.Latency = l.byEdge[i].Summary(); e.Latency.P99 > out.Worst.P99 {
			out.Worst, out.WorstEdge = e.Latency, e.Name
		}
	}
	out.Hot = res.PerEdge[hot].Latency
	for i := range l.bySecond {
		s := l.bySecond[i].Summary()
		res.Timeline[i].P50, res.Timeline[i].P99 = s.P50, s.P99
	}
}
