package rival

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/lab/workload"
)

// floor is the instant floor, which cannot be built. Before every request, all of a link's free
// capacity is dealt out with no delay, busiest edge first, each getting enough for its largest
// request. It knows from the whole trace who is busiest and what is largest.
type floor struct {
	static
	node     *Node
	free     []unit.Kbps // by link; shared by all nodes
	ahead    []unit.Kbps // by share: what busier edges are dealt first
	promised map[uint64]bool
}

// appetite is what one edge asks of one link during the run proper.
type appetite struct {
	requests int
	largest  unit.Kbps
	sizes    map[unit.Kbps]int
}

func prepareFloor(c Config) (sharing, error) {
	appetites, err := readAppetites(c.Workload)
	if err != nil {
		return nil, err
	}
	free := capacities(c.Plan)
	ahead := make([]map[unit.NodeID]unit.Kbps, len(free))
	for id, l := range c.Plan.Links {
		ahead[id] = map[unit.NodeID]unit.Kbps{}
		of := appetites[id]
		var dealt unit.Kbps
		for _, node := range slices.SortedStableFunc(slices.Values(l.Sharers), func(a, b unit.NodeID) int {
			return cmp.Compare(of[b].requests, of[a].requests)
		}) {
			ahead[id][node] = dealt
			dealt += of[node].largest
		}
	}
	return func(n *Node) mover {
		f := newFloor(n, free)
		for _, s := range n.shares {
			f.ahead = append(f.ahead, ahead[s.link][n.self])
		}
		return f
	}, nil
}

func newFloor(n *Node, free []unit.Kbps) *floor {
	return &floor{node: n, free: free, promised: map[uint64]bool{}}
}

func capacities(p *plan.Plan) (all []unit.Kbps) {
	for _, l := range p.Links {
		all = append(all, l.Capacity)
	}
	return all
}

// readAppetites returns them by link, then by edge.
func readAppetites(w *workload.Workload) ([][]appetite, error) {
	all := make([][]appetite, len(w.Topology.Links))
	for i := range all {
		all[i] = make([]appetite, len(w.Topology.Edges))
	}
	rows, err := w.Open()
	if err != nil {
		return nil, err
	}
	for row, ok := rows.Next(); ok; row, ok = rows.Next() {
		if row.Standing() {
			continue
		}
		for _, link := range w.Links(row) {
			a := &all[link][row.Edge]
			if a.sizes == nil {
				a.sizes = map[unit.Kbps]int{}
			}
			a.sizes[row.Rate]++
			a.requests, a.largest = a.requests+1, max(a.largest, row.Rate)
		}
	}
	return all, cmp.Or(rows.Err(), rows.Close())
}

func (f *floor) decide(s *share, req policy.Request) (policy.Fit, time.Duration) {
	return f.decideWith(f.free[s.link]-f.ahead[s.index], s, req)
}

// decideWith lets a second try have whatever is free, so that standing reservations get placed.
func (f *floor) decideWith(slack unit.Kbps, s *share, req policy.Request) (policy.Fit, time.Duration) {
	switch {
	case req.Rate > f.free[s.link]:
		return policy.NoRoom, 0
	case req.Rate > slack && !f.promised[req.ID]:
		return policy.Short, time.Microsecond
	}
	return policy.Fits, 0
}

func (f *floor) rejected(_ *share, req policy.Request, _, worst policy.Fit, _ time.Duration) {
	if !worst.Full() {
		f.promised[req.ID] = true
	}
}

func (f *floor) admitted(s *share, req policy.Request) {
	f.free[s.link] -= req.Rate
	f.node.move(s, req.Rate)
}

func (f *floor) freed(s *share, rate unit.Kbps) { f.admitted(s, policy.Request{Rate: -rate}) }
