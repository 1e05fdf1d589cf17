package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/lab/workload"
)

const (
	standingFill = 0.94 // A link starts no fuller, so it has to pass 95% by its own efforts.
	// A link that the hub's paths cross is asked for so much more than it has. It has as much
	// traffic of its own as it shares with the hub if it is wide, and more if it is narrow.
	crossedDemand = 1.25
	narrowOwn     = 2
	narrowSharers = 5
)

// flow is one edge's requests on one path.
type flow struct {
	edge  unit.NodeID
	path  uint16
	links []unit.LinkID
	load  float64 // kbps, if all are admitted
}

// network is a cell's topology and the flows over it.
type network struct {
	topology.Topology
	flows []flow
	loads []float64 // by link
}

func (n *network) addLink() unit.LinkID {
	n.Links, n.loads = append(n.Links, topology.Link{ID: fmt.Sprint("full-", len(n.Links))}), append(n.loads, 0)
	return unit.LinkID(len(n.Links) - 1)
}

func (n *network) addFlow(edge int, load float64, links ...unit.LinkID) {
	e := &n.Edges[edge]
	n.flows = append(n.flows, flow{unit.NodeID(edge), uint16(len(e.Paths)), links, load})
	e.Paths = append(e.Paths, topology.Path{Name: fmt.Sprint("p", len(e.Paths)), Links: links})
	for _, l := range links {
		n.loads[l] += load
	}
}

func (c *cell) network(r *rand.Rand) *network {
	n := &network{Topology: topology.Topology{MaxTTL: time.Hour, Lease: topology.DefaultLease}}
	weights, sum := make([]float64, c.sharers), 0.0
	for e := range weights {
		n.Edges = append(n.Edges, topology.Edge{ID: fmt.Sprintf("e%04d", e), Region: fmt.Sprint("r", e%5)})
		weights[e] = math.Exp(c.skew * r.NormFloat64())
		sum += weights[e]
	}
	hub, crossed, behind := n.addLink(), unit.LinkID(0), 0
	for e, weight := range weights {
		load := weight / sum * c.demand * float64(c.capacity())
		switch share := c.crossing.share; {
		case c.crossing.wide:
			if e == 0 {
				crossed = n.addLink()
			}
			n.addFlow(e, load*(1-share), hub)
			n.addFlow(e, load*share, hub, crossed)
			n.addFlow(e, load*share, crossed)
		case float64(e) < share*float64(c.sharers):
			if behind%narrowSharers == 0 {
				crossed = n.addLink()
			}
			behind++
			n.addFlow(e, load, hub, crossed)
			n.addFlow(e, load*narrowOwn, crossed)
		default:
			n.addFlow(e, load, hub)
		}
	}
	for l, load := range n.loads {
		n.Links[l].Capacity = unit.Kbps(max(load/crossedDemand, 10*c.sizes.mean()))
	}
	n.Links[hub] = topology.Link{ID: "hub", Capacity: c.capacity()}
	return n
}

func (c *cell) workload(seed uint64) *workload.Workload {
	r := rand.New(rand.NewPCG(seed, uint64(c.number)))
	n, end := c.network(r), c.duration()
	var rows []workload.Row
	held := make([]unit.Kbps, len(n.Links))
	for _, f := range n.flows {
		draw := func(at time.Duration) workload.Row {
			return workload.Row{At: at, TTL: n.MaxTTL, Hold: exponential(r, c.hold) + 50*time.Millisecond, Rate: c.sizes.draw(r), Edge: f.edge, Path: f.path}
		}
		share := 1.0
		for _, l := range f.links {
			share = min(share, standingFill*float64(n.Links[l].Capacity)/n.loads[l])
		}
		for left := share*f.load/c.sizes.mean() - r.Float64(); left > 0; left-- {
			row := draw(-time.Millisecond)
			if !slices.ContainsFunc(f.links, func(l unit.LinkID) bool { return held[l]+row.Rate > n.Links[l].Capacity }) {
				rows = append(rows, row)
				for _, l := range f.links {
					held[l] += row.Rate
				}
			}
		}
		between := time.Duration(float64(c.hold) * min(c.clumps.size*c.sizes.mean()/f.load, 1e6))
		// Viewers began changing channel before the run did.
		for at := exponential(r, between) - time.Duration(5*c.clumps.size)*c.hold; at < end; at += exponential(r, between) {
			for due, more := at, true; more && due < end; due += exponential(r, c.clumps.gap) {
				row := draw(due)
				if due >= 0 {
					rows = append(rows, row)
				}
				if c.clumps.changes {
					due += row.Hold
				}
				more = r.Float64() > 1/c.clumps.size
			}
		}
	}
	r.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	slices.SortStableFunc(rows, func(a, b workload.Row) int { return cmp.Compare(a.At, b.At) })
	return &workload.Workload{Topology: &n.Topology, Source: func([]bool) (workload.Source, error) { return &listed{rows}, nil }}
}

func exponential(r *rand.Rand, mean time.Duration) time.Duration {
	return time.Duration(r.ExpFloat64() * float64(mean)).Round(time.Microsecond)
}

func (s *sizes) draw(r *rand.Rand) unit.Kbps {
	var sum, mbps float64
	for i, odds := range s.odds {
		sum += odds
		if r.Float64()*sum < odds {
			mbps = s.mbps[i]
		}
	}
	return unit.Kbps(mbps * (1 - s.spread*r.Float64()) * float64(unit.Mbps))
}

// listed is a workload.Source of rows in memory.
type listed struct{ rows []workload.Row }

func (l *listed) Read(rows []workload.Row) (int, error) {
	if len(l.rows) == 0 {
		return 0, io.EOF
	}
	n := copy(rows, l.rows)
	l.rows = l.rows[n:]
	return n, nil
}

func (*listed) Close() error { return nil }
