package operator

import (
	"context"
	"slices"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/core/codec"
	"headroom/internal/core/view"
)

// GetUse implements AdminService.
func (s *Service) GetUse(ctx context.Context, r *v1.GetUseRequest) (*v1.GetUseResponse, error) {
	id, err := s.findLeadingHalf(ctx, s.node.Plan(), r.Edge)
	if err != nil {
		return nil, err
	}
	answer, err := s.askWithin(ctx, askTimeout, id, question{Topic: topicUse, Cursor: int(r.Cursor)})
	if err != nil {
		return nil, err
	}
	return &v1.GetUseResponse{Page: codec.Marshal(&answer.Uses)}, nil
}

// uses fails unless the edge has a run, since it does not know before that what it has booked.
func (s *Service) uses(cursor int) (r reply, err error) {
	s.node.Do(func(c Core) {
		if r.Uses = c.Uses(cursor); len(r.Uses.Routes) > 0 {
			return
		}
		if edge := c.Edge(); slices.Contains([]view.Stage{view.Judging, view.Restoring, view.Closed, view.Superseded}, edge.Stage) {
			err = reason.Refused.Errorf("the edge cannot know what it has booked: it is waiting for %s", edge.Waiting)
		}
	})
	return r, err
}
