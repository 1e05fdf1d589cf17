package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/judge"
	"headroom/internal/lab/record"
	"headroom/internal/lab/report"
	"headroom/internal/lab/workload"
)

// meter counts for the progress display. The judge does not use it.
type meter struct {
	hot    unit.NodeID
	focus  unit.Kbps // live on the focus link
	second second
}

// second is the first answers since the last line.
type second struct {
	answers, hotAnswers, hotAdmits, rejects, errors int

	latency judge.Histogram
	events  []string
}

func (b *Bench) startMeter() { b.meter.hot, _ = b.rec.Network.FindEdge(b.rec.HotEdge) }

func (m *meter) answered(r *record.Request, e unit.NodeID) {
	if r.Retried {
		return
	}
	s := &m.second
	s.answers++
	s.latency.Add(r.Answered - r.Due)
	if e == m.hot {
		s.hotAnswers++
	}
	switch {
	case r.First == call.Rejected:
		s.rejects++
	case r.First != call.OK:
		s.errors++
	case e == m.hot:
		s.hotAdmits++
	}
}

func (m *meter) began(r *record.Request, onFocus []bool) {
	if onFocus[r.Path] && r.Admitted != record.Never {
		m.focus += r.Rate
	}
}

func (m *meter) ended(r *record.Request, onFocus []bool) {
	if onFocus[r.Path] {
		m.focus -= r.Rate
	}
}

func (m *meter) note(ev workload.Event) {
	name := fmt.Sprintf("%s %s", ev.Action, ev.Target)
	if ev.Action == workload.Shift {
		name = ev.Target
	}
	m.second.events = append(m.second.events, report.Printable(name))
}

// showProgress prints a line for each second of the run. A part leaves out what it cannot know.
func (b *Bench) showProgress(ctx context.Context) {
	link, _ := b.rec.Network.FindLink(b.rec.Focus)
	showFill := b.fillIsASum()
	row := func(at, requests, rejected, errors, p99, hotRequests, hotAdmitted, fill string, events ...string) {
		text := fmt.Sprintf("%5s %9s %9s %7s %7s", at, requests, rejected, errors, p99)
		if b.whole() {
			text += fmt.Sprintf(" %10s %9s", hotRequests, hotAdmitted)
		}
		if b.whole() && showFill {
			text += "  " + fill
		}
		b.say("%s", strings.Join(append([]string{text}, events...), "  "))
	}
	if b.say(""); b.whole() {
		b.say("%6s %-35s %s", "", "all edges", b.rec.HotEdge+" alone")
	}
	row("time", "requests", "rejected", "errors", "p99 ms", "requests", "admitted", "link "+b.rec.Focus)
	for at := time.Second; at < b.rec.Duration+time.Second && sleep(ctx, min(at, b.rec.Duration)-b.now()); at += time.Second {
		b.mu.Lock()
		s, live := b.meter.second, b.meter.focus
		b.meter.second = second{}
		b.mu.Unlock()
		n := report.Count[int]
		row(fmt.Sprintf("%d s", at/time.Second), n(s.answers), n(s.rejects), n(s.errors), fmt.Sprintf("%.1f", s.latency.Summary().P99),
			n(s.hotAnswers), n(s.hotAdmits), bar(float64(live)/float64(b.rec.Network.Links[link].Capacity)), s.events...)
	}
	b.say("")
}

// fillIsASum reports whether a link's fill is the sum of the rates that were asked for on it. With groups,
// options or fibre cuts it is not, and only the judge works it out.
func (b *Bench) fillIsASum() bool {
	return !slices.ContainsFunc(b.rec.Terms, func(t workload.Terms) bool { return t.Group != "" || len(t.Fallbacks) > 0 }) &&
		!slices.ContainsFunc(b.cfg.Workload.Events, func(ev workload.Event) bool { return ev.Action == workload.LinkDown })
}

func bar(fill float64) string {
	const width = 12
	n := min(max(int(fill*width), 0), width)
	return fmt.Sprintf("%s%s %5.1f%%", strings.Repeat("#", n), strings.Repeat(".", width-n), 100*fill)
}
