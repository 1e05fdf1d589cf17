package operator

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"headroom/api/reason"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// This file lets the exports' names outlast new disks. Every export reports to every edge, and a few nodes, the registrars, tell each other.

const (
	// So many of the oldest edges are registrars, and as many of the oldest steward machines.
	registrarsOfAKind = 16
	// The pause between two rounds doubles from the first of these to the last.
	firstSharingPause, lastSharingPause = 100 * time.Millisecond, 10 * time.Second
)

func registrars(p *plan.Plan) []unit.NodeID {
	seen := map[bool]int{}
	return slices.DeleteFunc(p.Unretired(), func(id unit.NodeID) bool {
		kind := p.Nodes[id].StewardMachine
		seen[kind]++
		return seen[kind] > registrarsOfAKind
	})
}

func registrarsBut(p *plan.Plan, node unit.NodeID) []unit.NodeID {
	return slices.DeleteFunc(registrars(p), func(id unit.NodeID) bool { return id == node })
}

// ShareExports has a registrar trade names with each other one, once after its start and once for each change.
func (s *Service) ShareExports(ctx context.Context) {
	told := map[unit.NodeID][]exportID{}
	for pause := firstSharingPause; ; pause = min(2*pause, lastSharingPause) {
		if p := s.node.Plan(); slices.Contains(registrars(p), s.node.Self()) {
			s.tradeExports(ctx, p, told)
		}
		_ = s.exports.save() // The next round tries again, and any export that reports is told.
		select {
		case <-time.After(pause):
		case <-s.exports.news:
		case <-ctx.Done():
			return
		}
	}
}

// lodgeExport has another node hear a name before its export is told that it will be awaited.
func (s *Service) lodgeExport(p *plan.Plan, id exportID) error {
	const asked = 3
	x := &s.exports
	x.mu.Lock()
	lodged := x.lodged[id]
	x.mu.Unlock()
	if lodged {
		return nil
	}
	others, q := registrarsBut(p, s.node.Self()), s.aboutExports()
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	replies, _ := s.askEach(context.Background(), p, others[:min(len(others), asked)], q) // Each question has its own time limit.
	if len(others) > 0 && !slices.ContainsFunc(replies, func(h heard) bool { return h.err == nil }) {
		return reason.Unavailable.New("the edge has saved the report, but reaches no other node, so the export's name would go with its disk")
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.lodged = map[exportID]bool{}
	for _, id := range q.Exports {
		x.lodged[id] = true
	}
	return nil
}

// aboutExports asks for a node's names, and tells it of this one's.
func (s *Service) aboutExports() question {
	return question{Topic: topicEdge, Exports: s.exports.all()}
}

func (s *Service) tradeExports(ctx context.Context, p *plan.Plan, told map[unit.NodeID][]exportID) {
	q := s.aboutExports()
	untold := slices.DeleteFunc(registrarsBut(p, s.node.Self()), func(id unit.NodeID) bool {
		had, asked := told[id]
		return asked && slices.Equal(had, q.Exports)
	})
	replies, _ := s.askEach(ctx, p, untold, q) // It fails only as the context ends.
	for _, h := range replies {
		if h.err == nil {
			told[h.from] = q.Exports
			s.exports.learn(h.Exports)
		}
	}
}
