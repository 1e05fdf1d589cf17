package operator

import (
	"context"
	"slices"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/config/placement"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// chargesPatience is how long a reroute waits for stewards that have no leader in reach.
const chargesPatience = time.Second

// holdersAt fetches the books of those of some stewards that answer in time.
func (s *Service) holdersAt(ctx context.Context, patience time.Duration, p *plan.Plan, stewards []unit.StewardID) placement.Books {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	f := s.newSearch(p, stewards, question{Topic: topicHolders})
	f.run(ctx)
	books := make(placement.Books, len(p.Stewards))
	for _, id := range stewards {
		books[id] = f.leader(id).Books
	}
	return books
}

// encodedHolders is holdersAt for a command, which signs its own copies of the charges.
func (s *Service) encodedHolders(ctx context.Context, p *plan.Plan, numbers []uint32) (map[uint32][]byte, error) {
	if len(numbers) == 0 {
		return nil, nil
	}
	var stewards []unit.StewardID
	for _, n := range slices.Compact(slices.Sorted(slices.Values(numbers))) {
		if int(n) >= len(p.Stewards) {
			return nil, reason.InvalidRequest.Errorf("the cluster has no steward with the number %d", n)
		}
		stewards = append(stewards, unit.StewardID(n))
	}
	encoded := map[uint32][]byte{}
	for id, books := range s.holdersAt(ctx, chargesPatience, p, stewards) {
		if books != nil {
			encoded[uint32(id)] = codec.Marshal(books)
		}
	}
	return encoded, nil
}

// copyCharges has a reroute keep room on the new links for the edges that will not hear of it.
func (s *Service) copyCharges(ctx context.Context, current, next *plan.Plan) {
	if stewards := placement.StewardsLeft(current, next); len(stewards) > 0 {
		placement.CopyCharges(current, next, s.holdersAt(ctx, chargesPatience, current, stewards))
	}
}

// settleDetours commits a plan whose detours agree with the books, unless they do already.
func (s *Service) settleDetours(ctx context.Context, from *plan.Plan) error {
	return s.settleBy(ctx, from, s.holdersAt(ctx, declaredPoll, from, placement.StewardsOfDetours(from)))
}

// rereadCharges settles the detours ahead of the next poll, if grants wait for that. It has itself called again until they do not.
func (s *Service) rereadCharges(ctx context.Context) error {
	p := s.node.Plan()
	if !slices.ContainsFunc(p.Detours, plan.Detour.MayRise) || !s.sightOwn(plan.Arbiter).Leading {
		return nil
	}
	books := s.holdersAt(ctx, chargesPatience, p, placement.StewardsOfDetours(p))
	if !books.Pressing(p) {
		return nil
	}
	wake(s.rerouting.copied)
	return s.settleBy(ctx, p, books)
}

func (s *Service) settleBy(ctx context.Context, from *plan.Plan, books placement.Books) error {
	next := placement.SettleDetours(from, books)
	if next == from {
		return nil
	}
	return s.replace(ctx, from, func(*plan.Plan) (*plan.Plan, error) { return next, nil })
}

// detourProblems goes by the plan that each edge was last heard to follow, since its stewards miss it only some seconds after it has died.
func detourProblems(p *plan.Plan, edges []standing) []*v1.Problem {
	var behind []unit.NodeID
	var links []string
	for _, d := range p.Detours {
		e := &edges[d.Node]
		saysItHas := e.accounts == 0 && e.own != nil && e.own.Plan >= d.Since.Version // No steward has a leader to say.
		if d.Since.After(e.Plan) && !saysItHas {
			for l := range p.Uncounted(d.Node, e.Plan) {
				behind, links = append(behind, d.Node), append(links, p.Links[l].Name)
			}
		}
	}
	if len(behind) == 0 {
		return nil
	}
	slices.Sort(links)
	names, links := nodeNames(p, slices.Compact(behind)), slices.Compact(links)
	return []*v1.Problem{{
		Text: "These edges have not heard of a reroute: " + placement.SomeOf(names) + ". Their traffic may now take " + placement.SomeOf(links) +
			", so as much as their whole quota is frozen there too. Other edges' requests may be rejected, and their reservations stranded, until that quota has returned.",
		Remedy:   "Power up or reconnect them. If one is off, and none of its reservations carries traffic, 'headroom fence end EDGE' frees the room.",
		AllNamed: slices.Concat(ifCutShort(names), labelled("link", ifCutShort(links))),
	}}
}
