package rival

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
)

// seer is the instant floor with better dealing. Before every request it deals each step from one
// size to the next, most admits for each kbps first. It knows from the whole trace each edge's pace
// and each link's sizes, though not which request comes next.
type seer struct {
	*floor
	bids []bids // by link
}

// bids are a link's steps, the best first.
type bids struct {
	steps []bid
	total unit.Kbps
}

type bid struct {
	node     unit.NodeID
	from, to unit.Kbps
	admits   float64
}

func (b bid) worth() float64 { return b.admits / float64(b.to-b.from) }

func prepareSeer(c Config) (sharing, error) {
	appetites, err := readAppetites(c.Workload)
	if err != nil {
		return nil, err
	}
	all := make([]bids, len(appetites))
	for link, of := range appetites {
		all[link] = bidsOf(of)
	}
	free := capacities(c.Plan)
	return func(n *Node) mover { return seer{newFloor(n, free), all} }, nil
}

func bidsOf(edges []appetite) (all bids) {
	sizes := map[unit.Kbps]int{}
	for _, a := range edges {
		for size, n := range a.sizes {
			sizes[size] += n
		}
	}
	var steps []bid
	var below unit.Kbps
	for _, size := range slices.Sorted(maps.Keys(sizes)) {
		s := bid{from: below, to: size, admits: float64(sizes[size])}
		for n := len(steps); n > 0 && s.worth() >= steps[n-1].worth(); n-- {
			s.from, s.admits, steps = steps[n-1].from, s.admits+steps[n-1].admits, steps[:n-1]
		}
		steps, below = append(steps, s), size
	}
	for node, a := range edges {
		if a.requests == 0 {
			continue
		}
		for _, s := range steps {
			all.steps = append(all.steps, bid{unit.NodeID(node), s.from, s.to, s.admits * float64(a.requests)})
		}
		all.total += below
	}
	slices.SortStableFunc(all.steps, func(a, b bid) int { return cmp.Compare(b.worth(), a.worth()) })
	return all
}

// slack is what a node is dealt. A step that does not fit gets what is left.
func (b *bids) slack(node unit.NodeID, free unit.Kbps) (slack unit.Kbps) {
	if free >= b.total {
		return free
	}
	for _, s := range b.steps {
		dealt := min(s.to-s.from, free)
		if s.node == node {
			slack += dealt
		}
		if free -= dealt; free == 0 {
			break
		}
	}
	return slack
}

func (e seer) decide(s *share, req policy.Request) (policy.Fit, time.Duration) {
	return e.decideWith(e.bids[s.link].slack(e.node.self, e.free[s.link]), s, req)
}
