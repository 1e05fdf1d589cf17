package plan

import "slices"

// Role is what a token may do. Each role may do all that the ones before it may.
type Role uint8

// The roles.
const (
	RoleNone    Role = iota // An unknown or revoked token may do nothing.
	RoleRead                // It may read reservations, events, status and metrics.
	RoleReserve             // It may also reserve, modify, extend and release.
	RoleAdmin               // It may also change the cluster.
)

var roleNames = []string{"none", "read", "reserve", "admin"}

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

// Token is a named credential for the API.
type Token struct {
	Name   string
	Role   Role   // A revoked founding token stays listed with RoleNone. Others are dropped.
	Digest string // The SHA-256 of the token, in hexadecimal.
}

// Keyring returns the tokens that are valid, given the digests of the two founding ones.
func (p *Plan) Keyring(adminDigest, clientDigest string) []Token {
	var valid []Token
	for _, t := range []Token{{FoundingAdminToken, RoleAdmin, adminDigest}, {FoundingClientToken, RoleReserve, clientDigest}} {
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
