package topology

import (
	"cmp"
	"fmt"
	"io"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Load reads and checks a topology file. If its content is at fault, the error is a *FileError.
func Load(path string) (*Topology, error) {
	data, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, data)
}

// ReadFile is ReadLimited for a path.
func ReadFile(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return ReadLimited(f)
}

// ReadLimited reads a file's text, and stops just past the limit on its size.
func ReadLimited(r io.Reader) ([]byte, error) { return io.ReadAll(io.LimitReader(r, MaxFileBytes+1)) }

// LoadAddresses reads only the id, region and api of each edge and then each steward machine, from a
// topology or any other file that lists them as a topology does.
func LoadAddresses(path string) ([]Edge, error) {
	data, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	root, problem := decode(data)
	if root == nil {
		return nil, &FileError{File: path, Problems: []Problem{problem}}
	}
	var w walker
	find := func(n *node, what, key string) *node {
		entries, _ := w.entries(n, what, "a mapping")
		if i := slices.IndexFunc(entries, func(e entry) bool { return strings.EqualFold(e.key.text, key) && e.value.kind != null }); i >= 0 {
			return entries[i].value
		}
		return nil
	}
	var edges []Edge
	listed := w.list(find(root, "the file", "edges"), "edges", MaxEdges)
	for _, n := range slices.Concat(listed, w.list(find(root, "the file", "stewards"), "stewards", MaxStewards)) {
		var e Edge
		for key, field := range map[string]*string{"id": &e.ID, "region": &e.Region, "api": &e.API} {
			*field, _ = w.text(find(n, "an edge", key), key)
		}
		// cluster.json has the standby's address beside the edge's.
		if api, given := w.text(cmp.Or(find(n, "an edge", "standbyApi"), find(find(n, "an edge", "standby"), "a standby", "api")), "api"); given {
			e.Standby = &Edge{API: api}
		}
		edges = append(edges, e)
	}
	return edges, w.fileError(path)
}

// Parse checks the text of a topology, in YAML or JSON. The name stands for it in the error,
// which is a *FileError with every problem found.
func Parse(name string, data []byte) (*Topology, error) {
	root, problem := decode(data)
	if root == nil {
		return nil, &FileError{File: name, Problems: []Problem{problem}}
	}
	return parseTopology(name, root)
}

func parseTopology(name string, root *node) (*Topology, error) {
	p := newParser()
	p.file(root)
	if err := p.fileError(name); err != nil {
		return nil, err
	}
	return new(p.out), nil // A pointer into the parser would keep the file's whole tree.
}

type parser struct {
	walker
	out         Topology
	links       map[string]unit.LinkID
	linkLines   []int
	edgeLines   map[string]int // by id in lower case, since some file systems ignore case
	peers, apis []addressEntry
	wasLines    map[string]int
	hops        int
	regionless  []nodeEntry
	prefixes    map[netip.Prefix]prefixEntry
}

// nodeEntry is where a file describes an edge or a steward machine.
type nodeEntry struct {
	entry *node
	kind  string
}

func newParser() *parser {
	return &parser{links: map[string]unit.LinkID{}, edgeLines: map[string]int{}, wasLines: map[string]int{}, prefixes: map[netip.Prefix]prefixEntry{}}
}

func (p *parser) file(root *node) {
	f := p.fields(root, "the topology", []string{"max_ttl", "links", "edges"}, sharedKeys...)
	p.settings(f)
	for _, n := range p.list(f["links"], "links", MaxLinks) {
		p.link(p.fields(n, "a link", []string{"id", "capacity"}, linkKeys...), "link")
	}
	for _, n := range p.list(f["edges"], "edges", MaxEdges) {
		p.edge(p.fields(n, "an edge", []string{"id"}, slices.Insert(slices.Clone(edgeKeys), 1, "paths")...), n)
	}
	p.machines(f)
}

// These optional keys are the same in a topology and in an inventory.
var (
	sharedKeys = []string{"lease", "short_ttl", "wait", "trust_disk", "trust_rtc", "trust_sync", "copy_size", "classes", "stewards", "tenants", "owner_limit", "enforce"}
	edgeKeys   = []string{"region", "peer", "api", "trust_disk", "trust_rtc", "trust_sync", "steward", "labels", "subscribers", "enforce", "standby"}
	linkKeys   = []string{"was", "up_to", "labels"}
)

func (p *parser) settings(f map[string]*node) {
	p.out.MaxTTL = p.duration(f["max_ttl"], "max_ttl")
	p.out.Lease = cmp.Or(p.duration(f["lease"], "lease"), DefaultLease)
	if p.out.ShortTTL = p.duration(f["short_ttl"], "short_ttl"); p.out.ShortTTL >= p.out.MaxTTL && p.out.MaxTTL > 0 {
		p.fail(f["short_ttl"], "short_ttl: %s is not below max_ttl, so it would free nothing sooner; lower it, or leave the key out", FormatDuration(p.out.ShortTTL))
	}
	p.out.TrustDisk, p.out.TrustRTC = p.trust(f["trust_disk"], "trust_disk"), p.trust(f["trust_rtc"], "trust_rtc")
	p.out.TrustSync = p.trust(f["trust_sync"], "trust_sync")
	p.out.Wait = p.wait(f["wait"])
	if text, given := p.text(f["copy_size"], "copy_size"); given {
		var err error
		if p.out.CopySize, err = parseCopySize(text); err != nil {
			p.fail(f["copy_size"], "copy_size: %v", err)
		}
	}
	p.out.Trial.Everywhere = p.onTrial(f)
	p.classes(f["classes"])
	p.tenants(f["tenants"])
	p.out.OwnerLimit = p.limit(f["owner_limit"], "owner_limit")
}

