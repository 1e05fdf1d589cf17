package operator

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

type topic uint8

const (
	topicLeader    topic = iota + 1 // do you lead Steward, and which plan have you?
	topicBooks                      // the same, with the ledger if you do
	topicLink                       // the same, with only Link and its holders
	topicEdge                       // how is your edge?
	topicPlan                       // send your plan
	topicPropose                    // admin: commit Plan
	topicEndFences                  // admin: end your edge's fences
)

// question is what one node asks another on an operator's behalf.
type question struct {
	Topic   topic
	Steward unit.StewardID
	Link    unit.LinkID
	Plan    *plan.Plan
	Token   string
}

type reply struct {
	Code    codes.Code // with Message, the answer is this error
	Message string

	Rank     plan.Rank
	Features plan.Features // It is the highest feature version that the node supports.
	Leading  bool
	Hints    []unit.NodeID // nodes that may lead, or know who does
	Books    *view.Steward
	Edge     *view.Edge
	Plan     *plan.Plan
}

// ask returns gRPC status errors.
func (s *Service) ask(ctx context.Context, to unit.NodeID, q question) (reply, error) {
	if to == s.node.Self() {
		return s.answer(ctx, q)
	}
	var r reply
	b, err := s.node.Call(ctx, to, wire.Marshal(q))
	if err == nil {
		err = wire.Unmarshal(b, &r)
	}
	if err != nil {
		return r, status.Errorf(codes.Unavailable, "edge %q does not answer: %v", nodeName(s.node.Plan(), to), err)
	}
	if r.Code == codes.OK && !r.answers(q) {
		return r, status.Errorf(codes.Internal, "edge %q sent an incomplete reply", nodeName(s.node.Plan(), to))
	}
	return r, status.Error(r.Code, r.Message)
}

// answers reports whether r has the part that q asks for.
func (r *reply) answers(q question) bool {
	switch q.Topic {
	case topicBooks, topicLink:
		return !r.Leading || r.Books != nil
	case topicEdge:
		return r.Edge != nil
	case topicPlan:
		return r.Plan != nil
	default:
		return true
	}
}

// ServePeer answers another node's question.
func (s *Service) ServePeer(ctx context.Context, encoded []byte) ([]byte, error) {
	var q question
	if err := wire.Unmarshal(encoded, &q); err != nil {
		return nil, fmt.Errorf("reading a peer's question: %w", err)
	}
	r, err := s.answer(ctx, q)
	if err != nil {
		r = reply{Code: status.Code(err), Message: status.Convert(err).Message()}
	}
	return wire.Marshal(r), nil
}

func (s *Service) answer(ctx context.Context, q question) (reply, error) {
	switch q.Topic {
	case topicLeader, topicBooks, topicLink:
		return s.aboutSteward(q), nil
	case topicEdge:
		edge := s.edge()
		return reply{Edge: &edge}, nil
	case topicPlan:
		return reply{Plan: s.node.Plan()}, nil
	case topicPropose, topicEndFences:
		author, err := s.author(q.Token)
		if err != nil {
			return reply{}, err
		}
		if q.Topic == topicEndFences {
			return reply{}, s.endOwnFences(ctx)
		}
		return reply{}, s.commit(ctx, q.Plan, author)
	}
	return reply{}, status.Errorf(codes.Unimplemented, "unknown question %d", q.Topic)
}

func (s *Service) edge() (edge view.Edge) {
	s.node.Do(func(c Core) { edge = c.Edge() })
	return edge
}

func (s *Service) aboutSteward(q question) reply {
	var (
		r      reply
		books  view.Steward
		hosted bool
	)
	s.node.Do(func(c Core) {
		r.Rank, r.Features = c.Plan().Rank(), plan.SupportedFeatures
		books, hosted = c.Steward(q.Steward, q.Topic == topicLink)
	})
	r.Leading = hosted && books.Leading
	switch {
	case r.Leading && q.Topic == topicBooks:
		r.Books = &books
	case r.Leading && q.Topic == topicLink:
		books.Edges = nil
		books.Links = slices.DeleteFunc(books.Links, func(l view.Link) bool { return l.Link != q.Link })
		r.Books = &books
	case r.Leading:
	case hosted && books.HasLeader:
		r.Hints = []unit.NodeID{books.Leader}
	default:
		r.Hints = slices.Clone(books.Voters)
		for _, account := range s.edge().Accounts {
			if account.Steward == q.Steward {
				r.Hints = append(r.Hints, account.Leader)
			}
		}
	}
	return r
}
