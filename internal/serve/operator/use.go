package operator

import (
	"context"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/codec"
	"headroom/internal/core/view"
)

// GetUse implements AdminService.
func (s *Service) GetUse(ctx context.Context, r *v1.GetUseRequest) (*v1.GetUseResponse, error) {
	id, err := findNode(s.node.Plan(), r.Edge)
	if err != nil {
		return nil, err
	}
	answer, err := s.askWithin(ctx, askTimeout, id, question{Topic: topicUse, Cursor: int(r.Cursor)})
	if err != nil {
		return nil, err
	}
	return &v1.GetUseResponse{Page: codec.Marshal(&answer.Uses)}, nil
}

func (s *Service) uses(cursor int) (page view.Uses) {
	s.node.Do(func(c Core) { page = c.Uses(cursor) })
	return page
}
