package placement

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// A steward's load is its number of pairs of a link and an edge that shares it.
const (
	// edgesPerSteward sets the budget to the pairs of this many average edges. A leader's work then
	// stays the same as the network grows, and there are fewer replicas than nodes.
	edgesPerSteward = 8
	// On steward machines a steward may be larger, and had better be: each has its own Raft messages and syncs.
	// There is still one for each machine. See journal/steward-machines.md.
	edgesPerMachineSteward = 40
	// leastBudget keeps small clusters to few stewards, since even an idle one costs heartbeats.
	leastBudget = 128
)

// assignStewards gives each new link a steward, adding stewards as they fill.
func (d *draft) assignStewards() {
	if len(d.next.Stewards) == 0 {
		d.addSteward("") // the Arbiter, which no one region should hold
	}
	budget := d.budget()

	var regions []string
	links := map[string][]unit.LinkID{}
	for id := len(d.old.Links); id < len(d.next.Links); id++ {
		region := d.regionOf(d.next.Links[id])
		if links[region] == nil {
			regions = append(regions, region)
		}
		links[region] = append(links[region], unit.LinkID(id))
	}
	slices.Sort(regions)
	for _, region := range regions {
		d.pack(region, links[region], budget)
	}
}

// budget is the load at which a steward is full.
func (d *draft) budget() int {
	pairs := 0
	for _, l := range d.next.Links {
		if !l.Forgotten() {
			pairs += weight(l)
		}
	}
	nodes := len(activeNodes(d.next))
	if !d.next.HasStewardMachines() {
		return max(leastBudget, edgesPerSteward*pairs/nodes)
	}
	machines := len(d.next.Hosts())
	return max(leastBudget, min(pairs/machines, edgesPerMachineSteward*pairs/(nodes-machines)))
}

// weight counts an unused link too, so that many of them do not all land on one steward.
func weight(l plan.Link) int { return max(1, len(l.Sharers)) }

// regionOf returns the one region of a link's sharers, or "" for a core link.
func (d *draft) regionOf(l plan.Link) string {
	region := ""
	for _, id := range l.Sharers {
		if r := d.next.Nodes[id].Region; region == "" {
			region = r
		} else if r != region {
			return ""
		}
	}
	return region
}

func (d *draft) addSteward(region string) unit.StewardID {
	prefix := "core"
	if region != "" {
		prefix = region
	}
	// A region may itself be named "core", so count up to a free name.
	taken := make(map[string]bool, len(d.next.Stewards))
	for _, s := range d.next.Stewards {
		taken[s.Name] = true
	}
	for n := 1; ; n++ {
		name := fmt.Sprintf("%s-s%d", prefix, n)
		if !taken[name] {
			d.next.Stewards = append(d.next.Stewards, plan.Steward{Name: name, Region: region})
			return unit.StewardID(len(d.next.Stewards) - 1)
		}
	}
}

// pack fills a region's stewards one after another: first those it has, then new ones. Each takes
// the links that add the fewest edges to those it already talks to.
func (d *draft) pack(region string, links []unit.LinkID, budget int) {
	p := newPacker(d.next, links)
	for id, s := range d.next.Stewards {
		if s.Region != region {
			continue
		}
		var kept []plan.Link
		for _, l := range d.next.Links[:len(d.old.Links)] {
			if l.Steward == unit.StewardID(id) && !l.Forgotten() {
				kept = append(kept, l)
			}
		}
		p.fill(unit.StewardID(id), kept, budget)
	}
	for p.left > 0 {
		// Even shares, so that the last steward is not started for a handful of links.
		stewards := max(1, (p.left+budget*3/4)/budget)
		share := (p.left + stewards - 1) / stewards
		p.fill(d.addSteward(region), nil, share)
	}
}

// packer knows each link by its place in links.
type packer struct {
	plan    *plan.Plan
	links   []packedLink            // most widely shared first
	waiting []place                 // in order
	left    int                     // their weight
	linksOf map[unit.NodeID][]place // the links to pack, by sharer
}

type place int32

type packedLink struct {
	id     unit.LinkID
	packed bool
	weight int
	known  int // The steward that is being filled talks to so many of its sharers.
}

func newPacker(p *plan.Plan, links []unit.LinkID) *packer {
	k := &packer{plan: p, linksOf: map[unit.NodeID][]place{}}
	slices.SortStableFunc(links, func(a, b unit.LinkID) int { return cmp.Compare(weight(p.Links[b]), weight(p.Links[a])) })
	for i, l := range links {
		k.links, k.waiting = append(k.links, packedLink{id: l, weight: weight(p.Links[l])}), append(k.waiting, place(i))
		k.left += weight(p.Links[l])
		for _, n := range p.Links[l].Sharers {
			k.linksOf[n] = append(k.linksOf[n], place(i))
		}
	}
	return k
}

// fill adds links to those that a steward has kept, up to the budget. An empty steward takes the
// most widely shared link, even one that is over the budget by itself.
func (k *packer) fill(steward unit.StewardID, kept []plan.Link, budget int) {
	for i := range k.links {
		k.links[i].known = 0
	}
	f := filling{packer: k, budget: budget, talksTo: map[unit.NodeID]bool{}}
	for _, l := range kept {
		f.count(l)
	}
	for best, found := f.next(); found; best, found = f.next() {
		l := &k.plan.Links[k.links[best].id]
		l.Steward, k.links[best].packed = steward, true
		f.count(*l)
		at, _ := slices.BinarySearch(k.waiting, best)
		k.waiting, k.left = slices.Delete(k.waiting, at, at+1), k.left-weight(*l)
	}
}

// filling is one steward while it takes links.
type filling struct {
	*packer
	load, budget int
	talksTo      map[unit.NodeID]bool
	near         []place // These links have a sharer that the steward talks to.
}

func (f *filling) count(l plan.Link) {
	f.load += weight(l)
	for _, n := range l.Sharers {
		if f.talksTo[n] {
			continue
		}
		f.talksTo[n] = true
		for _, other := range f.linksOf[n] {
			if f.links[other].known++; f.links[other].known == 1 {
				f.near = append(f.near, other)
			}
		}
	}
}

// mayTake never turns true again, since the load only grows.
func (f *filling) mayTake(at place) bool {
	l := &f.links[at]
	return !l.packed && (f.load == 0 || f.load+l.weight <= f.budget)
}

// next returns the link that has the largest share of its sharers known, and the first of equals.
func (f *filling) next() (best place, found bool) {
	f.near = slices.DeleteFunc(f.near, func(at place) bool { return !f.mayTake(at) })
	if len(f.near) > 0 {
		return slices.MaxFunc(f.near, func(a, b place) int {
			x, y := &f.links[a], &f.links[b]
			return cmp.Or(x.known*y.weight-y.known*x.weight, int(b-a))
		}), true
	}
	first := sort.Search(len(f.waiting), func(i int) bool { return f.mayTake(f.waiting[i]) })
	return at(f.waiting, first), first < len(f.waiting)
}
