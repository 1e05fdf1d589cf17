package pki

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// trust is whom a node accepts under one plan. It is never modified.
type trust struct {
	cluster     string // Empty until the node has a plan.
	keys        plan.Keys
	authorities []*x509.Certificate
	roots       *x509.CertPool
}

func newTrust(inFolder []*x509.Certificate, cluster string, keys plan.Keys) *trust {
	t := &trust{cluster: cluster, keys: keys, authorities: Trusted(inFolder, keys), roots: x509.NewCertPool()}
	for _, ca := range t.authorities {
		t.roots.AddCert(ca)
	}
	return t
}

// Trusted lists the authorities that are trusted, given those that a folder names. The newest comes last. A plan that
// lists any lists all that it knows of, so one that only the folder names was made while the cluster was out of reach.
func Trusted(inFolder []*x509.Certificate, keys plan.Keys) (all []*x509.Certificate) {
	for _, der := range keys.Authorities {
		if ca, err := x509.ParseCertificate(der); err == nil { // One that cannot be read is not trusted.
			all = append(all, ca)
		}
	}
	for _, ca := range inFolder {
		if !slices.ContainsFunc(all, ca.Equal) {
			all = append(all, ca)
		}
	}
	return slices.DeleteFunc(all, func(ca *x509.Certificate) bool { return slices.Contains(keys.Retired, plan.Fingerprint(ca.Raw)) })
}

