package cli

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/codec"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

const twoEdges = `max_ttl: 1h
links: [{id: west, capacity: 1Gbps}, {id: east, capacity: 1Gbps}, {id: spare, capacity: 1Gbps}]
edges: [{id: e0, peer: '127.0.0.1:1', api: 'API', paths: {p: [west]}}, {id: e1, peer: '127.0.0.1:2', api: 'API', paths: {p: [east]}}]
classes: [{id: call}, {id: tv}]`

// holdings is what each edge that answers has booked.
type holdings map[string][]view.Use

func onWest(path, class string, kbps unit.Kbps) []view.Use {
	return []view.Use{{Path: path, Class: class, Links: []unit.LinkID{0}, Count: 1, Plain: kbps}}
}

// applyToTwo replaces some text of twoEdges, and returns the objections. There must be some just if nothing was changed.
func applyToTwo(t *testing.T, was, is string, held holdings, yes bool) string {
	t.Helper()
	e, a := newScriptedEdge(t)
	before := strings.ReplaceAll(twoEdges, "API", strings.TrimPrefix(a.to.api, "http://"))
	e.plan = placement.Found(parseTopology(t, before), "test")
	serveView(t, a, func() *v1.GetClusterResponse { return &v1.GetClusterResponse{PlanVersion: 2} })
	serve(e, v1.AdminService_SuggestAddresses_FullMethodName, func(*v1.SuggestAddressesRequest) (*v1.SuggestAddressesResponse, error) {
		return &v1.SuggestAddressesResponse{}, nil
	})
	serve(e, v1.AdminService_GetUse_FullMethodName, func(r *v1.GetUseRequest) (*v1.GetUseResponse, error) {
		routes, answers := held[r.Edge]
		if !answers {
			return nil, connect.NewError(connect.CodeUnavailable, nil)
		}
		return &v1.GetUseResponse{Page: codec.Marshal(&view.Uses{Routes: routes})}, nil
	})
	a.cmd.SetIn(strings.NewReader(""))
	err := a.apply(parseTopology(t, strings.ReplaceAll(before, was, is)), false, yes)
	if (err != nil) != (e.plan.Version == 1) {
		t.Errorf("it gives %v, and the plan is at version %d", err, e.plan.Version)
	}
	if err == nil {
		return ""
	}
	return fmt.Sprint(err, a.result.Hazards)
}

func TestApplyTakesNothingUnknownForHarmless(t *testing.T) {
	const last, added = "{id: tv}", "{id: tv}, {id: bulk}"
	for name, c := range map[string]struct {
		was, is string
		held    holdings
		want    string
	}{
		"a reroute":                          {"[west]", "[east]", holdings{"e0": onWest("p", "", 1), "e1": nil}, ""},
		"onto a silent edge's link":          {"[west]", "[east]", holdings{"e0": onWest("p", "", 1)}, "moves reservations to east"},
		"onto another":                       {"[west]", "[spare]", holdings{"e0": onWest("p", "", 1)}, ""},
		"of restored reservations":           {"[west]", "[spare]", holdings{"e0": onWest("p", "", 0), "e1": nil}, "changes paths of e0"},
		"a new last class":                   {last, added, holdings{"e0": onWest("p", "tv", 1), "e1": nil}, ""},
		"which takes those that name none":   {last, added, holdings{"e0": onWest("p", "", 1), "e1": nil}, "from tv to bulk"},
		"or those that name a removed one":   {last, added, holdings{"e0": onWest("p", "gone", 1), "e1": nil}, "from tv to bulk"},
		"or whatever a silent edge may have": {last, added, holdings{"e0": nil}, "from tv to bulk"},
		"a new class before the last":        {last, "{id: video}, " + last, holdings{"e0": onWest("p", "", 1)}, ""},
	} {
		if got := applyToTwo(t, c.was, c.is, c.held, false); !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestYesDoesNotPassARenameWithoutWasThatLeavesReservationsBehind(t *testing.T) {
	for name, c := range map[string]struct {
		held    holdings
		refused bool
	}{
		"all follow their path":      {holdings{"e0": onWest("p", "", 1)}, false},
		"one was booked by its link": {holdings{"e0": onWest("", "", 1), "e1": nil}, true},
		"one's path is gone":         {holdings{"e0": onWest("gone", "", 1), "e1": nil}, true},
		"its edge is cut off":        {holdings{"e1": nil}, true},
	} {
		if got := applyToTwo(t, "west", "backbone", c.held, true); strings.Contains(got, "may mean either") != c.refused || !c.refused && got != "" {
			t.Errorf("%s: got %q", name, got)
		}
	}
}
