//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"

	v1 "headroom/api/headroomv1"
	"headroom/internal/judge"
)

const (
	floodStreams = 8
	floodRate    = 100_000 // on each
)

// overload offers the edge several times what it can take, beside the judged trace.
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

// flood times answers from when the client's stream took the request.
func (r *rig) flood(ctx context.Context, until time.Time) (string, error) {
	var took [floodStreams]struct{ admitted, shed judge.Histogram }
	group, ctx := errgroup.WithContext(ctx)
	for i := range took {
		group.Go(func() error { return r.floodOne(ctx, i, until, &took[i].admitted, &took[i].shed) })
	}
	err := group.Wait()
	var admitted, shed int64
	var admitP99, shedP99 judge.Millis
	for i := range took {
		a, s := took[i].admitted.Summary(), took[i].shed.Summary()
		admitted, admitP99 = admitted+a.Count, max(admitP99, a.P99)
		shed, shedP99 = shed+s.Count, max(shedP99, s.P99)
	}
	perSecond := func(n int64) float64 { return float64(n) / r.window.Seconds() }
	return fmt.Sprintf("flood: %.0f/s admitted, p99 %.0f; %.0f/s shed, p99 %.0f;", perSecond(admitted), admitP99, perSecond(shed), shedP99), err
}

func (r *rig) floodOne(ctx context.Context, source int, until time.Time, admitted, shed *judge.Histogram) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	c, err := r.dial()
	if err != nil {
		return err
	}
	defer c.Close()
	stream, err := c.Stream(ctx)
	if err != nil {
		return err
	}
	sending, stop := context.WithDeadline(ctx, until)
	defer stop()
	pace(sending, floodRate, until, func(n int, _ time.Time) {
		sent := time.Now()
		err := stream.Submit(reserve(fmt.Sprintf("flood-%d-%028d", source, n), n, time.Second), func(r *v1.Result, err error) {
			switch {
			case r.GetAdmitted() != nil:
				admitted.Add(time.Since(sent))
			case codes.Code(r.GetError().GetCode()) == codes.ResourceExhausted:
				shed.Add(time.Since(sent))
			case r.GetRejected() == nil:
				fail(expect(false, r, err))
			}
		})
		if err != nil {
			fail(err)
		}
	})
	return errors.Join(stream.Close(), context.Cause(ctx))
}
