package cli

import (
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

func TestApplyAsksBeforeANewLimitCountsQuotaOfUnknownClass(t *testing.T) {
	const layout = "max_ttl: 1h\nlinks: [{id: a, capacity: 1Gbps}]\nedges: [{id: e0, peer: '127.0.0.1:1', api: 'API', paths: {p: [a]}}]\nclasses: "
	const before, newLimit = "[{id: call}, {id: tv, up_to: 30%}]", "[{id: call}, {id: tv, up_to: 30%}, {id: bulk, up_to: 10%}]"
	for name, c := range map[string]struct {
		classes       string
		frozenKbps    float64
		answers, asks bool
	}{
		"all is well":              {newLimit, 0, true, false},
		"the edge does not answer": {newLimit, 0, false, true},
		"it is back in doubt":      {newLimit, 300e3, true, true},
		"no limit is new":          {"[{id: emergency}, {id: call}, {id: tv, up_to: 30%}]", 300e3, false, false},
	} {
		e, a := newScriptedEdge(t)
		net := strings.Replace(layout, "API", strings.TrimPrefix(a.to.api, "http://"), 1)
		e.plan = placement.Found(parseTopology(t, net+before), "test")
		serveView(t, a, func() *v1.GetClusterResponse {
			return &v1.GetClusterResponse{PlanVersion: 2, Links: []*v1.Link{{Id: "a", FrozenKbps: c.frozenKbps}}}
		})
		serve(e, v1.AdminService_SuggestAddresses_FullMethodName, func(*v1.SuggestAddressesRequest) (*v1.SuggestAddressesResponse, error) {
			return &v1.SuggestAddressesResponse{}, nil
		})
		if c.answers {
			serve(e, v1.AdminService_GetUse_FullMethodName, func(*v1.GetUseRequest) (*v1.GetUseResponse, error) {
				return &v1.GetUseResponse{Page: wire.Marshal(view.Uses{})}, nil
			})
		}
		a.cmd.SetIn(strings.NewReader(""))
		err := a.apply(parseTopology(t, net+c.classes), false, false)
		if warns := strings.Contains(strings.Join(a.result.Hazards, ""), "new class limit on a"); warns != c.asks || (e.plan.Version == 1) != c.asks {
			t.Errorf("%s: it gives %v, warns of %q, and the plan is at version %d", name, err, a.result.Hazards, e.plan.Version)
		}
	}
}

func TestApplyAsksBeforeANewLimitOnALinkWhoseBooksItCannotRead(t *testing.T) {
	p := &proposal{
		old:  placement.Found(parseTopology(t, oneEdge), "test"),
		next: placement.Found(parseTopology(t, oneEdge+"classes: [{id: call}, {id: tv, up_to: 30%}]"), "test"),
	}
	if p.unheard = append(p.unheard, p.old.Links[0].Steward); len(p.blindLimits(nil)) == 0 {
		t.Error("it asks nothing")
	}
}
