package placement

import (
	"cmp"
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// foundStewards picks the founders of the stewards that are new. Regional ones pick first, since
// they have the least choice.
func (d *draft) foundStewards(now unit.Time) {
	// A steward has no leader until most of its founders run, and a node that joins a running cluster starts with
	// an empty disk, which can found nothing. If no host runs, other nodes found it, and hand it over later.
	var candidates []unit.NodeID
	for _, nodes := range [][]unit.NodeID{d.next.Hosts(), d.old.Hosts(), activeNodes(d.next)} {
		if len(candidates) == 0 {
			candidates = keep(keep(nodes, d.runs), d.next.HasAuthority)
		}
	}
	if len(candidates) == 0 {
		candidates = d.old.Hosts()
	}
	h := newHosts(d.next, candidates)
	for _, regional := range []bool{true, false} {
		for id := len(d.old.Stewards); id < len(d.next.Stewards); id++ {
			if s := &d.next.Stewards[id]; regional == (s.Region != "") {
				s.Founders, s.FoundedAt = h.founders(s), max(now, 1)
			}
		}
	}
}

// hosts spreads replicas over nodes. It knows only who founded each steward, not who has
// replaced a dead replica since.
type hosts struct {
	plan       *plan.Plan
	members    int
	candidates *crowd[hostKind]
	hosted     []int
	led        []int
}

// hostKind is all that matters of a node to a steward.
type hostKind struct {
	region      string
	preference  plan.Preference
	machine     string // Each steward machine is a kind of its own, since it may have a seat.
	hosted, led int
}

func newHosts(p *plan.Plan, candidates []unit.NodeID) *hosts {
	h := &hosts{
		plan: p, members: p.SizeAmong(candidates),
		hosted: make([]int, len(p.Nodes)), led: make([]int, len(p.Nodes)),
	}
	for _, s := range p.Stewards {
		h.count(s.Founders)
	}
	h.candidates = newCrowd(candidates, h.kindOf)
	return h
}

func (h *hosts) kindOf(id unit.NodeID) hostKind {
	n := &h.plan.Nodes[id]
	kind := hostKind{region: n.Region, preference: n.Hosting(), hosted: h.hosted[id], led: h.led[id]}
	if n.StewardMachine {
		kind.machine = n.Name
	}
	return kind
}

func (h *hosts) count(founders []unit.NodeID) {
	for i, id := range founders {
		h.hosted[id]++
		if i == 0 {
			h.led[id]++
		}
	}
}

// founders picks a steward's members. The first is meant
// to lead, so that place is spread most carefully.
func (h *hosts) founders(s *plan.Steward) []unit.NodeID {
	var picked []unit.NodeID
	for range h.members {
		rate := h.plan.RateJoining(s, h.members, picked)
		id, _ := h.candidates.cheapest(picked, func(id unit.NodeID) cost {
			led := 0
			if len(picked) == 0 {
				led = h.led[id]
			}
			return cost{rate(id), ties{led, h.hosted[id]}}
		}, h.scatter)
		picked = append(picked, id)
	}
	slices.SortStableFunc(picked, func(a, b unit.NodeID) int { return cmp.Compare(s.Seat(a), s.Seat(b)) })
	h.count(picked)
	for _, id := range picked {
		h.candidates.update(id)
	}
	return picked
}

// scatter breaks ties apart from file order, where neighbours often share a site or a machine.
func (h *hosts) scatter(id unit.NodeID) int { return mix(id, unit.NodeID(h.hosted[id])) }

// cost ranks a choice. Earlier entries outweigh all later ones.
type cost struct {
	rating plan.Rating
	ties   ties
}

type ties [8]int

func (c *cost) less(other *cost) bool {
	if c.rating != other.rating {
		return c.rating.Compare(other.rating) < 0
	}
	return slices.Compare(c.ties[:], other.ties[:]) < 0
}

// cheapest returns the best of the candidates that are not taken, and the first of equals.
func cheapest(candidates, taken []unit.NodeID, costOf func(unit.NodeID) cost) (best unit.NodeID, found bool) {
	var least cost
	for _, id := range candidates {
		if slices.Contains(taken, id) {
			continue
		}
		if c := costOf(id); !found || c.less(&least) {
			best, least, found = id, c, true
		}
	}
	return best, found
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}

// mix is a fixed hash of two ids, to pick among equals without a pattern.
func mix(a, b unit.NodeID) int {
	const golden = 0x9e3779b97f4a7c15
	x := (uint64(a)<<32 | uint64(b) + 1) * golden
	x = (x ^ x>>32) * golden
	return int(x >> 33)
}
