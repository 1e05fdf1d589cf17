package topology

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// checkTenantID wants an id that can stand in a header, a metric's label and a subject.
func checkTenantID(id string) error {
	if strings.EqualFold(id, unit.DefaultTenant.Name()) {
		return errors.New("is kept for the tokens that name no tenant, which may use every class and have no limit")
	}
	return checkEdgeID(id)
}

// tenants reads the list of tenants, once the classes are known.
func (p *parser) tenants(n *node) {
	lines := map[string]int{}
	for _, item := range p.noneOrMore(n, "tenants", plan.MaxTenants) {
		f := p.fields(item, "a tenant", []string{"id"}, "classes", "paths", "edge_limit")
		id, ok := p.checked(f["id"], "tenant id", checkTenantID)
		if !ok {
			continue
		}
		p.unique(lines, strings.ToLower(id), f["id"], "tenant id", id)
		p.out.Tenants = append(p.out.Tenants, plan.Tenant{
			ID: unit.Tenant(id), Classes: p.tenantClasses(f["classes"], id), Paths: p.tenantPaths(f["paths"], id),
			EdgeLimit: p.limit(f["edge_limit"], fmt.Sprintf("edge_limit of tenant %q", id)),
		})
	}
	slices.SortFunc(p.out.Tenants, func(a, b plan.Tenant) int { return cmp.Compare(a.ID, b.ID) })
}

// tenantClasses returns those that a tenant's entry lists, in the order of the classes.
func (p *parser) tenantClasses(n *node, id string) (names []string) {
	what := fmt.Sprintf("classes of tenant %q", id)
	lines := map[string]int{}
	for _, item := range p.allowed(n, what, plan.MaxClasses) {
		if name, ok := p.knownClass(item, what); ok {
			p.unique(lines, name, item, "class", name)
		}
	}
	for _, c := range p.out.Classes {
		if _, listed := lines[c.Name]; listed {
			names = append(names, c.Name)
		}
	}
	return names
}

// tenantPaths returns those that a tenant's entry lists, sorted.
func (p *parser) tenantPaths(n *node, id string) (names []string) {
	lines := map[string]int{}
	for _, item := range p.allowed(n, fmt.Sprintf("paths of tenant %q", id), MaxPaths) {
		if name, ok := p.checked(item, "path name", CheckName); ok {
			p.unique(lines, name, item, "path", name)
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// allowed reads a list of what a tenant may use. An empty one is refused, since it would allow everything.
func (p *parser) allowed(n *node, what string, limit int) []*node {
	if n != nil && n.kind == sequence && len(n.items()) == 0 {
		p.fail(n, "%s is empty; list those that it may use, or leave the key out to allow them all", what)
		return nil
	}
	return p.oneOrList(n, what, limit)
}

// CheckTenantPaths refuses to give a tenant a path that no edge has. One that it has in the running cluster may stay,
// since a reroute around a failure can take a path from every edge. That is why Parse lets it pass.
func (t *Topology) CheckTenantPaths(running *plan.Plan) error {
	for _, tenant := range t.Tenants {
		was := cmp.Or(running.Tenant(tenant.ID), &plan.Tenant{})
		for _, name := range tenant.Paths {
			has := func(e Edge) bool { return slices.ContainsFunc(e.Paths, func(p Path) bool { return p.Name == name }) }
			if !slices.Contains(was.Paths, name) && !slices.ContainsFunc(t.Edges, has) {
				return fmt.Errorf("the paths of tenant %s name %q, which no edge has; letter case matters", tenant.ID, name)
			}
		}
	}
	return nil
}

// limit reads a bandwidth, which is zero if the key is absent.
func (p *parser) limit(n *node, what string) unit.Kbps {
	text, given := p.text(n, what)
	if !given {
		return 0
	}
	limit, err := ParseCapacity(text)
	if err != nil {
		p.fail(n, "%s: %v; for no limit, leave the key out", what, err)
	}
	return limit
}
