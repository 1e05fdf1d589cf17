package plan

import (
	"fmt"
	"slices"

	"headroom/internal/core/unit"
)

// Role is what a token may do. Plans store its number.
type Role uint8

// The roles.
const (
	RoleNone    Role = iota // An unknown or revoked token may do nothing.
	RoleRead                // May read reservations, events, status and metrics.
	RoleReserve             // May read, and reserve, modify, extend and release.
	RoleAdmin               // May do anything.
	RoleOperate             // May read, and declare links down and up.
	RoleExport              // May read, and have retirements wait for its exports. It needs GrowthFeatures.
)

var roleNames = []string{"none", "read", "reserve", "admin", "operate", "export"}

// Allows reports whether a token with this role may make a call that needs another.
func (r Role) Allows(need Role) bool {
	switch need {
	case RoleNone:
		return true
	case RoleRead:
		return r != RoleNone
	default:
		return r == need || r == RoleAdmin
	}
}

func (r Role) String() string {
	if int(r) < len(roleNames) {
		return roleNames[r]
	}
	return "unknown"
}

// RoleNamed is the inverse of String, for the roles that a token can be given.
func RoleNamed(name string) (Role, bool) {
	i := slices.Index(roleNames, name)
	return Role(max(i, 0)), i > 0
}

// The names of the two tokens that a cluster is founded with. Their digests are in each node's
// folder, and they are valid until the plan lists a token of the same name.
const (
	FoundingAdminToken  = "admin"
	FoundingClientToken = "client"
)

// AllTenantsToken names the token with which a cluster's folder reads across tenants.
const AllTenantsToken = "all-tenants"

// RescuedName is the name of the token that a rescue gives a new folder in the place of another.
func RescuedName(name, digest string) string { return fmt.Sprintf("%s-%.6s", name, digest) }

// Token is a named credential for the API.
type Token struct {
	Name   string `pb:"1"`
	Role   Role   `pb:"2"` // A revoked founding token stays listed with RoleNone, as does a spent rescue token. Others are dropped.
	Digest string `pb:"3"` // The SHA-256 of the token, in hexadecimal.

	Tenant unit.Tenant `pb:"4" since:"6" json:",omitempty"` // Only RoleReserve has one.
}

// SeesAll reports whether the token is not confined to its tenant.
func (t Token) SeesAll() bool {
	return t.Role == RoleRead || t.Role == RoleOperate || t.Role == RoleAdmin || t.Role == RoleExport
}

// AwaitsExportsOf reports whether a token may have retirements wait for an export. Dashboards and alarm systems may not.
// The token of the cluster's folder may, under whatever name a rescue has given it, since exports use that by default.
func (p *Plan) AwaitsExportsOf(t Token) bool {
	isFolders := t.Name == AllTenantsToken || t.Name == RescuedName(AllTenantsToken, t.Digest)
	return isFolders || t.Role != RoleRead && t.Role != RoleOperate || !p.Allows(GrowthFeatures)
}

// SpentToken is the entry that ends a rescue token, which edges take on the word of a file in their own folders.
// No operator can give a token such a name.
func SpentToken(digest string) Token {
	return Token{Name: fmt.Sprintf("(rescue %.8s)", digest), Digest: digest}
}

// Keyring returns the tokens that are valid, given the digests of the two founding ones.
func (p *Plan) Keyring(adminDigest, clientDigest string) []Token {
	var valid []Token
	for _, t := range []Token{{Name: FoundingAdminToken, Role: RoleAdmin, Digest: adminDigest}, {Name: FoundingClientToken, Role: RoleReserve, Digest: clientDigest}} {
		if !slices.ContainsFunc(p.Tokens, func(listed Token) bool { return listed.Name == t.Name }) {
			valid = append(valid, t)
		}
	}
	for _, t := range p.Tokens {
		if t.Role != RoleNone {
			valid = append(valid, t)
		}
	}
	return valid
}
