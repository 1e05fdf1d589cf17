package history

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Network is the topology under test.
type Network struct {
	MaxTTL, Lease time.Duration
	Links         map[string]Link
	Edges         []Edge
}

// Link is one link of the network.
type Link struct {
	Capacity Kbps
	Thin     bool
	// Baton names two edges that take turns to reserve most of the link, so that every turn
	// proves a transfer of quota. Each has a path of the link's name.
	Baton []string
}

// Edge is one edge of the network.
type Edge struct {
	ID     string              `json:"id"`
	Region string              `json:"region"`
	Peer   string              `json:"peer,omitempty"`
	API    string              `json:"api,omitempty"`
	Paths  map[string][]string `json:"paths"`
	// TrustDisk is the topology's trust_disk. Without it, a virtual machine doubts its disk after a reboot.
	TrustDisk bool `json:"trust_disk,omitempty"`
}

// Reach is the longest that a silent edge's quota may stay out of use.
func (n Network) Reach() time.Duration { return n.MaxTTL + n.Lease }

// Route gives the links of an edge's path.
func (n Network) Route(edge, path string) []string {
	for _, e := range n.Edges {
		if e.ID == edge {
			return e.Paths[path]
		}
	}
	return nil
}

// Members gives the edges of a target: edges joined by "+", "region:NAME" or "all".
func (n Network) Members(target string) []string {
	var ids []string
	for _, e := range n.Edges {
		if target == "all" || target == "region:"+e.Region || slices.Contains(strings.Split(target, "+"), e.ID) {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// Trust sets trust_disk on the edges of a target.
func (n Network) Trust(target string) {
	for i, e := range n.Edges {
		n.Edges[i].TrustDisk = slices.Contains(n.Members(target), e.ID)
	}
}

// Uses gives the links on the paths of a target's edges.
func (n Network) Uses(target string) []string {
	var links []string
	for _, e := range n.Edges {
		if slices.Contains(n.Members(target), e.ID) {
			links = append(links, slices.Concat(slices.Collect(maps.Values(e.Paths))...)...)
		}
	}
	slices.Sort(links)
	return slices.Compact(links)
}

// Topology is the network as a topology file, without the links that no path uses.
func (n Network) Topology() ([]byte, error) {
	var links []map[string]string
	for _, id := range n.Uses("all") {
		links = append(links, map[string]string{"id": id, "capacity": fmt.Sprint(n.Links[id].Capacity, "kbps")})
	}
	return json.MarshalIndent(map[string]any{
		"max_ttl": n.MaxTTL.String(), "lease": n.Lease.String(), "links": links, "edges": n.Edges,
	}, "", " ")
}
