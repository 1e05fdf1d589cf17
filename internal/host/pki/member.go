package pki

import (
	"crypto/x509"
	"fmt"

	"headroom/internal/core/plan"
)

// CheckMember says why a certificate, whose chain has been verified, is not that of one of a plan's nodes.
// A node that only a later plan has passes.
func CheckMember(leaf *x509.Certificate, p *plan.Plan) error {
	id, err := NodeOf(leaf)
	if err != nil {
		return err
	}
	if int(id) < len(p.Nodes) && (p.Nodes[id].State == plan.Retired || p.Nodes[id].Name != leaf.Subject.CommonName) {
		return fmt.Errorf("%q is not a node of this cluster", leaf.Subject.CommonName)
	}
	return newTrust(nil, p.Cluster, p.Keys).refusal(leaf)
}

// Revoked is a plan's word on which keys have been revoked. The zero value knows of none.
type Revoked struct {
	cluster string
	keys    plan.Keys
}

// RevokedIn keeps only what it needs of a plan, which may be large.
func RevokedIn(p *plan.Plan) Revoked { return Revoked{p.Cluster, p.Keys} }

// Has is false for a certificate that the plan does not speak of, such as a proxy's or another cluster's.
func (r Revoked) Has(leaf *x509.Certificate) bool {
	id, err := NodeOf(leaf)
	return err == nil && clusterOf(leaf) == r.cluster && revocationsOf(leaf) < r.keys.RevocationsOf(id)
}
