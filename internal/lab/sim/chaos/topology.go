package chaos

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// maxMachines bounds a cluster, with all the edges that are added while it runs.
const maxMachines = 14

// drawTopology makes a small network whose few links are soon full.
func (t *trial) drawTopology(features plan.Features) *topology.Topology {
	r := t.rand
	net := &topology.Topology{MaxTTL: t.drawTerm(), Lease: t.drawTerm(), Wait: t.millis(0, 0, 0, 20, 200), Classes: t.drawClasses()}
	if t.beginsGrown() && t.chance(0.3) {
		net.TrustRTC = plan.TrustAlways
	}
	for range pick(r, 1, 2, 2, 3, 4) {
		t.addLink(net)
	}
	regions := pick(r, 1, 1, 2, 3, 3, 4)
	edges := pick(r, 1, 2, 3, 3, 3, 4, 4, 5, 5, 5, 6, 6, 6, 7, 8, 9+r.IntN(4))
	if t.longTerms() {
		edges, net.MaxTTL, net.Lease = 3, vigilTerm, vigilTerm
	}
	if t.oneEdge() && t.chance(0.7) { // Some edges are then no steward's members, and a reservation outlasts the refounding.
		edges, net.MaxTTL = 6+r.IntN(3), t.millis(5000, 5000, 10_000)
	}
	if t.pairs && t.chance(0.85) { // A takeover needs a home that can do without the leader.
		edges = max(edges, 4)
	}
	t.drawShortTTL(net, features)
	if t.focus == cabinets {
		t.lengthenLeases(net)
	}
	for range edges {
		t.addEdge(net, fmt.Sprint("r", r.IntN(regions)))
	}
	if !t.longTerms() && t.chance(0.35) {
		for range pick(r, 1, 2, 3, 3, 3, 5, 5, 6) {
			t.addStewardMachine(net, fmt.Sprint("r", r.IntN(regions)))
		}
		edges := min(len(net.Edges), pick(r, 2, 3, 4, 6)) // They need not outnumber the members now.
		net.Edges = net.Edges[:edges]
	}
	if regions > 1 && (t.chance(0.5) || t.oneEdge()) {
		t.addRegionalLink(net, net.Edges[0].Region)
		if last := net.Edges[len(net.Edges)-1].Region; last != net.Edges[0].Region && t.oneEdge() {
			t.addRegionalLink(net, last)
		}
	}
	if t.uses(tenants) && t.beginsGrown() {
		t.drawTenants(net)
	}
	t.drawAdvice(net, features)
	if t.uses(outages) {
		net = t.drawInventory(net)
	}
	if t.pairs && t.beginsGrown() {
		t.drawStandbys(net)
	}
	return net
}

// addRegionalLink adds a link that one region has to itself, and so a steward of its own.
func (t *trial) addRegionalLink(net *topology.Topology, region string) {
	own := t.addLink(net)
	for _, e := range net.Edges {
		if e.Region == region {
			e.Paths[0].Links = append(e.Paths[0].Links, own)
		}
	}
}

func (t *trial) drawTerm() time.Duration {
	return t.millis(1000, 2000, 2000, 3000, 5000)
}

func (t *trial) drawCapacity() unit.Kbps {
	return pick[unit.Kbps](t.rand, 40, 100, 100, 250) * unit.Mbps
}

func (t *trial) name(prefix string) string {
	t.named++
	return fmt.Sprint(prefix, t.named)
}

func (t *trial) addLink(net *topology.Topology) unit.LinkID {
	net.Links = append(net.Links, topology.Link{ID: t.name("link"), Capacity: t.drawCapacity()})
	return unit.LinkID(len(net.Links) - 1)
}

func (t *trial) drawTrust() plan.Trust {
	if t.focus == trusted {
		return plan.TrustAlways
	}
	usual := plan.TrustUnset
	if t.chance(t.trusting) || t.focus == cabinets {
		usual = plan.TrustAlways
	}
	return pick(t.rand, usual, usual, usual, plan.TrustAlways, plan.TrustNever)
}

func (t *trial) addStewardMachine(net *topology.Topology, region string) {
	net.Stewards = append(net.Stewards, topology.Edge{ID: t.name("steward"), Region: region, TrustDisk: t.drawTrust()})
}

// changeStewardMachines adds one or takes one away. The first takes every steward from the edges, and the last gives them back.
func (t *trial) changeStewardMachines(net *topology.Topology) {
	switch {
	case len(net.Stewards) > 0 && t.chance(0.5):
		gone := t.rand.IntN(len(net.Stewards))
		net.Stewards = slices.Delete(net.Stewards, gone, gone+1)
	case len(t.Machines) < maxMachines:
		for range pick(t.rand, 1, 1, 3) {
			t.addStewardMachine(net, pick(t.rand, net.Edges...).Region)
		}
	}
}

