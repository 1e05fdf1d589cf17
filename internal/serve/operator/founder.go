package operator

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"sync"

	"headroom/api/reason"
	"headroom/internal/core/ledger"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// carries reports whether next refounds the Arbiter from a plan that was committed, but that no node in reach has.
// All that it changes besides was vetted then.
func carries(current, next *plan.Plan) bool {
	return next.Version > current.Version+1 && next.Refounds(current, plan.Arbiter)
}

// prepareRefoundings refuses to refound a steward that has a leader, and orders the founders of each other. It is the last
// step before a plan is proposed, since a founder forgets its order if its process ends. It adds the old books' arrears to that plan.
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
			return reason.Refused.Errorf("steward %q has a leader, %q, so it needs no refounding",
				current.Stewards[id].Name, nodeName(current, leader.from))
		}
		if id == plan.Arbiter {
			if err := s.claimGeneration(ctx, current, next, all); err != nil {
				return err
			}
		}
		only := &plan.Plan{Stewards: make([]plan.Steward, id+1)}
		only.Stewards[id] = next.Stewards[id]
		order := question{Topic: topicFound, Steward: id, Plan: only, Token: tokenOf(ctx)}
		if carries(current, next) {
			if err := s.askDebtsUnder(ctx, next, id, all); err != nil {
				return err
			}
		}
		i := surviving(current, all)
		order.States, order.Forfeits, order.Runs, order.Debts = i.States, i.Forfeits, i.Runs, i.Debts
		next.AddArrears(i.Debts.Arrears)
		if next.WantsProof() {
			_, _ = rand.Read(order.Secret[:]) // It never fails.
		}
		if next.WantsProof() && !carries(current, next) {
			order.Keys = survivingKeys(current, id, all)
		}
		if err := s.orderFounders(ctx, current, order); err != nil {
			return err
		}
	}
	return nil
}

// askDebtsUnder asks those who have books again. They went by their own plan, which has yet to forget a link or retire an edge as next does.
func (s *Service) askDebtsUnder(ctx context.Context, next *plan.Plan, id unit.StewardID, all []heard) error {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	failures, current := make([]error, len(all)), s.node.Plan()
	var group sync.WaitGroup
	for i := range all {
		if h := &all[i]; h.err == nil && h.Debts.Applied > 0 && current.HasAuthority(h.from) {
			group.Go(func() {
				r, err := s.ask(ctx, h.from, question{Topic: topicLeader, Steward: id, Bequests: true, Plan: next})
				h.Debts, failures[i] = r.Debts, err
			})
		}
	}
	group.Wait()
	return cmp.Or(failures...)
}

// unexpired returns a list of the arrears that may still be in use.
func (s *Service) unexpired(arrears []plan.Arrear) []plan.Arrear {
	now, confirmed := s.now()
	return slices.DeleteFunc(slices.Clone(arrears), func(a plan.Arrear) bool { return confirmed && now.Sub(a.Until.Std()) > ledger.Allowance })
}

// surviving gathers what the replicas that answer know of their links, and what they or their tombstones know of the edges. The ledger takes the latest for each.
func surviving(p *plan.Plan, all []heard) (i ledger.Inheritance) {
	for _, h := range all {
		if h.err != nil || !p.HasAuthority(h.from) {
			continue
		}
		i.Forfeits, i.Runs = append(i.Forfeits, h.Forfeits...), append(i.Runs, h.Runs...)
		if h.Replica != nil {
			i.States = append(i.States, h.Replica.States...)
		}
		if h.Debts.Applied > i.Debts.Applied {
			i.Debts = h.Debts
		}
	}
	i.Runs = lineage.Latest(i.Runs)
	return i
}

// survivingKeys returns the edges' keys from the fullest books of a steward's last generation. A key that is out of date would condemn genuine copies.
func survivingKeys(p *plan.Plan, id unit.StewardID, all []heard) (most []ledger.EdgeKey) {
	for _, h := range all {
		keys := slices.DeleteFunc(slices.Clone(h.Keys), func(k ledger.EdgeKey) bool { return k.Generation != p.Stewards[id].Generation })
		if h.err == nil && isMachine(p, h.from) && len(keys) > len(most) {
			most = keys
		}
	}
	return most
}

// orderFounders needs most of a steward's founders to take an order. The steward replaces the others once it has a leader.
func (s *Service) orderFounders(ctx context.Context, current *plan.Plan, order question) error {
	founders := order.Plan.Stewards[order.Steward].Founders
	if slices.ContainsFunc(founders, func(id unit.NodeID) bool { return int(id) >= len(current.Nodes) }) {
		return reason.InvalidRequest.New("the plan refounds a steward on a node that the cluster does not have")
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
		return reason.InvalidRequest.New("no plan was given")
	}
	s.node.Do(func(c Core) {
		c.TakeOrder(q.Plan)
		c.Inherit(q.Steward, ledger.Inheritance{States: q.States, Forfeits: q.Forfeits, Runs: q.Runs, Debts: q.Debts, Secret: q.Secret, Keys: q.Keys})
	})
	return nil
}
