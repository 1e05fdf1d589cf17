package judge

import (
	"headroom/internal/core/view"
	"headroom/internal/lab/record"
)

// Refills is how long the edges say that they waited from an ask for quota to its grant. The longest
// shows how soon refills resumed after a steward's leader was lost, if no edge was cut off or paused.
type Refills struct {
	Count   int64  `json:"count"`
	Mean    Millis `json:"mean_ms"`
	P50     Millis `json:"p50_ms"`
	P90     Millis `json:"p90_ms"`
	P99     Millis `json:"p99_ms"`
	Longest Millis `json:"longest_at_most_ms"` // the bound of its bucket
}

// refillSums adds up what the histograms of edges without faults gained.
type refillSums struct{ view.Refills }

func (t *trial) addRefills(sums *refillSums, before, after *record.Sample, restarted bool) {
	if restarted || before.Refills == nil || after.Refills == nil || t.history.suffered(after.Edge, hindered, window{before.At - settleTime, after.At}) {
		return
	}
	for i, n := range after.Refills.Within {
		sums.Within[i] += n - min(n, before.Refills.Within[i])
	}
	sums.Sum += max(0, after.Refills.Sum-before.Refills.Sum)
}

func (sums *refillSums) summary() *Refills {
	n := sums.Count()
	if n == 0 {
		return nil
	}
	at := func(q float64) Millis { return millis(sums.Quantile(q)) }
	return &Refills{Count: int64(n), Mean: millis(sums.Sum) / Millis(n), P50: at(0.5), P90: at(0.9), P99: at(0.99), Longest: at(1)}
}
