package operator

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/api/reason"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Two refoundings of the Arbiter within one second have one generation, and nodes would take either plan for the other.
// So the node that takes the order has every node in reach promise the generation to it. See journal/one-plan-for-a-generation.md.

var errPromised = reason.Conflict.New("another order to refound the steward came first")

// promise answers the part of a question that asks for a generation of the Arbiter.
func (s *Service) promise(q question) (err error) {
	if q.Topic == topicLeader && q.Rank.Arbiter != 0 {
		s.node.Do(func(c Core) {
			if !c.PromiseGeneration(q.Rank.Arbiter) {
				err = errPromised
			}
		})
	}
	return err
}

// Promises counts the answers to one order. The zero value has none.
type Promises struct {
	vetoed         bool
	given, refused int // By edges that have no authority.
}

// Note counts a node's answer.
func (t *Promises) Note(p *plan.Plan, from unit.NodeID, given bool) {
	switch {
	case p.HasAuthority(from):
		t.vetoed = t.vetoed || !given
	case given:
		t.given++
	default:
		t.refused++
	}
}

// Suffice reports whether the order may go on. Two edges outvote a single one, or a stolen key could prevent every refounding.
func (t *Promises) Suffice() bool {
	return !t.vetoed && (t.refused == 0 || t.refused == 1 && t.given >= 2)
}

// claimGeneration fails if some of the nodes in reach have promised a plan's generation of the Arbiter to another order.
func (s *Service) claimGeneration(ctx context.Context, current, next *plan.Plan, surveyed []heard) error {
	var inReach []unit.NodeID
	for _, h := range surveyed {
		if h.err == nil {
			inReach = append(inReach, h.from)
		}
	}
	all, err := s.askEach(ctx, s.node.Plan(), inReach, question{Topic: topicLeader, Steward: plan.Arbiter, Rank: next.Rank()})
	if err != nil {
		return err
	}
	var promises Promises
	for _, h := range all {
		if h.err == nil || status.Code(h.err) == codes.Aborted {
			promises.Note(current, h.from, h.err == nil)
		}
	}
	if !promises.Suffice() {
		return errPromised
	}
	return nil
}
