// Package pki makes and checks a cluster's proofs of identity: a certificate for each node,
// signed by an authority that the cluster trusts, and bearer tokens for callers.
package pki

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"headroom/internal/core/unit"
)

const (
	day = 24 * time.Hour

	// DefaultValidity is how long a node's certificate lasts unless the operator says otherwise.
	DefaultValidity = 365 * day

	// Warning is how long before its end a certificate is said to be running out.
	Warning = 30 * day

	authorityValidity = 30 * 365 * day

	// backdate lets a node whose clock is behind still reach its peers, and so learn that it is.
	backdate = 30 * day
)

// nodeDomain is in a reserved top-level domain, so no real host's name is taken for a node's.
const nodeDomain = ".node.headroom.invalid"

// A certificate's subject has organizational units that start with these. Those of the first releases have neither.
const (
	clusterUnit     = "Headroom cluster " // The cluster's identity follows, since two clusters may share an authority.
	revocationsUnit = "Revocations "      // Subject.Revocations follows.
	mereEdgeUnit    = "Edge beside steward machines"
	speakerUnit     = "Speaks for its cluster"
)

// unitOf returns what follows a prefix in one of a certificate's organizational units, or "".
func unitOf(c *x509.Certificate, prefix string) string {
	for _, text := range c.Subject.OrganizationalUnit {
		if rest, ok := strings.CutPrefix(text, prefix); ok {
			return rest
		}
	}
	return ""
}

// clusterOf returns the cluster that a node's certificate is for, or "". One from the first releases does not say,
// but they signed only with an authority that was made for one cluster and named after it.
func clusterOf(leaf *x509.Certificate) string {
	if stated := unitOf(leaf, clusterUnit); stated != "" {
		return stated
	}
	if cluster, ok := strings.CutPrefix(leaf.Issuer.CommonName, clusterUnit); ok {
		return cluster
	}
	return ""
}

// revocationsOf returns the Subject.Revocations of a node's certificate.
func revocationsOf(leaf *x509.Certificate) int {
	stated, _ := strconv.Atoi(unitOf(leaf, revocationsUnit)) // None counts as zero.
	return stated
}

// NodeName is the name in a certificate that says which node holds it.
func NodeName(id unit.NodeID) string { return strconv.FormatUint(uint64(id), 10) + nodeDomain }

// NodeOf returns the node that a verified certificate was issued to.
func NodeOf(c *x509.Certificate) (unit.NodeID, error) {
	if len(c.DNSNames) > 0 {
		if digits, ok := strings.CutSuffix(c.DNSNames[0], nodeDomain); ok {
			id, err := strconv.ParseUint(digits, 10, 32)
			return unit.NodeID(id), err
		}
	}
	return 0, fmt.Errorf("the certificate of %q names no node", c.Subject.CommonName)
}

// Authority signs a cluster's certificates. No node holds its key.
type Authority struct {
	chain []*x509.Certificate // Its own certificate comes first, and then those of any authorities above it.
	key   crypto.PrivateKey
}

