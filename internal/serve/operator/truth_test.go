package operator

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

func advice(c *v1.GetClusterResponse) (text string) {
	for _, p := range c.Problems {
		text += p.Text + " " + p.Remedy + "\n"
	}
	return text
}

func TestTheSmallerSideOfAPartitionGivesNoRemedyForTheOther(t *testing.T) {
	for side, cutOff := range map[int]bool{1: true, 20: true, 45: false} {
		synctest.Test(t, func(t *testing.T) {
			f, p := newFleet(t)
			near := outsiders(p)[:side]
			for _, n := range f.nodes {
				n.dead = !slices.Contains(near, n.id)
			}
			c := must(f.nodes[near[0]].GetCluster(t.Context(), &v1.GetClusterRequest{}))
			if text := advice(c); c.CutOff != cutOff || cutOff == (strings.Contains(text, "refound") || strings.Contains(text, "fence end")) {
				t.Errorf("with %d nodes on its side, cut off is %v, and it says:\n%s", side, c.CutOff, text)
			}
			for _, a := range c.Unreached {
				if id, _ := placement.NodeNamed(p, a.Id); !f.nodes[id].dead {
					t.Errorf("it points to %s, which is on its own side", a.Id)
				}
			}
			sure := must(f.nodes[near[0]].GetCluster(t.Context(), &v1.GetClusterRequest{UnreachedAreDown: true}))
			if sure.CutOff || !strings.Contains(advice(sure), "refound") {
				t.Errorf("told that the others are down, it says:\n%s", advice(sure))
			}
		})
	}
}

func TestFoundersThatWereReplacedAreNotCalledLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, p := newFleet(t)
		others := outsiders(p)
		asker := f.nodes[others[0]]
		if c := must(asker.GetCluster(t.Context(), &v1.GetClusterRequest{})); len(c.Stewards[0].Lost) != 5 {
			t.Errorf("every node answers and none has a replica, but it shows %v", c.Stewards[0])
		}
		for _, id := range others[1:6] { // The members now.
			f.nodes[id].dead = true
		}
		c := must(asker.GetCluster(t.Context(), &v1.GetClusterRequest{Fresh: true}))
		if remedy := c.Problems[0].Remedy; len(c.Stewards[0].Lost) > 0 || !strings.HasPrefix(remedy, "Power up") || !strings.Contains(remedy, nodeName(p, others[1])) {
			t.Errorf("it shows %v, and says: %s", c.Stewards[0], remedy)
		}
	})
}

func TestLinksThatAreFullHeadTheListToUpgrade(t *testing.T) {
	var order []string
	for _, l := range rankRefusing([]*v1.Link{
		{Id: "one typo", CapacityKbps: 40e6, ReservedKbps: 20e6, RefusedKbps: 25e6},
		{Id: "class full", CapacityKbps: 1e6, ReservedKbps: 5e5, RefusedKbps: 8e3, FullClasses: []string{"tv"}},
		{Id: "full", CapacityKbps: 1e6, ReservedKbps: 1e6, RefusedKbps: 16e5},
		{Id: "quiet", CapacityKbps: 1e6, ReservedKbps: 1e6},
	}) {
		order = append(order, l.Id)
	}
	if !slices.Equal(order, []string{"full", "class full", "one typo"}) {
		t.Error(order)
	}
}

func TestAClassAtItsLimitIsNamed(t *testing.T) {
	_, p := newFleet(t)
	p.Classes = []plan.Class{{Name: "call"}, {Name: "tv", UpTo: 90 * plan.Percent}}
	p.DeriveLimits(&plan.Plan{})
	limit := p.Limits[0]
	for reserved, full := range map[unit.Kbps]bool{limit.Capacity: true, limit.Capacity / 2: false} {
		links := DescribeLinks(p, &view.Steward{
			Links:  []view.Link{{Link: limit.Link, Quota: limit.Capacity, Reserved: reserved}},
			Limits: []view.Link{{Link: limit.ID, Quota: limit.Capacity, Reserved: reserved}},
		})
		if text := advice(&v1.GetClusterResponse{Problems: linkProblems(links)}); strings.Contains(text, "shared (tv)") != full {
			t.Errorf("with %d of %d reserved it says %q", reserved, limit.Capacity, text)
		}
	}
}

func TestASilentStewardMachineIsNotTakenForAnEdge(t *testing.T) {
	c := &v1.GetClusterResponse{Edges: []*v1.EdgeSummary{{Id: "m1", StewardMachine: true, Health: v1.Health_HEALTH_SILENT}}}
	if c.Problems = findProblems(c); len(c.Problems) != 1 || !strings.Contains(advice(c), "steward machines do not answer: m1") {
		t.Error(advice(c))
	}
}

func TestTheRoleOperateChangesNoPlan(t *testing.T) {
	for name, c := range map[string]struct {
		refound bool
		also    func(*plan.Plan)
		want    codes.Code
	}{
		"a refounding":      {true, func(*plan.Plan) {}, codes.PermissionDenied},
		"nothing":           {false, func(*plan.Plan) {}, codes.PermissionDenied},
		"a capacity":        {false, func(p *plan.Plan) { p.Links[0].Capacity++ }, codes.PermissionDenied},
		"and a capacity":    {true, func(p *plan.Plan) { p.Links[0].Capacity++ }, codes.PermissionDenied},
		"and a token":       {true, func(p *plan.Plan) { p.Tokens = []plan.Token{{Name: "x", Role: plan.RoleAdmin}} }, codes.PermissionDenied},
		"and a revoked key": {true, func(p *plan.Plan) { p.Keys.Revocations = []plan.Revocation{{Count: 1}} }, codes.PermissionDenied},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, p := newFleet(t)
			next := placement.Amend(p, func(*plan.Plan) {})
			if c.refound {
				next = must(placement.Refound(p, plan.Arbiter, nil, 1))
			} else {
				f.seatAll(p)
			}
			c.also(next)
			_, err := f.nodes[0].ProposePlan(WithToken(t.Context(), "operate"), &v1.ProposePlanRequest{Change: f.changeTo(next)})
			if status.Code(err) != c.want {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}
