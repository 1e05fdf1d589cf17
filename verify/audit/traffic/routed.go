package traffic

import (
	"maps"
	"time"

	"headroom/verify/audit/history"
)

// Routed makes an inventory of an enriched network. Every edge has a circuit to one hub, and the other links lie beyond that.
// The path Guarded takes the first of its ways that has no outage. It gets a third of the load, which overfills a second way that is not thin.
func Routed(n history.Network, ways ...string) history.Network {
	const hub = "hub"
	n.Protect, n.Circuits = nil, map[string]history.Circuit{"thin": {Ends: [2]string{"wide-end", "thin-end"}, Metric: 1}}
	n.Links["metro"], n.Links["baton"] = history.Link{Capacity: 30 * gbps}, n.Links["baton-core-1"]
	n.Links[ways[0]], n.Links[ways[1]] = history.Link{Capacity: 30 * gbps}, history.Link{Capacity: 8 * gbps}
	for _, id := range []string{"tight", "wide", "metro", "baton"} {
		n.Circuits[id] = history.Circuit{Ends: [2]string{hub, id + "-end"}, Metric: 1}
	}
	for i, id := range ways {
		n.Circuits[id] = history.Circuit{Ends: [2]string{hub, Guarded + "-end"}, Metric: 1 + i}
	}
	for i, e := range n.Edges {
		own := "access-" + e.ID
		n.Links[own], n.Circuits[own] = history.Link{Capacity: 40 * gbps}, history.Circuit{Ends: [2]string{e.ID, hub}, Metric: 1}
		n.Edges[i].Paths = map[string][]string{
			"tight": {own, "tight"}, "local": {own, "metro"}, "wide": {own, "wide"}, "thin": {own, "wide", "thin"}, "baton": {own, "baton"}, Guarded: {own, ways[0]},
		}
	}
	maps.DeleteFunc(n.Links, func(id string, _ history.Link) bool { return n.Circuits[id] == history.Circuit{} })
	return n
}

// Time is one on the record's clock, as a command takes it.
func (l *Load) Time(at time.Duration) string { return l.start.Add(at).Format(time.RFC3339Nano) }
