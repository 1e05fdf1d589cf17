package operator

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

type topic uint8

// The topics from topicPropose on change something, and need the token of an admin or an operator.
const (
	topicLeader    topic = iota + 1 // Do you lead Steward, and which plan have you?
	topicBooks                      // The same, with the ledger if you do.
	topicLink                       // The same, with only Link and its holders.
	topicEdge                       // How is your edge?
	topicUse                        // What has your edge booked, from Cursor on?
	topicPlan                       // Send your plan, once it has at least Rank.
	topicSure                       // Show by a commit that you lead Steward, and then answer as to topicLeader.
	topicSureBooks                  // The same, with the ledger.
	topicLinkBasis                  // What was last declared of the links in Basis?
	topicDiskBasis                  // Which process are you, and what have you been told of your disk?
	topicSaved                      // Answer once your disk has all that you have done.
	topicPropose                    // Commit Plan.
	topicFound                      // Found what Plan refounds on you, with States.
	topicEndFences                  // End your edge's fences.
	topicForfeit                    // Free what Steward holds for the edge in Basis.
	topicIntact                     // Your disk has lost nothing.
	topicPutBack                    // Your disk was put back.
	topicLinkState                  // The links in Basis are Down, or are up.
)

// question is what one node asks another on an operator's behalf.
type question struct {
	Topic   topic
	Steward unit.StewardID
	Link    unit.LinkID
	Plan    *plan.Plan
	Token   string

	Rank         plan.Rank
	Start        string               `cbor:",omitempty"`
	Fences       []unit.IncarnationID `cbor:",omitempty"`
	KeepRestored bool                 `cbor:",omitempty"`
	NoWait       bool                 `cbor:",omitempty"`
	DiskLost     bool                 `cbor:",omitempty"`
	Basis        basis                `cbor:",omitzero"`
	States       []wire.LinkState     `cbor:",omitempty"`
	Forfeits     []lineage.LastRun    `cbor:",omitempty"`
	Runs         []lineage.LastRun    `cbor:",omitempty"`
	Bequests     bool                 `cbor:",omitempty"` // The reply is to have Forfeits and Runs.
	Features     plan.Features        `cbor:",omitempty"` // The program that made Plan supports these.
	Down         bool                 `cbor:",omitempty"`
	Cursor       int                  `cbor:",omitempty"`
}

type reply struct {
	Code    codes.Code // With Message, the answer is this error.
	Message string

	Rank     plan.Rank
	Ordered  plan.Rank     // The node's replica of the Arbiter has committed this plan.
	Features plan.Features // The highest feature version that the node supports.
	Release  string        `cbor:",omitempty"`
	Leading  bool
	Hints    []unit.NodeID // These nodes may lead, or know who does.
	Replica  *replica      // Set by a member that does not lead.
	Books    *view.Steward
	Edge     *view.Edge
	Uses     view.Uses `cbor:",omitzero"`
	Plan     *plan.Plan
	Basis    basis             `cbor:",omitzero"`
	Forfeits []lineage.LastRun `cbor:",omitempty"` // The node's replica knows of these, or did when it was discarded.
	Runs     []lineage.LastRun `cbor:",omitempty"` // These are the last that it knew of each edge.
}

// replica is what a member that does not lead says of itself.
type replica struct {
	Generation   unit.Generation
	Roster       uint64
	Voters       []unit.NodeID
	Waiting      bool             // It has rebooted, and takes no part until it has heard from more members.
	Needs, Holds uint64           // As in view.Steward.
	States       []wire.LinkState `cbor:",omitempty"`
}

// after reports whether r knows the members as of a later time than other does.
func (r *replica) after(other *replica) bool { return r.Roster > other.Roster }

