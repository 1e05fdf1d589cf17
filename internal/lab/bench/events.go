package bench

import (
	"context"
	"fmt"
	"time"

	"headroom/internal/lab/record"
	"headroom/internal/lab/workload"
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
	case b.cfg.OwnEdges && !ev.Action.OnLink():
		return ev.Action.OnNetwork() || len(ev.Among(b.cfg.Only)) > 0
	}
	return b.leads()
}

func callsForRead(a workload.Action) bool {
	return a == workload.Restart || a == workload.Resume || a == workload.Heal || a == workload.Unfence
}

// readsExpected is about how often a part will read each of its ids, and zero for a whole run,
// whose generator has cores of its own and much more to hold.
func (b *Bench) readsExpected() int {
	const most = 8
	if b.cfg.Only == nil {
		return 0
	}
	reads := 1
	for _, ev := range b.cfg.Workload.Events {
		if callsForRead(ev.Action) && len(ev.Among(b.cfg.Only)) > 0 {
			reads++
		}
	}
	return min(reads, most)
}

func (b *Bench) apply(ctx context.Context, ev workload.Event) error {
	happened := record.Event{At: ev.At, Action: ev.Action, Target: ev.Target, Edges: ev.Edges}
	if ev.Action != workload.Shift {
		happened.At = b.now()
		if err := b.cfg.Fault(ctx, ev); err != nil {
			return fmt.Errorf("%s %s at %v: %w", ev.Action, ev.Target, happened.At.Round(time.Millisecond), err)
		}
		if happened.Done = b.now(); b.cfg.OwnEdges && !ev.Action.OnLink() {
			happened.Edges, happened.Own = ev.Among(b.cfg.Only), true
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if !happened.Own || len(happened.Edges) > 0 {
		b.rec.Events = append(b.rec.Events, happened)
	}
	b.meter.note(ev)
	if callsForRead(ev.Action) {
		for _, e := range ev.Edges {
			if e = b.rec.Network.EdgeOf(e); b.edges[e] != nil {
				b.requestRead(b.edges[e])
			}
		}
	}
	return nil
}
