//go:build linux

// Command edge measures one edge on one core.
//
// It starts a real cluster of five, pins one edge to a core, and keeps the others and itself off that
// core. Each experiment sends the edge an open-loop trace of reserves and releases in phases, some with
// other work beside them, and fails if the judge finds a wrong answer in the record.
//
//	go build -o /tmp/headroom ./cmd/headroom
//	go run ./benchmarks/edge -binary /tmp/headroom top
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/lab/bench"
)

// options are the flags.
type options struct {
	skip, only    string
	binary, dir   string
	floor, valkey string
	tls           bool // Only a site can have it.
	plain         bool
	mixes         string
	core, port    int
	transport     bench.Transport
	clients, live int
	rates         []int
	classes       bool
	trust         bool
	noTenants     bool
	window        time.Duration
	floods        floodOptions
}

func (o *options) skips(phase string) bool { return slices.Contains(strings.Split(o.skip, ","), phase) }

func (o *options) trustDisk() plan.Trust {
	if o.trust {
		return plan.TrustAlways
	}
	return plan.TrustNever
}

var experiments = map[string]func(context.Context, *rig) error{
	"top": top, "calls": calls, "restart": restart, "overload": overload, "footprint": footprint, "features": features, "cost": cost,
}

var ownClusters = map[string]func(context.Context, options) error{"stalls": stalls, "tenants": tenants, "beside": beside, "crowds": crowds}

const usage = `Usage: edge -binary HEADROOM [flags] EXPERIMENT

  top        the highest rate of reserves, each later released, with p99 within 5 ms
  cost       the processor time of a plain reserve and its release, in batches
  beside     that time through each transport, saturated and at each rate, for several builds and the floor at once
  crowds     a steady caller beside thousands that have a connection each, and beside storms of new ones, for several builds
  calls      Get, Extend, Modify, List, compaction and a mass expiry, and the admits beside them
  features   classes, groups, options, owners, wait and events, each through each transport
  restart    from kill -9 to the first admit, and the admits after it
  overload   a flood of reserves, and the releases beside it
  footprint  memory and CPU at an average edge's load, and when idle
  stalls     admits during cuts, changes of plan, the end of a fence, mass expiry and heavy readers; it has its own clusters
  tenants    a quiet tenant's calls beside each kind of flood by another; it has its own clusters

`

func main() {
	log.SetFlags(0)
	if binary := os.Getenv(binaryVariable); binary != "" {
		log.Fatal(becomeEdge(binary))
	}
	for variable, become := range map[string]func(string) error{flooderVariable: becomeFlooder, tenantFlooderVariable: becomeTenantFlooder, crowdVariable: becomeCrowd} {
		if orders := os.Getenv(variable); orders != "" {
			if err := become(orders); err != nil {
				log.Fatal(err)
			}
			return
		}
	}
	debug.SetGCPercent(400) // the generators' own pauses count as latency
	var o options
	flag.StringVar(&o.binary, "binary", "", "the headroom program; beside and crowds take a list")
	flag.StringVar(&o.floor, "floor", "", "beside: the program built from benchmarks/cpufloor")
	flag.StringVar(&o.valkey, "valkey", "", "beside: valkey-server, to run a central broker as well; it has no TLS, so give -plain")
	flag.BoolVar(&o.plain, "plain", false, "beside: use neither TLS nor tokens")
	flag.StringVar(&o.mixes, "mixes", string(pairs), "beside: a list of pairs, renewals (six between a reserve and its release) and hot (the same, on a few ids); ensures and repeats are the first two with Ensure")
	flag.StringVar(&o.dir, "dir", os.TempDir(), "where the data goes; it must be a real disk")
	flag.BoolVar(&o.trust, "trust", false, "set trust_disk for every edge")
	flag.BoolVar(&o.noTenants, "no-tenants", false, "tenants: give both callers tokens of the default tenant, as a release without tenants needs")
	flag.IntVar(&o.core, "core", 0, "the measured edge's core")
	flag.StringVar((*string)(&o.transport), "transport", string(bench.Stream), "of the trace: stream, grpc or json; features and beside take a list, which may have json2 for HTTP/2")
	flag.IntVar(&o.clients, "clients", 2, "generators that share the trace; one falls behind near 90,000 reserves/s")
	flag.IntVar(&o.live, "live", 15_000, "standing reservations")
	rates := flag.String("rates", "250,6000", "top, features, stalls, beside: the rates of reserves a second")
	flag.StringVar(&o.skip, "skip", "", "calls, features, stalls, beside: phases to leave out, such as List,compact or saturated")
	flag.StringVar(&o.only, "only", "", "stalls, tenants, crowds: the events or floods to time, such as cut-4000,classes")
	flag.IntVar(&o.port, "port", 28700, "stalls, tenants, beside: the first of ten ports on loopback for each server")
	flag.DurationVar(&o.window, "window", 3*time.Second, "the measured time of a phase")
	flag.StringVar((*string)(&o.floods.transport), "flood", string(bench.Stream), "overload: the flood's transport")
	flag.IntVar(&o.floods.rate, "flood-rate", 800_000, "overload: reserves a second in all")
	flag.IntVar(&o.floods.flooders, "flooders", 8, "overload: clients that share the flood")
	flag.Usage = func() {
		fmt.Fprint(os.Stderr, usage)
		flag.PrintDefaults()
	}
	flag.Parse()
	for text := range strings.SplitSeq(*rates, ",") {
		rate, _ := strconv.Atoi(text) // Zero is refused below.
		o.rates = append(o.rates, rate)
	}
	o.classes = flag.Arg(0) == "features"
	experiment := experiments[flag.Arg(0)]
	if experiment == nil && ownClusters[flag.Arg(0)] == nil || flag.NArg() != 1 || o.binary == "" || min(o.clients, o.live, slices.Min(o.rates), o.floods.flooders) < 1 || o.floods.rate < o.floods.flooders {
		flag.Usage()
		os.Exit(2)
	}
	if err := run(o, experiment); err != nil {
		log.Fatal(err)
	}
}

func run(o options, experiment func(context.Context, *rig) error) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if experiment == nil {
		return ownClusters[flag.Arg(0)](ctx, o)
	}
	r, err := newRig(ctx, o)
	if err != nil {
		return err
	}
	defer r.close()
	return experiment(ctx, r)
}
