package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/record"
	"headroom/internal/workload"
)

// repairs gives the action that undoes each lasting fault.
var repairs = map[workload.Action]workload.Action{
	workload.Kill: workload.Restart, workload.Pause: workload.Resume,
	workload.Cut: workload.Heal, workload.Slow: workload.Heal,
}

// applyEvents does the workload's events in order, each on time unless an earlier one is slow.
// When the trace ends it undoes the faults still in force, so that every edge can be read back.
func (b *Bench) applyEvents(ctx context.Context) error {
	needed := make([][]workload.Action, len(b.edges))
	for _, ev := range b.cfg.Workload.Events {
		if ev.Action != workload.Shift && (b.cfg.Fault == nil || !b.leads()) {
			continue
		}
		if !sleep(ctx, ev.At-b.now()) {
			return nil
		}
		if err := b.apply(ctx, ev); err != nil {
			return err
		}
		for _, e := range ev.Edges {
			needed[e] = slices.DeleteFunc(needed[e], func(a workload.Action) bool {
				return a == ev.Action || a == repairs[ev.Action] || a == workload.Resume && (ev.Action == workload.Kill || ev.Action == workload.Restart)
			})
			if repair, ok := repairs[ev.Action]; ok {
				needed[e] = append(needed[e], repair)
			}
		}
	}
	for e, actions := range needed {
		for _, action := range actions {
			if !sleep(ctx, b.rec.Duration-b.now()) {
				return nil
			}
			ev := workload.Event{Action: action, Target: b.rec.Network.Edges[e].Name, Edges: []unit.NodeID{unit.NodeID(e)}}
			if err := b.apply(ctx, ev); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *Bench) apply(ctx context.Context, ev workload.Event) error {
	happened := record.Event{At: ev.At, Action: ev.Action, Target: ev.Target, Edges: ev.Edges}
	if ev.Action != workload.Shift {
		happened.At = b.now()
		if err := b.cfg.Fault(ctx, ev); err != nil {
			return fmt.Errorf("%s %s at %v: %w", ev.Action, ev.Target, happened.At.Round(time.Millisecond), err)
		}
		happened.Done = b.now()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.rec.Events = append(b.rec.Events, happened)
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
