//go:build linux

package main

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/workload"
)

const (
	measured = "edge-0"
	edges    = 5
	paths    = 16
	hops     = 4
	tier     = 8 // links at each hop
	maxTTL   = 4 * time.Hour
)

func pathName(n int) string { return fmt.Sprintf("path-%02d", n) }

// network has room for everything, so that every request takes the dearer path of an admit.
func network(classes bool) *topology.Topology {
	t := &topology.Topology{MaxTTL: maxTTL, Lease: topology.DefaultLease}
	if classes {
		t.Classes = []plan.Class{{Name: urgentClass, UpTo: plan.Whole}, {Name: "tv", UpTo: 90 * plan.Percent}}
	}
	for l := range hops * tier {
		t.Links = append(t.Links, topology.Link{ID: fmt.Sprintf("link-%02d", l), Capacity: 500 * unit.Tbps})
	}
	random := rand.New(rand.NewPCG(1, 1))
	for n := range edges {
		e := topology.Edge{ID: fmt.Sprint("edge-", n), Region: topology.DefaultRegion}
		for p := range paths {
			path := topology.Path{Name: pathName(p)}
			for hop := range hops {
				path.Links = append(path.Links, unit.LinkID(hop*tier+random.IntN(tier)))
			}
			e.Paths = append(e.Paths, path)
		}
		t.Edges = append(t.Edges, e)
	}
	return t
}

const shortestHold, longestHold = 100 * time.Millisecond, 1500 * time.Millisecond

// sessions have Zipf paths, sizes of 2 to 25 Mbps, and holds that average half a second.
type sessions struct {
	random *rand.Rand
	paths  *rand.Zipf
}

func newSessions(seed uint64) sessions {
	random := rand.New(rand.NewPCG(seed, 2))
	return sessions{random, rand.NewZipf(random, 1.1, 1, paths-1)}
}

func (s sessions) draw() workload.Row {
	return workload.Row{
		TTL:  time.Hour + time.Duration(s.random.IntN(3600))*time.Second,
		Hold: time.Duration(float64(shortestHold) * math.Pow(float64(longestHold/shortestHold), s.random.Float64())),
		Rate: unit.Kbps(2+s.random.IntN(24)) * unit.Mbps, Path: uint16(s.paths.Uint64()),
	}
}

// trace has Poisson arrivals of sessions at each phase's rate.
type trace struct {
	sessions
	phases  []phase
	clients int
	at      time.Duration
}

// workload is one client's share of the phases.
func (r *rig) workload(phases []phase, seed uint64) *workload.Workload {
	w := &workload.Workload{
		Name: "one edge", Topology: r.network, Duration: phases[len(phases)-1].end(), Largest: 25 * unit.Mbps,
		Source: func([]bool) (workload.Source, error) {
			return &trace{sessions: newSessions(seed), phases: phases, clients: r.clients}, nil
		},
	}
	for _, p := range phases {
		w.Size.Timed += int64(float64(p.rate/r.clients) * (warmUp + p.length).Seconds())
	}
	return w
}

func (t *trace) Read(rows []workload.Row) (int, error) {
	for n := 0; n < len(rows); {
		if len(t.phases) == 0 {
			return n, io.EOF
		}
		p := &t.phases[0]
		if t.at += time.Duration(t.random.ExpFloat64() * float64(t.clients) * float64(time.Second) / float64(p.rate)); t.at >= p.end() {
			t.at, t.phases = p.end(), t.phases[1:]
			continue
		}
		rows[n] = t.draw()
		rows[n].At = t.at
		n++
	}
	return len(rows), nil
}

func (t *trace) Close() error { return nil }
