// Package scenario generates the built-in workloads. Each is a function of its name and options
// alone, and is made as it is read, so that its size costs no memory.
//
// A scenario lays flows of requests over a network, and the links are then sized from those flows.
// So they are as full at any rate and any number of edges.
package scenario

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"headroom/internal/config/topology"
	"headroom/internal/lab/workload"
)

// Options size a scenario. Zero stands for the default.
type Options struct {
	Edges    int
	Links    int     // at least linksPerEdge for each edge
	Stewards int     // steward machines, beside the edges; negative for none
	Rate     float64 // reserves a second over all edges, before any surge
	Duration time.Duration
	Hold     time.Duration // the mean time until a release; about Rate times Hold reservations stand
	Skew     float64       // Zipf exponent of the edges' shares of the rate
	ShortTTL time.Duration // the topology's, or zero
	Seed     uint64
	Faults   bool // the faults of the scenario of that name are added
}

const (
	defaultEdges = 12
	defaultSkew  = 0.5
	// standingPerEdge sets the default Hold. It is offered, and the full links turn away enough of
	// it to leave about 15,000.
	standingPerEdge = 16_000

	// The script of faults needs this many edges, and is written for this length.
	faultsEdges    = 6
	faultsDuration = time.Minute

	maxRate     = 10_000_000
	minDuration = time.Second
	maxDuration = 3 * time.Hour
	minHold     = 100 * time.Millisecond
	maxHold     = 10 * time.Minute
	maxSkew     = 2
)

// AddFlags lets a command line set the options.
func (o *Options) AddFlags(f *pflag.FlagSet) {
	f.IntVar(&o.Edges, "edges", cmp.Or(o.Edges, defaultEdges), "edges in the scenario; full size is 400")
	f.IntVar(&o.Links, "links", o.Links, "links in the scenario (default, and least, 5 an edge)")
	f.Func("stewards", "`number` of steward machines beside the edges (default none up to 100 edges, and then what 'headroom check' advises)", func(text string) error {
		n, err := strconv.ParseUint(text, 10, 16)
		o.Stewards = cmp.Or(int(n), -1) // a typed zero is not the default
		return err
	})
	f.Float64Var(&o.Rate, "rate", o.Rate, "reserves a second over all edges (default 125 an edge, rising to 250 at 1000 edges)")
	f.DurationVar(&o.Duration, "duration", o.Duration, "length of the scenario (default 30s; stadium 20s, faults 60s)")
	f.DurationVar(&o.Hold, "hold", o.Hold, "mean time until a release (default 32s to 128s by scenario, and half that at 1000 edges)")
	f.Func("skew", "Zipf `exponent` of the edges' shares of the rate; 0 makes them equal (default 0.5)", func(text string) error {
		skew, err := strconv.ParseFloat(text, 64)
		o.Skew = cmp.Or(skew, math.SmallestNonzeroFloat64) // a typed zero is not the default
		return err
	})
	f.BoolVar(&o.Faults, "faults", o.Faults, "add the kills, pauses, cut and lost disks of the scenario 'faults'; the default length is then 60s")
	f.DurationVar(&o.ShortTTL, "short-ttl", o.ShortTTL, "give the scenario's topology this short_ttl")
	f.Uint64Var(&o.Seed, "seed", o.Seed, "seed of the scenario's network and requests")
}

func (o Options) withDefaults(k kind) Options {
	o.Edges = cmp.Or(o.Edges, defaultEdges)
	o.Links = cmp.Or(o.Links, linksPerEdge*o.Edges)
	o.Stewards = max(0, cmp.Or(o.Stewards, topology.StewardMachinesFor(o.Edges, topology.UsualRate)))
	perEdge := 125 * (1 + min(1, max(0, float64(o.Edges-400)/600)))
	o.Rate = cmp.Or(o.Rate, perEdge*float64(o.Edges))
	o.Duration = cmp.Or(o.Duration, k.duration, 30*time.Second)
	o.Hold = cmp.Or(o.Hold, seconds(cmp.Or(k.standing, standingPerEdge)/perEdge))
	o.Skew = cmp.Or(o.Skew, defaultSkew)
	return o
}

func (o Options) check(k kind) error {
	return cmp.Or(
		within("edges", o.Edges, k.leastEdges, topology.MaxEdges),
		within("links", o.Links, linksPerEdge*o.Edges, 2*linksPerEdge*o.Edges),
		within("stewards", o.Stewards, 0, topology.MaxStewards),
		within("rate", o.Rate, 1, maxRate),
		within("duration", o.Duration, minDuration, maxDuration),
		within("hold", o.Hold, minHold, maxHold),
		within("short-ttl", o.ShortTTL, 0, maxTTL-time.Second),
		within("skew", o.Skew, 0, maxSkew))
}

