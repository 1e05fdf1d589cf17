package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Tenant is one that the topology lists.
type Tenant struct {
	ID        string   `json:"id"`
	Classes   []string `json:"classes,omitempty"`
	Paths     []string `json:"paths,omitempty"`
	EdgeLimit Kbps     `json:"edge_limit,omitempty"`
}

// MarshalJSON gives the rate as a topology file has it.
func (k Kbps) MarshalJSON() ([]byte, error) { return fmt.Appendf(nil, `"%dkbps"`, k), nil }

// OverLimit is the reason of a rejection at one of the two limits after it.
const (
	OverLimit   = "REASON_OVER_LIMIT"
	OwnerLimit  = "LIMIT_OWNER"
	TenantLimit = "LIMIT_TENANT"
)

// Tenant gives a tenant's terms. The default one, whose name is empty, has none.
func (n Network) Tenant(name string) Tenant {
	if i := slices.IndexFunc(n.Tenants, func(t Tenant) bool { return t.ID == name }); i >= 0 {
		return n.Tenants[i]
	}
	return Tenant{}
}

// MayUse reports whether the tenant may ask for a class.
func (t Tenant) MayUse(class string) bool {
	return t.Classes == nil || slices.Contains(t.Classes, cmp.Or(class, Ordinary))
}

// MayBook reports whether the tenant may ask for a path.
func (t Tenant) MayBook(path string) bool { return t.Paths == nil || slices.Contains(t.Paths, path) }

// Qualified is what a record calls a tenant's id or group. Tenants send the same names, and a record
// keeps them apart, so every check on an id also finds what another tenant's call did to it.
func Qualified(tenant, name string) string {
	if tenant == "" || name == "" {
		return name
	}
	return tenant + ":" + name
}

// Bare is a qualified name as it is sent.
func Bare(name string) string { return name[strings.IndexByte(name, ':')+1:] }

// TenantOf gives the tenant of a qualified name.
func TenantOf(name string) string { return name[:max(0, strings.IndexByte(name, ':'))] }

// Scope is whose reservations a reader may see.
type Scope string

// Everybody is the scope of a reader that sees all tenants.
const Everybody Scope = ""

// Only is the scope of a tenant's own token.
func Only(tenant string) Scope { return Scope(cmp.Or(tenant, "default")) }

// Has reports whether an id is in the scope.
func (s Scope) Has(id string) bool { return s == Everybody || s == Only(TenantOf(id)) }

// Scopes are all that the network's readers can have.
func (n Network) Scopes() []Scope {
	scopes := []Scope{Everybody, Only("")}
	for _, t := range n.Tenants {
		scopes = append(scopes, Only(t.ID))
	}
	return scopes
}
