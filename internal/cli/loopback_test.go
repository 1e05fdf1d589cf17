package cli

import (
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
)

func TestAMoveOntoLoopbackIsAskedAboutAndCanBeUndone(t *testing.T) {
	e, a := newScriptedEdge(t)
	serve(e, v1.AdminService_SuggestAddresses_FullMethodName, func(*v1.SuggestAddressesRequest) (*v1.SuggestAddressesResponse, error) {
		return &v1.SuggestAddressesResponse{}, nil
	})
	trial := strings.ReplaceAll(remoteEdge, "192.0.2.1", "127.0.0.1")
	for _, step := range [][2]string{{remoteEdge, trial}, {trial, remoteEdge}} {
		e.plan = placement.Found(parseTopology(t, step[0]), "test")
		p, err := a.propose(parseTopology(t, step[1]))
		if err != nil || p.next.Nodes[0].PeerAddr == e.plan.Nodes[0].PeerAddr {
			t.Fatalf("the file's addresses are ignored, or %v", err)
		}
		a.cmd.SetIn(strings.NewReader(""))
		if err := a.apply(p.wanted, false, false); err == nil || e.plan.Version != 1 || len(a.result.Hazards) != 1 {
			t.Errorf("without a word from the operator it gives %v, warns of %v, and the plan is at version %d", err, a.result.Hazards, e.plan.Version)
		}
	}
}
