package operator

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// This file keeps a node from being retired with the last copy of another's log.

const (
	// A node that may have such a copy is given up only after a silence far longer than a restart.
	copyPatience = time.Minute
	silenceGap   = 15 * time.Second // A silence is unbroken if the node was asked this often.
	mostAsked    = 64
)

// silences are how long the nodes that are being retired have left this node's questions unanswered.
type silences struct {
	mu sync.Mutex
	of map[unit.NodeID]silence
}

type silence struct{ since, askedAt time.Time }

func (s *silences) extend(node unit.NodeID) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, q := time.Now(), s.of[node]
	if now.Sub(q.askedAt) > silenceGap {
		q.since = now
	}
	if s.of == nil {
		s.of = map[unit.NodeID]silence{}
	}
	s.of[node] = silence{q.since, now}
	return now.Sub(q.since)
}

func (s *silences) end(node unit.NodeID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.of, node)
}

func (s *Service) askEdge(ctx context.Context, node unit.NodeID) (*view.Edge, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	r, err := s.ask(ctx, node, question{Topic: topicEdge})
	return r.Edge, err
}

// checkCopies fails while a node keeps a copy of a log that is still needed, or may do so.
func (s *Service) checkCopies(ctx context.Context, p *plan.Plan, node unit.NodeID) error {
	name := p.Nodes[node].Name
	e, err := s.askEdge(ctx, node)
	if err != nil {
		silent := s.silences.extend(node)
		if silent >= copyPatience {
			return nil
		}
		if owner, found := s.unbacked(ctx, p, node); found {
			return status.Errorf(codes.FailedPrecondition,
				"%q does not answer, and may keep the last copy of the log of %q; it is given up after %v of silence", name, p.Nodes[owner].Name, copyPatience)
		}
		return nil
	}
	s.silences.end(node)
	if e.Plan < p.Version { // It lists only the copies that its plan no longer asks for.
		return status.Errorf(codes.FailedPrecondition, "%q has not taken up the newest topology", name)
	}
	for _, owner := range e.FormerCopies {
		if int(owner) < len(p.Nodes) && p.Nodes[owner].State != plan.Retired {
			return status.Errorf(codes.FailedPrecondition,
				"%q keeps a copy of the log of %q, until its new backups are complete or it is retired", name, p.Nodes[owner].Name)
		}
	}
	return nil
}

// unbacked finds another edge that does not say that one of its present backups has its whole log,
// or that has lost its log and has yet to read the leaving node's copy.
func (s *Service) unbacked(ctx context.Context, p *plan.Plan, leaving unit.NodeID) (owner unit.NodeID, found bool) {
	lacking := make([]bool, len(p.Nodes))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(mostAsked)
	for i := range p.Nodes {
		if n := &p.Nodes[i]; unit.NodeID(i) == leaving || n.State == plan.Retired || n.StewardMachine || len(n.Backups) == 0 {
			continue
		}
		asking.Go(func() error {
			e, err := s.askEdge(ctx, unit.NodeID(i))
			if err != nil {
				lacking[i] = ctx.Err() == nil
				return err
			}
			lacking[i] = e.Plan < p.Version || slices.Contains(e.Unread, leaving) || !slices.ContainsFunc(e.Backups, func(b view.Backup) bool { return b.CaughtUp })
			return nil
		})
	}
	err := asking.Wait()
	first := slices.Index(lacking, true)
	return unit.NodeID(max(first, 0)), first >= 0 || err != nil
}
