package topology

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"headroom/internal/core/unit"
)

// Limits on an inventory. Each circuit makes two links, and each service one path at every edge.
const (
	MaxSites    = 50_000
	MaxCircuits = MaxLinks / 2
	MaxDucts    = 64        // of one circuit
	MaxMetric   = 1<<24 - 1 // the widest in IS-IS
)

// Inventory is a network as its operator records it, with no paths. Package routing makes a topology of it.
type Inventory struct {
	Base     Topology // The settings, the steward machines, and the edges without their paths.
	Sites    []Site
	Circuits []Circuit
	Services []Service

	Islands bool // The network may be in parts that cannot reach each other.
}

// SiteID is an index into Inventory.Sites.
type SiteID int

// Site is a node of the network, whether or not it runs an edge.
type Site struct {
	ID   string
	Edge bool
}

// Circuit joins two sites, with its capacity in each direction.
type Circuit struct {
	Link
	Ends   [2]SiteID
	Metric Metric
	Ducts  []string
}

// Metric is what routing counts for crossing a circuit.
type Metric int64

// Service is a path of the same name at every edge, between it and the nearest of some sites.
type Service struct {
	ID       string
	Sites    []SiteID
	Outbound bool      // Traffic goes from the edge to those sites.
	Lineup   unit.Kbps // This much always flows, up to the last circuit into each edge.
}

// ParseInventory checks the text of an inventory, in YAML or JSON, as Parse does a topology's.
func ParseInventory(name string, data []byte) (*Inventory, error) {
	root, problem := decode(data)
	if root == nil {
		problem.Cause = strings.Replace(problem.Cause, "links and edges", "nodes, circuits and services", 1)
		return nil, &FileError{File: name, Problems: []Problem{problem}}
	}
	return parseInventory(name, root)
}

// isInventory lets a topology's own keys decide, so that a stray one gets the message that names it.
func isInventory(root *node) bool {
	entries, _ := new(walker).entries(root, "the file", "a mapping")
	has := func(key string) bool {
		return slices.ContainsFunc(entries, func(e entry) bool { return strings.EqualFold(e.key.text, key) })
	}
	return (has("circuits") || has("services")) && !has("links")
}

// ParseEither is ParseInventory for a file that lists circuits or services, and otherwise Parse.
func ParseEither(name string, data []byte) (t *Topology, inv *Inventory, err error) {
	switch root, problem := decode(data); {
	case root == nil:
		err = &FileError{File: name, Problems: []Problem{problem}}
	case isInventory(root):
		inv, err = parseInventory(name, root)
	default:
		t, err = parseTopology(name, root)
	}
	return t, inv, err
}

func parseInventory(name string, root *node) (*Inventory, error) {
	p := inventoryParser{parser: newParser(), sites: map[string]SiteID{}, siteLines: map[string]int{}, serviceLines: map[string]int{}, ducts: newSpellings()}
	p.inventory(root)
	if err := p.fileError(name); err != nil {
		return nil, err
	}
	p.result.Base = p.out
	p.result.Base.Links = nil
	return &p.result, nil
}

type inventoryParser struct {
	*parser
	result       Inventory
	sites        map[string]SiteID
	siteLines    map[string]int
	serviceLines map[string]int
	ducts        spellings
}

func (p *inventoryParser) inventory(root *node) {
	f := p.fields(root, "the inventory", []string{"max_ttl", "nodes", "circuits", "services"}, sharedKeys...)
	p.settings(f)
	for _, n := range p.list(f["nodes"], "nodes", MaxSites) {
		p.site(n)
	}
	switch edges := len(p.out.Edges); {
	case edges == 0 && len(p.sites) > 0:
		p.fail(f["nodes"], "no node has edge: true")
	case edges > MaxEdges:
		p.fail(f["nodes"], "%d nodes are edges; the limit is %d", edges, MaxEdges)
	}
	for _, n := range p.list(f["circuits"], "circuits", MaxCircuits) {
		p.circuit(n)
	}
	for _, n := range p.list(f["services"], "services", MaxPaths) {
		p.service(n)
	}
	p.machines(f)
}

var truthWords = map[string]bool{"true": true, "yes": true, "on": true, "false": false, "no": false, "off": false}

func (p *inventoryParser) site(n *node) {
	f := p.fields(n, "a node", []string{"id"}, append([]string{"edge"}, edgeKeys...)...)
	id, ok := p.checked(f["id"], "node id", CheckName)
	if !ok {
		return
	}
	p.unique(p.siteLines, id, f["id"], "node id", id)
	site := Site{ID: id, Edge: choice(p.parser, f["edge"], "edge", "true or false", truthWords)}
	_, repeated := p.sites[id]
	switch {
	case repeated:
		return
	case site.Edge:
		p.edge(f, n)
	case f["edge"] == nil && (f["peer"] != nil || f["api"] != nil):
		p.fail(n, "node %.70q has an edge's address, but no edge: true", id)
	case f["standby"] != nil:
		p.fail(n, "node %.70q has a standby, but no edge: true", id)
	case len(p.noneOrMore(f["subscribers"], "subscribers", MaxPrefixes)) > 0:
		p.fail(n, "node %.70q has subscribers, but no edge: true", id)
	case f["edge"] == nil && p.onTrial(f):
		p.fail(n, "node %.70q has enforce: false, but no edge: true", id)
	}
	p.sites[id] = SiteID(len(p.result.Sites))
	p.result.Sites = append(p.result.Sites, site)
}

