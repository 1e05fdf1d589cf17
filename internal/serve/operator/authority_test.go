package operator

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// guarded has the edges 0 to 2, and the steward machines 3 to 5.
func guarded() (*fleet, *plan.Plan) {
	p := placement.Found(regionsInTurn(3, 1, 3), "test")
	return fleetOf(p), p
}

func TestAnOrderReachesAnEdgeWithoutTheOperatorsToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, p := guarded()
		f.seatAll(p)
		for _, n := range f.nodes {
			n.tokens = func(token string) plan.Token { return tokenOfItsRole(map[string]string{"secret": "admin"}[token]) }
		}
		via, target := f.nodes[0], f.nodes[1]
		target.edge.Accounts, target.edge.Fences = []view.Account{{Steward: 1, Fenced: true}}, []view.Fence{{Name: 7}}
		target.overhear = func(question []byte) {
			if bytes.Contains(question, []byte("secret")) {
				t.Error("the edge has been sent the token")
			}
		}
		endFences := Front(via.Service, v1.AdminService_EndFences_FullMethodName, via.EndFences)
		for _, token := range []string{"wrong", "secret"} {
			_, err := endFences(WithToken(t.Context(), token), &v1.EndFencesRequest{Edge: "e1"})
			good := token == "secret"
			if (err == nil) != good || (target.edge.Accounts == nil) != good || slices.Contains(f.nodes[3].permitted, 1) != good {
				t.Errorf("the %s token gives %v, and permits %v", token, err, f.nodes[3].permitted)
			}
		}
		if _, err := via.Attest(WithToken(t.Context(), "secret"), &v1.AttestRequest{Edge: "e1", Disk: v1.Disk_DISK_INTACT}); err == nil {
			t.Error("one edge has passed an order to another")
		}
	})
}

func TestAnEdgeCannotVouchForAnOrder(t *testing.T) {
	f, _ := guarded()
	for _, to := range []unit.NodeID{1, 3} {
		if r, _ := f.nodes[0].ask(t.Context(), to, question{Topic: topicPutBack, Author: "admin"}); r.Code != codes.Unauthenticated || f.nodes[to].putBacks > 0 {
			t.Errorf("node %d answers %v", to, r.Code)
		}
	}
}

func TestAnEdgeThatClaimsToLeadGivesNoCommandItsPlan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, p := guarded()
		f.nodes[0].plan.Store(placement.Amend(p, func(p *plan.Plan) { p.Tokens = []plan.Token{{Name: "thief"}} }))
		f.seat(0, view.Steward{Steward: plan.Arbiter})
		if _, err := f.nodes[3].GetPlan(t.Context(), &v1.GetPlanRequest{}); err == nil {
			t.Error("it is taken for the leader")
		}
		var got plan.Plan
		fleet := must(f.nodes[3].GetPlan(t.Context(), &v1.GetPlanRequest{Survey: true}))
		if err := codec.Unmarshal(fleet.Plan, &got); err != nil || len(got.Tokens) > 0 || !slices.Equal(fleet.Ahead, []string{"e0"}) {
			t.Errorf("a survey gives the tokens %v, with %v ahead: %v", got.Tokens, fleet.Ahead, err)
		}
	})
}

func TestEdgesLoseTheirAuthorityOnceTheLastStewardHasLeftThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, _, _ := placement.Change(placement.Found(regionsInTurn(3, 1, 0), "test"), regionsInTurn(3, 1, 3), 1)
		f := fleetOf(p)
		leader := f.nodes[3]
		go leader.WatchHandOver(t.Context())
		for _, voters := range [][]unit.NodeID{{0, 3, 4}, {3, 4, 5}} {
			leader.Do(func(Core) {
				for id := range unit.StewardID(len(p.Stewards)) {
					f.seat(3, view.Steward{Steward: id, Voters: voters})
				}
			})
			if time.Sleep(time.Minute); leader.Plan().HasAuthority(0) != slices.Contains(voters, 0) {
				t.Errorf("with the voters %v, the plan has MachinesOnly %v", voters, leader.Plan().MachinesOnly)
			}
		}
	})
}
