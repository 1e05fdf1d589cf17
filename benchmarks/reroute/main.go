// Reroute runs a fleet of real processes on this machine, takes a core router out of service and puts it back. It times how soon
// every edge has the new paths and has moved its reservations, and how long 'outage rank' takes.
//
//	go build ./cmd/headroom && go run ./benchmarks/reroute -binary ./headroom
//
// With -plan-only it starts nothing, and weighs the inventory and the change.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/routing"
	"headroom/internal/config/topology"
	"headroom/internal/core/codec"
	"headroom/internal/core/unit"
)

var (
	binary      = flag.String("binary", "./headroom", "the program")
	edges       = flag.Int("edges", 400, "edges in the fleet; 400 give 2,000 links")
	standing    = flag.Int("standing", 3000, "reservations at each edge")
	cut         = flag.String("cut", "core-0", "what goes out of service; this router carries most paths, and the circuit hub-0_core-0 few")
	rounds      = flag.Int("rounds", 2, "cuts, each with its repair")
	settle      = flag.Duration("settle", 3*time.Second, "how long the edges get to move after each command")
	scratch     = flag.String("dir", "/dev/shm", "where the cluster's folder goes")
	inSimulator = flag.Bool("simulate", false, "run the fleet in the simulator, which needs only one core")
	planOnly    = flag.Bool("plan-only", false, "only work the change out")
)

var (
	services = []string{"vod", "upload", "voice"}
	classes  = []string{"emergency", "call", "tv"}
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	network, err := routing.Parse("inventory", inventory())
	if err == nil {
		err = weigh(network)
	}
	switch {
	case err != nil || *planOnly:
	case *inSimulator:
		err = simulate(network)
	default:
		err = runFleet(ctx, network)
	}
	if stop(); err != nil {
		log.Fatal(err)
	}
}

// inventory joins each edge to two hubs, each hub to four of eight core routers, and those to each other and to two head ends.
func inventory() []byte {
	const cores = 8
	var nodes, circuits, stewards strings.Builder
	join := func(a, b string, metric int) {
		fmt.Fprintf(&circuits, "  - {id: %s_%s, ends: [%[1]s, %[2]s], capacity: 400Gbps, metric: %d}\n", a, b, metric)
	}
	hubs := max(*edges/10, 2)
	hub, core := func(i int) string { return fmt.Sprint("hub-", i%hubs) }, func(i int) string { return fmt.Sprint("core-", i%cores) }
	for i := range *edges {
		fmt.Fprintf(&nodes, "  - {id: edge-%d, edge: true, region: r%d}\n", i, i%hubs%4)
		join(fmt.Sprint("edge-", i), hub(i), 1000)
		join(fmt.Sprint("edge-", i), hub(i+1), 2000)
	}
	for i := range hubs {
		fmt.Fprintf(&nodes, "  - {id: %s}\n", hub(i))
		for n := range 4 {
			join(hub(i), core(i+n), 10+n)
		}
	}
	for i := range cores {
		fmt.Fprintf(&nodes, "  - {id: %s}\n", core(i))
		for other := range i {
			join(core(other), core(i), 15)
		}
	}
	for i := range 6 {
		join(core(i), "video", 1+7*i)
		join(core(cores-i), "switch", 1+2*i)
	}
	for i := range max(*edges/40, 3) {
		fmt.Fprintf(&stewards, "  - {id: steward-%d, region: r%d}\n", i, i%4)
	}
	return fmt.Appendf(nil, `max_ttl: 1h
trust_disk: true
classes: [{id: emergency}, {id: call}, {id: tv, up_to: 90%%}]
services: [{id: vod, from: [video]}, {id: upload, to: [video]}, {id: voice, from: [switch]}]
nodes:
  - {id: video}
  - {id: switch}
%scircuits:
%sstewards:
%s`, &nodes, &circuits, &stewards)
}

func weigh(network *topology.Topology) error {
	p := placement.Found(network, "weighed")
	began := time.Now()
	next, _, err := placement.OrderOutages(p, []placement.OutageOrder{{Name: *cut}}, "", unit.TimeOf(began))
	if err != nil {
		return err
	}
	took, change := time.Since(began), p.ChangeTo(next)
	fmt.Printf("%d edges, %d links: the plan has %d bytes, of which the inventory %d. The cut takes %v to route, and changes %d edges in %d bytes.\n",
		*edges, len(p.Links), len(codec.Marshal(p)), len(p.Inventory), took.Round(time.Millisecond), len(change.Nodes), len(codec.Marshal(&change)))
	return nil
}
