package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/workload"
)

// builder collects a scenario's links, flows and events.
type builder struct {
	Options
	rand    *rand.Rand
	regions [][]unit.NodeID
	shares  []float64 // of the rate, by edge
	sizes   mix
	links   []link                 // the first are the edges' own uplinks
	byName  map[string]unit.LinkID // the links that paths add as they need them
	flows   []*flow
	focus   workload.Focus
	events  []workload.Event
	quiet   time.Duration // if set, nothing is released or expires from then on
	placed  *topology.Topology
}

// link is a link whose capacity is yet to be worked out from the flows over it.
type link struct {
	name string
	sizing
}

type sizing struct {
	fill   float64       // the share of its capacity that the flows take; zero leaves it to dealFills
	at     time.Duration // when they do
	excess float64       // how much more than that they ask for
	roomy  bool          // fill is of the most that they could take
}

// standingFill is as full as a link starts. With less, a full link would spend much of a short run filling.
const standingFill = 0.995

var (
	full  = sizing{fill: standingFill, excess: 0.2}
	roomy = sizing{fill: 0.7, roomy: true}
)

func newBuilder(o Options) *builder {
	b := &builder{Options: o, rand: rand.New(rand.NewPCG(o.Seed, 0)), sizes: videoMix, byName: map[string]unit.LinkID{}}
	b.shares = shuffled(b.rand, zipf(o.Edges, o.Skew))
	// Eight regions at 400 edges, and three as soon as each can have two edges.
	b.regions = make([][]unit.NodeID, max(1, min(3, o.Edges/2), int(math.Round(0.4*math.Sqrt(float64(o.Edges))))))
	for e := range o.Edges {
		r := e * len(b.regions) / o.Edges
		b.regions[r] = append(b.regions[r], unit.NodeID(e))
		b.addLink("up-"+b.number(e), sizing{})
	}
	return b
}

// number pads so that names sort in order.
func (b *builder) number(i int) string {
	return fmt.Sprintf("%0*d", max(3, len(fmt.Sprint(b.Edges))), i+1)
}

func (b *builder) edgeID(e unit.NodeID) string { return "edge-" + b.number(int(e)) }

func regionName(r int) string { return fmt.Sprintf("r%02d", r+1) }

func uplink(e unit.NodeID) unit.LinkID { return unit.LinkID(e) }

func (b *builder) addLink(name string, s sizing) unit.LinkID {
	b.links = append(b.links, link{name, s})
	return unit.LinkID(len(b.links) - 1)
}

// addFlow gives an edge a path over its uplink and the given links.
func (b *builder) addFlow(e unit.NodeID, name string, rate float64, links ...unit.LinkID) *flow {
	f := &flow{
		edge: e, name: name, links: append([]unit.LinkID{uplink(e)}, links...),
		rate: rate, shape: constant, holds: newHolds(b.Hold), sizes: b.sizes,
	}
	b.flows = append(b.flows, f)
	return f
}

// at returns the time at which a share of the run has passed.
func (b *builder) at(share float64) time.Duration {
	return time.Duration(share * float64(b.Duration)).Round(time.Millisecond)
}

// mark records a change of demand, and returns its time.
func (b *builder) mark(at time.Duration, label string) time.Duration {
	b.events = append(b.events, workload.Event{At: at, Action: workload.Shift, Target: label})
	return at
}

// standing returns the bandwidth that a flow's standing reservations add up to, at the most.
// Each flow keeps to its own, so that they fit in the links without knowing of each other.
func (b *builder) standing(f *flow) unit.Kbps { return unit.Kbps(f.live(0) * f.meanSize()) }

// topology sizes the links and numbers the paths. The flows must not change afterwards.
func (b *builder) topology() *topology.Topology {
	if b.placed != nil {
		return b.placed
	}
	t := &topology.Topology{MaxTTL: maxTTL, Lease: topology.DefaultLease, TrustDisk: plan.TrustAlways}
	for r, edges := range b.regions {
		for _, e := range edges {
			t.Edges = append(t.Edges, topology.Edge{ID: b.edgeID(e), Region: regionName(r)})
		}
	}
	for i := range b.Stewards {
		t.Stewards = append(t.Stewards, topology.Edge{ID: fmt.Sprintf("steward-%02d", i+1), Region: regionName(i % len(b.regions))})
	}
	slices.SortFunc(b.flows, func(f, g *flow) int {
		return cmp.Or(cmp.Compare(f.edge, g.edge), strings.Compare(f.name, g.name))
	})
	standing, live := make([]unit.Kbps, len(b.links)), make([]float64, len(b.links))
	for _, f := range b.flows {
		e := &t.Edges[f.edge]
		f.path = uint16(len(e.Paths))
		e.Paths = append(e.Paths, topology.Path{Name: f.name, Links: f.links})
		stands := b.standing(f)
		for _, l := range f.links {
			standing[l] += stands
			if b.links[l].roomy {
				live[l] += f.mostLive(b.Duration) * f.meanSize()
			} else {
				live[l] += f.live(b.links[l].at) * f.meanSize()
			}
		}
	}
	for i, l := range b.links {
		kbps := max(live[i]/l.fill, float64(standing[i])/standingFill, 4*float64(b.sizes.largest()))
		t.Links = append(t.Links, topology.Link{ID: l.name, Capacity: roundUp(kbps)})
	}
	b.placed = t
	return t
}

// roundUp keeps four digits. Three would take up to 1% off a full link's fill.
func roundUp(kbps float64) unit.Kbps {
	step := math.Pow10(int(math.Log10(kbps)) - 3)
	return unit.Kbps(math.Ceil(kbps/step) * step)
}

func (b *builder) workload(name string) (*workload.Workload, error) {
	t := b.topology()
	for _, l := range t.Links {
		if l.Capacity > topology.MaxCapacity {
			return nil, fmt.Errorf("scenario %s: link %s would be above the limit of %s; lower the rate or the hold",
				name, l.ID, topology.FormatCapacity(topology.MaxCapacity))
		}
	}
	var standing, timed float64
	for _, f := range b.flows {
		standing += f.live(0)
		timed += f.offered() * f.shape.area(b.Duration)
	}
	slices.SortStableFunc(b.events, func(x, y workload.Event) int { return cmp.Compare(x.At, y.At) })
	return &workload.Workload{
		Name: name, Topology: t, Events: b.events, Duration: b.Duration, Largest: b.sizes.largest(), Focus: &b.focus,
		Size:   workload.Size{Standing: int64(standing), Timed: int64(timed)},
		Source: func(edges []bool) (workload.Source, error) { return newGenerator(b, edges), nil },
	}, nil
}
