package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/lab/workload"
)

const (
	pairedEdge, unpairedEdge unit.NodeID = 0, 1
	tightPath, widePath                  = 0, 1

	rate = 100 * unit.Kbps(1)
	hold = 4 * time.Second
	// One request in tightShare crosses a link that has room for two thirds of them, so a leader that forgot an admit would overbook it.
	tightShare = 10
	// One of the others in keptShare is never released, and so is still read back at the end.
	keptShare = 4
)

const network = `
max_ttl: 1h
trust_disk: %t
links: [{id: tight, capacity: %dkbps}, {id: wide, capacity: 1Tbps}]
edges:
  - {id: paired, paths: {tight: [tight], wide: [wide]}, standby: {id: standby}}
  - {id: unpaired, paths: {tight: [tight], wide: [wide]}}
  - {id: idle, paths: {wide: [wide]}}
`

func newLoad(o options, duration time.Duration, seed uint64) (*workload.Workload, error) {
	perSecond := o.rate
	demand := rate * unit.Kbps(2*float64(perSecond)*hold.Seconds()/tightShare)
	t, err := topology.Parse("network", fmt.Appendf(nil, network, o.trusted, demand*2/3))
	return &workload.Workload{
		Name: "takeovers", Topology: t, Duration: duration, Largest: rate,
		Size: workload.Size{Timed: int64(2 * float64(perSecond) * duration.Seconds())},
		Source: func([]bool) (workload.Source, error) {
			return &arrivals{rand: rand.New(rand.NewPCG(seed, 0)), meanGap: time.Second / time.Duration(2*perSecond), until: duration}, nil
		},
	}, err
}

// arrivals is a Poisson stream, shared at random between the two edges.
type arrivals struct {
	rand               *rand.Rand
	meanGap, at, until time.Duration
}

func (a *arrivals) Read(rows []workload.Row) (int, error) {
	for i := range rows {
		if a.at += time.Duration(a.rand.ExpFloat64() * float64(a.meanGap)); a.at >= a.until {
			return i, io.EOF
		}
		rows[i] = workload.Row{At: a.at, TTL: time.Hour, Hold: hold, Rate: rate, Edge: unit.NodeID(a.rand.IntN(2)), Path: widePath}
		switch {
		case a.rand.IntN(tightShare) == 0:
			rows[i].Path = tightPath
		case a.rand.IntN(keptShare) == 0:
			rows[i].Hold = workload.Never
		}
	}
	return len(rows), nil
}

func (*arrivals) Close() error { return nil }