// NewAuthority makes an authority for one cluster alone.
func NewAuthority(cluster string) (*Authority, error) {
	return sign(&x509.Certificate{
		// Some TLS libraries cannot tell apart two trusted authorities of one name.
		Subject:               pkix.Name{CommonName: clusterUnit + cluster, SerialNumber: rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, authorityValidity, nil)
}

// ParseAuthority reads an authority's key and certificate, which may be followed by those above it.
// Certificates in keyPEM take the place of certPEM.
func ParseAuthority(certPEM, keyPEM []byte) (*Authority, error) {
	if bytes.Contains(keyPEM, []byte("ENCRYPTED")) {
		return nil, errors.New("the key is encrypted; 'openssl pkey -in FILE' prints it without its passphrase")
	}
	if bytes.Contains(keyPEM, []byte("BEGIN CERTIFICATE")) {
		certPEM = keyPEM
	}
	pair, err := tls.X509KeyPair(withoutBOM(certPEM), withoutBOM(keyPEM))
	if err != nil {
		return nil, err
	}
	chain, err := x509.ParseCertificates(bytes.Join(pair.Certificate, nil))
	return &Authority{chain: chain, key: pair.PrivateKey}, err
}

// LoadAuthority reads an authority that the operator brings, and checks that it can sign for nodes.
func LoadAuthority(certFile, keyFile string) (*Authority, error) {
	cert, certErr := readSmall(certFile)
	key, keyErr := readSmall(keyFile)
	if err := errors.Join(certErr, keyErr); err != nil {
		return nil, err
	}
	if within := AllCertificates(key); len(within) > 0 && !slices.ContainsFunc(AllCertificates(cert), within[0].Equal) {
		key = withoutCertificates(key) // The key has been certified anew.
	}
	a, err := ParseAuthority(cert, key)
	if err == nil && !a.Certificate().IsCA {
		err = errors.New("the certificate is not that of a CA")
	}
	if err == nil {
		err = a.checkChain()
	}
	if err == nil {
		_, err = a.Issue(Subject{Name: "trial"}, day)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot use %s and %s as a CA: %w", certFile, keyFile, err)
	}
	return a, nil
}

// checkChain refuses a chain that has a root, and does not lead to one. It goes by names, since this program checks fewer kinds of signature than callers may.
func (a *Authority) checkChain() error {
	top := a.Certificate()
	for range a.chain {
		if i := slices.IndexFunc(a.chain, func(c *x509.Certificate) bool { return bytes.Equal(c.RawSubject, top.RawIssuer) }); i >= 0 {
			top = a.chain[i]
		}
	}
	endsIt := func(c *x509.Certificate) bool { return isRoot(c) && bytes.Equal(c.RawSubject, top.RawSubject) }
	if slices.ContainsFunc(a.chain, isRoot) && !slices.ContainsFunc(a.chain, endsIt) {
		return fmt.Errorf("the chain lacks %q, which signed %q, so callers that trust your root would refuse every edge", top.Issuer.CommonName, top.Subject.CommonName)
	}
	return nil
}

func withoutCertificates(text []byte) (others []byte) {
	for block, rest := pem.Decode(withoutBOM(text)); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" {
			others = append(others, pem.EncodeToMemory(block)...)
		}
	}
	return others
}

// Certificate is the authority's own, which nodes and clients trust.
func (a *Authority) Certificate() *x509.Certificate { return a.chain[0] }

// CertPEM returns the text of a ca.crt that trusts this authority.
func (a *Authority) CertPEM() []byte { return EncodeTrust(a.chain[:1], a.chain) }

// Expires is when the first certificate of the chain ends, and with it all that the authority has signed.
func (a *Authority) Expires() time.Time { return earliestEnd(a.chain) }

// HasRoot reports whether the chain is whole. Callers that are built on OpenSSL need that.
func (a *Authority) HasRoot() bool { return slices.ContainsFunc(AllCertificates(a.CertPEM()), isRoot) }

func earliestEnd(chain []*x509.Certificate) time.Time {
	return slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

func isRoot(c *x509.Certificate) bool { return bytes.Equal(c.RawIssuer, c.RawSubject) }

// KeyPEM returns the chain of certificates and then the private key, so that one file holds the whole authority.
func (a *Authority) KeyPEM() ([]byte, error) {
	var text []byte
	for _, c := range a.chain {
		text = append(text, EncodeCertificates(c.Raw)...)
	}
	der, err := x509.MarshalPKCS8PrivateKey(a.key)
	return append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})...), err
}

// Subject is the node that a certificate is for.
type Subject struct {
	Cluster     string
	ID          unit.NodeID
	Name        string
	Hosts       []string // Clients reach the node's API at these names and IP addresses.
	Revocations int      // The node's keys have been revoked so many times before this one.
	Speaker     bool     // It is a steward machine, or the cluster has none. Certificates from before 0.8.0 state neither this nor the next.
	MereEdge    bool     // It is an edge, and the cluster has steward machines to speak for it.
}

