package bench

import (
	"context"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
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

// sampleLinks follows the books of the links that may turn out to be the focus. Any edge can fetch
// them, so after a failure it asks another.
func (b *Bench) sampleLinks(ctx context.Context) {
	every := b.cfg.Sample / 2 // each reading takes a turn of the busiest leader
	failures := 0
	for at := time.Duration(0); b.leads() && at <= b.rec.Duration && sleep(ctx, at-b.now()); at = max(at, b.now()-every) + every {
		b.mu.Lock()
		links := b.refusals.Candidates(b.rec.Focus)
		b.mu.Unlock()
		for _, link := range links {
			if b.sampleLink(ctx, b.mine[len(b.mine)-1-failures%len(b.mine)], link) != nil {
				failures++
			}
		}
	}
}

func (b *Bench) sampleLink(ctx context.Context, e *edge, link unit.LinkID) error {
	ctx, cancel := context.WithTimeout(ctx, sampleWait)
	defer cancel()
	books, err := e.client.Status.GetLink(ctx, &v1.GetLinkRequest{Id: b.rec.Network.Links[link].Name})
	if err != nil {
		return err
	}
	s := record.LinkSample{At: b.now(), Link: link, Pool: unit.Kbps(books.GetLink().GetPoolKbps())}
	for _, h := range books.Holders {
		switch h.Health {
		case v1.Health_HEALTH_FENCED:
			s.Fenced += unit.Kbps(h.QuotaKbps)
		case v1.Health_HEALTH_SILENT:
			s.Silent += unit.Kbps(h.QuotaKbps)
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.rec.LinkSamples = append(b.rec.LinkSamples, s)
	return nil
}
