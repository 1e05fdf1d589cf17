package routing

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
)

// mapMaxTTL stands in for the key that a map cannot have.
const mapMaxTTL = 4 * time.Hour

type graphML struct {
	XMLName xml.Name `xml:"graphml"`
	Keys    []struct {
		ID      string `xml:"id,attr"`
		For     string `xml:"for,attr"`
		Name    string `xml:"attr.name,attr"`
		Default string `xml:"default"`
	} `xml:"key"`
	Graph graph `xml:"graph"`
}

type graph struct {
	EdgeDefault string    `xml:"edgedefault,attr"`
	Nodes       []element `xml:"node"`
	Edges       []element `xml:"edge"`
}

func (g *graph) isOneWay(e element) bool {
	return e.Directed == "true" || e.Directed == "1" || e.Directed == "" && g.EdgeDefault == "directed"
}

// element is a node or an edge of a GraphML file.
type element struct {
	ID       string `xml:"id,attr"`
	Source   string `xml:"source,attr"`
	Target   string `xml:"target,attr"`
	Directed string `xml:"directed,attr"`
	Data     []struct {
		Key   string `xml:"key,attr"`
		Value string `xml:",chardata"`
	} `xml:"data"`
}

// attribute returns an element's value under a name, in any letter case. A name may have several keys, since
// a key has one type and some writers declare one for each type that they meet.
func (g *graphML) attribute(kind, name string) func(element) string {
	keys, otherwise := map[string]bool{}, ""
	for _, k := range g.Keys {
		if strings.EqualFold(k.Name, name) && (k.For == kind || k.For == "all" || k.For == "") {
			keys[k.ID], otherwise = true, cmp.Or(otherwise, strings.TrimSpace(k.Default))
		}
	}
	return func(e element) string {
		for _, d := range e.Data {
			if keys[d.Key] {
				return strings.TrimSpace(d.Value)
			}
		}
		return otherwise
	}
}

