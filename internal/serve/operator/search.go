package operator

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

const (
	askTimeout  = 1500 * time.Millisecond // It allows for a first connection across a wide network.
	waveDelay   = 150 * time.Millisecond  // A silent node holds up the asking of others for this long.
	waveSize    = 8
	maxParallel = 64
)

// heard is one node's reply, or its failure.
type heard struct {
	from unit.NodeID
	reply
	err    error
	others []heard // If no leader was found, these nodes answered.
}

// askLeader puts q to whichever node leads q.Steward of p, which may be newer than this node's plan. It asks ever wider circles and follows
// their hints, so a known leader costs one question, and dead nodes cost little time.
func (s *Service) askLeader(ctx context.Context, p *plan.Plan, q question) (heard, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	replies := make(chan heard, len(p.Nodes))
	asked, waiting := map[unit.NodeID]bool{}, 0
	askAll := func(nodes []unit.NodeID) {
		for _, id := range nodes {
			if asked[id] || int(id) >= len(p.Nodes) || p.Nodes[id].State == plan.Retired {
				continue
			}
			asked[id] = true
			waiting++
			go func() {
				r, err := s.ask(ctx, id, q)
				replies <- heard{from: id, reply: r, err: err}
			}()
		}
	}

	var others []heard
	waves := []func() []unit.NodeID{
		func() []unit.NodeID {
			if last, ok := s.leaders.Load(q.Steward); ok {
				return []unit.NodeID{last.(unit.NodeID)}
			}
			return nil
		},
		func() []unit.NodeID { return []unit.NodeID{s.node.Self()} },
		func() []unit.NodeID { return p.Stewards[q.Steward].Likely() },
		func() (members []unit.NodeID) {
			for _, h := range others {
				if h.Replica != nil {
					members = append(members, h.Replica.Voters...)
				}
			}
			return append(members, p.Stewards[q.Steward].Founders...)
		},
		// Members move, but the edges that share the steward's links keep up with them.
		func() []unit.NodeID { return sample(sharers(p, q.Steward)) },
		func() []unit.NodeID {
			if p.HasStewardMachines() {
				return p.Hosts()
			}
			return sample(p.Unretired())
		},
		// A replica leads to the others. That there is none can be said only once every node has been asked.
		func() []unit.NodeID {
			if slices.ContainsFunc(others, func(h heard) bool {
				return h.Replica != nil && h.Replica.Generation == p.Stewards[q.Steward].Generation
			}) {
				return nil
			}
			return p.Unretired()
		},
	}
	nextWave := func() {
		if len(waves) > 0 {
			askAll(waves[0]())
			waves = waves[1:]
		}
	}
	impatient := time.NewTicker(waveDelay)
	defer impatient.Stop()
	for ctx.Err() == nil && (waiting > 0 || len(waves) > 0) {
		if waiting == 0 {
			nextWave()
			continue
		}
		select {
		case h := <-replies:
			waiting--
			if h.err == nil && h.Leading {
				s.leaders.Store(q.Steward, h.from)
				return h, nil
			}
			if h.err == nil {
				others = append(others, h)
			}
			askAll(h.Hints)
		case <-impatient.C:
			nextWave()
		case <-ctx.Done():
		}
	}
	return heard{others: others}, s.noLeader(p, q.Steward)
}

func (s *Service) noLeader(p *plan.Plan, id unit.StewardID) error {
	return status.Errorf(codes.Unavailable, "steward %q has no leader that %q can reach", p.Stewards[id].Name, nodeName(p, s.node.Self()))
}

func sharers(p *plan.Plan, steward unit.StewardID) []unit.NodeID {
	var nodes []unit.NodeID
	for i := range p.Links {
		if p.Links[i].Steward == steward {
			nodes = append(nodes, p.Links[i].Sharers...)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// sample draws anew each time, so that one unlucky draw is not repeated. It reorders nodes.
func sample(nodes []unit.NodeID) []unit.NodeID {
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:min(len(nodes), waveSize)]
}

// survey asks every node which plan it has and whether it leads the Arbiter. It opens a
// connection to each, so it is only for rare admin calls.
func (s *Service) survey(ctx context.Context) []heard {
	return s.askAll(ctx, question{Topic: topicLeader, Steward: plan.Arbiter})
}

func (s *Service) askAll(ctx context.Context, q question) []heard {
	nodes := s.node.Plan().Unretired()
	all := make([]heard, len(nodes))
	var group errgroup.Group
	group.SetLimit(maxParallel)
	for i, id := range nodes {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, askTimeout)
			defer cancel()
			r, err := s.ask(ctx, id, q)
			all[i] = heard{from: id, reply: r, err: err}
			return nil
		})
	}
	_ = group.Wait() // The failures are in all.
	return all
}

func leaderAmong(all []heard) (heard, bool) {
	for _, h := range all {
		if h.err == nil && h.Leading {
			return h, true
		}
	}
	return heard{}, false
}

// gather fetches the books of every steward in p. Books is nil where no leader answered.
func (s *Service) gather(ctx context.Context, p *plan.Plan) []heard {
	all := make([]heard, len(p.Stewards))
	var group sync.WaitGroup
	for i := range all {
		group.Go(func() {
			h, err := s.askLeader(ctx, p, question{Topic: topicBooks, Steward: unit.StewardID(i)})
			h.err = err
			all[i] = h
		})
	}
	group.Wait()
	return all
}
