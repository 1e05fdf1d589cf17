// Command recovery times how a real local cluster gets over faults.
//
//	go build -o /tmp/headroom ./cmd/headroom
//	go run ./benchmarks/recovery -binary /tmp/headroom
//
// Leaders die, cuts heal and power fails under the steady scenario's load, which is judged. A probe asks an
// edge for more than its quota on a link of its own, so its first admit shows that refills work.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"slices"
	"time"

	"headroom/client"
	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/lab/bench"
	"headroom/internal/lab/judge"
	"headroom/internal/lab/local"
	"headroom/internal/lab/record"
	"headroom/internal/lab/scenario"
	"headroom/internal/lab/workload"
)

const (
	probe = "zz-probe" // the link and its path; the name sorts after the scenario's paths

	roundLength = time.Minute
)

func main() {
	log.SetFlags(0)
	binary := flag.String("binary", "", "the headroom program")
	rounds := flag.Int("rounds", 5, "how often to do each fault")
	edges := flag.Int("edges", 12, "edges in the cluster")
	flag.Parse()
	if *binary == "" || *rounds < 1 {
		flag.Usage()
		os.Exit(2)
	}
	if err := run(*binary, *rounds, *edges); err != nil {
		log.Fatal(err)
	}
}

func run(binary string, rounds, edges int) error {
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt)
	defer cancel()
	load, err := scenario.New("steady", scenario.Options{Edges: edges, Duration: time.Duration(rounds) * roundLength})
	if err != nil {
		return err
	}
	network := load.Topology
	network.Links = append(network.Links, topology.Link{ID: probe, Capacity: unit.Tbps})
	for i := range network.Edges {
		e := &network.Edges[i]
		e.Paths = append(e.Paths, topology.Path{Name: probe, Links: []unit.LinkID{unit.LinkID(len(network.Links) - 1)}})
	}
	err = withCluster(ctx, binary, network, func(c *cluster) error { return c.underLoad(ctx, load, rounds) })
	if err != nil {
		return err
	}
	shortLived := *network
	shortLived.MaxTTL, shortLived.Lease = 2*time.Second, 2*time.Second
	return withCluster(ctx, binary, &shortLived, func(c *cluster) (err error) {
		for i := 0; i < rounds && err == nil; i++ {
			err = c.reclaim(ctx, i%2 == 1)
		}
		return err
	})
}

type cluster struct {
	*local.Cluster
	network *topology.Topology
	clients map[string]*client.Client
	zero    time.Time
	events  []record.Event
	times   map[string][]time.Duration
}

func withCluster(ctx context.Context, binary string, network *topology.Topology, f func(*cluster) error) error {
	dir, err := os.MkdirTemp("", "recovery-benchmark")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	c := &cluster{network: network, clients: map[string]*client.Client{}, times: map[string][]time.Duration{}}
	if c.Cluster, err = local.Start(ctx, local.Config{Dir: dir, Topology: network, Binary: binary}); err != nil {
		return err
	}
	for _, e := range c.Edges() {
		if c.clients[e.ID], err = client.New(e.API, client.Options{}); err != nil {
			return errors.Join(err, c.Stop())
		}
		defer c.clients[e.ID].Close()
	}
	err = errors.Join(f(c), c.Stop())
	for what, times := range c.times {
		slices.Sort(times)
		fmt.Printf("%-42s median %v of %v\n", what, times[len(times)/2], times)
	}
	return err
}

func (c *cluster) underLoad(ctx context.Context, load *workload.Workload, rounds int) error {
	addresses := map[string]string{}
	for _, e := range c.Edges() {
		addresses[e.ID] = e.API
	}
	b, err := bench.New(ctx, bench.Config{Workload: load, Addresses: addresses, Transport: bench.Stream, Sample: time.Second, Progress: io.Discard})
	if err != nil {
		return err
	}
	defer b.Close()
	if err := b.Place(ctx); err != nil {
		return err
	}
	c.zero = time.Now().Add(time.Second)
	faults := make(chan error, 1)
	go func() {
		var err error
		for i := 0; i < rounds && err == nil; i++ {
			time.Sleep(time.Until(c.zero.Add(time.Second + time.Duration(i)*roundLength)))
			err = c.round(ctx)
		}
		faults <- err
	}()
	rec, err := b.Replay(ctx, c.zero, unit.TimeOf(c.zero))
	if err = errors.Join(err, <-faults); err != nil {
		return err
	}
	rec.Events = append(rec.Events, c.events...)
	if verdict := judge.Judge(rec); !verdict.Pass {
		return fmt.Errorf("the judge fails the run: %v", verdict.Violations)
	}
	return nil
}
