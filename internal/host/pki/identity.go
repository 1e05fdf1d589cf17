package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"headroom/internal/core/unit"
)

// Identity is a running node's certificate. It reads its file again for each handshake, so a
// renewal needs neither a restart nor a signal.
type Identity struct {
	id    unit.NodeID
	path  string
	roots *x509.CertPool
	log   *slog.Logger

	mu      sync.Mutex
	text    []byte // the file as last read, good or bad
	current *tls.Certificate
}

// LoadIdentity reads what Authority.Issue made for a node.
func LoadIdentity(id unit.NodeID, path string, authorityPEM []byte, log *slog.Logger) (*Identity, error) {
	roots, err := parseRoots(authorityPEM)
	if err != nil {
		return nil, err
	}
	i := &Identity{id: id, path: path, roots: roots, log: log}
	if i.text, err = os.ReadFile(path); err != nil {
		return nil, err
	}
	if i.current, err = i.parse(i.text); err != nil {
		return nil, fmt.Errorf("%s: %w; 'headroom cert renew' makes a new certificate", path, err)
	}
	return i, nil
}

func parseRoots(text []byte) (*x509.CertPool, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return nil, errors.New("the cluster's CA certificate is missing or unreadable")
	}
	return roots, nil
}

func (i *Identity) parse(text []byte) (*tls.Certificate, error) {
	pair, err := tls.X509KeyPair(text, text)
	if err != nil {
		return nil, err
	}
	if id, err := NodeOf(pair.Leaf); err != nil || id != i.id {
		return nil, fmt.Errorf("the certificate belongs to another edge, %q", pair.Leaf.Subject.CommonName)
	}
	// Dates are for peers to judge. A node whose own clock is wrong must still start and say so.
	_, err = pair.Leaf.Verify(x509.VerifyOptions{Roots: i.roots, CurrentTime: pair.Leaf.NotBefore})
	if err != nil {
		return nil, fmt.Errorf("the certificate is not from this cluster: %w", err)
	}
	return &pair, nil
}

// certificate returns the newest good certificate. A file that is half copied, or is not this
// node's, leaves the last one in use.
func (i *Identity) certificate() *tls.Certificate {
	i.mu.Lock()
	defer i.mu.Unlock()
	text, readErr := os.ReadFile(i.path)
	if bytes.Equal(text, i.text) {
		return i.current
	}
	i.text = text
	next, err := i.parse(text)
	if err != nil {
		i.log.Warn("keeping the old certificate", "file", i.path, "error", errors.Join(readErr, err))
		return i.current
	}
	i.log.Info("certificate renewed", "expires", next.Leaf.NotAfter)
	i.current = next
	return next
}

// Node is whose identity this is.
func (i *Identity) Node() unit.NodeID { return i.id }

// Expires returns when the certificate now in use runs out.
func (i *Identity) Expires() time.Time { return i.certificate().Leaf.NotAfter }

// APIConfig serves clients, who prove themselves with a token. It takes TLS 1.2, which is all that some
// proxies offer by default, with only the cipher suites that HTTP/2 allows.
func (i *Identity) APIConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		CipherSuites: []uint16{
			tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256,
			tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
		},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return i.certificate(), nil },
	}
}

// AcceptConfig serves the other nodes of this cluster, and nobody else.
func (i *Identity) AcceptConfig() *tls.Config {
	c := i.APIConfig()
	c.MinVersion = tls.VersionTLS13
	c.ClientAuth, c.ClientCAs = tls.RequireAndVerifyClientCert, i.roots
	c.SessionTicketsDisabled = true
	return c
}

// DialConfig reaches one node of this cluster, and refuses any other found at its address.
func (i *Identity) DialConfig(to unit.NodeID) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		RootCAs:    i.roots,
		ServerName: nodeName(to),
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return i.certificate(), nil
		},
	}
}
