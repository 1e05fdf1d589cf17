package bench

import (
	"context"
	"fmt"
	"time"

	"headroom/internal/record"
	"headroom/internal/workload"
)

// applyEvents does the workload's events in order, each on time unless an earlier one is slow.
func (b *Bench) applyEvents(ctx context.Context) error {
	for _, ev := range b.cfg.Workload.EventsAndRepairs() {
		if !b.concerns(ev) {
			continue
		}
		if !sleep(ctx, ev.At-b.now()) {
			return nil
		}
		if err := b.apply(ctx, ev); err != nil {
			return err
		}
	}
	return nil
}

func (b *Bench) concerns(ev workload.Event) bool {
	switch {
	case ev.Action == workload.Shift:
		return true
	case b.cfg.Fault == nil:
		return false
	case b.cfg.OwnEdges:
		return ev.Action.OnNetwork() || len(ev.Among(b.cfg.Only)) > 0
	}
	return b.leads()
}

func (b *Bench) apply(ctx context.Context, ev workload.Event) error {
	happened := record.Event{At: ev.At, Action: ev.Action, Target: ev.Target, Edges: ev.Edges}
	if ev.Action != workload.Shift {
		happened.At = b.now()
		if err := b.cfg.Fault(ctx, ev); err != nil {
			return fmt.Errorf("%s %s at %v: %w", ev.Action, ev.Target, happened.At.Round(time.Millisecond), err)
		}
		if happened.Done = b.now(); b.cfg.OwnEdges {
			happened.Edges, happened.Own = ev.Among(b.cfg.Only), true
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if !happened.Own || len(happened.Edges) > 0 {
		b.rec.Events = append(b.rec.Events, happened)
	}
	b.meter.note(ev)
	if ev.Action == workload.Restart || ev.Action == workload.Resume || ev.Action == workload.Heal {
		for _, e := range ev.Edges {
			if b.edges[e] != nil {
				b.requestRead(b.edges[e])
			}
		}
	}
	return nil
}
