// Package pki makes and checks a cluster's proofs of identity: a certificate for each node,
// signed by an authority that belongs to that cluster alone, and bearer tokens for callers.
package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"headroom/internal/core/unit"
)

const (
	day = 24 * time.Hour

	// DefaultValidity is how long a node's certificate lasts unless the operator says otherwise.
	DefaultValidity = 365 * day

	authorityValidity = 30 * 365 * day

	// backdate lets a node whose clock is behind still reach its peers, and so learn that it is.
	backdate = 30 * day
)

// nodeDomain is in a reserved top-level domain, so no real host's name is taken for a node's.
const nodeDomain = ".node.headroom.invalid"

// nodeName is the name in a certificate that says which node holds it.
func nodeName(id unit.NodeID) string { return strconv.FormatUint(uint64(id), 10) + nodeDomain }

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

// Authority signs one cluster's certificates. No node holds its key.
type Authority struct {
	cert *x509.Certificate
	key  crypto.PrivateKey
}

// NewAuthority makes the authority of a new cluster.
func NewAuthority(cluster string) (*Authority, error) {
	return sign(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Headroom cluster " + cluster},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, authorityValidity, nil)
}

// ParseAuthority is the inverse of CertPEM and KeyPEM.
func ParseAuthority(certPEM, keyPEM []byte) (*Authority, error) {
	pair, err := tls.X509KeyPair(certPEM, keyPEM)
	if err != nil {
		return nil, err
	}
	return &Authority{cert: pair.Leaf, key: pair.PrivateKey}, nil
}

// CertPEM returns the public certificate, which nodes and clients trust.
func (a *Authority) CertPEM() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: a.cert.Raw})
}

// KeyPEM returns the private key.
func (a *Authority) KeyPEM() ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(a.key)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), err
}

// Subject is the node that a certificate is for.
type Subject struct {
	ID    unit.NodeID
	Name  string
	Hosts []string // names and IP addresses at which clients reach its API
}

// Issue makes a new key and certificate for a node. They come as one PEM text, so that
// replacing one file replaces both.
func (a *Authority) Issue(s Subject, validity time.Duration) ([]byte, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: s.Name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		DNSNames:    []string{nodeName(s.ID)},
	}
	for _, host := range s.Hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	leaf, err := sign(template, validity, a)
	if err != nil {
		return nil, fmt.Errorf("certificate for %s: %w", s.Name, err)
	}
	key, err := leaf.KeyPEM()
	return append(leaf.CertPEM(), key...), err
}

// sign makes a key and its certificate, which signs itself if there is no parent.
func sign(template *x509.Certificate, validity time.Duration, parent *Authority) (*Authority, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader) // browsers do not take Ed25519
	if err != nil {
		return nil, err
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-backdate), now.Add(validity)
	if parent == nil {
		parent = &Authority{cert: template, key: key}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, parent.cert, key.Public(), parent.key)
	if err != nil {
		return nil, err
	}
	cert, err := x509.ParseCertificate(der)
	return &Authority{cert: cert, key: key}, err
}
