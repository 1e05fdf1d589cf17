package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/config/topology"
	"headroom/internal/lab/local"
)

// edge is one of the fleet, with what the present round has measured of it.
type edge struct {
	*client.Client
	pid         int
	log, cursor string

	before, during []time.Duration
	adopted, moved time.Time
	moves          int
}

type fleet struct {
	dir, program string
	edges        []*edge
}

func each(edges []*edge, do func(*edge) error) error {
	var all errgroup.Group
	for _, e := range edges {
		all.Go(func() error { return do(e) })
	}
	return all.Wait()
}

func runFleet(ctx context.Context, network *topology.Topology) (err error) {
	var f fleet
	if f.dir, err = os.MkdirTemp(*scratch, "headroom-reroute"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(f.dir)) }()
	scripts, err := os.MkdirTemp("", "headroom-reroute") // A folder in memory may forbid programs.
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scripts)) }()
	if f.program, err = shareCores(ctx, scripts); err != nil {
		return err
	}
	cluster, err := local.Start(ctx, local.Config{Dir: f.dir, Topology: network, Binary: f.program})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	for _, e := range cluster.Edges()[:*edges] {
		c, err := client.New(e.API, client.Options{})
		if err != nil {
			return err
		}
		defer c.Close()
		f.edges = append(f.edges, &edge{Client: c, pid: cluster.PID(e.ID), log: filepath.Join(f.dir, "nodes", e.ID, "edge.log")})
	}
	if err := each(f.edges, func(e *edge) error { return e.stand(ctx) }); err != nil {
		return err
	}
	for _, verb := range slices.Repeat([]string{"add", "end"}, *rounds) {
		if err := f.reroute(ctx, verb); err != nil {
			return err
		}
	}
	return nil
}

func (e *edge) stand(ctx context.Context) error {
	var all []*v1.Operation
	for i := range *standing {
		all = append(all, &v1.Operation{Call: &v1.Operation_Reserve{Reserve: &v1.ReserveRequest{
			Id: fmt.Sprint(i), Path: services[i%3], Class: classes[i/3%3], Kbps: 100, Ttl: durationpb.New(time.Hour), Wait: durationpb.New(10 * time.Second),
		}}})
	}
	for some := range slices.Chunk(all, 500) {
		if _, err := e.Admission.Batch(ctx, &v1.BatchRequest{Operations: some}); err != nil {
			return err
		}
	}
	return nil
}

// probe times 200 admits a second, in the seconds before and after a command.
func (e *edge) probe(ctx context.Context, command time.Time) error {
	const gap = 5 * time.Millisecond
	e.before, e.during = nil, nil
	for due := command.Add(rand.N(gap) - time.Second); due.Before(command.Add(time.Second)); due = due.Add(gap) {
		time.Sleep(time.Until(due))
		sent := time.Now()
		if _, err := e.Admission.Reserve(ctx, &v1.ReserveRequest{Id: fmt.Sprint(due.UnixNano()), Path: "vod", Kbps: 100, Ttl: durationpb.New(time.Second)}); err != nil {
			return err
		}
		if due.Before(command) {
			e.before = append(e.before, time.Since(sent))
		} else {
			e.during = append(e.during, time.Since(sent))
		}
	}
	return nil
}

var adoption = regexp.MustCompile(`time=(\S+) .*adopted a plan`)

// readBack finds when the edge took its latest plan, and when it made its last move.
func (e *edge) readBack(ctx context.Context) error {
	text, err := os.ReadFile(e.log)
	found := adoption.FindAllSubmatch(text, -1)
	if len(found) == 0 {
		return errors.Join(err, fmt.Errorf("%s shows no new plan", e.log))
	}
	if e.adopted, err = time.Parse(time.RFC3339, string(found[len(found)-1][1])); err != nil {
		return err
	}
	for e.moves = 0; ; {
		page, err := e.Admission.ListEvents(ctx, &v1.ListEventsRequest{After: e.cursor, PageSize: 1000})
		if err != nil {
			return err
		}
		for _, event := range page.Events {
			if event.Kind == v1.Kind_KIND_MOVED {
				e.moved, e.moves = event.At.AsTime(), e.moves+1
			}
		}
		if e.cursor = page.Next; page.CaughtUp {
			return nil
		}
	}
}

func (f *fleet) reroute(ctx context.Context, verb string) error {
	command := time.Now().Add(2 * time.Second)
	var probes errgroup.Group
	probes.Go(func() error { return each(f.edges[:*apart], func(e *edge) error { return e.probe(ctx, command) }) })
	time.Sleep(time.Until(command))
	cpu := -cpuTime(f.edges[:*apart])
	out, err := exec.CommandContext(ctx, f.program, "outage", verb, *cut, "--dir", f.dir).CombinedOutput()
	answered := time.Since(command)
	if err := errors.Join(err, probes.Wait()); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	time.Sleep(time.Until(command.Add(3 * time.Second)))
	cpu += cpuTime(f.edges[:*apart])
	if err := each(f.edges, func(e *edge) error { return e.readBack(ctx) }); err != nil {
		return err
	}
	var adopted, moved time.Duration
	var before, during latencies
	moves := 0
	for _, e := range f.edges {
		if e.adopted.Before(command) {
			return fmt.Errorf("%s shows no new plan after 3 s", e.log)
		}
		adopted, moved, moves = max(adopted, e.adopted.Sub(command)), max(moved, e.moved.Sub(command)), moves+e.moves
	}
	for _, e := range f.edges[:*apart] {
		before.add(e.before)
		during.add(e.during)
	}
	fmt.Printf("%s: answered in %d ms, at every edge in %d, %d moved in %d. A timed edge ran for %d ms of 3 s. Admits before: %v. Meanwhile: %v.\n",
		verb, answered.Milliseconds(), adopted.Milliseconds(), moves, moved.Milliseconds(), cpu.Milliseconds(), &before, &during)
	return nil
}

type latencies struct {
	all       []time.Duration
	slowEdges int
}

func (l *latencies) add(ofEdge []time.Duration) {
	if l.all = append(l.all, ofEdge...); slices.Max(ofEdge) > 5*time.Millisecond {
		l.slowEdges++
	}
}

func (l *latencies) String() string {
	slices.Sort(l.all)
	ms := func(percent int) float64 { return l.all[(len(l.all)-1)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("p99 %.1f ms, most %.1f, %d edges over 5", ms(99), ms(100), l.slowEdges)
}
