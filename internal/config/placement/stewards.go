package placement

import (
	"cmp"
	"fmt"
	"slices"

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
	for n := 1; ; n++ {
		name := fmt.Sprintf("%s-s%d", prefix, n)
		if !slices.ContainsFunc(d.next.Stewards, func(s plan.Steward) bool { return s.Name == name }) {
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

type packer struct {
	plan    *plan.Plan
	waiting []unit.LinkID                 // most widely shared first
	left    int                           // their weight
	linksOf map[unit.NodeID][]unit.LinkID // the links to pack, by sharer
}

func newPacker(p *plan.Plan, links []unit.LinkID) *packer {
	k := &packer{plan: p, waiting: links, linksOf: map[unit.NodeID][]unit.LinkID{}}
	slices.SortStableFunc(links, func(a, b unit.LinkID) int { return cmp.Compare(weight(p.Links[b]), weight(p.Links[a])) })
	for _, l := range links {
		k.left += weight(p.Links[l])
		for _, n := range p.Links[l].Sharers {
			k.linksOf[n] = append(k.linksOf[n], l)
		}
	}
	return k
}

// fill adds links to those that a steward has kept, up to the budget. An empty steward takes the
// most widely shared link, even one that is over the budget by itself.
func (k *packer) fill(steward unit.StewardID, kept []plan.Link, budget int) {
	load := 0
	talksTo := map[unit.NodeID]bool{}
	known := make([]int, len(k.plan.Links)) // how many of a link's sharers the steward talks to
	take := func(l plan.Link) {
		load += weight(l)
		for _, n := range l.Sharers {
			if !talksTo[n] {
				talksTo[n] = true
				for _, other := range k.linksOf[n] {
					known[other]++
				}
			}
		}
	}
	for _, l := range kept {
		take(l)
	}
	for {
		best, bestShare := -1, -1.0
		for i, l := range k.waiting {
			w := weight(k.plan.Links[l])
			if share := float64(known[l]) / float64(w); share > bestShare && (load == 0 || load+w <= budget) {
				best, bestShare = i, share
			}
		}
		if best < 0 {
			return
		}
		l := &k.plan.Links[k.waiting[best]]
		l.Steward = steward
		take(*l)
		k.left -= weight(*l)
		k.waiting = slices.Delete(k.waiting, best, best+1)
	}
}
