package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Network is the topology under test.
type Network struct {
	MaxTTL, Lease time.Duration
	// ShortTTL is the topology's short_ttl, or zero.
	ShortTTL time.Duration
	Links    map[string]Link
	Edges    []Edge
	// UpTo is the percentage of every link that the class Ordinary may hold. Zero means no classes.
	UpTo Kbps
	// Protect gives, by name, the links that protect each edge's path of that name.
	Protect map[string][]string
	// Stewards are the steward machines. Without any, the edges host the stewards.
	Stewards []Machine
	// Wait is the topology's wait, for calls that give none.
	Wait time.Duration
	// Renamed is a link that the topology calls by its name and NewName. A record always uses the first name.
	Renamed string
	// Tiered says that the class Middle lies between the two others.
	Tiered bool
	// Tenants are those beside the default one.
	Tenants []Tenant
	// Circuits are by link. If there are any, the cluster is given them as an inventory.
	Circuits map[string]Circuit
	// OnTrial has "all", the edges and the classes that have enforce: false.
	OnTrial []string
	// OwnerLimit is the most that an owner may hold on one link of an edge, or zero for no limit.
	OwnerLimit Kbps
}

// ByHand is a link that carries only what a script puts on it, and a path of every edge.
const ByHand = "baton-by-hand"

// NewName is added to the name of a link that is renamed.
const NewName = "-renamed"

// Machine is a steward machine.
type Machine struct {
	ID        string `json:"id"`
	Region    string `json:"region"`
	TrustDisk bool   `json:"trust_disk"`
}

// The classes of a network that has any.
const (
	Urgent   = "urgent"
	Middle   = "middle" // only if it is Tiered
	Ordinary = "ordinary"
)

// Limit is what a class and all after it may hold of a link.
func (n Network) Limit(link, class string) Kbps {
	if n.UpTo == 0 || class == Urgent || class == Middle {
		return n.Links[link].Capacity
	}
	return n.Links[link].Capacity * n.UpTo / 100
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
	ID          string              `json:"id"`
	Region      string              `json:"region"`
	Peer        string              `json:"peer,omitempty"`
	API         string              `json:"api,omitempty"`
	Paths       map[string][]string `json:"paths"`
	Subscribers []string            `json:"subscribers,omitempty"`
	// TrustDisk is the topology's trust_disk. Without it, a power loss is a break.
	TrustDisk bool     `json:"trust_disk"`
	Standby   *Standby `json:"standby,omitempty"`
	TrustSync bool     `json:"trust_sync,omitempty"`
	TrustRTC  bool     `json:"trust_rtc,omitempty"`
}

// Reach is the longest that a silent edge's quota may stay out of use.
func (n Network) Reach() time.Duration { return n.MaxTTL + n.Lease }

// ShortReach is the longest that it may keep its slack and the room of its short reservations.
func (n Network) ShortReach() time.Duration { return cmp.Or(n.ShortTTL, n.MaxTTL) + n.Lease }

// Route gives the links of an edge's path.
func (n Network) Route(edge, path string) []string {
	for _, e := range n.Edges {
		if e.ID == edge {
			return e.Paths[path]
		}
	}
	return nil
}

func names(target, id, region string) bool {
	return target == "all" || target == "region:"+region || slices.Contains(strings.Split(target, "+"), id)
}

// Members gives the edges of a target: nodes joined by "+", "region:NAME" or "all".
func (n Network) Members(target string) []string {
	var ids []string
	for _, e := range n.Edges {
		if names(target, e.ID, e.Region) {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// Machines gives the steward machines of a target.
func (n Network) Machines(target string) []string {
	var ids []string
	for _, m := range n.Stewards {
		if names(target, m.ID, m.Region) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// Trust sets trust_disk on the nodes of a target.
func (n Network) Trust(target string) {
	for i, m := range n.Stewards {
		n.Stewards[i].TrustDisk = slices.Contains(n.Machines(target), m.ID)
	}
	for i, e := range n.Edges {
		n.Edges[i].TrustDisk = slices.Contains(n.Members(target), e.ID)
	}
}

// Uses gives the links on the paths of a target's edges.
func (n Network) Uses(target string) []string {
	var links []string
	for _, e := range n.Edges {
		if slices.Contains(n.Members(target), e.ID) {
			for path, route := range e.Paths {
				links = slices.Concat(links, route, n.Protect[path])
			}
		}
	}
	slices.Sort(links)
	return slices.Compact(links)
}

// Topology is the network as a topology file, without the links that no path uses.
func (n Network) Topology() ([]byte, error) {
	named := func(route ...string) []string {
		route = slices.Clone(route)
		if i := slices.Index(route, n.Renamed); i >= 0 {
			route[i] += NewName
		}
		return route
	}
	var links []map[string]string
	for _, id := range n.Uses("all") {
		link := map[string]string{"id": named(id)[0], "capacity": fmt.Sprint(n.Links[id].Capacity, "kbps")}
		if id == n.Renamed {
			link["was"] = id
		}
		links = append(links, link)
	}
	type edge struct {
		Edge
		Paths   map[string]any `json:"paths"`
		Enforce *bool          `json:"enforce,omitempty"`
	}
	var edges []edge
	for _, e := range n.Edges {
		paths := map[string]any{}
		for name, route := range e.Paths {
			paths[name] = named(route...)
			if protect := n.Protect[name]; protect != nil {
				paths[name] = map[string][]string{"links": named(route...), "protect": named(protect...)}
			}
		}
		edges = append(edges, edge{e, paths, n.enforce(e.ID)})
	}
	file := map[string]any{"max_ttl": n.MaxTTL.String(), "lease": n.Lease.String()}
	if n.Circuits == nil {
		file["links"], file["edges"] = links, edges
	} else {
		file["nodes"], file["circuits"], file["services"] = n.inventory()
	}
	if n.UpTo != 0 {
		classes := []map[string]string{{"id": Urgent}, {"id": Ordinary, "up_to": fmt.Sprint(n.UpTo, "%")}}
		if n.Tiered {
			classes = slices.Insert(classes, 1, map[string]string{"id": Middle})
		}
		for _, c := range classes {
			if n.enforce(c["id"]) != nil {
				c["enforce"] = "false"
			}
		}
		file["classes"] = classes
	}
	if n.enforce("all") != nil {
		file["enforce"] = false
	}
	if n.Tenants != nil {
		file["tenants"], file["owner_limit"] = n.Tenants, n.OwnerLimit
	}
	if n.Stewards != nil {
		file["stewards"] = n.Stewards
	}
	if n.ShortTTL != 0 {
		file["short_ttl"] = n.ShortTTL.String()
	}
	if n.Wait != 0 {
		file["wait"] = n.Wait.String()
	}
	return json.MarshalIndent(file, "", " ")
}
