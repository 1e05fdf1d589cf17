package rx

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"headroom/internal/serve/diameter"
)

type metrics struct {
	answers, aborts    *prometheus.CounterVec
	searches, advisory prometheus.Counter
}

func newMetrics(s *Server) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("headroom_rx_", s.config.Metrics))
	gauge := func(name, help string, read func() int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	gauge("connections", "Connections of Rx peers.", s.peers.count)
	gauge("sessions", "Sessions of the whole fleet that this gateway keeps, with those that ended in the last minute.", s.table.count)
	gauge("unfollowed_edges", "Edges whose events this gateway cannot read, so that it would not see a call's route cut.", func() int { return len(s.edges.unfollowed()) })
	m := &metrics{
		answers:  factory.NewCounterVec(prometheus.CounterOpts{Name: "answers_total", Help: "Answers to peers, by the request and its Diameter result code."}, []string{"request", "result"}),
		aborts:   factory.NewCounterVec(prometheus.CounterOpts{Name: "aborts_total", Help: "Calls that a peer was told to end."}, []string{"cause"}),
		advisory: factory.NewCounter(prometheus.CounterOpts{Name: "advisory_total", Help: "Requests that were granted although the edge had not booked them, under enforce: false."}),
		searches: factory.NewCounter(prometheus.CounterOpts{Name: "searches_total", Help: "Sessions that every edge had to be asked for."}),
	}
	for _, why := range []cause{stranded, expired, released, lost, unconfirmed, notRaised, enforced} {
		m.aborts.WithLabelValues(string(why))
	}
	return m
}

func (m *metrics) answered(command diameter.Command, code diameter.Result) {
	request := "other"
	switch command {
	case diameter.AA:
		request = "AAR"
	case diameter.SessionTermination:
		request = "STR"
	}
	m.answers.WithLabelValues(request, strconv.Itoa(int(code))).Inc()
}
