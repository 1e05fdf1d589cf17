package operator

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/view"
)

// EndFences implements AdminService.
func (s *Service) EndFences(ctx context.Context, r *v1.EndFencesRequest) (*v1.EndFencesResponse, error) {
	id, err := findNode(s.node.Plan(), r.Edge)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*changeTimeout)
	defer cancel()
	if _, err := s.ask(ctx, id, question{Topic: topicEndFences, Token: tokenOf(ctx)}); err != nil {
		return nil, err
	}
	return &v1.EndFencesResponse{}, nil
}

func (s *Service) endOwnFences(ctx context.Context) error {
	var err error
	s.node.Do(func(c Core) { err = c.EndFences() })
	if err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	ended := await(ctx, func() bool {
		return !slices.ContainsFunc(s.edge().Accounts, func(a view.Account) bool { return a.Fenced })
	})
	if !ended {
		return status.Error(codes.Unavailable, "some stewards have not ended their fences yet")
	}
	return nil
}
