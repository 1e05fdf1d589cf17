package operator

import "context"

// AwaitSuccessor returns once the other half of this node's pair leads or is out of reach, or when ctx ends.
func (s *Service) AwaitSuccessor(ctx context.Context) {
	other, paired := s.node.Plan().Partner(s.node.Self())
	if !paired {
		return
	}
	await(ctx, func() bool {
		r, err := s.ask(ctx, other, question{Topic: topicEdge})
		return err != nil || r.Edge.Pair == nil || r.Edge.Pair.Leads
	})
}