func (p *inventoryParser) circuit(n *node) {
	f := p.fields(n, "a circuit", []string{"id", "ends", "capacity"}, append([]string{"metric", "ducts"}, linkKeys...)...)
	before := len(p.out.Links)
	p.link(f, "circuit")
	if len(p.out.Links) == before {
		return
	}
	c := Circuit{Link: p.out.Links[before], Metric: p.metric(f["metric"])}
	ends := p.siteList(f["ends"], "ends")
	switch {
	case len(ends) == 2:
		c.Ends = [2]SiteID(ends)
	case f["ends"] != nil && len(f["ends"].items()) != 2: // Otherwise the faulty end has been reported.
		p.fail(f["ends"], "circuit %.70q needs two ends, such as [olt-1, hub]", c.ID)
	}
	for _, duct := range p.noneOrMore(f["ducts"], "ducts", MaxDucts) {
		name, _ := p.checked(duct, "duct", CheckName)
		if (duct == f["ducts"] || duct.bare) && listMark.MatchString(name) {
			p.fail(duct, "ducts %.70q may be one duct or several; put several in brackets with commas between them, and a single one in quotes and brackets", name)
		}
		if other := p.ducts.add(name); other != "" {
			p.fail(duct, "duct %.70q is also spelt %.70q, and a cut of one would miss the other's circuits; spell them alike, or give them clearly different names", name, other)
		}
		c.Ducts = append(c.Ducts, name)
	}
	p.result.Circuits = append(p.result.Circuits, c)
}

// listMark matches what people put between the names in one cell of a table.
var listMark = regexp.MustCompile(`[,;|]| [/+&] `)

func (p *inventoryParser) metric(n *node) Metric {
	s, given := p.text(n, "metric")
	if !given {
		return 1
	}
	m, ok := ParseMetric(s)
	if !ok {
		p.fail(n, "metric %.40q is not a whole number from 1 to %d", s, MaxMetric)
	}
	return m
}

// ParseMetric reads a circuit's metric, and reports whether it is one.
func ParseMetric(s string) (Metric, bool) {
	m, err := strconv.ParseInt(s, 10, 64)
	return Metric(m), err == nil && m >= 1 && m <= MaxMetric
}

func (p *inventoryParser) service(n *node) {
	f := p.fields(n, "a service", []string{"id"}, "from", "to", "lineup")
	id, ok := p.checked(f["id"], "service id", CheckName)
	if !ok {
		return
	}
	p.unique(p.serviceLines, id, f["id"], "service id", id)
	s := Service{ID: id, Outbound: f["to"] != nil}
	switch {
	case (f["from"] == nil) == (f["to"] == nil):
		p.fail(n, "service %.70q needs either from or to; for both directions, list two services", id)
	case s.Outbound && f["lineup"] != nil:
		p.fail(n, "service %.70q has a lineup, which flows to the edges, so it needs from and not to", id)
	case s.Outbound:
		s.Sites = p.siteList(f["to"], "to")
	default:
		s.Sites = p.siteList(f["from"], "from")
	}
	if text, given := p.text(f["lineup"], "lineup"); given {
		var err error
		if s.Lineup, err = ParseCapacity(text); err != nil {
			p.fail(f["lineup"], "lineup of service %.70q: %v", id, err)
		}
	}
	p.result.Services = append(p.result.Services, s)
}

func (p *inventoryParser) siteList(n *node, what string) (sites []SiteID) {
	seen := map[SiteID]bool{}
	for _, item := range p.oneOrList(n, what, MaxSites) {
		name, ok := p.text(item, "a node in "+what)
		if !ok || len(p.sites) == 0 { // The lack of nodes is reported once.
			continue
		}
		switch id, known := p.sites[name]; {
		case !known:
			p.fail(item, "%s names unknown node %.70q%s", what, name, p.siteInOtherCase(name))
		case seen[id]:
			p.fail(item, "%s names node %.70q twice", what, name)
		default:
			sites, seen[id] = append(sites, id), true
		}
	}
	return sites
}

func (p *inventoryParser) siteInOtherCase(name string) string {
	if len(p.problems) >= maxShown {
		return ""
	}
	i := slices.IndexFunc(p.result.Sites, func(s Site) bool { return strings.EqualFold(s.ID, name) })
	if i < 0 {
		return ""
	}
	return "; letter case matters, and there is a node " + strconv.Quote(p.result.Sites[i].ID)
}
