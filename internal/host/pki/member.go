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
