package bench

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/record"
)

// sampleWait bounds a reading. One that fails leaves a gap, as when the edge is down.
const sampleWait = 2 * time.Second

// sampleEdge reads an edge's metrics from just before the run until just after. Edges take
// turns, so that the readings make no burst of their own.
func (b *Bench) sampleEdge(ctx context.Context, e *edge) {
	const margin = 500 * time.Millisecond
	turn := func(of time.Duration) time.Duration { return of * time.Duration(e.id) / time.Duration(len(b.edges)) }
	times := []time.Duration{turn(margin) - 2*margin}
	for at := turn(b.cfg.Sample); at < b.rec.Duration; at += b.cfg.Sample {
		times = append(times, at)
	}
	for _, at := range append(times, b.rec.Duration+turn(margin/5)) {
		if !sleep(ctx, at-b.now()) {
			return
		}
		if s, err := e.scrape(ctx); err == nil {
			s.At = b.now()
			b.mu.Lock()
			b.rec.Samples = append(b.rec.Samples, s)
			b.mu.Unlock()
		}
	}
}

func (e *edge) scrape(ctx context.Context) (record.Sample, error) {
	s := record.Sample{Edge: e.id}
	ctx, cancel := context.WithTimeout(ctx, sampleWait)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, e.url+"/metrics", nil)
	if err != nil {
		return s, err
	}
	resp, err := e.doHTTP(req)
	if err != nil {
		return s, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return s, fmt.Errorf("metrics: %s", resp.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(resp.Body)
	value := func(name, label string) (sum float64) {
		for _, m := range families["headroom_"+name].GetMetric() {
			if label == "" || len(m.GetLabel()) > 0 && m.GetLabel()[0].GetValue() == label {
				sum += m.GetCounter().GetValue() + m.GetGauge().GetValue()
			}
		}
		return sum
	}
	for class := range wire.Classes {
		s.Messages[class] = uint64(value("messages_sent_total", class.String()))
	}
	s.Moved, s.Admitted = unit.Kbps(value("quota_moved_kbps_total", "")), unit.Kbps(value("admitted_kbps_total", ""))
	s.CPU = time.Duration(value("process_cpu_seconds_total", "") * float64(time.Second))
	s.Memory, s.Peers = int64(value("process_resident_memory_bytes", "")), int(value("peer_connections", ""))
	return s, err
}

// sampleLink follows the focus link's books. Any edge can fetch them, so after a failure it
// asks another.
func (b *Bench) sampleLink(ctx context.Context) {
	const every = 500 * time.Millisecond
	link, _ := b.rec.Network.FindLink(b.rec.Focus)
	failures := 0
	for at := time.Duration(0); b.leads() && at <= b.rec.Duration && sleep(ctx, at-b.now()); at = max(at, b.now()-every) + every {
		e := b.mine[len(b.mine)-1-failures%len(b.mine)]
		callCtx, cancel := context.WithTimeout(ctx, sampleWait)
		books, err := e.client.Status.GetLink(callCtx, &v1.GetLinkRequest{Id: b.rec.Focus})
		cancel()
		if err != nil {
			failures++
			continue
		}
		s := record.LinkSample{At: b.now(), Link: link, Pool: unit.Kbps(books.GetLink().GetPoolKbps())}
		for _, h := range books.Holders {
			if h.Health == v1.Health_HEALTH_FENCED {
				s.Fenced += unit.Kbps(h.QuotaKbps)
			}
		}
		b.mu.Lock()
		b.rec.LinkSamples = append(b.rec.LinkSamples, s)
		b.mu.Unlock()
	}
}
