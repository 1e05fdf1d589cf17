//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/judge"
	"headroom/internal/lab/workload"
)

const (
	target      = judge.Millis(5)
	averageRate = 125  // reserves a second: 50,000 over 400 edges
	stadiumRate = 2500 // twenty times that
)

func top(ctx context.Context, r *rig) error {
	var phases []phase
	for _, rate := range r.rates {
		phases = append(phases, phase{name: string(r.transport), rate: rate, length: r.window})
	}
	if err := r.play(ctx, schedule(phases), r.standLong(ctx)); err != nil {
		return err
	}
	// As for the central broker, one miss may be a stray stall, and the third in a row ends the climb.
	best := 0
	for i, misses := 0, 0; i < len(phases) && misses < 3; i++ {
		if misses++; phases[i].admits.Summary().P99 <= target {
			best, misses = phases[i].rate, 0
		}
	}
	fmt.Printf("RESULT %s: %d reserves/s with p99 within %v ms\n", r.transport, best, target)
	return r.expectStanding(ctx, r.live)
}

func footprint(ctx context.Context, r *rig) error {
	if err := r.play(ctx, schedule([]phase{{name: "average", rate: averageRate, length: r.window}}), r.standLong(ctx)); err != nil {
		return err
	}
	idle := phase{length: min(r.window, 20*time.Second)}
	if err := r.attend(ctx, &idle, time.Now().Add(2*time.Second)); err != nil {
		return err
	}
	fmt.Printf("RESULT %.1f MiB at most; %.2f%% of a core when idle\n", idle.after.peak, idle.cpuPercent())
	return r.expectStanding(ctx, r.live)
}

// restart kills the edge twice: with its log at its shortest, and at its longest, late in a compaction.
// The trace begins 0.1 s after it admits again, which the generator needs to start.
func restart(ctx context.Context, r *rig) error {
	err := r.play(ctx, []phase{{name: "restart", rate: stadiumRate, length: 2 * r.window}}, func() (time.Time, error) {
		err := r.stand(ctx, time.Now().Add(time.Hour))
		if err == nil {
			err = r.restart(ctx, "short")
		}
		if err == nil {
			err = r.extendStanding(ctx, r.live*18/10+20_000)
		}
		if err == nil {
			err = r.restart(ctx, "long")
		}
		return time.Now().Add(100 * time.Millisecond), err
	})
	return errors.Join(err, r.expectStanding(ctx, r.live))
}

func (r *rig) restart(ctx context.Context, log string) error {
	fault := func(a workload.Action) error {
		return r.cluster.Fault(ctx, workload.Event{Action: a, Target: measured})
	}
	err := errors.Join(fault(workload.Kill), r.client.Close())
	started := time.Now()
	if err = errors.Join(err, fault(workload.Restart), r.awaitAdmit(ctx, "restart-"+log)); err != nil {
		return err
	}
	took := time.Since(started)
	used, err := r.resources()
	fmt.Printf("RESULT restart with a %s log: %.0f ms to the first admit; %.0f MiB at most\n", log, took.Seconds()*1000, used.peak)
	return err
}

// awaitAdmit dials anew for each try, since a client's back-off would be counted against the edge.
func (r *rig) awaitAdmit(ctx context.Context, id string) (err error) {
	for ctx.Err() == nil {
		if r.client, err = r.dial(); err != nil {
			return err
		}
		var answer *v1.ReserveResponse
		for ; err == nil; time.Sleep(time.Millisecond) {
			if answer, err = r.client.Admission.Reserve(ctx, reserve(id, 0, time.Hour).GetReserve()); answer.GetAdmitted() != nil {
				return nil
			}
		}
		if err := r.client.Close(); err != nil {
			return err
		}
		time.Sleep(2 * time.Millisecond)
	}
	return ctx.Err()
}