// verify checks a node's certificate as of some time.
func (t *trust) verify(leaf *x509.Certificate, at time.Time) error {
	options := x509.VerifyOptions{Roots: t.roots, CurrentTime: at, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if _, err := leaf.Verify(options); err != nil {
		return err
	}
	return t.refusal(leaf)
}

// verifyOwn leaves dates for peers to judge. A node whose own clock is wrong must still start and say so.
func (t *trust) verifyOwn(leaf *x509.Certificate) error {
	err := t.verify(leaf, leaf.NotBefore)
	if _, unknown := errors.AsType[x509.UnknownAuthorityError](err); unknown {
		return fmt.Errorf("the certificate is not from this cluster, or its CA has been dropped or is missing from ca.crt: %w", err)
	}
	return err
}

// refusal says why a certificate is refused although a trusted authority signed it.
func (t *trust) refusal(leaf *x509.Certificate) error {
	id, err := NodeOf(leaf)
	if err != nil {
		return err
	}
	if t.cluster != "" && clusterOf(leaf) != t.cluster {
		return fmt.Errorf("the certificate of %q is not from this cluster", leaf.Subject.CommonName)
	}
	if revocationsOf(leaf) < t.keys.RevocationsOf(id) {
		return fmt.Errorf("the certificate of %q has been revoked", leaf.Subject.CommonName)
	}
	return nil
}

// issuedBy reports whether a certificate names an authority as its issuer. It checks no signature.
func issuedBy(leaf, ca *x509.Certificate) bool {
	return bytes.Equal(leaf.RawIssuer, ca.RawSubject) && bytes.Equal(leaf.AuthorityKeyId, ca.SubjectKeyId)
}

// EncodeCertificates turns certificates in DER into one PEM text.
func EncodeCertificates(ders ...[]byte) (text []byte) {
	for _, der := range ders {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	return text
}

// aboveLine parts a ca.crt. OpenSSL accepts a chain only if it ends in a root, so callers need the authorities above the
// cluster's. Nodes must not trust those, or anything that the operator's root has signed could pass for an edge.
const aboveLine = "# The CAs above the cluster's follow. They are for callers, and Headroom itself does not trust them."

// EncodeTrust writes a ca.crt, with as much of each authority's chain as is among the known certificates.
func EncodeTrust(trusted, known []*x509.Certificate) (text []byte) {
	all := slices.Clone(trusted)
	for i := 0; i < len(all); i++ {
		if i == len(trusted) {
			text = append(text, aboveLine+"\n"...)
		}
		text = append(text, EncodeCertificates(all[i].Raw)...)
		issuer := slices.IndexFunc(known, func(ca *x509.Certificate) bool { return all[i].CheckSignatureFrom(ca) == nil })
		if issuer >= 0 && !slices.ContainsFunc(all, known[issuer].Equal) {
			all = append(all, known[issuer])
		}
	}
	return text
}

// StillVouchesFor reports whether a caller that trusts every certificate in a ca.crt accepts what one of the dropped
// authorities has signed. A node presents its chain, so it is enough that one of those certificates signed that authority.
func StillVouchesFor(text []byte, dropped []*x509.Certificate) bool {
	return slices.ContainsFunc(AllCertificates(text), func(above *x509.Certificate) bool {
		return slices.ContainsFunc(dropped, func(ca *x509.Certificate) bool { return ca.CheckSignatureFrom(above) == nil })
	})
}

// SignedBy reaches a node only if one authority itself has signed its certificate, as the node's peers demand.
// Any other certificate gives a *tls.CertificateVerificationError.
func SignedBy(ca *x509.Certificate, node unit.NodeID) *tls.Config {
	t := newTrust([]*x509.Certificate{ca}, "", plan.Keys{})
	return &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: t.roots, ServerName: NodeName(node),
		VerifyConnection: func(state tls.ConnectionState) error {
			// An authority that was certified anew has the old one's key, but the node would not start with a certificate from before that.
			if err := cmp.Or(t.verify(state.PeerCertificates[0], time.Now()), t.verifyOwn(state.PeerCertificates[0])); err != nil {
				return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
			}
			return nil
		},
	}
}

// ChainEnd returns when an authority stops being valid, as far as the known certificates show its chain.
func ChainEnd(ca *x509.Certificate, known []*x509.Certificate) time.Time {
	return earliestEnd(AllCertificates(EncodeTrust([]*x509.Certificate{ca}, known)))
}

// AllCertificates reads every certificate in a PEM text.
func AllCertificates(text []byte) (all []*x509.Certificate) {
	for block, rest := pem.Decode(withoutBOM(text)); block != nil; block, rest = pem.Decode(rest) {
		if c, err := x509.ParseCertificate(block.Bytes); err == nil {
			all = append(all, c)
		}
	}
	return all
}

// ParseCertificates reads the authorities that a ca.crt trusts, of which there must be at least one.
func ParseCertificates(text []byte) ([]*x509.Certificate, error) {
	text, _, _ = bytes.Cut(text, []byte(aboveLine))
	all := AllCertificates(text)
	if len(all) == 0 {
		return nil, errors.New("the cluster's CA certificate is missing or unreadable")
	}
	return all, nil
}

func parseRoots(text []byte) (*x509.CertPool, error) {
	authorities, err := ParseCertificates(text)
	return newTrust(authorities, "", plan.Keys{}).roots, err
}

// withoutBOM drops the mark that some editors put at the start of a file.
func withoutBOM(text []byte) []byte { return bytes.TrimPrefix(text, []byte("\ufeff")) }

// TrustingNobody ends every handshake in a *tls.CertificateVerificationError, which holds the certificate that was shown.
func TrustingNobody() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: x509.NewCertPool(), ServerName: nodeDomain[1:]}
}

// FromUnknownAuthority reports whether a certificate of a cluster names none of the known authorities as its issuer. If those lack
// one that was dropped, it must also be no older than any of them. It checks no signature.
func FromUnknownAuthority(leaf *x509.Certificate, p *plan.Plan, known []*x509.Certificate) bool {
	forgotten := slices.ContainsFunc(p.Keys.Retired, func(dropped string) bool {
		return !slices.ContainsFunc(known, func(ca *x509.Certificate) bool { return plan.Fingerprint(ca.Raw) == dropped })
	})
	explains := func(ca *x509.Certificate) bool {
		return issuedBy(leaf, ca) || forgotten && leaf.NotBefore.Before(ca.NotBefore)
	}
	return unitOf(leaf, clusterUnit) == p.Cluster && !slices.ContainsFunc(known, explains)
}