// machines reads the steward machines, once the edges are known.
func (p *parser) machines(f map[string]*node) {
	for _, n := range p.list(f["stewards"], "stewards", MaxStewards) {
		p.stewardMachine(n)
	}
	p.checkPeers()
	// A forgotten region would quietly become one of its own, with stewards and backups to match.
	if len(p.regionless) < len(p.out.Edges)+len(p.out.Stewards) {
		for _, r := range p.regionless {
			p.fail(r.entry, "this %s has no region, but others have one", r.kind)
		}
	}
}

func (p *parser) wait(n *node) time.Duration {
	s, ok := p.text(n, "wait")
	if !ok {
		return 0
	}
	d, err := ParseDuration(s)
	if err != nil {
		p.fail(n, "wait: %v", err)
	} else if d < 0 || d > call.MaxWait {
		p.fail(n, "wait: %.40q is not between 0s and %v", s, call.MaxWait)
	}
	return d
}

func (p *parser) duration(n *node, key string) time.Duration {
	s, ok := p.text(n, key)
	if !ok {
		return 0
	}
	d, err := ParseDuration(s)
	if err != nil {
		p.fail(n, "%s: %v", key, err)
	} else if d < MinDuration || d > MaxDuration {
		p.fail(n, "%s: %.40q is not between %v and %d days", key, s, MinDuration, MaxDuration/(24*time.Hour))
	}
	return d
}

// link reads a link, or those keys of a circuit that its two links have.
func (p *parser) link(f map[string]*node, kind string) {
	var link Link
	link.ID, _ = p.checked(f["id"], kind+" id", CheckName)
	if s, ok := p.text(f["capacity"], "capacity"); ok {
		var err error
		if link.Capacity, err = ParseCapacity(s); err != nil {
			p.fail(f["capacity"], "capacity of %s %.70q: %v", kind, link.ID, err)
		}
	}
	if was, ok := p.checked(f["was"], "was", CheckName); ok {
		p.unique(p.wasLines, was, f["was"], "was", was)
		link.Was = was
	}
	link.UpTo = p.linkLimits(f["up_to"], link.ID)
	link.Labels = p.labels(f["labels"])
	if link.ID == "" {
		return
	}
	if first, twice := p.links[link.ID]; twice {
		p.fail(f["id"], "%s id %.70q is repeated; it is first on line %d", kind, link.ID, p.linkLines[first])
		return
	}
	// A faulty link is kept too, or every path over it would be reported as well.
	p.links[link.ID] = unit.LinkID(len(p.out.Links))
	p.linkLines = append(p.linkLines, f["id"].Line())
	p.out.Links = append(p.out.Links, link)
}

func (p *parser) stewardMachine(n *node) {
	f := p.fields(n, "a steward machine", []string{"id"}, "region", "peer", "api", "trust_disk", "trust_rtc", "trust_sync", "labels")
	p.out.Stewards = append(p.out.Stewards, p.node(n, "steward machine", f))
}

func (p *parser) edge(f map[string]*node, n *node) {
	e := p.node(n, "edge", f)
	e.Paths, e.Steward = p.paths(f["paths"]), choice(p, f["steward"], "steward", "prefer or avoid", preferenceWords)
	e.Subscribers = p.subscribers(f["subscribers"], e.ID)
	if p.onTrial(f) {
		p.edgeOnTrial(e.ID)
	}
	e.Standby = p.standby(f["standby"], e.ID)
	p.out.Edges = append(p.out.Edges, e)
}

func (p *parser) standby(n *node, edge string) *Edge {
	switch {
	case n == nil:
		return nil
	case n.kind != mapping:
		p.fail(n, "an edge has one standby, which is a mapping such as {id: %.70sb, peer: 10.0.0.8:7100, api: 10.0.0.8:7101}", edge)
		return nil
	}
	return new(p.process("standby", p.fields(n, "a standby", []string{"id"}, "peer", "api")))
}

// process reads the id and the addresses of any kind of node.
func (p *parser) process(kind string, f map[string]*node) Edge {
	id, ok := p.checked(f["id"], kind+" id", checkEdgeID)
	if ok {
		p.unique(p.edgeLines, strings.ToLower(id), f["id"], kind+" id", id)
	}
	peer, api := p.addresses(f["peer"], f["api"])
	return Edge{ID: id, Peer: peer, API: api}
}

