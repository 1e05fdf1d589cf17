package operator

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestFindsALeaderWhoseFoundersAreAllDead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, p := newFleet(t)
		steward, others := p.Links[0].Steward, outsiders(p)
		asker, leader := f.nodes[others[0]], others[1]
		for _, id := range p.Stewards[steward].Founders {
			f.nodes[id].dead = true
		}
		for _, n := range f.nodes {
			if n != asker {
				n.edge.Accounts = []view.Account{{Steward: steward, Leader: leader}}
			}
		}
		f.seat(leader, view.Steward{Steward: steward, Links: []view.Link{{Link: 1}, {
			Link: 0, Capacity: 1000, Quota: 700, Fenced: 100, Pool: 200, Reserved: 350, Silent: 300,
			Holders: []view.Holder{{Node: 2, Quota: 100, Fence: true, Horizon: 7e9}, {Node: 0, Quota: 400, Reserved: 350, Horizon: 5e9}, {Node: 1, Quota: 300, Silent: true, Horizon: 6e9}},
		}}})

		got := must(asker.GetLink(t.Context(), &v1.GetLinkRequest{Id: "shared"}))
		want := &v1.GetLinkResponse{
			Leader: p.Nodes[leader].Name,
			Link:   &v1.Link{Id: "shared", Steward: p.Stewards[steward].Name, CapacityKbps: 1000, ReservedKbps: 350, SlackKbps: 50, PoolKbps: 200, FrozenKbps: 400},
			Holders: []*v1.Holder{
				{Edge: "e0", QuotaKbps: 400, ReservedKbps: 350, Health: v1.Health_HEALTH_OK},
				{Edge: "e1", QuotaKbps: 300, Health: v1.Health_HEALTH_SILENT, ReturnsAt: timestamp(6e9)},
				{Edge: "e2", QuotaKbps: 100, Health: v1.Health_HEALTH_FENCED, ReturnsAt: timestamp(7e9)},
			},
		}
		if !proto.Equal(got, want) {
			t.Errorf("got %v", got)
		}

		synctest.Wait()
		f.calls.Store(0)
		must(asker.GetLink(t.Context(), &v1.GetLinkRequest{Id: "shared"}))
		if calls := f.calls.Load(); calls != 1 {
			t.Errorf("a known leader cost %d questions", calls)
		}
	})
}

func TestClusterShowsWhatAnswersAndIsCached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, p := newFleet(t)
		steward := p.Links[0].Steward
		f.seat(p.Stewards[steward].Founders[0], view.Steward{
			Steward: steward,
			Links:   []view.Link{{Link: 1, Quota: 10}, {Link: 0, Quota: 1200, Reserved: 1200}, {Link: 9999}},
			Edges:   []view.Standing{{Node: 0, Condition: view.Condition{Rejects: view.Rejects{1: 5}}}, {Node: 1, Silent: true, Condition: view.Condition{Rejects: view.Rejects{1: 2}}}, {Node: 9999}},
		})
		asker := f.nodes[outsiders(p)[0]]
		f.nodes[1].dead, f.nodes[2].dead = true, true
		c := must(asker.GetCluster(t.Context(), &v1.GetClusterRequest{Links: 1}))
		if len(c.Links) != 1 || c.Links[0].Id != "shared" || c.Links[0].ExcessKbps != 200 || c.LinkCount != 61 || c.Rejects.LinkFull != 7 {
			t.Errorf("links %v of %d, rejects %v", c.Links, c.LinkCount, c.Rejects)
		}
		for i, want := range []v1.Health{v1.Health_HEALTH_OK, v1.Health_HEALTH_SILENT, v1.Health_HEALTH_SILENT} {
			if c.Edges[i].Health != want {
				t.Errorf("edge %d is %v", i, c.Edges[i].Health)
			}
		}
		for i, s := range c.Stewards {
			if (s.Leader != "") != (i == int(steward)) {
				t.Errorf("steward %s has the leader %q", s.Id, s.Leader)
			}
		}
		synctest.Wait()
		f.calls.Store(0)
		if again := must(asker.GetCluster(t.Context(), &v1.GetClusterRequest{})); len(again.Links) != 2 || f.calls.Load() != 0 {
			t.Errorf("asking again gave %d links for %d questions", len(again.Links), f.calls.Load())
		}
		f.nodes[1].dead = false
		if now := must(asker.GetCluster(t.Context(), &v1.GetClusterRequest{Fresh: true})); !now.Edges[1].Answers {
			t.Error("a fresh view lacks an edge that has just started")
		}
	})
}

func propose(t *testing.T, via *fakeNode, token string, next *plan.Plan, want codes.Code, cause string) {
	t.Helper()
	_, err := via.ProposePlan(WithToken(t.Context(), token), &v1.ProposePlanRequest{Change: via.fleet.changeTo(next)})
	if status.Code(err) != want || !strings.Contains(status.Convert(err).Message(), cause) {
		t.Errorf("got %v, want %v with %q", err, want, cause)
	}
}

