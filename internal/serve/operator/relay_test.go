package operator

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/serve/access"
)

func TestAnEdgeOfALargeFleetLeavesTheWorkToAStewardMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := fleetOf(tenThousand())
		f.seatWith(tenThousand(), func(unit.NodeID) view.Standing { return view.Standing{Quota: 1} })
		for _, machine := range f.nodes[firstMachine:][:5] {
			machine.dead = true
		}
		edge, admin := f.nodes[0], WithToken(t.Context(), "admin")
		survey := Front(edge.Service, v1.AdminService_GetPlan_FullMethodName, edge.GetPlan)

		c := must(Front(edge.Service, v1.StatusService_GetCluster_FullMethodName, edge.GetCluster)(t.Context(), &v1.GetClusterRequest{}))
		fleet := must(survey(admin, &v1.GetPlanRequest{Survey: true}))
		if len(c.Edges) != 10_040 || len(fleet.Unreachable) != 5 || edge.asked.Load() > 30 {
			t.Errorf("it shows %d nodes, of which %d are unreachable, after asking %d questions itself", len(c.Edges), len(fleet.Unreachable), edge.asked.Load())
		}
		if _, err := survey(WithToken(t.Context(), "read"), &v1.GetPlanRequest{Survey: true}); status.Code(err) != codes.Unauthenticated {
			t.Errorf("a machine serves an admin's call for a reader: %v", err)
		}
		synctest.Wait()
		f.cutOff(0).asked.Store(0)
		if _, err := survey(admin, &v1.GetPlanRequest{Survey: true}); status.Code(err) != codes.Unavailable || edge.asked.Load() > 30 {
			t.Errorf("without a machine it asks %d nodes, and gives %v", edge.asked.Load(), err)
		}
	})
}

// The node that passes a call on may be a thief's, and have checked nothing.
func TestARelayedCallNeedsItsMethodsRole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := newFleet(t)
		for _, m := range v1.AdminService_ServiceDesc.Methods {
			method := "/" + v1.AdminService_ServiceDesc.ServiceName + "/" + m.MethodName
			for _, token := range []string{"", "read", "export", "reserve", "operate", "admin"} {
				// This cannot be decoded, so a call that is let in does nothing.
				_, err := f.nodes[0].serveRelayed(t.Context(), question{Token: token, Relayed: &relayed{method, []byte{0xff}}})
				allowed := token == "admin" || token == "operate" && access.Declared(method).Role == plan.RoleOperate
				if refused := errors.Is(err, ErrNotAdmin); refused == allowed {
					t.Errorf("%s with the role %q gives %v", method, token, err)
				}
			}
		}
	})
}

func TestANodeWhoseNameIsSlowToLookUpIsNotTakenForDead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := newFleet(t)
		f.nodes[1].dead = true
		f.nodes[0].awaitNames = func(context.Context, ...string) {
			time.Sleep(3 * time.Second)
			f.nodes[1].dead = false
		}
		if _, err := f.nodes[0].GetEdge(t.Context(), &v1.GetEdgeRequest{Id: "e1"}); err != nil {
			t.Error(err)
		}
	})
}