// Issue makes a new key and certificate for a node. They come as one PEM text, so that
// replacing one file replaces both.
func (a *Authority) Issue(s Subject, validity time.Duration) ([]byte, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: s.Name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		DNSNames:    []string{NodeName(s.ID)},
	}
	if s.Cluster != "" {
		template.Subject.OrganizationalUnit = append(template.Subject.OrganizationalUnit, clusterUnit+s.Cluster)
	}
	if s.Revocations > 0 {
		template.Subject.OrganizationalUnit = append(template.Subject.OrganizationalUnit, revocationsUnit+strconv.Itoa(s.Revocations))
	}
	if s.Speaker {
		template.Subject.OrganizationalUnit = append(template.Subject.OrganizationalUnit, speakerUnit)
	}
	if s.MereEdge {
		template.Subject.OrganizationalUnit = append(template.Subject.OrganizationalUnit, mereEdgeUnit)
	}
	return a.issue(template, s, validity)
}

// IssueGateway is Issue for a server that is no node.
func (a *Authority) IssueGateway(hosts []string, validity time.Duration) ([]byte, error) {
	s := Subject{Name: "Headroom gateway", Hosts: hosts}
	template := &x509.Certificate{Subject: pkix.Name{CommonName: s.Name}, KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}}
	return a.issue(template, s, validity)
}

func (a *Authority) issue(template *x509.Certificate, s Subject, validity time.Duration) ([]byte, error) {
	for _, host := range s.Hosts {
		name := strings.ToLower(strings.TrimSuffix(host, ".")) // A certificate's names have no final dot.
		switch ip, err := netip.ParseAddr(host); {
		case err == nil:
			template.IPAddresses = append(template.IPAddresses, ip.AsSlice())
		case strings.HasSuffix(name, nodeDomain):
			return nil, fmt.Errorf("certificate for %s: the host %s would let it pass for another node", s.Name, host)
		default:
			template.DNSNames = append(template.DNSNames, name)
		}
	}
	leaf, err := sign(template, validity, a)
	if err == nil {
		err = a.checkIssued(leaf.Certificate())
	}
	if err != nil {
		return nil, fmt.Errorf("certificate for %s: %w", s.Name, err)
	}
	return leaf.KeyPEM()
}

// checkIssued finds an authority that has run out or has yet to begin, or whose constraints forbid what a node needs.
func (a *Authority) checkIssued(leaf *x509.Certificate) error {
	if expiry := a.Expires(); time.Now().After(expiry) {
		return fmt.Errorf("the CA expired on %s; 'headroom cert new-ca' replaces a cluster's CA", expiry.Format(time.DateOnly))
	}
	for _, ca := range a.chain {
		if time.Now().Before(ca.NotBefore) {
			return fmt.Errorf("the CA %q is not valid until %s, and nobody would accept its certificates before then", ca.Subject.CommonName, ca.NotBefore.Format(time.RFC3339))
		}
	}
	roots := x509.NewCertPool()
	roots.AddCert(a.Certificate())
	for _, usage := range leaf.ExtKeyUsage {
		if _, err := leaf.Verify(x509.VerifyOptions{Roots: roots, CurrentTime: leaf.NotBefore, KeyUsages: []x509.ExtKeyUsage{usage}}); err != nil {
			return fmt.Errorf("the CA must allow server and client certificates for names under %s, and for the edges' API hosts and loopback: %w", nodeDomain[1:], err)
		}
	}
	return nil
}

// sign makes a key and its certificate, which signs itself if there is no parent. The result's chain
// holds the authorities above it, but for a root, which clients have already.
func sign(template *x509.Certificate, validity time.Duration, parent *Authority) (*Authority, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader) // Browsers do not take Ed25519.
	if err != nil {
		return nil, err
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-backdate), now.Add(validity)
	if parent == nil {
		parent = &Authority{chain: []*x509.Certificate{template}, key: key}
	}
	issuer := parent.Certificate()
	if issuer.NotBefore.After(template.NotBefore) {
		template.NotBefore = issuer.NotBefore
	}
	if end := parent.Expires(); end.Before(template.NotAfter) { // A node never sees the root, so its own certificate must tell.
		template.NotAfter = end
	}
	der, err := x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), parent.key)
	if err != nil {
		return nil, err
	}
	cert, err := x509.ParseCertificate(der)
	return &Authority{chain: append([]*x509.Certificate{cert}, slices.DeleteFunc(slices.Clone(parent.chain), isRoot)...), key: key}, err
}
