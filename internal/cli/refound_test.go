package cli

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/codec"
)

func TestRefoundOutwaitsALeaderThatHasLostItsMajority(t *testing.T) {
	for silent, refounded := range map[string]bool{"e1": false, "e1 e2": true} {
		e, a := newScriptedEdge(t)
		others := e.ServeMux
		e.ServeMux = http.NewServeMux()
		e.Handle("/", others)
		serve(e, v1.AdminService_GetPlan_FullMethodName, func(*v1.GetPlanRequest) (*v1.GetPlanResponse, error) {
			return &v1.GetPlanResponse{Plan: codec.Marshal(e.plan), Unreachable: strings.Fields(silent)}, nil
		})
		var looks atomic.Int32
		name := e.plan.Stewards[0].Name
		serveStatus(t, a, scriptedStatus{steward: func() *v1.Steward {
			s := &v1.Steward{Id: name, Leader: "e0", Voters: []string{"e0", "e1", "e2"}}
			if looks.Add(1) == 2 {
				s.Leader = "" // It has resigned, and the later looks show the new one.
			}
			return s
		}})
		if err := a.refound(name, true); (err == nil) != refounded || (e.plan.Stewards[0].Generation > 0) != refounded {
			t.Errorf("with %s silent, the command gave %v", silent, err)
		}
	}
}