// ask returns gRPC status errors.
func (s *Service) ask(ctx context.Context, to unit.NodeID, q question) (reply, error) {
	if to == s.node.Self() {
		return s.answer(ctx, q)
	}
	var r reply
	b, err := s.node.Call(ctx, to, wire.Marshal(q))
	if err == nil {
		s.Pause()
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
	case topicSureBooks:
		return r.Books != nil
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
	s.Pause()
	return wire.Marshal(r), nil
}

func (s *Service) answer(ctx context.Context, q question) (reply, error) {
	switch q.Topic {
	case topicLeader, topicBooks, topicLink:
		return s.aboutSteward(q), nil
	case topicSure, topicSureBooks:
		return s.aboutStewardSurely(ctx, q)
	case topicLinkBasis:
		return s.ownLinkBasis(ctx, q)
	case topicDiskBasis:
		return reply{Basis: s.ownDiskBasis()}, nil
	case topicSaved:
		if !s.awaitSaves(ctx) {
			return reply{}, status.Error(codes.Unavailable, "its disk is not saving")
		}
		return reply{}, nil
	case topicEdge:
		edge := s.edge()
		return reply{Edge: &edge, Release: view.Release}, nil
	case topicUse:
		return reply{Uses: s.uses(q.Cursor)}, nil
	case topicPlan:
		if !s.awaitPlan(ctx, func(p *plan.Plan) bool { return !q.Rank.After(p.Rank()) }) {
			return reply{}, status.Errorf(codes.Unavailable, "edge %q has not saved version %d of the plan yet", nodeName(s.node.Plan(), s.node.Self()), q.Rank.Version)
		}
		p, err := s.wholePlan(ctx)
		return reply{Plan: p}, err
	case topicPropose: // It is vetted against the whole plan.
		if _, err := s.wholePlan(ctx); err != nil {
			return reply{}, err
		}
	}
	author, err := s.author(q)
	if err != nil {
		return reply{}, err
	}
	return reply{}, s.obey(ctx, q, author)
}

func (s *Service) obey(ctx context.Context, q question, author string) error {
	switch q.Topic {
	case topicPropose:
		return s.commit(ctx, q, author)
	case topicFound:
		return s.takeOrder(q)
	case topicEndFences:
		return s.endOwnFences(ctx, q, author)
	case topicForfeit:
		return s.forfeit(ctx, q, author)
	case topicLinkState:
		return s.setLinkState(ctx, q, author)
	case topicIntact, topicPutBack:
		return s.attestOwnDisk(ctx, q, author)
	default:
		return status.Errorf(codes.Unimplemented, "unknown question %d", q.Topic)
	}
}

func (s *Service) edge() (edge view.Edge) {
	s.node.Do(func(c Core) { edge = c.Edge() })
	return edge
}

func (s *Service) aboutStewardSurely(ctx context.Context, q question) (reply, error) {
	settled := s.settled.Load()
	if err := s.confirmLead(ctx, q.Steward); err != nil {
		return reply{}, err
	}
	r := s.aboutSteward(question{Topic: topicBooks, Steward: q.Steward})
	if !r.Leading {
		return reply{}, s.noLeader(s.node.Plan(), q.Steward)
	}
	r.Basis.Plan = &planBasis{r.Books.Generation, r.Books.Term, settled}
	if q.Topic == topicSure {
		r.Books = nil
	}
	return r, nil
}

func (s *Service) aboutSteward(q question) reply {
	var (
		r      reply
		books  view.Steward
		hosted bool
		states []wire.LinkState
	)
	s.node.Do(func(c Core) {
		r.Rank, r.Features = c.Plan().Rank(), plan.SupportedFeatures
		books, hosted = c.Steward(q.Steward, q.Topic == topicLink)
		states = c.LinkStates(q.Steward)
		if q.Bequests {
			r.Forfeits, r.Runs = c.Bequests(q.Steward)
		}
	})
	r.Leading, r.Ordered = hosted && books.Leading, books.Ordered
	if hosted && !r.Leading {
		r.Replica = &replica{books.Generation, books.Roster, slices.Clone(books.Voters), len(books.WaitsFor) > 0, books.Needs, books.Holds, states}
	}
	switch {
	case r.Leading && q.Topic == topicBooks:
		r.Books = &books
	case r.Leading && q.Topic == topicLink:
		books.Edges = slices.DeleteFunc(books.Edges, func(e view.Standing) bool { return len(e.Condition.Refused) == 0 })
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
