package operator

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// This file keeps a node from being retired with the last copy of another's log.

const mostAsked = 64

func (s *Service) askEdge(ctx context.Context, node unit.NodeID) (*view.Edge, error) {
	r, err := s.askWithin(ctx, askTimeout, node, question{Topic: topicEdge})
	return r.Edge, err
}

// checkCopies fails while a node keeps a copy of a log that is still needed, or may do so. No silence shows that it does not.
func (s *Service) checkCopies(ctx context.Context, p *plan.Plan, node unit.NodeID, stewards []heard, diskLost bool) error {
	name := p.Nodes[node].Name
	e, err := s.askEdge(ctx, node)
	if err != nil && diskLost {
		return nil
	}
	if err != nil {
		if owner, found := s.unbacked(ctx, p, node, mayRelyOn(p, node, stewards)); found {
			return status.Errorf(codes.FailedPrecondition,
				"%q does not answer, and may keep the last copy of the log of %q; start it, or if the disk of %[1]q is lost for good, add --disk-lost", name, p.Nodes[owner].Name)
		}
		return nil
	}
	if e.Plan < p.Version { // It lists only the copies that its plan no longer asks for.
		return status.Errorf(codes.FailedPrecondition, "%q has not taken up the newest topology", name)
	}
	for _, owner := range e.FormerCopies {
		if int(owner) < len(p.Nodes) && p.Nodes[owner].State != plan.Retired && !s.goesOnAlone(ctx, p, node, owner) {
			return status.Errorf(codes.FailedPrecondition,
				"%q keeps a copy of the log of %q, until its new backups are complete or it is retired", name, p.Nodes[owner].Name)
		}
	}
	return nil
}

// goesOnAlone reports whether an edge is to have no backups, and says that it lacks nothing which the leaving node's copy may hold.
func (s *Service) goesOnAlone(ctx context.Context, p *plan.Plan, leaving, owner unit.NodeID) bool {
	if len(p.Nodes[owner].Backups) > 0 {
		return false
	}
	_, lacks := s.unbacked(ctx, p, leaving, []unit.NodeID{owner})
	return !lacks
}

func keptOn(node unit.NodeID, owner plan.Node) bool {
	return slices.Contains(owner.Backups, node) || slices.Contains(owner.FormerBackups, node)
}

// recorded reports whether the plan says whose backup a node was. The fifth release drained a node without noting that.
func recorded(p *plan.Plan, node unit.NodeID) bool {
	return p.Nodes[node].Tracked || slices.ContainsFunc(p.Nodes, func(owner plan.Node) bool { return keptOn(node, owner) })
}

// mayRelyOn lists the edges that may have something live in a copy on the leaving node. One that no steward holds anything for has not.
func mayRelyOn(p *plan.Plan, leaving unit.NodeID, stewards []heard) []unit.NodeID {
	known := recorded(p, leaving)
	return slices.DeleteFunc(p.Unretired(), func(id unit.NodeID) bool {
		holds := func(h heard) bool { return h.Books.HoldsFor(id) }
		return id == leaving || known && !keptOn(leaving, p.Nodes[id]) || !slices.ContainsFunc(stewards, holds)
	})
}

// unbacked finds one of some edges that does not say that one of its present backups has its whole log,
// or that has lost its log and has yet to read the leaving node's copy. An edge in doubt cannot say so of a node that the plan has no record of.
func (s *Service) unbacked(ctx context.Context, p *plan.Plan, leaving unit.NodeID, owners []unit.NodeID) (owner unit.NodeID, found bool) {
	lacking, known := make([]bool, len(p.Nodes)), recorded(p, leaving)
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(mostAsked)
	for _, i := range owners {
		asking.Go(func() error {
			e, err := s.askEdge(ctx, i)
			if err != nil {
				lacking[i] = ctx.Err() == nil
				return err
			}
			lacking[i] = e.Plan < p.Version || slices.Contains(e.Unread, leaving) || !known && e.DoubtUntil != 0 ||
				len(e.Backups) > 0 && !slices.ContainsFunc(e.Backups, func(b view.Backup) bool { return b.CaughtUp })
			return nil
		})
	}
	err := asking.Wait()
	first := slices.Index(lacking, true)
	return unit.NodeID(max(first, 0)), first >= 0 || err != nil
}
