package operator

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// tenThousand has 40 edges, 40 steward machines, and then copies of those edges, since placing that many would take long.
var tenThousand = sync.OnceValue(func() *plan.Plan {
	p := placement.Found(regionsInTurn(40, 40, 40), "test")
	for i := 40; i < 10_000; i++ {
		edge := p.Nodes[i%40]
		edge.Name = fmt.Sprint("e", i)
		link := &p.Links[edge.Paths[0].Links[0]]
		link.Sharers = append(link.Sharers, unit.NodeID(len(p.Nodes)))
		p.Nodes = append(p.Nodes, edge)
	}
	return p
})

const firstMachine = 40

func (f *fleet) cutOff(id unit.NodeID) *fakeNode {
	for _, n := range f.nodes {
		n.dead = n.id != id
	}
	return f.nodes[id]
}

func TestCallersCostANodeThatIsCutOffFromTenThousandLittle(t *testing.T) {
	for id, mostOpen := range map[unit.NodeID]int{0: 360, firstMachine: 720} {
		synctest.Test(t, func(t *testing.T) {
			f, began := fleetOf(tenThousand()), time.Now()
			alone := f.cutOff(id)
			c := must(alone.GetCluster(t.Context(), &v1.GetClusterRequest{}))
			if took := time.Since(began); !c.CutOff || f.calls.Load() > 800 || took > 6*time.Second {
				t.Fatalf("node %d asked %d questions in %v, and cut off is %v", id, f.calls.Load(), took, c.CutOff)
			}
			var callers sync.WaitGroup
			for range 20 {
				callers.Go(func() { _, _ = alone.GetLink(t.Context(), &v1.GetLinkRequest{Id: "l0"}) })
			}
			if callers.Wait(); f.mostOpen > mostOpen {
				t.Errorf("node %d had %d questions open", id, f.mostOpen)
			}
		})
	}
}

func TestASearchThatRunsOutNeverSaysThatAStewardIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := fleetOf(placement.Found(regionsInTurn(2000, 2, 0), "test"))
		c := must(f.nodes[0].GetCluster(t.Context(), &v1.GetClusterRequest{}))
		if text := advice(c); !strings.Contains(text, "were not asked in time") || strings.Contains(text, "refound") || strings.Contains(text, "Power up") {
			t.Errorf("after %d questions it says:\n%s", f.calls.Load(), text)
		}
	})
}

func TestASurveyThatIsCutShortNamesNobodyAsUnreachable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := fleetOf(placement.Found(regionsInTurn(1000, 1, 0), "test"))
		for _, n := range f.nodes[:500] {
			n.dead = true
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if got, err := f.nodes[999].GetPlan(ctx, &v1.GetPlanRequest{Survey: true}); status.Code(err) != codes.Unavailable {
			t.Errorf("%d are unreachable, with the error %v", len(got.GetUnreachable()), err)
		}
	})
}

func TestStatusAdvisesReconnectingOnlyEdgesThatItHasAsked(t *testing.T) {
	for _, edges := range []int{200, 2000} {
		synctest.Test(t, func(t *testing.T) {
			p := placement.Found(regionsInTurn(edges, 2, 6), "test")
			f := fleetOf(p)
			p.Links[0].Sharers = p.Unretired()[:edges]
			p.Links[1].Sharers = p.Links[0].Sharers
			f.seatWith(p, func(unit.NodeID) view.Standing { return view.Standing{Quota: 1} })
			asker := f.nodes[len(f.nodes)-1]
			delete(asker.stewards, p.Links[0].Steward)
			f.nodes[edges].dead = true
			if text := advice(must(asker.GetCluster(t.Context(), &v1.GetClusterRequest{}))); strings.Contains(text, " more") || !strings.Contains(text, "m0") {
				t.Errorf("with only m0 dead beside %d edges, it says:\n%s", edges, text)
			}
		})
	}
}

func TestOnlyEdgesThatWereAskedAreAdvisedToBeGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := fleetOf(tenThousand())
		f.seatWith(tenThousand(), func(unit.NodeID) view.Standing { return view.Standing{Quota: 1, Silent: true} })
		text := advice(must(f.nodes[firstMachine].GetCluster(t.Context(), &v1.GetClusterRequest{})))
		if f.calls.Load() > 800 || strings.Contains(text, "fence end") || !strings.Contains(text, "too many to ask") {
			t.Errorf("after %d questions it says:\n%s", f.calls.Load(), text)
		}
	})
}
