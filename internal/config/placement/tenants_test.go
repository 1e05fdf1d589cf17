package placement_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
)

func letting(t *testing.T, replacements ...string) *topology.Topology {
	t.Helper()
	parsed, err := topology.Parse("t", []byte(strings.NewReplacer(replacements...).Replace(`max_ttl: 1h
classes: [{id: call}, {id: game}]
tenants: [{id: isp-b, classes: [game], edge_limit: 2Gbps}]
links: [{id: l, capacity: 10G}]
edges: [{id: a, paths: {p: [l]}, subscribers: [10.1.0.0/16]}, {id: b, paths: {p: [l], q: [l]}}]
`)))
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func TestChangesToTenantsAndSubscribersAreShown(t *testing.T) {
	old := placement.Found(letting(t), "c")
	for _, c := range []struct{ old, with, step, hazard string }{
		{"2Gbps", "1Gbps", "tenant isp-b: edge_limit 2Gbps -> 1Gbps", ""},
		{"max_ttl", "owner_limit: 1G\nmax_ttl", "owner_limit: none -> 1Gbps", ""},
		{"[game]", "[call]", "may use game -> call", "that name game or no class"},
		{"{id: game}", "{id: game}, {id: bulk}", "setting classes", "that name no class"},
		{"[game]", "[game], paths: [p]", "may book every path -> p", "extend reservations on these paths: q."},
		{"[game]", "[game], paths: [q, p]", "may book every path -> p, q", ""},
		{"isp-b", "isp-c", "remove tenant isp-b", "It removes tenant isp-b"},
		{"10.1.0.0/16", "10.1.0.0/16, 10.2.0.0/16", "edge a: gains the subscribers 10.2.0.0/16\n", ""},
	} {
		wanted := letting(t, c.old, c.with)
		next, diff, err := placement.Change(old, wanted, 1)
		if err != nil {
			t.Fatal(err)
		}
		hazards := strings.Join(placement.Hazards(old, next, wanted), " ")
		if !strings.Contains(diff.String(), c.step) || !strings.Contains(hazards, c.hazard) || c.hazard == "" && hazards != "" || !reflect.DeepEqual(placement.Topology(next), wanted) {
			t.Errorf("%s gives:\n%s%s", c.with, diff, hazards)
		}
	}
}

func TestATenantGetsOnlyPathsThatExistButKeepsOneThatARerouteTakesAway(t *testing.T) {
	misspelt, given := letting(t, "[game]", "[game], paths: [Q]"), letting(t, "[game]", "[game], paths: [q]")
	p := placement.Found(given, "c")
	_, _, applied := placement.Change(p, misspelt, 1)
	for _, err := range []error{applied, misspelt.CheckNewNames(nil)} {
		if err == nil || !strings.Contains(err.Error(), `name "Q", which no edge has`) {
			t.Errorf("a misspelt path gives %v", err)
		}
	}
	if _, _, err := placement.Change(p, letting(t, "[game]", "[game], paths: [q]", ", q: [l]", ""), 1); err != nil {
		t.Error(err)
	}
	p = placement.Found(letting(t), "c")
	p.Features = plan.GrowthFeatures - 1
	if _, _, err := placement.Change(p, given, 1); err == nil || !strings.Contains(err.Error(), "finish-upgrade") {
		t.Errorf("before the upgrade is finished, paths give %v", err)
	}
}

func TestAFormerTenantsIDIsNotReusedUnasked(t *testing.T) {
	p := placement.Found(letting(t), "c")
	for _, step := range []struct {
		id   string
		asks bool
	}{{"isp-c", false}, {"isp-d", false}, {"isp-b", true}, {"isp-b", false}, {"isp-c", true}} {
		wanted := letting(t, "isp-b", step.id)
		next, _, err := placement.Change(p, wanted, 1)
		if err != nil {
			t.Fatal(err)
		}
		if hazards := strings.Join(placement.Hazards(p, next, wanted), " "); strings.Contains(hazards, "former tenant") != step.asks {
			t.Errorf("%s gives: %s", step.id, hazards)
		}
		p = next
	}
}

func TestATokenNeedsATenantThatIsListed(t *testing.T) {
	p := placement.Found(letting(t), "c")
	for says, token := range map[string]plan.Token{
		"needs --tenant; they are isp-b": {Name: "x", Role: plan.RoleReserve},
		"it lists isp-b":                 {Name: "x", Role: plan.RoleReserve, Tenant: "isp-c"},
		"sees every tenant":              {Name: "x", Role: plan.RoleRead, Tenant: "isp-b"},
	} {
		if err := placement.CheckTenantFlag(p, token.Role, string(token.Tenant)); !strings.Contains(fmt.Sprint(err), says) {
			t.Errorf("%+v gives: %v", token, err)
		}
	}
	p = must(placement.AddToken(p, plan.Token{Name: "portal", Role: plan.RoleReserve, Tenant: "isp-b"}))(t)
	if _, _, err := placement.Change(p, letting(t, "isp-b", "isp-c"), 1); !strings.Contains(fmt.Sprint(err), "has the tokens portal") {
		t.Errorf("removing a tenant that has a token gives: %v", err)
	}
}

func TestATenantThatLeftBeforeTheUpgradeIsNotBroughtBackUnasked(t *testing.T) {
	p := placement.Found(letting(t), "c")
	p, _, err := placement.Change(p, letting(t, "isp-b", "isp-c"), 1)
	if err != nil {
		t.Fatal(err)
	}
	p.FormerTenants, p.FormerTenantsWhole = nil, false // Release 0.7.0 kept neither.
	next, _, err := placement.Change(p, letting(t), 1)
	if err != nil {
		t.Fatal(err)
	}
	if hazards := strings.Join(placement.Hazards(p, next, letting(t)), " "); !strings.Contains(hazards, "former tenant") {
		t.Errorf("it asks only: %s", hazards)
	}
}

func TestTheFirstTenantIsNotListedUnaskedBesideOlderTokens(t *testing.T) {
	for role, asks := range map[plan.Role]bool{plan.RoleReserve: true, plan.RoleRead: false} {
		p := must(placement.AddToken(placement.Found(letting(t, "tenants:", "#"), "c"), plan.Token{Name: "older", Role: role}))(t)
		for _, first := range []bool{true, false} {
			next, _, err := placement.Change(p, letting(t), 1)
			if err != nil {
				t.Fatal(err)
			}
			if hazards := strings.Join(placement.Hazards(p, next, letting(t)), " "); strings.Contains(hazards, "older") != (asks && first) {
				t.Errorf("with the role %s, at the first listing (%t): %s", role, first, hazards)
			}
			p = next
		}
	}
}
