//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sync/errgroup"

	"headroom/internal/lab/bench"
	"headroom/internal/lab/judge"
)

// floodOptions are the flags of overload.
type floodOptions struct {
	transport      bench.Transport
	rate, flooders int
}

// overload offers the edge more reserves than it can take, beside the judged trace.
func overload(ctx context.Context, r *rig) error {
	phases := schedule([]phase{
		{name: "before", rate: stadiumRate, length: 3 * time.Second},
		{name: "flood", rate: stadiumRate, length: r.window, beside: r.flood},
		{name: "after", rate: stadiumRate, length: 3 * time.Second},
	})
	if err := r.play(ctx, phases, r.standLong(ctx)); err != nil {
		return err
	}
	fmt.Printf("RESULT %.0f MiB at most\n", phases[2].after.peak)
	return r.expectStanding(ctx, r.live)
}

// flood reports the rates of all the flooders together, and the times of the worst.
func (r *rig) flood(ctx context.Context, until time.Time) (string, error) {
	results := make([]floodResult, r.floods.flooders)
	started := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	for i := range results {
		f := flooder{i, r.addresses()[measured], r.floods.transport, r.floods.rate / len(results), until}
		group.Go(func() error { return f.start(ctx, &results[i]) })
	}
	err := group.Wait()
	worst := func(of func(floodResult) judge.Latency) string {
		var all judge.Latency
		for _, result := range results {
			s := of(result)
			all.Count, all.P50, all.P99 = all.Count+s.Count, max(all.P50, s.P50), max(all.P99, s.P99)
		}
		return fmt.Sprintf("%.0f/s, p50 %.1f, p99 %.1f", float64(all.Count)/time.Since(started).Seconds(), all.P50, all.P99)
	}
	return fmt.Sprintf("flood admitted %s; shed %s;",
		worst(func(r floodResult) judge.Latency { return r.Admitted }), worst(func(r floodResult) judge.Latency { return r.Shed })), err
}

// start runs the flooder in a process of its own, and waits for it.
func (f *flooder) start(ctx context.Context, result *floodResult) error {
	orders, err := json.Marshal(f)
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, "/proc/self/exe")
	command.Env, command.Stderr = []string{flooderVariable + "=" + string(orders), "GOGC=400", "GOMAXPROCS=3"}, os.Stderr
	printed, err := command.Output()
	if err != nil {
		return fmt.Errorf("flooder %d: %w", f.Number, err)
	}
	return json.Unmarshal(printed, result)
}
