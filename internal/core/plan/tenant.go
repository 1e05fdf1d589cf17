package plan

import (
	"cmp"
	"slices"

	"headroom/internal/core/unit"
)

// Limits on the tenants that a plan lists, and on their ids.
const (
	MaxTenants     = 256
	MaxTenantBytes = 63
)

// Tenant is what the operator allows one tenant. The default tenant is never listed: it may use every class, and has no limit.
type Tenant struct {
	ID        unit.Tenant `pb:"1" since:"6"`
	Classes   []string    `pb:"2" since:"6" json:",omitempty"` // In the plan's order. With none it may use every class.
	EdgeLimit unit.Kbps   `pb:"3" since:"6" json:",omitempty"` // The most that it may hold on one link of an edge, or zero.
	Paths     []string    `pb:"4" since:"8" json:",omitempty"` // Sorted. With none it may book every path.
}

// MayBook reports whether the tenant may reserve on the paths with a name.
func (t *Tenant) MayBook(path string) bool {
	_, listed := slices.BinarySearch(t.Paths, path)
	return listed || len(t.Paths) == 0
}

// MayUse reports whether the tenant may reserve in the class with a name.
func (t *Tenant) MayUse(class string) bool {
	return len(t.Classes) == 0 || slices.Contains(t.Classes, class)
}

// Tenant returns the tenant with an id, or nil if none is listed.
func (p *Plan) Tenant(id unit.Tenant) *Tenant {
	i, listed := slices.BinarySearchFunc(p.Tenants, id, func(t Tenant, id unit.Tenant) int { return cmp.Compare(t.ID, id) })
	if !listed {
		return nil
	}
	return &p.Tenants[i]
}

// HasTenants reports whether the default tenant shares the edges with others.
func (p *Plan) HasTenants() bool { return len(p.Tenants) > 0 }

// EverHadTenants reports whether a reservation, an event or a caller's token may be another's than the default tenant's.
// All three outlast their tenant's removal.
func (p *Plan) EverHadTenants() bool { return p.HasTenants() || p.HadTenants }

// KnowsFormerTenants reports whether FormerTenants has every tenant that has ever left.
func (p *Plan) KnowsFormerTenants() bool { return !p.HadTenants || p.FormerTenantsWhole }

// tenantsClosed reports whether the tenants are in order and fit a log, and each token's tenant is listed.
func (p *Plan) tenantsClosed() bool {
	last := unit.DefaultTenant
	for _, t := range p.Tenants {
		if t.ID <= last || len(t.ID) > MaxTenantBytes || t.EdgeLimit < 0 || !slices.IsSorted(t.Paths) {
			return false
		}
		last = t.ID
	}
	stray := func(t Token) bool {
		return t.Tenant != unit.DefaultTenant && (t.SeesAll() || p.Tenant(t.Tenant) == nil)
	}
	return len(p.Tenants) <= MaxTenants && p.OwnerLimit >= 0 && !slices.ContainsFunc(p.Tokens, stray)
}

// Tighter reports whether a tenant's or an owner's limit is new, or lower than it was. Zero is no limit.
func Tighter(is, was unit.Kbps) bool { return is != 0 && (was == 0 || is < was) }

// TightensLimits reports whether any such limit is Tighter than in an earlier plan.
func (p *Plan) TightensLimits(earlier *Plan) bool {
	return Tighter(p.OwnerLimit, earlier.OwnerLimit) || slices.ContainsFunc(p.Tenants, func(t Tenant) bool {
		var was unit.Kbps
		if listed := earlier.Tenant(t.ID); listed != nil {
			was = listed.EdgeLimit
		}
		return Tighter(t.EdgeLimit, was)
	})
}