func (t *trial) addEdge(net *topology.Topology, region string) {
	e := topology.Edge{ID: t.name("edge"), Region: region, TrustDisk: t.drawTrust()}
	for range 1 + t.rand.IntN(2) {
		t.setPath(net, &e)
	}
	net.Edges = append(net.Edges, e)
}

// setPath adds a path to an edge, or reroutes one that it has.
func (t *trial) setPath(net *topology.Topology, e *topology.Edge) {
	p := topology.Path{Name: pick(t.rand, "a", "b", "c")}
	for _, l := range t.rand.Perm(len(net.Links))[:1+t.rand.IntN(min(3, len(net.Links)))] {
		p.Links = append(p.Links, unit.LinkID(l))
	}
	t.protect(net, &p)
	e.Paths = append(slices.DeleteFunc(e.Paths, func(old topology.Path) bool { return old.Name == p.Name }), p)
	topology.SortPaths(e.Paths)
}

func (t *trial) removeLink(net *topology.Topology, gone unit.LinkID) {
	net.Links = slices.Delete(net.Links, int(gone), int(gone)+1)
	for i := range net.Edges {
		e := &net.Edges[i]
		for j := range e.Paths {
			p := &e.Paths[j]
			if p.Links, p.Protect = without(p.Links, gone), without(p.Protect, gone); len(p.Protect) == 0 || len(p.Links) <= len(p.Protect) {
				p.Protect = nil
			}
		}
		if e.Paths = slices.DeleteFunc(e.Paths, func(p topology.Path) bool { return len(p.Links) == 0 }); len(e.Paths) == 0 {
			t.setPath(net, e)
		}
	}
}

// without takes a link out of a route, and renumbers the links after it.
func without(route []unit.LinkID, gone unit.LinkID) []unit.LinkID {
	route = slices.DeleteFunc(route, func(l unit.LinkID) bool { return l == gone })
	for i := range route {
		if route[i] > gone {
			route[i]--
		}
	}
	return route
}

// edit makes one change to a topology, as an operator might. It may find nothing to change.
func (t *trial) edit(net *topology.Topology) {
	r := t.rand
	link, edge := r.IntN(len(net.Links)), r.IntN(len(net.Edges))
	switch e := &net.Edges[edge]; r.IntN(14) {
	case 0, 1, 2:
		net.Links[link].Capacity = t.drawCapacity()
	case 3:
		t.addLink(net)
		t.setPath(net, e)
	case 4:
		if len(net.Links) > 1 {
			t.removeLink(net, unit.LinkID(link))
		}
	case 5:
		t.setPath(net, e)
	case 6:
		if len(t.Machines) < maxMachines {
			t.addEdge(net, pick(r, e.Region, e.Region, "r9"))
		}
	case 7, 8:
		if len(net.Edges) > 1 {
			net.Edges = slices.Delete(net.Edges, edge, edge+1)
		}
	case 9:
		t.changeTerms(net)
	case 10:
		t.bringBack(net)
	case 12:
		t.changeLimits(net)
	case 13:
		t.changeStewardMachines(net)
	case 11:
		if l := &net.Links[link]; l.Was == "" {
			l.ID, l.Was = t.name("link"), l.ID
		}
	}
}

func (t *trial) changeTerms(net *topology.Topology) {
	net.MaxTTL, net.Lease = t.drawTerm(), t.drawTerm()
	t.drawShortTTL(net, t.Plan().FeatureVersion())
}

// changeLimits adds, moves or removes the limit of the last class.
func (t *trial) changeLimits(net *topology.Topology) {
	if len(net.Classes) == 0 {
		net.Classes = []plan.Class{{Name: "emergency", UpTo: plan.Whole}, {Name: "call", UpTo: plan.Whole}, {Name: "tv", UpTo: t.drawLastShare()}}
		return
	}
	net.Classes = slices.Clone(net.Classes)
	net.Classes[2].UpTo = pick(t.rand, t.drawLastShare(), t.drawLastShare(), net.Classes[1].UpTo)
}

// bringBack puts a removed link or edge into the topology again.
func (t *trial) bringBack(net *topology.Topology) {
	p := t.Plan()
	l, n := pick(t.rand, p.Links...), pick(t.rand, p.Nodes...)
	if l.Name != "" && !slices.ContainsFunc(net.Links, func(other topology.Link) bool { return other.ID == l.Name }) {
		net.Links[t.addLink(net)].ID = l.Name
		t.setPath(net, &net.Edges[0])
	}
	if len(t.Machines) < maxMachines && n.IsEdge() && !slices.ContainsFunc(net.Edges, func(e topology.Edge) bool { return e.ID == n.Name }) {
		t.addEdge(net, n.Region)
		added := &net.Edges[len(net.Edges)-1]
		added.ID, added.TrustDisk = n.Name, cmp.Or(n.TrustDisk, plan.TrustNever) // The faults go by the newest plan's word on a disk.
	}
}
