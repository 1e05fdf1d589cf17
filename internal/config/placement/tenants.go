package placement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// checkTenants refuses paths that some node's release may not know yet, or that are misspelt.
func (d *draft) checkTenants(t *topology.Topology) error {
	var early error
	if slices.ContainsFunc(t.Tenants, func(t plan.Tenant) bool { return t.Paths != nil }) {
		early = d.next.Require(plan.GrowthFeatures, "a tenant's paths")
	}
	return cmp.Or(early, t.CheckTenantPaths(d.old), d.checkTokens())
}

// checkTokens keeps a tenant until its tokens are revoked, since they would be good again for whoever next had its id.
func (d *draft) checkTokens() error {
	for _, t := range d.old.Tenants {
		var names []string
		for _, token := range d.next.Tokens {
			if token.Tenant == t.ID {
				names = append(names, token.Name)
			}
		}
		if names != nil && d.next.Tenant(t.ID) == nil {
			return fmt.Errorf("the topology lacks tenant %s, which has the tokens %s; to remove it, first revoke those with 'headroom token revoke'", t.ID, SomeOf(names))
		}
	}
	return nil
}

// rememberTenants keeps the ids of the tenants that leave, since their reservations and events stay under those.
func (d *draft) rememberTenants() {
	const mostRemembered = 4 * plan.MaxTenants
	d.next.HadTenants = d.old.EverHadTenants()
	var former []unit.Tenant
	keep := func(id unit.Tenant) {
		if d.next.Tenant(id) == nil {
			former = append(former, id)
		}
	}
	for _, id := range d.old.FormerTenants {
		keep(id)
	}
	for _, t := range d.old.Tenants {
		keep(t.ID)
	}
	d.next.FormerTenants = former[max(0, len(former)-mostRemembered):]
	d.next.FormerTenantsWhole = d.next.HadTenants && d.old.KnowsFormerTenants() && len(former) <= mostRemembered
}

// CheckTenantFlag checks the tenant that an operator has named for a new token, or "" for none.
// The default tenant may use every class, so beside others it gets a token only by its name.
func CheckTenantFlag(p *plan.Plan, role plan.Role, name string) error {
	var ids []string
	for _, t := range p.Tenants {
		ids = append(ids, string(t.ID))
	}
	switch tenant := unit.TenantNamed(name); {
	case name == "" && role == plan.RoleReserve && p.HasTenants():
		return fmt.Errorf("the topology lists tenants, so a token with the role reserve needs --tenant; they are %s, and your own callers are default", SomeOf(ids))
	case name != "" && role != plan.RoleReserve:
		return fmt.Errorf("the role %s sees every tenant; only a token with the role reserve can have --tenant", role)
	case tenant != unit.DefaultTenant && p.Tenant(tenant) == nil:
		return fmt.Errorf("the topology has no tenant %.70q; it lists %s", name, cmp.Or(SomeOf(ids), "none"))
	}
	return nil
}

func (d *Diff) tenants(old, next *plan.Plan) {
	classes := func(t *plan.Tenant) string { return cmp.Or(strings.Join(t.Classes, ", "), "every class") }
	paths := func(t *plan.Tenant) string { return cmp.Or(strings.Join(t.Paths, ", "), "every path") }
	for _, was := range old.Tenants {
		if next.Tenant(was.ID) == nil {
			d.add(Remove, "tenant", string(was.ID), "its reservations run to their end")
		}
	}
	for _, is := range next.Tenants {
		name, limit := string(is.ID), topology.FormatLimit(is.EdgeLimit)
		if was := old.Tenant(is.ID); was == nil {
			d.add(Add, "tenant", name, fmt.Sprintf("may use %s on %s; edge_limit %s", classes(&is), paths(&is), cmp.Or(limit, "none")))
		} else {
			d.altered("tenant", name, "may use", classes(was), classes(&is))
			d.altered("tenant", name, "may book", paths(was), paths(&is))
			d.altered("tenant", name, "edge_limit", topology.FormatLimit(was.EdgeLimit), limit)
		}
	}
}

// returningTenants lists the new tenants that may get what an earlier one has left.
func returningTenants(old, next *plan.Plan) (hazards []string) {
	var doubtful []string
	for _, t := range next.Tenants {
		if slices.Contains(old.FormerTenants, t.ID) {
			hazards = append(hazards, fmt.Sprintf("It brings back the former tenant %s, whose tokens will see and can release all that is left under that id. Give anybody else a new id.", t.ID))
		} else if old.Tenant(t.ID) == nil && !old.KnowsFormerTenants() {
			doubtful = append(doubtful, string(t.ID))
		}
	}
	if doubtful != nil {
		hazards = append(hazards, fmt.Sprintf("The cluster does not remember every former tenant. If one had the id %s, the new one will see and can release all that it left.", SomeOf(doubtful)))
	}
	return hazards
}

// UnassignedTokens asks about the tokens that may have been made before any had to name its tenant. It does so at the first tenant,
// or else when the upgrade from a release that did not ask is finished.
func UnassignedTokens(old, next *plan.Plan) []string {
	var names []string
	for _, t := range next.Tokens {
		if t.Role == plan.RoleReserve && t.Tenant == unit.DefaultTenant && t.Name != plan.FoundingClientToken {
			names = append(names, t.Name)
		}
	}
	finishesUpgrade := old.PredatesBase() && !next.PredatesBase()
	if old.HasTenants() && !finishesUpgrade || !next.HasTenants() || names == nil {
		return nil
	}
	return []string{fmt.Sprintf("These tokens name no tenant, so they count as your own: %s. They may use every class, release your reservations and read every tenant's metrics. "+
		"First revoke any that an outsider has.", SomeOf(names))}
}

// tenantHazards lists the changes that end a tenant's sessions, or give it another's data.
func tenantHazards(old, next *plan.Plan) []string {
	hazards := append(returningTenants(old, next), UnassignedTokens(old, next)...)
	for _, was := range old.Tenants {
		is := next.Tenant(was.ID)
		if is == nil {
			hazards = append(hazards, fmt.Sprintf("It removes tenant %s. Its live reservations cannot be extended, and no other tenant inherits them.", was.ID))
			continue
		}
		var lost []string
		for _, c := range append(slices.Clip(old.Classes), plan.Class{}) {
			if was.MayUse(old.CountsAs(c.Name)) && !is.MayUse(next.CountsAs(c.Name)) {
				lost = append(lost, cmp.Or(c.Name, "no class"))
			}
		}
		if lost != nil {
			hazards = append(hazards, fmt.Sprintf("Tenant %s can no longer make or extend reservations that name %s.", was.ID, strings.Join(lost, " or ")))
		}
		if lost := lostPaths(old, &was, is); lost != nil {
			hazards = append(hazards, fmt.Sprintf("Tenant %s can no longer make or extend reservations on these paths: %s.", was.ID, SomeOf(lost)))
		}
	}
	return hazards
}

// lostPaths names the paths of a plan that a tenant was given, and is given no longer.
func lostPaths(p *plan.Plan, was, is *plan.Tenant) []string {
	if slices.Equal(was.Paths, is.Paths) {
		return nil
	}
	lost := map[string]bool{}
	for i := range p.Nodes {
		for _, path := range p.Nodes[i].Paths {
			if was.MayBook(path.Name) && !is.MayBook(path.Name) {
				lost[path.Name] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(lost))
}
