package operator

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// carries reports whether next refounds the Arbiter from a plan that was committed, but that no node in reach has.
// All that it changes besides was vetted then.
func carries(current, next *plan.Plan) bool {
	return next.Version > current.Version+1 && next.Refounds(current, plan.Arbiter)
}

// prepareRefoundings refuses to refound a steward that has a leader, and orders the founders of each other. It is the last
// step before a plan is proposed, since a founder forgets its order if its process ends.
func (s *Service) prepareRefoundings(ctx context.Context, current, next *plan.Plan) error {
	for id := range unit.StewardID(len(current.Stewards)) {
		// A generation that is only carried has been founded once already.
		if !next.Refounds(current, id) || id != plan.Arbiter && carries(current, next) {
			continue
		}
		all, err := s.askAll(ctx, question{Topic: topicLeader, Steward: id, Bequests: true})
		if err != nil {
			return err
		}
		if leader, ok := leaderAmong(all); ok {
			return status.Errorf(codes.FailedPrecondition, "steward %q has a leader, %q, so it needs no refounding",
				current.Stewards[id].Name, nodeName(current, leader.from))
		}
		only := &plan.Plan{Stewards: make([]plan.Steward, id+1)}
		only.Stewards[id] = next.Stewards[id]
		order := question{Topic: topicFound, Steward: id, Plan: only, Token: tokenOf(ctx)}
		order.States, order.Forfeits, order.Runs = surviving(all)
		if err := s.orderFounders(ctx, current, order); err != nil {
			return err
		}
	}
	return nil
}

// surviving lists what the replicas that answer know of their links, and what they or their tombstones know of forfeits and runs. The ledger takes the latest for each.
func surviving(all []heard) (states []wire.LinkState, forfeits, runs []lineage.LastRun) {
	for _, h := range all {
		if h.err != nil {
			continue
		}
		forfeits, runs = append(forfeits, h.Forfeits...), append(runs, h.Runs...)
		if h.Replica != nil {
			states = append(states, h.Replica.States...)
		}
	}
	return states, forfeits, lineage.Latest(runs)
}

// orderFounders needs most of a steward's founders to take an order. The steward replaces the others once it has a leader.
func (s *Service) orderFounders(ctx context.Context, current *plan.Plan, order question) error {
	founders := order.Plan.Stewards[order.Steward].Founders
	if slices.ContainsFunc(founders, func(id unit.NodeID) bool { return int(id) >= len(current.Nodes) }) {
		return status.Error(codes.InvalidArgument, "the plan refounds a steward on a node that the cluster does not have")
	}
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	failures := make([]error, len(founders))
	var group sync.WaitGroup
	for i, id := range founders {
		group.Go(func() { _, failures[i] = s.ask(ctx, id, order) })
	}
	group.Wait()
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); 2*len(failures) >= len(founders) {
		return cmp.Or(failures...)
	}
	return nil
}

func (s *Service) takeOrder(q question) error {
	if q.Plan == nil {
		return status.Error(codes.InvalidArgument, "no plan was given")
	}
	s.node.Do(func(c Core) {
		c.TakeOrder(q.Plan)
		c.InheritLinkStates(q.Steward, q.States)
		c.InheritForfeits(q.Steward, q.Forfeits, q.Runs)
	})
	return nil
}
