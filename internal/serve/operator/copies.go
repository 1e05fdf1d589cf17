package operator

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"headroom/api/reason"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// This file keeps a node from being retired with the last copy of another's log or older events.

const mostAsked = 64

func (s *Service) askEdge(ctx context.Context, node unit.NodeID) (*view.Edge, error) {
	r, err := s.askWithin(ctx, askTimeout, node, question{Topic: topicEdge})
	return r.Edge, err
}

// checkSilentCopies fails while a node that does not answer may keep a copy of a log that is still needed. No silence shows that it does not.
func (s *Service) checkSilentCopies(ctx context.Context, p *plan.Plan, node unit.NodeID, stewards []heard) error {
	if owner, found := s.unbacked(ctx, p, node, mayRelyOn(p, node, stewards)); found {
		return reason.Refused.Errorf(
			"%q does not answer, and may keep the last copy of the log of %q; start it, or if the disk of %[1]q is lost for good, add --disk-lost", p.Nodes[node].Name, p.Nodes[owner].Name)
	}
	return nil
}

// checkCopies fails while a node says that it keeps a copy of a log that is still needed.
func (s *Service) checkCopies(ctx context.Context, p *plan.Plan, name string, e *view.Edge) error {
	if e.Plan < p.Version { // It lists only the copies that its plan no longer asks for.
		return reason.Refused.Errorf("%q has not taken up the newest topology", name)
	}
	for _, owner := range e.FormerCopies {
		if int(owner) < len(p.Nodes) && p.Nodes[owner].State != plan.Retired && !s.goesOnAlone(ctx, p, e.Node, owner) {
			return reason.Refused.Errorf(
				"%q keeps a copy of the log of %q, until its new backups are complete or it is retired; they need room for its older events too", name, p.Nodes[owner].Name)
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

// mayRelyOn lists the edges that may have reservations or events in a copy on the leaving node. Only one that has never
// checked in has not, and a steward that has been refounded cannot tell.
func mayRelyOn(p *plan.Plan, leaving unit.NodeID, stewards []heard) []unit.NodeID {
	return slices.DeleteFunc(p.Unretired(), func(id unit.NodeID) bool {
		knows := func(h heard) bool {
			return h.Books.HoldsFor(id) || h.Books.Generation > 0 || slices.ContainsFunc(h.Books.Edges, func(e view.Standing) bool { return e.Node == id })
		}
		return id == leaving || !slices.Contains(p.Keepers(id), leaving) || !slices.ContainsFunc(stewards, knows)
	})
}

// spares reports whether an edge says that it needs nothing from another node's disk. Only a run that answers callers, and
// whose log its home has accepted, can know that.
func (h *heard) spares(p *plan.Plan, leaving unit.NodeID) bool {
	if h.err != nil {
		return false
	}
	e := h.Edge
	runs := slices.Contains([]view.Stage{view.CheckingIn, view.Serving, view.InDoubt}, e.Stage) && (e.Pair == nil || e.Pair.Leads)
	return runs && e.Plan >= p.Version && !slices.Contains(e.EventsAwaited, leaving)
}

// isBacked reports whether an edge that has answered is to have no backups, or says that one is caught up.
func (h *heard) isBacked() bool {
	backups := h.Edge.Backups
	return len(backups) == 0 || slices.ContainsFunc(backups, func(b view.Backup) bool { return b.CaughtUp })
}

// unbacked finds one of some edges that may yet need the leaving node's copy of its log or older events.
func (s *Service) unbacked(ctx context.Context, p *plan.Plan, leaving unit.NodeID, owners []unit.NodeID) (owner unit.NodeID, found bool) {
	lacking := make([]bool, len(p.Nodes))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(mostAsked)
	for _, i := range owners {
		asking.Go(func() error {
			word := s.askLeadingHalf(ctx, p, i)
			if word.err != nil {
				lacking[i] = ctx.Err() == nil
				return word.err
			}
			lacking[i] = !word.spares(p, leaving) || !word.isBacked()
			return nil
		})
	}
	err := asking.Wait()
	first := slices.Index(lacking, true)
	return unit.NodeID(max(first, 0)), first >= 0 || err != nil
}

// checkStandbyUnneeded fails while a standby may have reservations or events that its edge's own node lacks.
func (s *Service) checkStandbyUnneeded(ctx context.Context, p *plan.Plan, standby unit.NodeID, stewards []heard, order question) error {
	edge := p.EdgeOf(standby)
	own := s.askHalf(ctx, edge)
	spared := own.spares(p, standby)
	if _, hasHome := p.Home(edge); !hasHome || spared && own.Edge.Pair.SparesOther() {
		return nil
	}
	name, edgeName := p.Nodes[standby].Name, p.Nodes[edge].Name
	isOver := p.Nodes[edge].State == plan.Draining && !slices.ContainsFunc(stewards, func(h heard) bool { return h.Books.HoldsFor(edge) })
	switch other := s.askHalf(ctx, standby); {
	case other.err != nil && order.DiskLost:
		return nil
	case isOver:
		return s.checkLastEvents(ctx, p, own, other, order)
	case other.err != nil:
		return reason.Refused.Errorf("%q does not answer, and may have what %q lacks; start both, or if the disk of %[1]q is lost for good, add --disk-lost", name, edgeName)
	case own.leadsPair() && (own.Edge.Pair.Fetching || slices.Contains(own.Edge.EventsAwaited, standby)):
		return reason.Refused.Errorf("%q is still fetching older events, which only %q may have; keep both running with room on their disks, and try again", edgeName, name)
	}
	return reason.Refused.Errorf("%q does not lead without %q yet; it must run, and reach its home steward", edgeName, name)
}

// checkLastEvents is for the standby of an edge that has nothing left but its events. Those matter only to the exports, and
// only the half that leads knows which is the last.
func (s *Service) checkLastEvents(ctx context.Context, p *plan.Plan, own, standby heard, order question) error {
	word := standby
	switch {
	case standby.leadsPair():
	case own.spares(p, standby.from) && own.leadsPair() && !own.Edge.Pair.Fetching:
		return nil
	case own.err != nil && order.DiskLost && !standby.takesOver():
		return nil
	case own.leadsPair(), own.err != nil && standby.err == nil:
		word = own
	}
	return s.checkExports(ctx, p, word, order.AbandonedExports)
}