// node reads the keys that edges and steward machines share.
func (p *parser) node(n *node, kind string, f map[string]*node) Edge {
	e := p.process(kind, f)
	if f != nil && f["region"] == nil {
		p.regionless = append(p.regionless, nodeEntry{n, kind})
	}
	region, _ := p.checked(f["region"], "region", CheckName)
	e.Region, e.Labels = cmp.Or(region, DefaultRegion), p.labels(f["labels"])
	e.TrustDisk, e.TrustRTC, e.TrustSync = p.trust(f["trust_disk"], "trust_disk"), p.trust(f["trust_rtc"], "trust_rtc"), p.trust(f["trust_sync"], "trust_sync")
	return e
}

var (
	trustWords = map[string]plan.Trust{
		"true": plan.TrustAlways, "yes": plan.TrustAlways, "on": plan.TrustAlways,
		"false": plan.TrustNever, "no": plan.TrustNever, "off": plan.TrustNever,
	}
	preferenceWords = map[string]plan.Preference{"prefer": plan.Prefer, "avoid": plan.Avoid}
)

func (p *parser) trust(n *node, key string) plan.Trust {
	return choice(p, n, key, "true or false", trustWords)
}

// choice reads one of a few words, in any letter case. An absent key gives the zero value.
func choice[T any](p *parser, n *node, key, allowed string, words map[string]T) T {
	s, given := p.text(n, key)
	v, known := words[strings.ToLower(s)]
	if given && !known {
		p.fail(n, "%s must be %s, not %.40q", key, allowed, s)
	}
	return v
}

func (p *parser) labels(n *node) []plan.Label {
	entries, _ := p.entries(n, "labels", "a mapping from names to text, such as {site: north}")
	if len(entries) > MaxLabels {
		p.fail(n, "there are %d labels; the limit is %d", len(entries), MaxLabels)
		return nil
	}
	var labels []plan.Label
	lines := map[string]int{}
	for _, e := range entries {
		key, ok := p.checked(e.key, "label", checkLabel)
		if ok {
			p.unique(lines, key, e.key, "label", key)
		}
		value, _ := p.checked(e.value, "a label's value", checkLabel)
		labels = append(labels, plan.Label{Key: key, Value: value})
	}
	slices.SortFunc(labels, func(a, b plan.Label) int { return strings.Compare(a.Key, b.Key) })
	return labels
}

func (p *parser) unique(lines map[string]int, key string, n *node, what, typed string) {
	if line, twice := lines[key]; twice {
		p.fail(n, "%s %q is repeated; it is first on line %d", what, typed, line)
	} else {
		lines[key] = n.Line()
	}
}

func (p *parser) paths(n *node) []Path {
	entries, _ := p.entries(n, "paths", "a mapping from names to lists of links, such as iptv: [up-1, core-1]")
	if len(entries) > MaxPaths {
		p.fail(n, "the edge has %d paths; the limit is %d", len(entries), MaxPaths)
		return nil
	}
	var paths []Path
	lines := make(map[string]int, len(entries))
	for _, e := range entries {
		name, ok := p.checked(e.key, "path name", CheckName)
		if ok {
			p.unique(lines, name, e.key, "path name", name)
		}
		paths = append(paths, p.path(e.value, name))
	}
	SortPaths(paths)
	return paths
}

// path reads a list of links, or a mapping that gives a protection path too.
func (p *parser) path(n *node, name string) Path {
	what := fmt.Sprintf("path %.70q", name)
	if n.kind != mapping {
		return Path{Name: name, Links: p.route(n, what)}
	}
	f := p.fields(n, what, []string{"links"}, "protect")
	path := Path{Name: name, Links: p.route(f["links"], what), Protect: p.route(f["protect"], "the protection of "+what)}
	avoided := func(l unit.LinkID) bool { return !slices.Contains(path.Protect, l) }
	if len(path.Links) > 0 && !slices.ContainsFunc(path.Links, avoided) {
		p.fail(f["protect"], "the protection of %s goes over every link of the path, so it protects against no cut", what)
	}
	return path
}

func (p *parser) route(n *node, what string) []unit.LinkID {
	var links []unit.LinkID
	for _, hop := range p.list(n, what, MaxPathLinks) {
		if p.hops++; p.hops == MaxHops+1 {
			p.fail(hop, "the paths have more than %d links in all", MaxHops)
			p.stopped = true
		}
		name, ok := p.text(hop, "a link in a path")
		if !ok || len(p.links) == 0 { // the lack of links is reported once, not on every path
			continue
		}
		switch id, known := p.links[name]; {
		case !known:
			p.fail(hop, "%s goes over unknown link %.70q%s", what, name, p.otherCase(name))
		case slices.Contains(links, id):
			p.fail(hop, "%s has link %.70q twice", what, name)
		default:
			links = append(links, id)
		}
	}
	return links
}

func (p *parser) otherCase(name string) string {
	if len(p.problems) < maxShown {
		for _, l := range p.out.Links {
			if strings.EqualFold(l.ID, name) {
				return fmt.Sprintf("; letter case matters, and there is a link %.70q", l.ID)
			}
		}
	}
	return ""
}
