package main

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/lab/workload"
)

const (
	regions        = 3
	edgesPerRegion = 8
	edges          = regions * edgesPerRegion

	// Each edge has about 3,750 viewers.
	ratePerEdge = 10 // a second
	meanHold    = 375 * time.Second

	longTTL     = time.Hour
	renewedTTL  = 90 * time.Second
	renewPeriod = 30 * time.Second
)

var sizes = []unit.Kbps{2 * unit.Mbps, 4 * unit.Mbps, 8 * unit.Mbps, 8 * unit.Mbps, 15 * unit.Mbps, 25 * unit.Mbps}

func edgeName(e unit.NodeID) string { return fmt.Sprintf("edge-%02d", e+1) }

// The links are each edge's uplink, then each region's metro link, and then the core.
func metroOf(e unit.NodeID) unit.LinkID { return edges + unit.LinkID(e)/edgesPerRegion }

// network has links that the demand fills to a share, and the documented max_ttl of 4 h.
func network(fill float64) *topology.Topology {
	var sum unit.Kbps
	for _, size := range sizes {
		sum += size
	}
	uplink := unit.Kbps(ratePerEdge * meanHold.Seconds() * float64(sum) / float64(len(sizes)) / fill)
	t := &topology.Topology{MaxTTL: 4 * time.Hour, Lease: topology.DefaultLease}
	for e := range unit.NodeID(edges) {
		t.Links = append(t.Links, topology.Link{ID: fmt.Sprintf("up-%02d", e+1), Capacity: uplink})
		path := topology.Path{Name: "tv", Links: []unit.LinkID{unit.LinkID(e), metroOf(e), edges + regions}}
		t.Edges = append(t.Edges, topology.Edge{ID: edgeName(e), Region: fmt.Sprint("r", e/edgesPerRegion+1), Paths: []topology.Path{path}})
	}
	for r := range regions {
		t.Links = append(t.Links, topology.Link{ID: fmt.Sprint("metro-", r+1), Capacity: uplink * edgesPerRegion})
	}
	t.Links = append(t.Links, topology.Link{ID: "core", Capacity: uplink * edges})
	return t
}

// demand is a Poisson stream at each edge, with exponential holds, and what it leaves standing.
func demand(length time.Duration, fill float64, renewing bool, seed uint64) *workload.Workload {
	w := &workload.Workload{Topology: network(fill), Duration: length, Largest: slices.Max(sizes)}
	ttl, terms := longTTL, workload.TermsID(0)
	if renewing {
		ttl, terms = renewedTTL, w.Terms.Add(workload.Terms{Renew: renewPeriod})
	}
	r := rand.New(rand.NewPCG(seed, 1))
	var rows []workload.Row
	add := func(e unit.NodeID, at time.Duration) {
		hold := min(time.Duration(r.ExpFloat64()*float64(meanHold)), longTTL-time.Minute)
		rows = append(rows, workload.Row{At: at, Edge: e, Rate: sizes[r.IntN(len(sizes))], TTL: ttl, Hold: hold, Terms: terms})
	}
	for range int(ratePerEdge * meanHold.Seconds()) {
		for e := range unit.NodeID(edges) {
			add(e, -time.Millisecond)
		}
	}
	standing := len(rows)
	gap := func() time.Duration { return time.Duration(r.ExpFloat64() * float64(time.Second) / ratePerEdge) }
	for e := range unit.NodeID(edges) {
		for at := gap(); at < length; at += gap() {
			add(e, at)
		}
	}
	slices.SortStableFunc(rows, func(a, b workload.Row) int { return cmp.Compare(a.At, b.At) })
	w.Size = workload.Size{Standing: int64(standing), Timed: int64(len(rows) - standing)}
	w.Source = func(wanted []bool) (workload.Source, error) {
		return new(rowList(slices.DeleteFunc(slices.Clone(rows), func(row workload.Row) bool { return !wanted[row.Edge] }))), nil
	}
	return w
}

// rowList is a source whose rows are all in memory.
type rowList []workload.Row

func (l *rowList) Read(rows []workload.Row) (int, error) {
	n := copy(rows, *l)
	if *l = (*l)[n:]; len(*l) == 0 {
		return n, io.EOF
	}
	return n, nil
}

func (l *rowList) Close() error { return nil }
