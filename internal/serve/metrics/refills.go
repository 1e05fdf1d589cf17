package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"headroom/internal/core/view"
)

var refillSeconds = prometheus.NewDesc("headroom_refill_seconds", "Time from this edge's ask for quota to the grant that answers it.", nil, nil)

func collectRefills(out chan<- prometheus.Metric, r *view.Refills) {
	buckets, within := map[float64]uint64{}, uint64(0)
	for i, n := range r.Within[:view.RefillBuckets-1] { // The last has no bound.
		within += uint64(n)
		buckets[view.RefillBound(i).Seconds()] = within
	}
	out <- prometheus.MustNewConstHistogram(refillSeconds, r.Count(), r.Sum.Seconds(), buckets)
}