func within[T cmp.Ordered](name string, v, least, most T) error {
	if v >= least && v <= most {
		return nil
	}
	return fmt.Errorf("%s is %v, but must be from %v to %v", name, v, least, most)
}

// Names lists the scenarios.
func Names() []string {
	names := make([]string, len(kinds))
	for i, k := range kinds {
		names[i] = k.name
	}
	return names
}

// Help describes the scenarios, one a line.
func Help() string {
	var b strings.Builder
	for _, k := range kinds {
		fmt.Fprintf(&b, "  %-9s %s\n", k.name, k.summary)
	}
	return b.String()
}

// New returns a scenario.
func New(name string, o Options) (*workload.Workload, error) {
	i := slices.IndexFunc(kinds, func(k kind) bool { return strings.EqualFold(k.name, name) })
	if i < 0 {
		return nil, fmt.Errorf("unknown scenario %q; the scenarios are %s", name, strings.Join(Names(), ", "))
	}
	k := kinds[i]
	if o.Faults {
		k.duration, k.leastEdges = faultsDuration, max(k.leastEdges, faultsEdges)
	}
	o = o.withDefaults(k)
	if err := o.check(k); err != nil {
		return nil, fmt.Errorf("scenario %s: %w", k.name, err)
	}
	b := newBuilder(o)
	k.build(b)
	if o.Faults {
		if slices.ContainsFunc(b.events, func(e workload.Event) bool { return e.Action != workload.Shift }) {
			return nil, fmt.Errorf("scenario %s has faults of its own, so none can be added", k.name)
		}
		b.addFaults()
	}
	w, err := b.workload(k.name)
	if err != nil {
		return nil, err
	}
	if w.Topology.ShortTTL = o.ShortTTL; len(w.Topology.Classes) > 0 {
		b.addTerms(w)
	}
	return w, nil
}

type kind struct {
	name       string
	build      func(*builder)
	leastEdges int
	duration   time.Duration
	standing   float64 // in place of standingPerEdge
	summary    string
}

var kinds = []kind{
	{"evening", evening.build, 4, 0, 7000, "a tree with 50 uneven paths an edge; viewing drifts from region to region"},
	{"kickoff", kickoff.build, 4, 0, 7500, "a like tree with more channel changes; whole regions wake together"},
	{"backbone", backbone.build, 4, 0, 4600, "shortest paths over a mesh of cities, to services hosted all over it"},
	{"rings", rings.build, 4, 0, 10_000, "edges on metro rings, with long paths and large clumps of requests"},
	{"longtail", longtail.build, 4, 0, 5000, "caches serve what is popular; the rest crosses links that all edges share"},
	{"calls", calls.build, 4, 0, 6000, "paths from edge to edge, so that any edge's downlink has 50 sharers"},
	{"steady", steady, 1, 0, 0, "unchanging demand on a tree of links, some of them full"},
	{"stadium", stadium, 2, 20 * time.Second, 0, "one edge rises 20x in 10 s, on a link shared with up to 300 idle ones"},
	{"shift", shift, 4, 0, 0, "demand moves between regions and back while links are full"},
	{"mesh", mesh, 2, 0, 0, "as steady, with paths drawn across the whole network"},
	{"faults", faults, faultsEdges, faultsDuration, 0, "as steady, with kills, pauses, a cut, a wipe, an old disk and a full restart"},
	{"outages", outages, faultsEdges, faultsDuration, 0, "as steady, with a planned move, a power cut, a destroyed machine and their repairs"},
	{"primetime", primetime, 4, 0, 8000, "shared channels, classes, fallbacks, renewals and two fibre cuts"},
	{"step", step, 3, 0, 0, "one edge steps up 20x at once, on a link that is 80% full"},
	{"release", release, 3, 0, 0, "40% of a full link is released at once, and other edges want it"},
	{"wake", wake, 3, 0, 0, "a path that was never used becomes busy"},
	{"contend", contend, 3, 0, 0, "a quiet edge turns hot on a link that is already full"},
	{"flap", flap, 3, 0, 0, "demand swaps between two halves of a link's edges every second"},
	{"bursts", bursts, 3, 0, 0, "all edges burst to 8x together, for 250 ms in every 5 s"},
	{"chain", chain, 4, 0, 0, "a path over three full links, each with cross traffic"},
	{"hub", hub, 3, 0, 0, "every path crosses one link, which fills as demand rises"},
	{"slow", slow, 3, 0, 0, "as step, while the link's steward sends everything 100 ms late"},
	{"overload", overload, 3, 0, 0, "demand doubles, and on one link rises to 10 times its capacity"},
	{"sizes", sizes, 1, 0, 0, "as steady, with requests from 64 kbps to 1 Gbps"},
	{"idle", idle, 1, 0, 0, "as steady, until all requests and releases stop"},
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
