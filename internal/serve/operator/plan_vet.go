package operator

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/status"

	"headroom/api/reason"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// vet refuses the changes that would harm a healthy cluster.
func (s *Service) vet(ctx context.Context, current, next *plan.Plan, q question) error {
	if next.Version != current.Version+1 && !carries(current, next) {
		return reason.Unavailable.Errorf("version %d of the plan cannot follow version %d", next.Version, current.Version)
	}
	if err := next.Follows(current); err != nil {
		return reason.InvalidRequest.New(err.Error())
	}
	sameKind := func(was, is plan.Node) bool { return was.Kind() == is.Kind() }
	switch {
	case next.Features < current.Features:
		return errOlderCommand
	case !slices.EqualFunc(current.Nodes, next.Nodes[:len(current.Nodes)], sameKind):
		return reason.InvalidRequest.New("the plan moves a node between edges and stewards")
	case carries(current, next):
		return nil
	}
	if err := s.vetAlone(current, next); err != nil {
		return err
	}
	if err := s.vetRevocations(ctx, current, next); err != nil {
		return err
	}
	if err := s.vetFeatures(ctx, current, next); err != nil {
		return err
	}
	if err := s.vetMemory(ctx, current, next); err != nil {
		return err
	}
	for i := range current.Nodes {
		if next.Nodes[i].State == plan.Retired && current.Nodes[i].State != plan.Retired {
			if err := s.checkUnneeded(ctx, current, unit.NodeID(i), q); err != nil {
				return err
			}
		}
	}
	return nil
}

// vetFeatures lets the feature version rise only when every node says that it supports the new one.
func (s *Service) vetFeatures(ctx context.Context, current, next *plan.Plan) error {
	if next.Features == current.Features {
		return nil
	}
	all, err := s.survey(ctx)
	if err != nil {
		return err
	}
	return checkSupport(current, next.Features, all)
}

func checkSupport(p *plan.Plan, wanted plan.Features, all []heard) error {
	var lacking []string
	for _, h := range all {
		if h.err != nil || h.Features < wanted {
			lacking = append(lacking, nodeName(p, h.from))
		}
	}
	if len(lacking) > 0 {
		return reason.Refused.Errorf("feature version %d needs every edge, and these do not answer or do not support it: %s",
			wanted, placement.SomeOf(lacking))
	}
	return nil
}

// checkUnneeded fails unless every steward's leader says that it has nothing to do with a node, and nobody needs what is on its disk.
func (s *Service) checkUnneeded(ctx context.Context, p *plan.Plan, node unit.NodeID, order question) error {
	needed := func(format string, args ...any) error {
		return reason.Refused.Errorf(format, args...)
	}
	name := p.Nodes[node].Name
	if p.Nodes[node].State != plan.Draining {
		return needed("%q must be drained first", name)
	}
	stewards := s.gather(ctx, p)
	for i, h := range stewards {
		steward := p.Stewards[i].Name
		switch {
		case h.err != nil:
			return needed("%s", status.Convert(h.err).Message())
		case h.Books.Plan < p.Version:
			return needed("steward %q has not taken up the newest topology", steward)
		case slices.Contains(h.Books.Voters, node) || slices.Contains(h.Books.Learners, node):
			return needed("%q is still a member of steward %q", name, steward)
		case h.Books.HoldsFor(node): // Once it is retired, a refounding would not wait for it.
			return needed("%q still holds quota from steward %q, until its reservations end", name, steward)
		}
	}
	if p.Nodes[node].IsStandby() {
		return s.checkStandbyUnneeded(ctx, p, node, stewards, order)
	}
	switch r, err := s.askWithin(ctx, askTimeout, node, question{Topic: topicEdge}); {
	case err != nil && order.DiskLost:
		return nil
	case err != nil:
		return cmp.Or(s.checkExports(ctx, p, heard{from: node, err: err}, order.AbandonedExports), s.checkSilentCopies(ctx, p, node, stewards))
	default:
		return cmp.Or(s.checkExports(ctx, p, heard{from: node, reply: r}, order.AbandonedExports), s.checkCopies(ctx, p, name, r.Edge))
	}
}
