package judge

import (
	"slices"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
)

// longestWait is what a longer wait, or one that never ended, counts as.
const longestWait = time.Minute

// Histogram gathers latencies. The zero value is empty.
type Histogram struct{ micros *hdr.Histogram }

func (h *Histogram) prepare() {
	if h.micros == nil {
		h.micros = hdr.New(1, longestWait.Microseconds(), 2)
	}
}

// Add counts one latency.
func (h *Histogram) Add(d time.Duration) {
	h.prepare()
	_ = h.micros.RecordValue(min(max(d, 0), longestWait).Microseconds()) // fails only out of range
}

func (h *Histogram) merge(other *Histogram) {
	if other.micros != nil {
		h.prepare()
		h.micros.Merge(other.micros)
	}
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
	history   *history
	massKills []window

	admits, cutOff               Histogram
	byEdge, sendDelay, surviving []Histogram // by edge
	bySecond                     []Histogram
	slow                         map[edgeSecond]*SlowSecond
}

func newLatencies(h *history, seconds int) *latencies {
	edges := len(h.spells)
	return &latencies{
		history: h, massKills: h.massKills(), bySecond: make([]Histogram, seconds), slow: map[edgeSecond]*SlowSecond{},
		byEdge: make([]Histogram, edges), sendDelay: make([]Histogram, edges), surviving: make([]Histogram, edges),
	}
}

func (l *latencies) add(r *record.Request, edge unit.NodeID, second int) {
	wait := r.Answered - r.Due
	switch r.First {
	case call.OK:
		l.admits.Add(wait)
	case record.Silent:
		wait = longestWait
	}
	l.byEdge[edge].Add(wait)
	l.bySecond[second].Add(wait)
	l.sendDelay[edge].Add(r.Sent - r.Due)
	due := window{r.Due, r.Due}
	if l.history.suffered(edge, cut, due) {
		l.cutOff.Add(wait)
	}
	if i := slices.IndexFunc(l.massKills, due.overlaps); i >= 0 && !l.history.suffered(edge, killed, window{l.massKills[i].from, r.Due}) {
		l.surviving[edge].Add(wait)
	}
	if wait <= SlowAnswer {
		return
	}
	s := l.slow[edgeSecond{edge, second}]
	if s == nil {
		s = &SlowSecond{Second: second}
		l.slow[edgeSecond{edge, second}] = s
	}
	s.Slow, s.Max, s.SendDelay = s.Slow+1, max(s.Max, millis(min(wait, longestWait))), max(s.SendDelay, millis(r.Sent-r.Due))
}

func (l *latencies) report(res *Result, hot unit.NodeID) {
	out := &res.Latency
	var fleet, sendDelay Histogram
	for i := range l.byEdge {
		fleet.merge(&l.byEdge[i])
		sendDelay.merge(&l.sendDelay[i])
		e := &res.PerEdge[i]
		e.SendDelay = l.sendDelay[i].Summary()
		if e.Latency = l.byEdge[i].Summary(); e.Latency.P99 > out.Worst.P99 {
			out.Worst, out.WorstEdge = e.Latency, e.Name
		}
	}
	for at, s := range l.slow {
		res.PerEdge[at.edge].Slow += s.Slow
	}
	out.Fleet, out.Admits, out.SendDelay = fleet.Summary(), l.admits.Summary(), sendDelay.Summary()
	out.Hot = res.PerEdge[hot].Latency
	for i := range l.bySecond {
		s := l.bySecond[i].Summary()
		res.Timeline[i].P50, res.Timeline[i].P99 = s.P50, s.P99
	}
}
