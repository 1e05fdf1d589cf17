package operator

import (
	"testing"
	"testing/synctest"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

func TestAKeyIsNotRevokedIfTheArbiterNeedsItsEdgeForMembersThatAreAway(t *testing.T) {
	type nodes = []unit.NodeID
	for _, c := range []struct {
		voters, dead, stalled nodes
		want                  codes.Code
	}{
		{nodes{0, 1, 2}, nodes{2}, nil, codes.FailedPrecondition},
		{nodes{0, 1, 2}, nil, nodes{2}, codes.FailedPrecondition},
		{nodes{0, 1, 2, 3, 4}, nodes{3, 4}, nil, codes.FailedPrecondition},
		{nodes{0, 1, 2, 3, 4}, nodes{3}, nodes{4}, codes.FailedPrecondition},
		{nodes{0, 1, 2, 3, 4}, nodes{4}, nil, codes.OK},
		{nodes{0, 1, 2}, nodes{0}, nil, codes.OK},
		{nodes{0, 1, 2}, nil, nodes{0}, codes.OK},
		{nodes{1, 2, 3}, nodes{3}, nil, codes.OK},
		{nodes{0, 1}, nil, nil, codes.OK},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, p := newFleet(t)
			leader := f.nodes[1]
			f.seat(leader.id, view.Steward{Steward: plan.Arbiter, Voters: c.voters})
			for _, id := range c.dead {
				f.nodes[id].dead = true
			}
			for _, id := range c.stalled {
				f.nodes[id].edge.DiskStalled = true
			}
			err := leader.commit(t.Context(), question{Plan: placement.RevokeKeys(p, 0)}, "admin")
			if revoked := leader.Plan().Keys.RevocationsOf(0) > 0; status.Code(err) != c.want || revoked != (c.want == codes.OK) {
				t.Errorf("%+v: the plan has %+v, with %v", c, leader.Plan().Keys, err)
			}
		})
	}
}
