package cli

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/view"
	"headroom/internal/host/pki"
)

// newEdgeToUpgrade is a scripted edge that says what it has booked, which is nothing.
func newEdgeToUpgrade(t *testing.T) (*scriptedEdge, *admin) {
	e, a := newScriptedEdge(t)
	serve(e, v1.AdminService_GetUse_FullMethodName, func(*v1.GetUseRequest) (*v1.GetUseResponse, error) { return &v1.GetUseResponse{}, nil })
	return e, a
}

func TestAnUpgradeIsNotFinishedUnaskedBesideTenantsAndOlderTokens(t *testing.T) {
	const tenants = "\ntenants: [{id: isp-b}]\n"
	for name, c := range map[string]struct {
		tenants   string
		token     plan.Token
		from      plan.Features
		yes, asks bool
	}{
		"an older token":   {tenants, plan.Token{Role: plan.RoleReserve}, plan.BaseFeatures - 1, false, true},
		"confirmed":        {tenants, plan.Token{Role: plan.RoleReserve}, plan.BaseFeatures - 1, true, true},
		"finished already": {tenants, plan.Token{Role: plan.RoleReserve}, plan.BaseFeatures, false, false},
		"a tenant's token": {tenants, plan.Token{Role: plan.RoleReserve, Tenant: "isp-b"}, plan.BaseFeatures - 1, false, false},
		"a reader's token": {tenants, plan.Token{Role: plan.RoleRead}, plan.BaseFeatures - 1, false, false},
		"no tenants":       {"", plan.Token{Role: plan.RoleReserve}, plan.BaseFeatures - 1, false, false},
	} {
		e, a := newEdgeToUpgrade(t)
		a.to.credential = filepath.Join(t.TempDir(), "admin.json")
		if err := writeCredential(a.to.credential, sure(pki.NewAuthority("test")).NewCredential()); err != nil {
			t.Fatal(err)
		}
		a.cmd.SetIn(strings.NewReader(""))
		c.token.Name = "older"
		e.plan = sure(placement.AddToken(placement.Found(parseTopology(t, oneEdge+c.tenants), "test"), c.token))
		e.plan.Features = c.from
		err := a.finishUpgrade(c.yes)
		asks, finishes := strings.Contains(fmt.Sprint(a.result.Hazards), "older"), c.yes || !c.asks
		if asks != c.asks || (err == nil) != finishes || e.plan.Allows(plan.SupportedFeatures) != finishes {
			t.Errorf("%s: it asks %q, gives %v, and leaves feature version %d", name, a.result.Hazards, err, e.plan.Features)
		}
	}
}

func TestAnUpgradeKeepsRoomForWhatAnEdgeHasLeftOnAFormerRoute(t *testing.T) {
	e, a := newScriptedEdge(t)
	a.to.credential, a.patience = filepath.Join(t.TempDir(), "admin.json"), 0
	if err := writeCredential(a.to.credential, sure(pki.NewAuthority("test")).NewCredential()); err != nil {
		t.Fatal(err)
	}
	const moved = "max_ttl: 1h\nlinks: [{id: a, capacity: 1Gbps}, {id: b, capacity: 1Gbps}]\nedges: [{id: e0, paths: {p: [b], q: [a]}}]\n"
	e.plan = placement.Found(parseTopology(t, moved), "test")
	e.plan.Features = plan.BaseFeatures
	if err := a.finishUpgrade(true); err == nil || e.plan.Features != plan.BaseFeatures {
		t.Fatalf("beside an edge that does not say what it has booked, it gives %v and feature version %d", err, e.plan.Features)
	}
	onA := e.plan.Nodes[0].Paths[1].Links
	serve(e, v1.AdminService_GetUse_FullMethodName, func(*v1.GetUseRequest) (*v1.GetUseResponse, error) {
		return &v1.GetUseResponse{Page: codec.Marshal(&view.Uses{Routes: []view.Use{{Path: "p", Links: onA, Count: 1}, {Path: "q", Links: onA, Count: 1}}})}, nil
	})
	if err := a.finishUpgrade(true); err != nil {
		t.Fatal(err)
	}
	if kept := e.plan.Uncounted(0, plan.Rank{}); len(kept) != 1 || kept[e.plan.Nodes[0].Paths[0].Links[0]] == 0 {
		t.Errorf("room is kept on %v", kept)
	}
}

func TestANodeThatLacksACommandIsNamedWithTheRemedy(t *testing.T) {
	_, a := newScriptedEdge(t) // Like a node of 0.8.0, it knows no outages.
	if _, err := a.sendOutageOrder(&v1.OutageOrder{Name: "river"}); err == nil || !strings.Contains(err.Error(), "finish-upgrade") {
		t.Errorf("an outage gives %v", err)
	}
}
