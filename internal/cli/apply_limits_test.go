package cli

import (
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/codec"
	"headroom/internal/core/view"
)

const oneLink = "max_ttl: 1h\nlinks: [{id: a, capacity: 1Gbps}]\nedges: [{id: e0, peer: '127.0.0.1:1', api: 'API', paths: {p: [a]}}]\nclasses: "

// asksBefore reports whether a change to one edge's network, whose link is named a, is held back with a warning.
func asksBefore(t *testing.T, before, after string, frozenKbps float64, answers bool, warning string) bool {
	t.Helper()
	e, a := newScriptedEdge(t)
	api := strings.NewReplacer("API", strings.TrimPrefix(a.to.api, "http://"))
	e.plan = placement.Found(parseTopology(t, api.Replace(before)), "test")
	serveView(t, a, func() *v1.GetClusterResponse {
		return &v1.GetClusterResponse{PlanVersion: 2, Links: []*v1.Link{{Id: "a", FrozenKbps: frozenKbps}}}
	})
	serve(e, v1.AdminService_SuggestAddresses_FullMethodName, func(*v1.SuggestAddressesRequest) (*v1.SuggestAddressesResponse, error) {
		return &v1.SuggestAddressesResponse{}, nil
	})
	if answers {
		serve(e, v1.AdminService_GetUse_FullMethodName, func(*v1.GetUseRequest) (*v1.GetUseResponse, error) {
			return &v1.GetUseResponse{Page: codec.Marshal(&view.Uses{})}, nil
		})
	}
	a.cmd.SetIn(strings.NewReader(""))
	err := a.apply(parseTopology(t, api.Replace(after)), false, false)
	warns := strings.Contains(strings.Join(a.result.Hazards, ""), warning)
	if (e.plan.Version == 1) != warns {
		t.Errorf("it gives %v, warns of %q, and the plan is at version %d", err, a.result.Hazards, e.plan.Version)
	}
	return warns
}

func TestApplyAsksBeforeANewLimitCountsQuotaOfUnknownClass(t *testing.T) {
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
		if asksBefore(t, oneLink+before, oneLink+c.classes, c.frozenKbps, c.answers, "new class limit on a") != c.asks {
			t.Errorf("%s: it should be %v that it asks", name, c.asks)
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

func TestApplyAsksBeforeItLowersALinkWhoseQuotaMayBeFrozen(t *testing.T) {
	const before = oneLink + "[{id: call}, {id: tv, up_to: 30%}]"
	for name, c := range map[string]struct {
		was, is       string
		frozenKbps    float64
		answers, asks bool
	}{
		"all is well":              {"1Gbps", "500Mbps", 0, true, false},
		"the edge does not answer": {"1Gbps", "500Mbps", 0, false, true},
		"it is back in doubt":      {"1Gbps", "500Mbps", 300e3, true, true},
		"a limit is lowered":       {"30%", "10%", 300e3, true, true},
		"the link is raised":       {"1Gbps", "2Gbps", 300e3, false, false},
	} {
		if asksBefore(t, before, strings.Replace(before, c.was, c.is, 1), c.frozenKbps, c.answers, "It lowers a,") != c.asks {
			t.Errorf("%s: it should be %v that it asks", name, c.asks)
		}
	}
}
