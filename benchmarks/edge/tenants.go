//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/core/plan"
	"headroom/internal/host/pki"
)

const (
	quietRate     = 500 // reserves a second
	quietPatience = 2 * time.Second
	floodLead     = 2 * time.Second // A flood has this long to take all that it can.
)

// tenants times a quiet caller beside each kind of flood by another, on a fresh cluster for each.
func tenants(ctx context.Context, o options) error {
	if err := leaveCore(o.core); err != nil {
		return err
	}
	debug.SetGCPercent(-1) // The generator's own pauses would count as latency.
	debug.SetMemoryLimit(2 << 30)
	fmt.Println("Times in ms. The quiet caller's reserves, then its rounds of other calls on a new connection. sync: the p99 of a bare sync.")
	fmt.Printf("%-13s %7s %7s %6s | %7s %6s | %5s %8s %5s\n", "flood", "p50", "p99", "failed", "p50", "failed", "sync", "flood/s", "MiB")
	for _, flood := range tenantFloods {
		if o.only != "" && !slices.Contains(strings.Split(o.only, ","), flood.name) || o.skips(flood.name) {
			continue
		}
		if err := besideFlood(ctx, o, flood.name); err != nil {
			return fmt.Errorf("%s: %w", flood.name, err)
		}
	}
	return nil
}

func besideFlood(ctx context.Context, o options, kind string) error {
	topology := network(false)
	if !o.noTenants {
		topology.Tenants = []plan.Tenant{{ID: "loud"}, {ID: "quiet"}}
	}
	s, err := newSite(ctx, o, topology)
	if err != nil {
		return err
	}
	defer s.close()
	loud, loudErr := s.addToken(ctx, "loud")
	token, err := s.addToken(ctx, "quiet")
	if err = errors.Join(loudErr, err); err != nil {
		return err
	}
	quiet := quietCaller{address: s.address(0), options: client.Options{Token: token, Patience: quietPatience}}
	edge, err := client.New(quiet.address, quiet.options)
	if err != nil {
		return err
	}
	defer edge.Close()
	if _, err := edge.Reserve(ctx, reserve("first", 0, time.Minute).GetReserve()); err != nil {
		return err
	}
	began := time.Now().Add(floodLead)
	until := began.Add(o.window)
	during, end := context.WithDeadline(ctx, until)
	defer end()
	var group errgroup.Group
	var syncs timings
	var floodRate []byte
	group.Go(func() (err error) {
		floodRate, err = tenantFlooder{kind, quiet.address, loud, until}.start(ctx)
		return err
	})
	group.Go(func() error { return timeSyncs(during, s.folder, began, &syncs) })
	sleepUntil(ctx, began)
	var reserves, rounds trials
	var callers sync.WaitGroup
	callers.Go(func() { rounds.run(ctx, 10, until, quiet.round) })
	reserves.run(ctx, quietRate, until, func(ctx context.Context, n int) error {
		_, err := edge.Admission.Reserve(ctx, reserve(fmt.Sprint("quiet-", n), 0, time.Second).GetReserve())
		return err
	})
	callers.Wait()
	process, err := procfs.NewProc(s.processes[0].Process.Pid)
	if err = errors.Join(err, group.Wait()); err != nil {
		return err
	}
	status, err := process.NewStatus()
	times := reserves.h.Summary()
	fmt.Printf("%-13s %7.2f %7.2f %6d | %7.1f %6d | %5.1f %8s %5d\n", kind, times.P50, times.P99, reserves.failed.Load(),
		rounds.h.Summary().P50, rounds.failed.Load(), syncs.h.Summary().P99, floodRate, status.VmHWM>>20)
	return err
}

func (s *site) addToken(ctx context.Context, name string) (string, error) {
	file := filepath.Join(s.folder, name+".json")
	args := []string{"token", "add", name, "--role", "reserve", "--out", file}
	if !s.noTenants {
		args = append(args, "--tenant", name)
	}
	if err := s.command(ctx, args...); err != nil {
		return "", err
	}
	credential, err := pki.LoadCredential(file)
	return credential.Token, err
}

// trials are the times of calls from when each was due, whether or not it failed.
type trials struct {
	timings
	failed atomic.Int64
}

func (t *trials) run(ctx context.Context, rate int, until time.Time, call func(context.Context, int) error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for n, due := 0, time.Now(); due.Before(until) && ctx.Err() == nil; n, due = n+1, due.Add(time.Second/time.Duration(rate)) {
		nap := unix.NsecToTimespec(int64(time.Until(due)))
		_ = unix.Nanosleep(&nap, nil) // Go's own timers are up to a millisecond late.
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, quietPatience)
			defer cancel()
			if err := call(ctx, n); err != nil {
				t.failed.Add(1)
			}
			t.add(max(0, time.Since(due)))
		})
	}
}

type quietCaller struct {
	address string
	options client.Options
}

// round needs a little of everything that a flood could use up: a connection, a page, both kinds of stream, and memory for a long request.
func (q quietCaller) round(ctx context.Context, n int) error {
	c, err := client.New(q.address, q.options)
	if err != nil {
		return err
	}
	defer c.Close()
	page, err := c.Admission.List(ctx, &v1.ListRequest{})
	if err != nil {
		return err
	}
	watch, err := c.Admission.WatchEvents(ctx, &v1.ListEventsRequest{After: page.EventCursor, PageSize: 10})
	if err == nil {
		_, err = watch.Recv()
	}
	if err != nil {
		return err
	}
	stream, err := c.Admission.BatchStream(ctx)
	if err != nil {
		return err
	}
	_ = stream.Send(batchOf(fmt.Sprint("round-", n), 1)) // Recv reports a failure.
	if _, err := stream.Recv(); err != nil {
		return err
	}
	answer, err := c.Admission.Batch(ctx, batchOf(fmt.Sprintf("long-%0110d", n), 150))
	if err != nil {
		return err
	}
	return client.ResultError(answer.Results[0])
}

// start runs the flooder in a process of its own, and returns the rate that it prints.
func (f tenantFlooder) start(ctx context.Context) ([]byte, error) {
	orders, err := json.Marshal(f)
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, "/proc/self/exe")
	command.Env, command.Stderr = []string{tenantFlooderVariable + "=" + string(orders), "GOGC=400", "GOMAXPROCS=2"}, os.Stderr
	return command.Output()
}
