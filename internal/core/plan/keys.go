package plan

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"headroom/internal/core/unit"
)

// Keys says which certificates the nodes accept from one another. A node trusts the authorities in
// its own folder and those in Authorities, unless they are in Retired. The zero Keys adds and revokes nothing.
type Keys struct {
	Authorities [][]byte     `pb:"1" json:",omitempty"` // These are certificates in DER. The one that signs comes last.
	Retired     []string     `pb:"2" json:",omitempty"` // Each is the Fingerprint of a former authority.
	Revocations []Revocation `pb:"3" json:",omitempty"`
}

// Revocation refuses all the certificates that a node was given before some point.
type Revocation struct {
	Node  unit.NodeID `pb:"1"`
	Count int         `pb:"2"` // The node's keys have been revoked so many times. A certificate states the count when it was issued.
}

// Fingerprint is the SHA-256 of a certificate in DER, in hexadecimal.
func Fingerprint(der []byte) string {
	sum := sha256.Sum256(der)
	return hex.EncodeToString(sum[:])
}

// RevocationsOf returns the count that a node's certificate must at least state.
func (k *Keys) RevocationsOf(node unit.NodeID) int {
	if i := slices.IndexFunc(k.Revocations, func(r Revocation) bool { return r.Node == node }); i >= 0 {
		return k.Revocations[i].Count
	}
	return 0
}