// ParseGraphML reads a map in which every node is an edge, with a path to each other node. Circuits that
// state no speed get the given capacity, unless that is zero.
func ParseGraphML(name string, data []byte, capacity unit.Kbps) (*topology.Inventory, error) {
	var g graphML
	inv := &topology.Inventory{Base: topology.Topology{MaxTTL: mapMaxTTL, Lease: topology.DefaultLease}, Islands: true}
	err := g.decode(data)
	if err == nil {
		err = g.addTo(inv, capacity)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return inv, nil
}

func (g *graphML) decode(data []byte) error {
	if len(data) > topology.MaxFileBytes {
		return fmt.Errorf("the file is larger than the limit of %d MiB", topology.MaxFileBytes>>20)
	}
	if err := xml.NewDecoder(bytes.NewReader(data)).Decode(g); err != nil {
		return fmt.Errorf("not GraphML in UTF-8: %w", err)
	}
	switch n := len(g.Graph.Nodes); {
	case n == 0:
		return errors.New("the map has no nodes")
	case n*(n-1) > topology.MaxHops:
		return fmt.Errorf("a path between every two of %d nodes is more than the limit of %d links in all; write an inventory with the services that you need", n, topology.MaxHops)
	case len(g.Graph.Edges) > topology.MaxCircuits:
		return fmt.Errorf("the map has %d circuits; the limit is %d", len(g.Graph.Edges), topology.MaxCircuits)
	}
	return nil
}

func (g *graphML) addTo(inv *topology.Inventory, capacity unit.Kbps) error {
	sites, taken, label := map[string]topology.SiteID{}, names{}, g.attribute("node", "label")
	for i, n := range g.Graph.Nodes {
		if _, twice := sites[n.ID]; twice {
			return fmt.Errorf("two nodes have the id %.70q", n.ID)
		}
		id := taken.unused(cmp.Or(plainName(label(n)), plainName(n.ID), "node"))
		sites[n.ID] = topology.SiteID(i)
		inv.Sites = append(inv.Sites, topology.Site{ID: id, Edge: true})
		inv.Base.Edges = append(inv.Base.Edges, topology.Edge{ID: id, Region: topology.DefaultRegion})
		inv.Services = append(inv.Services, topology.Service{ID: id, Sites: []topology.SiteID{sites[n.ID]}, Outbound: true})
	}
	var unstated []string
	speed, metric := g.speeds(), g.attribute("edge", "metric")
	for _, e := range g.Graph.Edges {
		var c topology.Circuit
		for i, end := range []string{e.Source, e.Target} {
			var known bool
			if c.Ends[i], known = sites[end]; !known {
				return fmt.Errorf("a circuit ends at %.70q, which is the id of no node", end)
			}
		}
		if c.Ends[0] == c.Ends[1] {
			continue // No path crosses a loop.
		}
		c.ID = taken.unused(inv.Sites[c.Ends[0]].ID + "--" + inv.Sites[c.Ends[1]].ID)
		if g.Graph.isOneWay(e) {
			return fmt.Errorf("circuit %s is directed, and a circuit has one speed and metric for both directions; export the map as undirected, or write a topology with a link for each direction", c.ID)
		}
		stated, err := speed(e)
		if err != nil {
			return fmt.Errorf("the speed of circuit %s: %w", c.ID, err)
		}
		var ok bool
		if c.Metric, ok = topology.ParseMetric(strings.TrimSuffix(cmp.Or(metric(e), "1"), ".0")); !ok {
			return fmt.Errorf("the metric of circuit %s is %.40q, and not a whole number from 1 to %d", c.ID, metric(e), topology.MaxMetric)
		}
		if c.Capacity = cmp.Or(stated, capacity); c.Capacity == 0 {
			unstated = append(unstated, c.ID)
		}
		inv.Circuits = append(inv.Circuits, c)
	}
	switch {
	case len(inv.Circuits) == 0:
		return errors.New("the map has no circuits")
	case len(unstated) > 0:
		return fmt.Errorf("%d of %d circuits state no speed, such as %s; give them one with --capacity", len(unstated), len(inv.Circuits), unstated[0])
	}
	return nil
}

// speeds reads the Topology Zoo's attributes, or one named capacity with a unit. Zero means that none is stated.
func (g *graphML) speeds() func(element) (unit.Kbps, error) {
	raw, typed := g.attribute("edge", "LinkSpeedRaw"), g.attribute("edge", "capacity")
	number, units := g.attribute("edge", "LinkSpeed"), g.attribute("edge", "LinkSpeedUnits")
	return func(e element) (unit.Kbps, error) {
		switch {
		case raw(e) != "":
			bps, err := strconv.ParseFloat(raw(e), 64)
			if kbps := bps / 1000; err == nil && kbps >= 1 && kbps <= float64(topology.MaxCapacity) {
				return unit.Kbps(kbps), nil
			}
			return 0, fmt.Errorf("%.40q is not a number of bits a second from 1000 up to %s", raw(e), topology.FormatCapacity(topology.MaxCapacity))
		case number(e) != "" && units(e) != "":
			return topology.ParseCapacity(number(e) + units(e))
		case typed(e) != "":
			return topology.ParseCapacity(typed(e))
		case number(e) != "":
			return 0, fmt.Errorf("LinkSpeed is %.40q, but there is no LinkSpeedUnits", number(e))
		}
		return 0, nil
	}
}

var (
	accents   = regexp.MustCompile(`\p{Mn}`)
	separator = regexp.MustCompile(`[^A-Za-z0-9]+`)
)

// plainName makes an edge's id of a label. A link's id holds three of them, so they are kept short.
func plainName(label string) string {
	const longest = 32
	name := strings.Trim(separator.ReplaceAllString(accents.ReplaceAllString(norm.NFD.String(label), ""), "-"), "-")
	return strings.TrimRight(name[:min(len(name), longest)], "-")
}

// names counts the uses of each name, whatever its letter case.
type names map[string]int

// unused numbers a repeated name after a dot, which plainName never leaves.
func (n names) unused(name string) string {
	key := strings.ToLower(name)
	n[key]++
	if n[key] > 1 {
		return n.unused(name + "." + strconv.Itoa(n[key]))
	}
	return name
}
