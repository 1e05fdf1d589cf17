package rig_test

import (
	"fmt"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// This file holds the networks that several stories play on.

// An evening is a script with an operator's real terms, in which no wrong fence or lost admit can
// be outwaited. Its network has three regions of eight edges, and the same paths as the others.
const (
	eveningTTL  = 4 * time.Hour
	regionEdges = 8
)

func eveningNetwork(trust plan.Trust) func() *topology.Topology {
	return func() *topology.Topology {
		t := &topology.Topology{MaxTTL: eveningTTL, Lease: 10 * time.Minute, TrustDisk: trust}
		for _, name := range []string{"core", "north", "south", "west"} {
			t.Links = append(t.Links, topology.Link{ID: name, Capacity: capacity})
		}
		for i := range 3 * regionEdges {
			home := north + unit.LinkID(i/regionEdges)
			t.Edges = append(t.Edges, topology.Edge{ID: fmt.Sprintf("edge-%02d", i), Region: t.Links[home].ID, Paths: []topology.Path{
				{Name: "home", Links: []unit.LinkID{home}}, {Name: "out", Links: []unit.LinkID{home, core}},
			}})
		}
		return t
	}
}

func separateStewards() *topology.Topology {
	net := eveningNetwork(plan.TrustNever)()
	for i := range net.Edges {
		net.Edges[i].Paths[1].Links = []unit.LinkID{core}
	}
	return net
}

func withTV(share plan.Share) func(*topology.Topology) {
	return func(n *topology.Topology) {
		n.Classes = []plan.Class{{Name: "emergency", UpTo: plan.Whole}, {Name: "tv", UpTo: share}}
	}
}

func addPath(e *topology.Edge) {
	e.Paths = append(e.Paths, topology.Path{Name: "second", Links: e.Paths[0].Links})
}

func fewEdges(count int) func() *topology.Topology {
	return func() *topology.Topology {
		net := network()
		net.Links, net.Edges = net.Links[:south], net.Edges[:count]
		net.MaxTTL, net.Lease = 10*time.Minute, 10*time.Minute
		return net
	}
}

// withUplinks gives each edge a link of its own, of 1 Gbps, at the start of its paths.
func withUplinks() *topology.Topology {
	net := network()
	net.MaxTTL, net.Lease, net.TrustDisk = eveningTTL, 10*time.Minute, plan.TrustNever
	for i := range net.Edges {
		up := unit.LinkID(len(net.Links))
		net.Links = append(net.Links, topology.Link{ID: fmt.Sprint("up-", i), Capacity: unit.Gbps})
		for j := range net.Edges[i].Paths {
			path := &net.Edges[i].Paths[j]
			path.Links = append(path.Links, up)
		}
	}
	return net
}

// firstEdges is a network of so many edges that share the core.
func firstEdges(count int, trust plan.Trust) func() *topology.Topology {
	return func() *topology.Topology {
		net := eveningNetwork(trust)()
		net.Edges = net.Edges[:count]
		return net
	}
}

const spareLink unit.LinkID = 1

// withSpare gives each edge a second link, as the path "side".
func withSpare() *topology.Topology {
	net := withOneMachine()
	net.Links = append(net.Links, topology.Link{ID: "spare", Capacity: capacity})
	for i := range net.Edges {
		net.Edges[i].Paths = append(net.Edges[i].Paths, topology.Path{Name: "side", Links: []unit.LinkID{spareLink}})
	}
	return net
}

func withTrust(trust plan.Trust, net func() *topology.Topology) func() *topology.Topology {
	return func() *topology.Topology {
		t := net()
		t.TrustDisk = trust
		return t
	}
}

const holder, rival unit.NodeID = 0, 1

// oneLinkWith is a network of three edges and some steward machines.
func oneLinkWith(machines int) *topology.Topology {
	net := &topology.Topology{MaxTTL: eveningTTL, Lease: 10 * time.Minute, Links: []topology.Link{{ID: "core", Capacity: capacity}}}
	for i := range 3 {
		net.Edges = append(net.Edges, topology.Edge{ID: fmt.Sprint("edge-", i), Paths: []topology.Path{{Name: "out", Links: []unit.LinkID{core}}}})
	}
	for i := range machines {
		net.Stewards = append(net.Stewards, topology.Edge{ID: fmt.Sprint("machine-", i)})
	}
	return net
}

func withOneMachine() *topology.Topology { return oneLinkWith(1) }

// withMachines is the scripts' network with the steward machines of these numbers, each in a region of its own.
func withMachines(numbers ...int) func() *topology.Topology {
	return func() *topology.Topology {
		t := network()
		for _, n := range numbers {
			t.Stewards = append(t.Stewards, topology.Edge{ID: fmt.Sprint("steward-", n), Region: fmt.Sprint("site-", n)})
		}
		return t
	}
}

func addEdge(net *topology.Topology) {
	net.Edges = append(net.Edges, topology.Edge{ID: "added", Paths: net.Edges[holder].Paths})
}
