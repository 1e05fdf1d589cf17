package history

import (
	"fmt"
	"maps"
	"slices"
)

// Circuit is a link of a network that is given as an inventory. Only its direction towards the second end carries anything.
type Circuit struct {
	Ends   [2]string
	Metric int
}

// FullName is what the cluster calls a link.
func (n Network) FullName(link string) string {
	if circuit, listed := n.Circuits[link]; listed {
		return link + "/" + circuit.Ends[1]
	}
	return link
}

// inventory gives the keys that take the place of a topology's links and edges. Routing them must give the network's paths.
func (n Network) inventory() (nodes, circuits, services []map[string]any) {
	for _, e := range n.Edges {
		node := map[string]any{"id": e.ID, "edge": true, "region": e.Region, "subscribers": e.Subscribers, "trust_disk": e.TrustDisk, "trust_rtc": e.TrustRTC}
		if e.Standby != nil {
			node["standby"] = e.Standby
		}
		nodes = append(nodes, node)
	}
	routers := map[string]bool{}
	for _, id := range slices.Sorted(maps.Keys(n.Circuits)) {
		c := n.Circuits[id]
		circuits = append(circuits, map[string]any{"id": id, "ends": c.Ends, "metric": c.Metric, "capacity": fmt.Sprint(n.Links[id].Capacity, "kbps")})
		routers[c.Ends[1]] = true
	}
	for _, id := range slices.Sorted(maps.Keys(routers)) {
		nodes = append(nodes, map[string]any{"id": id})
	}
	paths := n.Edges[0].Paths
	for _, id := range slices.Sorted(maps.Keys(paths)) {
		last := paths[id][len(paths[id])-1]
		services = append(services, map[string]any{"id": id, "to": []string{n.Circuits[last].Ends[1]}})
	}
	return nodes, circuits, services
}
