package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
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
	log, cursor string

	adopted, moved time.Time
	moves          int
}

type fleet struct {
	dir   string
	edges []*edge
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
	cluster, err := local.Start(ctx, local.Config{Dir: f.dir, Topology: network, Binary: *binary})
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
		f.edges = append(f.edges, &edge{Client: c, log: filepath.Join(f.dir, "nodes", e.ID, "edge.log")})
	}
	if err := each(f.edges, func(e *edge) error { return e.stand(ctx) }); err != nil {
		return err
	}
	took, err := f.run(ctx, "outage", "rank")
	if err != nil {
		return err
	}
	fmt.Printf("rank: %d ms.\n", took.Milliseconds())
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

var adoption = regexp.MustCompile(`time=(\S+) .*adopted a plan.* version=(\d+)`)

// readBack finds when the edge took the reroute, and when it made its last move.
func (e *edge) readBack(ctx context.Context, version int) error {
	text, err := os.ReadFile(e.log)
	found := adoption.FindAllSubmatch(text, -1)
	i := slices.IndexFunc(found, func(line [][]byte) bool { has, _ := strconv.Atoi(string(line[2])); return has >= version })
	if i < 0 {
		return errors.Join(err, fmt.Errorf("%s shows no new plan", e.log))
	}
	if e.adopted, err = time.Parse(time.RFC3339, string(found[i][1])); err != nil {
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

var ordered = regexp.MustCompile(`time=(\S+) .*adopted a plan.* version=(\d+) by=admin`)

// lastOrder returns the version that the last command made, and when the first node adopted it.
func (f *fleet) lastOrder() (at time.Time, version int, _ error) {
	logs, _ := filepath.Glob(filepath.Join(f.dir, "nodes", "*", "edge.log"))
	for _, name := range logs {
		text, err := os.ReadFile(name)
		if err != nil {
			return at, 0, err
		}
		for _, line := range ordered.FindAllSubmatch(text, -1) {
			when, _ := time.Parse(time.RFC3339, string(line[1]))
			if is, _ := strconv.Atoi(string(line[2])); is > version || is == version && when.Before(at) {
				at, version = when, is
			}
		}
	}
	return at, version, nil
}

// run returns how long a command took.
func (f *fleet) run(ctx context.Context, args ...string) (time.Duration, error) {
	began := time.Now()
	if out, err := exec.CommandContext(ctx, *binary, append(args, "--dir", f.dir)...).CombinedOutput(); err != nil {
		return 0, fmt.Errorf("%w: %s", err, out)
	}
	return time.Since(began), nil
}

func (f *fleet) reroute(ctx context.Context, verb string) error {
	command := time.Now()
	answered, err := f.run(ctx, "outage", verb, *cut)
	if err != nil {
		return err
	}
	time.Sleep(*settle)
	committed, version, err := f.lastOrder()
	if err != nil {
		return err
	}
	if err := each(f.edges, func(e *edge) error { return e.readBack(ctx, version) }); err != nil {
		return err
	}
	var adopted, moved time.Duration
	moves := 0
	for _, e := range f.edges {
		if e.adopted.Before(command) {
			return fmt.Errorf("%s shows no new plan", e.log)
		}
		adopted, moved, moves = max(adopted, e.adopted.Sub(command)), max(moved, e.moved.Sub(command)), moves+e.moves
	}
	fmt.Printf("%s: first adopted in %d ms, at every edge in %d ms, %d moved in %d ms, and the command ended in %d ms.\n",
		verb, committed.Sub(command).Milliseconds(), adopted.Milliseconds(), moves, moved.Milliseconds(), answered.Milliseconds())
	return nil
}
