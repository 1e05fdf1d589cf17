package operator

import (
	"context"
	"fmt"
	"slices"

	"headroom/api/reason"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// ServePeer answers another node's question.
func (s *Service) ServePeer(ctx context.Context, from unit.NodeID, encoded []byte) ([]byte, error) {
	var q question
	if err := codec.Unmarshal(encoded, &q); err != nil {
		return nil, fmt.Errorf("reading a peer's question: %w", err)
	}
	heedQuestion(s.node.Plan(), from, &q)
	r, err := s.answer(ctx, q)
	if err != nil {
		why, text := reason.Split(err)
		if r = (reply{Code: why.Code(), Message: text}); s.node.Plan().Allows(plan.GrowthFeatures) {
			r.Reason = why.String()
		}
	}
	if !isMachine(s.node.Plan(), from) {
		r.Keys = nil
	}
	s.Pause()
	return codec.Marshal(&r), nil
}

func (s *Service) answer(ctx context.Context, q question) (reply, error) {
	switch q.Topic {
	case topicLeader, topicBooks, topicLink, topicHolders:
		if err := s.promise(q); err != nil {
			return reply{}, err
		}
		return s.aboutSteward(q), nil
	case topicNode:
		return s.aboutNode(q.Stewards), nil
	case topicRelayed:
		return s.serveRelayed(ctx, q)
	case topicSure, topicSureBooks:
		return s.aboutStewardSurely(ctx, q)
	case topicLinkBasis:
		return s.ownLinkBasis(ctx, q)
	case topicDiskBasis:
		return reply{Basis: s.ownDiskBasis()}, nil
	case topicSaved:
		if !s.awaitSaves(ctx) {
			return reply{}, reason.Unavailable.New("its disk is not saving")
		}
		return reply{}, nil
	case topicEdge:
		edge := s.edge()
		s.exports.learn(q.Exports)
		return reply{Edge: &edge, Release: view.Release, Exports: s.exports.all(), ExportsDone: s.exports.done(&edge)}, nil
	case topicUse:
		return s.uses(q.Cursor)
	case topicPlan:
		if !s.awaitPlan(ctx, func(p *plan.Plan) bool { return !q.Rank.After(p.Rank()) }) {
			return reply{}, reason.Unavailable.Errorf("edge %q has not saved version %d of the plan yet", nodeName(s.node.Plan(), s.node.Self()), q.Rank.Version)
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
	if q.Topic == topicCertificate {
		return s.renewOwnCertificate(q, author)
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
	case topicPermit:
		s.takePermit(q)
		return nil
	case topicForfeit:
		return s.forfeit(ctx, q, author)
	case topicLinkState:
		return s.setLinkState(ctx, q, author)
	case topicDeclared:
		return s.followDeclared(ctx, q.Links, author)
	case topicIntact, topicReplicasIntact, topicPutBack, topicGiveUp:
		return s.attestOwnDisk(ctx, q, author)
	default:
		return reason.NotSupported.Errorf("unknown question %d", q.Topic)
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
		books, hosted = c.Steward(q.Steward, q.Topic == topicLink || q.Topic == topicHolders)
		states = c.LinkStates(q.Steward)
		if q.Bequests {
			legacy := c.Legacy(q.Steward, q.Plan)
			r.Forfeits, r.Runs, r.Debts, r.Keys = legacy.Forfeits, legacy.Runs, legacy.Debts, legacy.Keys
		}
	})
	r.Leading, r.Ordered = hosted && books.Leading, books.Ordered
	if hosted && !r.Leading {
		r.Replica = replicaOf(&books)
		r.Replica.States = states
	}
	switch {
	case r.Leading && (q.Topic == topicBooks || q.Topic == topicHolders):
		r.Books = &books
	case r.Leading && q.Topic == topicLink:
		books.Edges = slices.DeleteFunc(books.Edges, func(e view.Standing) bool { return len(e.Condition.Refused) == 0 })
		books.Links = slices.DeleteFunc(books.Links, func(l view.Link) bool { return l.Link != q.Link })
		r.Books = &books
	}
	return r
}

func replicaOf(books *view.Steward) *replica {
	return &replica{Generation: books.Generation, Roster: books.Roster, Voters: books.Voters, Waiting: len(books.WaitsFor) > 0, Needs: books.Needs, Holds: books.Holds}
}

// aboutNode leaves out the edge's shares, since one search keeps the replies of hundreds of nodes.
func (s *Service) aboutNode(stewards []unit.StewardID) reply {
	edge := s.edge()
	r := reply{Rank: s.node.Plan().Rank(), Release: view.Release, Edge: &edge}
	var hosted []unit.StewardID
	s.node.Do(func(c Core) { hosted = c.Hosted() })
	for _, id := range hosted {
		if slices.Contains(stewards, id) {
			r.Sightings = append(r.Sightings, s.sightOwn(id))
		}
	}
	edge.Accounts = slices.Clone(edge.Accounts)
	for i := range edge.Accounts {
		account := &edge.Accounts[i]
		account.Links, account.Limits = nil, nil
		if slices.Contains(stewards, account.Steward) {
			r.Sightings = append(r.Sightings, sighting{Steward: account.Steward, Hints: []unit.NodeID{account.Leader}})
		}
	}
	return r
}

func (s *Service) sightOwn(id unit.StewardID) sighting {
	var (
		books  view.Steward
		hosted bool
	)
	s.Pause()
	s.node.Do(func(c Core) { books, hosted = c.Steward(id, false) })
	switch {
	case !hosted:
		return sighting{Steward: id}
	case books.Leading:
		return sighting{Steward: id, Replica: replicaOf(&books), Leading: true}
	case books.HasLeader:
		return sighting{Steward: id, Replica: replicaOf(&books), Hints: append([]unit.NodeID{books.Leader}, books.Voters...)}
	}
	return sighting{Steward: id, Replica: replicaOf(&books), Hints: books.Voters}
}
