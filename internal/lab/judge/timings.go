package judge

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
)

// Timings is how long nodes say that they took. What a node does not time is nil.
type Timings struct {
	Answer      *Timing `json:"answer,omitempty"` // a call or batch, until its last answer is durable
	EdgeSync    *Timing `json:"edge_sync,omitempty"`
	ReplicaSync *Timing `json:"replica_sync,omitempty"`
	Turn        *Timing `json:"turn,omitempty"`
}

// Timing is one of a node's histograms, over the run.
type Timing struct {
	Count     int64              `json:"count"`
	Mean      Millis             `json:"mean_ms"`
	P99AtMost Millis             `json:"p99_at_most_ms"` // the bound of its bucket
	Over      map[string]float64 `json:"over"`           // the share above each bound, such as "2.5ms"
}

// Machine is how the cores that an edge's clients could use spent the run, as shares of their time.
type Machine struct {
	Busy      float64 `json:"busy"`
	Stolen    float64 `json:"stolen"`
	Generator float64 `json:"generator_cores"`
}

// timingSums adds up what histograms gained.
type timingSums [record.Timings]record.Durations

func (sums *timingSums) add(before, after *record.Sample, restarted bool) {
	if before.Timings == nil || after.Timings == nil {
		return
	}
	for kind, now := range after.Timings {
		was, sum := before.Timings[kind], &sums[kind]
		if restarted || now.Count < was.Count {
			was = record.Durations{}
		}
		sum.Count, sum.Sum = sum.Count+now.Count-was.Count, sum.Sum+now.Sum-was.Sum
		for i, n := range now.Over {
			sum.Over[i] += n - min(n, was.Over[i])
		}
	}
}

func (sums *timingSums) summary() Timings {
	one := func(kind record.Timing) *Timing {
		d := &sums[kind]
		if d.Count == 0 {
			return nil
		}
		t := &Timing{Count: int64(d.Count), Mean: millis(d.Sum) / Millis(d.Count), P99AtMost: millis(longestWait), Over: map[string]float64{}}
		for i, bound := range slices.Backward(record.Bounds[:]) {
			if t.Over[bound.String()] = share(d.Over[i], d.Count); d.Over[i]*100 <= d.Count {
				t.P99AtMost = millis(bound)
			}
		}
		return t
	}
	return Timings{one(record.AnswerTime), one(record.EdgeSync), one(record.ReplicaSync), one(record.Turn)}
}

// machine compares the two samples of an edge's machine that are nearest to a window's ends.
func (t *trial) machine(e unit.NodeID, w window) *Machine {
	if t.part[e] < 0 || len(t.Parts[t.part[e]].Machine) == 0 {
		return nil
	}
	nearest := func(at time.Duration) record.MachineSample {
		return slices.MinFunc(t.Parts[t.part[e]].Machine, func(a, b record.MachineSample) int { return int((a.At - at).Abs() - (b.At - at).Abs()) })
	}
	from, until := nearest(w.from), nearest(w.until)
	if all := until.All - from.All; all > 0 {
		return &Machine{share(until.Busy-from.Busy, all), share(until.Stolen-from.Stolen, all), share(until.Generator-from.Generator, until.At-from.At)}
	}
	return nil
}
