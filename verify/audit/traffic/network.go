package traffic

import (
	"fmt"
	"time"

	"headroom/verify/audit/history"
)

// BaseRate is the mean number of arrivals a second on each edge at scale 1.
const BaseRate = 120

// LeastScale is where the shared links are about to become thin.
const LeastScale = 0.5

// Regions each have three edges, numbered from 1.
var Regions = []string{"north", "south", "west"}

const (
	gbps       history.Kbps = 1_000_000
	longestTTL              = 6 * time.Second
)

// NewNetwork sizes nine edges' links for the load at a scale. The links "tight" and "metro-north"
// are asked for more than they have, "thin" for four times as much, and the rest have room.
func NewNetwork(scale float64) history.Network {
	unit := history.Kbps(scale * float64(gbps))
	n := history.Network{MaxTTL: longestTTL, Lease: 4 * time.Second, Links: map[string]history.Link{
		"tight":       {Capacity: 18 * unit},
		"wide":        {Capacity: 18 * unit},
		"thin":        {Capacity: gbps * 9 / 10, Thin: true},
		"metro-north": {Capacity: 10 * unit},
		"metro-south": {Capacity: 14 * unit},
		"metro-west":  {Capacity: 14 * unit},
	}}
	batons := map[string][]string{}
	baton := func(link string, ends ...string) {
		n.Links[link] = history.Link{Capacity: gbps, Thin: true, Baton: ends}
		for _, edge := range ends {
			batons[edge] = append(batons[edge], link)
		}
	}
	for i, region := range Regions {
		baton("baton-"+region, region+"-2", region+"-3")
		baton(fmt.Sprint("baton-core-", i+1), region+"-1", Regions[(i+1)%len(Regions)]+"-2")
	}
	for _, region := range Regions {
		for i := range 3 {
			id, metro := fmt.Sprint(region, "-", i+1), "metro-"+region
			paths := map[string][]string{"tight": {metro, "tight"}, "local": {metro}, "wide": {"wide"}, "thin": {"wide", "thin"}}
			for _, link := range batons[id] {
				paths[link] = []string{link}
			}
			n.Edges = append(n.Edges, history.Edge{ID: id, Region: region, Paths: paths})
		}
	}
	return n
}

// SmallNetwork has one edge in each of two or three regions, so that every steward has as few members.
func SmallNetwork(edges int) history.Network {
	n := NewNetwork(1)
	share := []history.Kbps{2: 5, 3: 6}[edges] * gbps // The load is uneven, and the third edge has a sixth of it.
	n.Edges, n.Links = nil, map[string]history.Link{
		"tight": {Capacity: share}, "wide": {Capacity: 2 * share}, "metro": {Capacity: 3 * share},
		"thin":  {Capacity: gbps / 4, Thin: true},
		"baton": {Capacity: gbps, Thin: true, Baton: []string{"north-1", "south-1"}},
	}
	for _, region := range Regions[:edges] {
		n.Edges = append(n.Edges, history.Edge{ID: region + "-1", Region: region, Paths: map[string][]string{
			"tight": {"metro", "tight"}, "local": {"metro"}, "wide": {"wide"}, "thin": {"wide", "thin"}, "baton": {"baton"},
		}})
	}
	return n
}

// StewardMachine is the nth steward machine, from 1. The regions get them in turn.
func StewardMachine(n int) history.Machine {
	return history.Machine{ID: fmt.Sprint("steward-", n), Region: Regions[(n-1)%len(Regions)]}
}

// StewardMachines are the first five.
func StewardMachines() (machines []history.Machine) {
	for n := range 5 {
		machines = append(machines, StewardMachine(n+1))
	}
	return machines
}
