//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/lab/bench"
)

// contender is a server on the measured core.
type contender struct {
	name    string
	pid     int
	address string
	options client.Options
}

// beside gives several builds and the floor the same load at the same time, on one core, and compares their processor
// time for a reserve and its release. Whatever else the machine does then slows them all alike.
func beside(ctx context.Context, o options) error {
	if err := leaveCore(o.core); err != nil {
		return err
	}
	var sites []*site
	var contenders []contender
	o.tls = !o.plain
	for binary := range strings.SplitSeq(o.binary, ",") {
		own := o
		own.binary, o.port = binary, o.port+2*edges
		s, err := newSite(ctx, own, network(false))
		if err != nil {
			return err
		}
		defer s.close()
		sites = append(sites, s)
		contenders = append(contenders, contender{filepath.Base(binary), s.processes[0].Process.Pid, s.address(0), s.caller})
	}
	if o.valkey != "" {
		broker, stop, err := startValkey(ctx, o, sites[0].folder)
		if err != nil {
			return err
		}
		defer stop()
		contenders = slices.Insert(contenders, 0, broker)
	}
	if o.floor != "" {
		floor, stop, err := startFloor(ctx, o, sites[0])
		if err != nil {
			return err
		}
		defer stop()
		contenders = append(contenders, floor)
	}
	fmt.Println("µs of the core for two calls, and that over the last column's. Then pairs of calls a second, or a decision's p99 and longest in ms.")
	fmt.Printf("%-25s", "")
	for _, c := range contenders {
		fmt.Printf(" | %-23.23s", c.name)
	}
	fmt.Println()
	for _, rate := range append([]int{saturated}, o.rates...) {
		for transport := range strings.SplitSeq(string(o.transport), ",") {
			for name := range strings.SplitSeq(o.mixes, ",") {
				load := churn{transport: bench.Transport(transport), mix: mix(name), rate: rate, clients: o.clients, live: o.live}
				if o.skips(load.name()) {
					continue
				}
				if load.mix.ensures() && o.floor+o.valkey != "" {
					return errors.New("neither the floor nor the broker has Ensure")
				}
				if err := compare(ctx, contenders, load, o.window); err != nil {
					return err
				}
			}
		}
	}
	for _, s := range sites {
		if left, err := s.client.Admission.List(ctx, &v1.ListRequest{}); err != nil || len(left.Reservations) > 0 {
			return errors.Join(fmt.Errorf("%s does not list an empty table after every release", s.binary), err)
		}
	}
	return nil
}

// startFloor borrows a site's folder and certificate.
func startFloor(ctx context.Context, o options, s *site) (_ contender, stop func(), _ error) {
	p := exec.CommandContext(ctx, "taskset", "-c", strconv.Itoa(o.core), o.floor, "-port", strconv.Itoa(o.port), "-log", filepath.Join(s.folder, "floor.log"))
	scheme := "http://"
	if o.tls {
		scheme, p.Args = "https://", append(p.Args, "-node", s.nodeFolder(0))
	}
	address := fmt.Sprint("127.0.0.1:", o.port)
	stop, err := startServer(ctx, p, address)
	if err != nil {
		return contender{}, nil, err
	}
	return contender{"floor", p.Process.Pid, scheme + address, s.caller}, stop, nil
}

// startServer returns once a process listens at an address.
func startServer(ctx context.Context, p *exec.Cmd, address string) (stop func(), _ error) {
	p.Stderr = os.Stderr
	if err := p.Start(); err != nil {
		return nil, err
	}
	stop = func() { _, _ = p.Process.Kill(), p.Wait() } // Both only say that it has ended.
	err := await(ctx, address+" listens", func() bool {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return err == nil && conn.Close() == nil
	})
	if err != nil {
		stop()
	}
	return stop, err
}

// cpuBetween returns at the later time, with what a process has used since the earlier.
func cpuBetween(ctx context.Context, pid int, from, until time.Time) (time.Duration, error) {
	sleepUntil(ctx, from)
	before, err := cpuTime(pid)
	sleepUntil(ctx, until)
	after, afterErr := cpuTime(pid)
	return after - before, errors.Join(err, afterErr)
}

// compare prints one row.
func compare(ctx context.Context, contenders []contender, load churn, window time.Duration) error {
	if _, known := renewalsIn[load.mix]; !known {
		return fmt.Errorf("there is no mix %q", load.mix)
	}
	from := time.Now().Add(warmUp + longestHold)
	until := from.Add(window)
	runs, costs := make([]*churning, len(contenders)), make([]float64, len(contenders))
	group, ctx := errgroup.WithContext(ctx)
	for i, c := range contenders {
		runs[i] = &churning{churn: load, from: from, until: until}
		group.Go(func() error { return runs[i].run(ctx, c) })
		group.Go(func() error {
			cpu, err := cpuBetween(ctx, c.pid, from, until)
			costs[i] = 2 * float64(cpu.Microseconds()) / float64(runs[i].answers.Load())
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Printf("%-9s %-6s %-8s", load.name(), load.transport, load.mix)
	for i, r := range runs {
		fmt.Printf(" | %6.1f %4.2f", costs[i], costs[i]/costs[len(costs)-1])
		if took := r.took.h.Summary(); load.rate == saturated {
			fmt.Printf(" %11.0f", float64(r.answers.Load())/2/window.Seconds())
		} else {
			fmt.Printf(" %5.1f %5.1f", took.P99, took.Max)
		}
	}
	fmt.Println()
	return nil
}
