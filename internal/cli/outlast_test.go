package cli

import (
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
)

func TestAChangeThatOnlyTheArbitersMembersHaveIsNotConfirmed(t *testing.T) {
	for name, command := range map[string]func(a *admin, net string) error{
		"apply": func(a *admin, net string) error {
			return a.apply(parseTopology(t, strings.ReplaceAll(net, "1Gbps", "1Mbps")), false, true)
		},
		"token revoke": func(a *admin, _ string) error { return a.revokeToken("alice") },
	} {
		for _, dark := range []string{"e0", "e1"} {
			e, a := newScriptedEdge(t)
			net := strings.ReplaceAll(twoEdges, "API", strings.TrimPrefix(a.to.api, "http://"))
			e.plan = sure(placement.AddToken(placement.Found(parseTopology(t, net), "test"), plan.Token{Name: "alice", Role: plan.RoleRead, Digest: "a"}))
			e.unreachable = []string{dark}
			serveView(t, a, func() *v1.GetClusterResponse {
				return &v1.GetClusterResponse{PlanVersion: 3, Stewards: []*v1.Steward{{Leader: "e0", Voters: []string{"e0"}, PlanVersion: 3}}}
			})
			serve(e, v1.AdminService_SuggestAddresses_FullMethodName, func(*v1.SuggestAddressesRequest) (*v1.SuggestAddressesResponse, error) {
				return &v1.SuggestAddressesResponse{}, nil
			})
			err := command(a, net)
			if e.plan.Version != 3 || (err != nil) != (dark == "e1") || err != nil && !strings.Contains(err.Error(), "could undo it") {
				t.Errorf("%s, with %s dark, makes version %d and gives %v", name, dark, e.plan.Version, err)
			}
		}
	}
}
