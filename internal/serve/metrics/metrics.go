// Package metrics exposes a node to Prometheus. Every name starts with headroom_. Label values
// come from fixed sets or from the topology, never from a request.
package metrics

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"headroom/internal/core/wire"
	"headroom/internal/serve/operator"
)

// Traffic counts a node's exchanges with its peers since it started.
type Traffic struct {
	Sent        [wire.Classes]uint64 // messages
	SentBytes   [wire.Classes]uint64
	Dropped     [wire.Classes]uint64 // messages
	Connections int                  // open now
}

// Registry is one node's metrics.
type Registry struct {
	Calls    *Calls
	registry *prometheus.Registry
	pause    func()
}

// New reads the node and the two functions at each scrape, which calls pause between slices of its work.
func New(node operator.Node, traffic func() Traffic, certExpires func() time.Time, pause func()) *Registry {
	r := &Registry{Calls: newCalls(), registry: prometheus.NewRegistry(), pause: pause}
	r.registry.MustRegister(
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{Namespace: "headroom"}),
		r.Calls.seconds,
		prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
			r.Calls.collect(out)
			collectTraffic(out, traffic())
			emit(out, certExpiry, certExpires().Unix())
		}),
		sliced{nodeCollector{node, &r.Calls.refusals}, pause},
	)
	return r
}

// Add includes the node's timings.
func (r *Registry) Add(t *Timings) { r.registry.MustRegister(t) }

// Handler serves GET /metrics.
func (r *Registry) Handler() http.Handler {
	// A compressor's tables would be a tenth of an edge's memory.
	handler := promhttp.HandlerFor(r.registry, promhttp.HandlerOpts{DisableCompression: true, MaxRequestsInFlight: 8})
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(slicedWriter{w, r.pause}, request)
	})
}

// sliced is a collector that pauses, since a leader has a dozen series or more for each link.
type sliced struct {
	prometheus.Collector
	pause func()
}

func (s sliced) Collect(out chan<- prometheus.Metric) {
	const seriesInSlice = 32
	in, count := make(chan prometheus.Metric, seriesInSlice), 0
	go func() {
		defer close(in)
		s.Collector.Collect(in)
	}()
	for m := range in {
		if count%seriesInSlice == 0 {
			s.pause()
		}
		out <- m
		count++
	}
}

// slicedWriter relies on the encoder's writing a few kilobytes at a time.
type slicedWriter struct {
	http.ResponseWriter
	pause func()
}

func (w slicedWriter) Write(b []byte) (int, error) {
	w.pause()
	return w.ResponseWriter.Write(b)
}

// family is a metric whose values are read when it is scraped.
type family struct {
	desc *prometheus.Desc
	kind prometheus.ValueType
}

func gauge(name, help string, labels ...string) family {
	return family{prometheus.NewDesc("headroom_"+name, help, labels, nil), prometheus.GaugeValue}
}

func counter(name, help string, labels ...string) family {
	return family{gauge(name, help, labels...).desc, prometheus.CounterValue}
}

func emit[T ~int | ~int64 | ~uint64 | ~float64](out chan<- prometheus.Metric, f family, value T, labels ...string) {
	out <- prometheus.MustNewConstMetric(f.desc, f.kind, float64(value), labels...)
}

func bit(b bool) int {
	if b {
		return 1
	}
	return 0
}

var (
	messagesSent    = counter("messages_sent_total", "Messages sent to peers.", "class")
	bytesSent       = counter("message_bytes_sent_total", "Bytes of messages sent to peers.", "class")
	messagesDropped = counter("messages_dropped_total", "Messages dropped because a peer was unreachable or slow.", "class")
	certExpiry      = gauge("certificate_expiry_timestamp_seconds", "When this node's certificate expires, or the first CA above it.")
	connections     = gauge("peer_connections", "Open connections with peers.")
)

func collectTraffic(out chan<- prometheus.Metric, t Traffic) {
	for class := range wire.Classes {
		emit(out, messagesSent, t.Sent[class], class.String())
		emit(out, bytesSent, t.SentBytes[class], class.String())
		emit(out, messagesDropped, t.Dropped[class], class.String())
	}
	emit(out, connections, t.Connections)
}
