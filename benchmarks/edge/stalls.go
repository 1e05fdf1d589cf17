//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/bench"
	"headroom/internal/lab/judge"
)

// The target: during an event p99 is within the promise or twice a bare sync's, and no answer is slower than slowest.
const (
	promised judge.Millis = 5
	slowest  judge.Millis = 25
)

// shortestEvent keeps a quick event's p99 from resting on a handful of requests.
const shortestEvent = 2 * time.Second

// stalls times admits during each event that could hold them up. Every event and rate gets a fresh cluster.
func stalls(ctx context.Context, o options) error {
	if err := leaveCore(o.core); err != nil {
		return err
	}
	debug.SetGCPercent(-1) // The generator's own pauses would count as latency.
	debug.SetMemoryLimit(2 << 30)
	fmt.Println("Times in ms, from when a reserve was due. sync: the p99 of a bare sync beside it. took: the event, in s.")
	fmt.Printf("%-10s %5s %5s %6s %5s %5s %5s\n", "", "rate", "p50", "p99", "max", "sync", "took")
	for _, event := range stallEvents {
		if o.only != "" && !slices.Contains(strings.Split(o.only, ","), event.name) || o.skips(event.name) {
			continue
		}
		for _, rate := range o.rates {
			if err := event.time(ctx, o, rate); err != nil {
				return fmt.Errorf("%s: %w", event.name, err)
			}
		}
	}
	return nil
}

func (e stallEvent) time(ctx context.Context, o options, rate int) error {
	s, err := newSite(ctx, o, e.network())
	if err != nil {
		return err
	}
	defer s.close()
	if err := e.prepare(ctx, s); err != nil {
		return err
	}
	var admits, syncs timings
	var took time.Duration
	began := time.Now().Add(2 * warmUp)
	group, running := errgroup.WithContext(ctx)
	during, end := context.WithCancel(running)
	refused := make(chan int, 1)
	group.Go(func() error { return timeSyncs(during, s.folder, began, &syncs) })
	group.Go(func() error { return s.probe(running, during, rate, began, &admits, refused) })
	group.Go(func() error {
		defer end()
		sleepUntil(running, began)
		err := e.happen(running, s)
		took = time.Since(began)
		sleepUntil(running, began.Add(shortestEvent))
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if err := s.awaitEdge(ctx, "none is stranded", func(e *v1.GetEdgeResponse) bool { return e.Stranded == 0 }); err != nil {
		return err
	}
	a, sync, note := admits.h.Summary(), syncs.h.Summary(), ""
	if a.P99 > max(promised, 2*sync.P99) || a.Max > slowest {
		note = " MISS"
	}
	if n := <-refused; n > 0 {
		note += fmt.Sprintf(" %d refused", n)
	}
	fmt.Printf("%-10s %5d %5.2f %6.1f %5.0f %5.1f %5.1f%s\n", e.name, rate, a.P50, a.P99, a.Max, sync.P99, took.Seconds(), note)
	return nil
}

// probe reserves on a path that no event touches, and releases what it gets, for as long as an event lasts.
func (s *site) probe(ctx, during context.Context, rate int, from time.Time, took *timings, refused chan<- int) error {
	var failures timings
	defer func() { refused <- int(failures.h.Summary().Count) }()
	via := s.transport
	if via == bench.Stream { // The flag's default suits traces. Single calls cost the edge more.
		via = bench.Unary
	}
	return sendWhile(ctx, during, s.address(0), via, rate, from.Add(time.Hour), func(out *sender, n int, due time.Time) {
		op := reserve(fmt.Sprintf("probe-%030d", n), 0, time.Hour)
		want := op.GetReserve()
		want.Path = probePath
		out.submit(op, func(r *v1.Result) bool {
			got := r.GetAdmitted()
			if due.After(from) {
				took.add(time.Since(due))
			}
			if got == nil {
				if due.After(from) {
					failures.add(0)
				}
				return true
			}
			out.submit(&v1.Operation{Call: &v1.Operation_Release{Release: &v1.ReleaseRequest{Id: want.Id}}}, func(*v1.Result) bool { return true })
			return got.Id == want.Id && got.Kbps == want.Kbps && got.Path == want.Path
		})
	})
}

// timeSyncs overwrites and syncs a small file on the edges' disk.
func timeSyncs(ctx context.Context, folder string, from time.Time, took *timings) error {
	f, err := os.Create(filepath.Join(folder, "syncs"))
	if err != nil {
		return err
	}
	for record := make([]byte, 256); err == nil && ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		began := time.Now()
		_, err = f.WriteAt(record, 0)
		err = errors.Join(err, unix.Fdatasync(int(f.Fd())))
		if began.After(from) {
			took.add(time.Since(began))
		}
	}
	return errors.Join(err, f.Close())
}
