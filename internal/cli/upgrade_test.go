package cli

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/host/pki"
)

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
		e, a := newScriptedEdge(t)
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

func TestANodeThatLacksACommandIsNamedWithTheRemedy(t *testing.T) {
	_, a := newScriptedEdge(t) // Like a node of 0.8.0, it knows no outages.
	if _, err := a.sendOutageOrder(&v1.OutageOrder{Name: "river"}); err == nil || !strings.Contains(err.Error(), "finish-upgrade") {
		t.Errorf("an outage gives %v", err)
	}
}