func TestProposalsAreCheckedWhereTheyTakeEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, p := newFleet(t)
		f.seatAll(p)
		others := outsiders(p)
		via := f.nodes[others[0]]
		first, rival := must(placement.Survey{}.Drain(p, others[1], 2)), must(placement.Survey{}.Drain(p, others[2], 2))
		malformed := *first
		malformed.Nodes = malformed.Nodes[:1]

		propose(t, via, "client", first, codes.Unauthenticated, "admin token")
		propose(t, via, "admin", &malformed, codes.InvalidArgument, "does not give the plan")
		propose(t, via, "admin", first, codes.OK, "")
		propose(t, via, "admin", first, codes.OK, "")
		propose(t, via, "admin", rival, codes.Aborted, "came first")
	})
}

func TestRetiringWaitsForQuotaAndReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, p := newFleet(t)
		others := outsiders(p)
		via, leaving := f.nodes[others[0]], others[1]
		p = must(placement.Survey{}.Drain(p, leaving, 2))
		f.nodes[leaving].edge.Plan = p.Version
		for _, n := range f.nodes {
			n.plan.Store(p)
		}
		f.seatAll(p)
		retired, last := must(placement.Retire(p, leaving)), unit.StewardID(len(p.Stewards)-1)
		host := f.nodes[p.Stewards[last].Founders[0]]
		for cause, books := range map[string]view.Steward{
			"reservations end": {Leading: true, Plan: p.Version, Awaited: []unit.NodeID{leaving}},
			"holds quota":      {Leading: true, Plan: p.Version, Edges: []view.Standing{{Node: leaving, Quota: 1}}},
			"quota from":       {Leading: true, Plan: p.Version, Edges: []view.Standing{{Node: leaving, Fenced: true}}},
			"still a member":   {Leading: true, Plan: p.Version, Voters: []unit.NodeID{leaving}},
			"not taken up":     {Leading: true, Plan: p.Version - 1},
			"no leader":        {},
		} {
			host.Do(func(Core) { host.stewards[last] = books })
			propose(t, via, "admin", retired, codes.FailedPrecondition, cause)
		}
		synctest.Wait()
		f.seatAll(p)
		propose(t, via, "admin", retired, codes.OK, "")
	})
}

func TestRefoundingBuildsOnTheNewestPlanAndNeedsNoLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, p := newFleet(t)
		others := outsiders(p)
		via, informed, hidden := f.nodes[others[0]], f.nodes[others[1]], f.nodes[others[2]]
		informed.plan.Store(must(placement.Survey{}.Drain(p, others[3], 2)))
		for _, id := range p.Stewards[plan.Arbiter].Founders {
			f.nodes[id].dead = true
		}

		answer := must(via.GetPlan(t.Context(), &v1.GetPlanRequest{Survey: true}))
		var newest plan.Plan
		if err := codec.Unmarshal(answer.Plan, &newest); err != nil || newest.Version != 2 || len(answer.Unreachable) != 5 {
			t.Fatalf("version %d, unreachable %v, %v", newest.Version, answer.Unreachable, err)
		}
		next := must(placement.Refound(&newest, plan.Arbiter, p.Stewards[plan.Arbiter].Founders, 3))

		f.seat(hidden.id, view.Steward{Steward: plan.Arbiter}) // a leader of which no other node knows
		propose(t, via, "admin", next, codes.FailedPrecondition, "has a leader")
		hidden.dead = true
		propose(t, via, "admin", next, codes.OK, "")
		if informed.Plan().Rank() != next.Rank() {
			t.Errorf("the informed node has %+v", informed.Plan().Rank())
		}
	})
}

func TestARefoundingIsProposedOnlyOnceMostFoundersHaveItsOrder(t *testing.T) {
	for dark, want := range map[int]codes.Code{0: codes.OK, 2: codes.OK, 3: codes.Unavailable} {
		synctest.Test(t, func(t *testing.T) {
			f, p := newFleet(t)
			for _, id := range p.Stewards[plan.Arbiter].Founders {
				f.nodes[id].dead = true
			}
			next := must(placement.Refound(p, plan.Arbiter, p.Stewards[plan.Arbiter].Founders, 3))
			founders := next.Stewards[plan.Arbiter].Founders
			for _, id := range founders[:dark] {
				f.nodes[id].dead = true
			}
			via := f.nodes[founders[4]]
			propose(t, via, "admin", next, want, "")
			if adopted := slices.ContainsFunc(f.nodes, func(n *fakeNode) bool { return n.Plan().Rank() == next.Rank() }); adopted != (want == codes.OK) {
				t.Errorf("with %d founders dark, adopted is %v", dark, adopted)
			}
			for _, id := range founders[dark:] {
				if !f.nodes[id].ordered.Load() {
					t.Errorf("with %d founders dark, node %d has no order", dark, id)
				}
			}
		})
	}
}

func TestEndingFencesNeedsTheAdminTokenAtTheEdge(t *testing.T) {
	f, _ := newFleet(t)
	f.nodes[1].edge.Accounts = []view.Account{{Fenced: true}}
	for _, token := range []string{"", "client", "admin"} {
		_, err := f.nodes[0].EndFences(WithToken(t.Context(), token), &v1.EndFencesRequest{Edge: "e1"})
		if ended := f.nodes[1].edge.Accounts == nil; ended != (token == "admin") || (err == nil) != ended {
			t.Errorf("token %q: ended %v, %v", token, ended, err)
		}
	}
}
