package operator

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/view"
)

// GetLoads implements AdminService.
func (s *Service) GetLoads(ctx context.Context, _ *v1.GetLoadsRequest) (*v1.GetLoadsResponse, error) {
	out := &v1.GetLoadsResponse{}
	for _, h := range s.gather(ctx, s.node.Plan()) {
		if h.err != nil {
			return nil, status.Errorf(codes.Unavailable, "%s, so its load is not known", status.Convert(h.err).Message())
		}
		out.Loads = append(out.Loads, codec.Marshal(&h.Books.Load))
	}
	return out, nil
}

// dealerNames is empty for a link that its own steward deals alone.
func dealerNames(p *plan.Plan, link *plan.Link) (names []string) {
	if dealers := placement.Dealers(link); len(dealers) > 1 || dealers[0] != link.Steward {
		for _, id := range dealers {
			names = append(names, p.Stewards[id].Name)
		}
	}
	return names
}

// deputiesHolders lists who holds a link from its deputies. It fails if one is silent to which the root has lent anything.
func (s *Service) deputiesHolders(ctx context.Context, p *plan.Plan, root *view.Link) (holders []view.Holder, _ error) {
	link := root.Link
	for _, b := range p.Links[link].Blocks {
		h, err := s.askLeader(ctx, p, question{Topic: topicLink, Steward: b.Steward, Link: link})
		if err != nil {
			if slices.ContainsFunc(root.Blocks, func(loan view.Block) bool { return loan.Steward == b.Steward && loan.Lent > 0 }) {
				return nil, err
			}
			continue
		}
		if i := slices.IndexFunc(h.Books.Borrowed, func(l view.Link) bool { return l.Link == link }); i >= 0 {
			holders = append(holders, h.Books.Borrowed[i].Holders...)
		}
	}
	return holders, nil
}
