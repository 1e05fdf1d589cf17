package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"headroom/internal/core/disk"
)

// delayBuckets are in seconds, and include the 5 ms that a decision may take.
var delayBuckets = []float64{.0005, .001, .0025, .005, .01, .025, .1, 1}

// Timings tells a slow disk from a busy node, which are the two things that an answer waits for.
type Timings struct {
	syncs         *prometheus.HistogramVec
	edge, replica prometheus.Observer
	turns         prometheus.Histogram
}

// NewTimings can be called before the node is open.
func NewTimings() *Timings {
	syncs := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "headroom_sync_seconds",
		Help:    "Time that one sync of a log took. Admits wait for the edge's, and grants for the replicas'.",
		Buckets: delayBuckets,
	}, []string{"log"})
	return &Timings{
		syncs: syncs, edge: syncs.WithLabelValues("edge"), replica: syncs.WithLabelValues("replica"),
		turns: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name:    "headroom_turn_seconds",
			Help:    "Time that the node spent on one event, while others waited.",
			Buckets: delayBuckets,
		}),
	}
}

// Synced times one sync. Those that nothing waits for are left out.
func (t *Timings) Synced(kind disk.Kind, d time.Duration) {
	switch kind {
	case disk.Edge:
		t.edge.Observe(d.Seconds())
	case disk.Replica:
		t.replica.Observe(d.Seconds())
	case disk.Plan, disk.Backup:
	}
}

// Turn times one turn of the node.
func (t *Timings) Turn(d time.Duration) { t.turns.Observe(d.Seconds()) }

// Describe implements prometheus.Collector.
func (t *Timings) Describe(out chan<- *prometheus.Desc) {
	t.syncs.Describe(out)
	t.turns.Describe(out)
}

// Collect implements prometheus.Collector.
func (t *Timings) Collect(out chan<- prometheus.Metric) {
	t.syncs.Collect(out)
	t.turns.Collect(out)
}
