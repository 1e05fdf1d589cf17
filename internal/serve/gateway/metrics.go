package gateway

import (
	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/status"
)

// counts are the metrics that calls add to. None has an edge as a label, since there may be 10,000.
type counts struct {
	answered prometheus.Histogram
	failures *prometheus.CounterVec
	gate     *prometheus.CounterVec
	searches prometheus.Counter
	advisory prometheus.Counter
	streams  prometheus.Gauge
}

func newCounts(g *gateway) *counts {
	g.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	own := promauto.With(prometheus.WrapRegistererWithPrefix("headroom_gateway_", g.Metrics))
	gauge := func(name, help string, read func() int64) {
		own.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	gauge("topology_version", "The version of the topology that it routes by.", func() int64 { return int64(g.Topology.Directory().Version()) })
	gauge("topology_confirmed_timestamp_seconds", "When a node last said that it has no newer topology, or 0.", func() int64 { return max(0, g.Topology.Confirmed().Unix()) })
	gauge("node_connections", "Its connections to nodes.", func() int64 { return int64(g.links.count()) })
	gauge("silent_nodes", "The nodes that it has called, and that answer nothing.", func() int64 { return int64(g.links.silentNodes()) })
	gauge("held_bytes", "The memory that calls under way may tie up.", g.parties.held.Load)
	gauge("held_limit_bytes", "The most that they may.", func() int64 { return g.parties.limit })
	return &counts{
		answered: own.NewHistogram(prometheus.HistogramOpts{
			Name: "call_seconds", Help: "The time of unary calls that a node answered, with the node's own.", Buckets: prometheus.ExponentialBuckets(0.000_25, 2, 16),
		}),
		failures: own.NewCounterVec(prometheus.CounterOpts{Name: "failures_total", Help: "Calls that the gateway itself ended with an error."}, []string{"code"}),
		gate:     own.NewCounterVec(prometheus.CounterOpts{Name: "gate_total", Help: "The gate's answers, by HTTP status."}, []string{"status"}),
		advisory: own.NewCounter(prometheus.CounterOpts{Name: "gate_advisory_total", Help: "Those that let a viewer through who was rejected, under enforce: false."}),
		searches: own.NewCounter(prometheus.CounterOpts{Name: "searches_total", Help: "Pages of searches of the fleet."}),
		streams:  own.NewGauge(prometheus.GaugeOpts{Name: "streams", Help: "The open streams and watches."}),
	}
}

func (c *counts) failed(err error) {
	c.failures.WithLabelValues(connect.Code(status.Code(err)).String()).Inc()
}
