package plan

import (
	"slices"

	"headroom/internal/core/unit"
)

// Members is the most voters that a steward has, except while one is exchanged.
const Members = 5

// fewestSpread is the fewest voters that can do without any one of them.
const fewestSpread = 3

// SizeAmong is how many of some nodes a steward should have as voters: the most that can be spread so that the loss of
// any region leaves a majority, or else as many as may be.
func (p *Plan) SizeAmong(nodes []unit.NodeID) int {
	size, _ := SizeIn(p.countRegions(nodes))
	return size
}

// CanSpread reports whether so many of the nodes can be spread so.
func (p *Plan) CanSpread(nodes []unit.NodeID) bool {
	_, spread := SizeIn(p.countRegions(nodes))
	return spread
}

// SizeIn is SizeAmong for so many nodes in each region. It also reports whether the voters can be spread so.
func SizeIn(regions map[string]int) (size int, spread bool) {
	places := func(each int) (sum int) {
		for _, nodes := range regions {
			sum += min(nodes, each)
		}
		return sum
	}
	for size := Members; size >= fewestSpread; size-- {
		if places(dispensable(size)) >= size {
			return size, true
		}
	}
	return min(places(Members), Members), false
}

// Spread reports whether some voters keep a majority without any one region.
func (p *Plan) Spread(voters []unit.NodeID) bool {
	most := 0
	for _, nodes := range p.countRegions(voters) {
		most = max(most, nodes)
	}
	return most <= dispensable(len(voters))
}

func dispensable(voters int) int { return (voters - 1) / 2 }

func (p *Plan) countRegions(nodes []unit.NodeID) map[string]int {
	regions := map[string]int{}
	for _, id := range nodes {
		regions[p.siteOf(&Steward{}, id).region]++
	}
	return regions
}

// Rating says how well a set of nodes suits a steward as its members. Lower is better, and each
// element outweighs all later ones. Only sets of one size are compared.
type Rating [7]int

// The elements of a Rating.
const (
	unseated     = iota // These members have no seat in a steward that has Seats.
	crowding            // Members beyond a minority in one region let that region stop or outvote the steward.
	avoided             // These members are on edges that the operator wants spared.
	sharedRegion        // These pairs of members share a region.
	noneAtHome          // No member could lead from the steward's own region.
	notPreferred        // These members are on edges that the operator did not ask for.
	awayFromHome        // These members are outside the steward's own region.
)

// Compare orders ratings, with the better one first.
func (r Rating) Compare(other Rating) int { return slices.Compare(r[:], other[:]) }

// Crowding is how many members are beyond a minority in their region.
func (r Rating) Crowding() int { return r[crowding] }

// Rate rates the members of a steward that is to have a size. A node that only a later plan knows is taken to be in no region.
func (p *Plan) Rate(s *Steward, size int, members []unit.NodeID) (r Rating) {
	r[noneAtHome] = 1
	for i, id := range members {
		site := p.siteOf(s, id)
		if site.unseated {
			r[unseated]++
		}
		before := 0 // This counts the earlier members in the same region.
		for _, other := range members[:i] {
			if p.siteOf(s, other).region == site.region {
				before++
			}
		}
		r[crowding] += max(0, before+1-max(dispensable(size), 1))
		r[sharedRegion] += before
		if site.preference == Avoid {
			r[avoided]++
		}
		if site.preference != Prefer {
			r[notPreferred]++
		}
		if s.Region == "" || site.region == s.Region {
			r[noneAtHome] = 0
		} else {
			r[awayFromHome]++
		}
	}
	return r
}

// RateJoining returns a function that rates the members together with one more node. It is quick
// enough to be asked about every node.
func (p *Plan) RateJoining(s *Steward, size int, members []unit.NodeID) func(unit.NodeID) Rating {
	// All regions rate alike that are neither the steward's nor a member's.
	type kind struct {
		site
		elsewhere bool
	}
	regions, known := []string{s.Region}, map[kind]Rating{}
	for _, id := range members {
		regions = append(regions, p.siteOf(s, id).region)
	}
	return func(id unit.NodeID) Rating {
		k := kind{site: p.siteOf(s, id)}
		if !slices.Contains(regions, k.region) {
			k.region, k.elsewhere = "", true
		}
		r, ok := known[k]
		if !ok {
			r = p.Rate(s, size, append(slices.Clip(members), id))
			known[k] = r
		}
		return r
	}
}

// site is all that a Rating takes from a node.
type site struct {
	region     string
	preference Preference
	unseated   bool
}

func (p *Plan) siteOf(s *Steward, id unit.NodeID) site {
	at := site{unseated: len(s.Seats) > 0 && !slices.Contains(s.Seats, id)}
	if int(id) < len(p.Nodes) {
		at.region, at.preference = p.Nodes[id].Region, p.Nodes[id].Hosting()
	}
	return at
}
