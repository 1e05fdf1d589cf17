package cli

import (
	"strings"
	"testing"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/host/nodedir"
)

func TestAKeyIsNotRevokedIfTheArbiterNeedsItsEdgeForMembersThatAreAway(t *testing.T) {
	for _, c := range []struct {
		voters, away, stalled string
		revoked               bool
	}{
		{"e0 e1 e2", "e2", "", false},
		{"e0 e1 e2 e3 e4", "e3 e4", "", false},
		{"e0 e1 e2 e3 e4", "e4", "", true},
		{"e0 e1 e2", "e0", "", true},
		{"e1 e2 e3", "e3", "", true},
		{"e0 e1", "", "", true},
		{"e0 e1 e2", "", "e2", false},
		{"e0 e1 e2", "", "e0", true},
		{"e0 e1 e2 e3 e4", "e3", "e4", false},
	} {
		e, a := newScriptedEdge(t)
		e.unreachable = strings.Fields(c.away)
		folder := sure(nodedir.Found(t.TempDir(), withAddresses(e.plan), time.Hour))
		a.to.api, a.to.edge, a.to.dir = "", "e0", folder.Dir
		serveView(t, a, func() *v1.GetClusterResponse {
			return &v1.GetClusterResponse{
				Stewards: []*v1.Steward{{Id: "core-s1", Voters: strings.Fields(c.voters)}},
				Edges:    []*v1.EdgeSummary{{Id: c.stalled, Health: v1.Health_HEALTH_DISK_STALLED}},
			}
		})
		if err := a.revokeKeys(folder, "e0"); (err == nil) != c.revoked || (e.plan.Keys.RevocationsOf(0) > 0) != c.revoked {
			t.Errorf("%+v: the plan has %+v, with %v", c, e.plan.Keys, err)
		}
	}
}
