package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// AuthoritiesFile lies beside a node's certificate, and names the authorities that its folder trusts.
const AuthoritiesFile = "ca.crt"

// Identity is a running node's certificate, and its judge of its peers'. It reads its file again for
// each handshake, so a renewal needs neither a restart nor a signal.
type Identity struct {
	id    unit.NodeID
	path  string
	trust atomic.Pointer[trust]
	log   *slog.Logger

	behind   atomic.Int64                     // This is the duration that CorrectClock was given.
	accepted atomic.Pointer[x509.Certificate] // See ClockDisputed.
	newest   atomic.Pointer[x509.Certificate] // See noteIssue.

	// trusting orders the changes of trust. No file is read under it, because a plan must not wait for the disk.
	trusting sync.Mutex
	inFolder []*x509.Certificate // These are the authorities that the node's folder has named.

	renewing sync.Mutex // It is held by Renew, so that no two renewals are sealed to one key and both taken.

	mu        sync.Mutex
	text      []byte // This is the file as last read, good or bad.
	refusedBy *trust // Set if that file was refused, since it may be good under a later plan.
	current   *tls.Certificate
}

// LoadIdentity reads what Authority.Issue made for a node. Whether peers will accept it depends on
// the plan, and Check tells.
func LoadIdentity(id unit.NodeID, path string, authorityPEM []byte, log *slog.Logger) (*Identity, error) {
	authorities, err := ParseCertificates(authorityPEM)
	if err != nil {
		return nil, err
	}
	i := &Identity{id: id, path: path, inFolder: authorities, log: log}
	i.trust.Store(newTrust(authorities, "", plan.Keys{}))
	if i.text, err = os.ReadFile(path); err != nil {
		return nil, err
	}
	if i.current, err = i.parse(i.text); err != nil {
		return nil, i.explain(err)
	}
	return i, nil
}

func (i *Identity) explain(err error) error {
	return fmt.Errorf("%s: %w; 'headroom cert renew' makes a new certificate, after a 'headroom apply' if the cluster's folder is from a backup, "+
		"or a 'headroom rescue' if the CA has been replaced since that backup", i.path, err)
}

// SetKeys follows a plan's word on whom to trust, and reports whether that has changed.
func (i *Identity) SetKeys(cluster string, keys plan.Keys) bool {
	i.trusting.Lock()
	defer i.trusting.Unlock()
	if old := i.trust.Load(); old.cluster == cluster && reflect.DeepEqual(old.keys, keys) {
		return false
	}
	i.trust.Store(newTrust(i.inFolder, cluster, keys))
	return true
}

// readAuthorities trusts the authorities that have been added to the folder. A node that was down or cut
// off while the CA was replaced can learn of the new one in no other way, since no peer would talk to it.
func (i *Identity) readAuthorities() {
	text, _ := os.ReadFile(filepath.Join(filepath.Dir(i.path), AuthoritiesFile))
	named, _ := ParseCertificates(text) // A file that is missing or half copied adds nothing.
	i.trusting.Lock()
	defer i.trusting.Unlock()
	if added := slices.DeleteFunc(named, func(ca *x509.Certificate) bool { return slices.ContainsFunc(i.inFolder, ca.Equal) }); len(added) > 0 {
		old := i.trust.Load()
		i.inFolder = slices.Concat(i.inFolder, added)
		i.trust.Store(newTrust(i.inFolder, old.cluster, old.keys))
		go i.syncFiles()
	}
}

func (i *Identity) syncFiles() {
	keepFiles(i.log, i.path, filepath.Join(filepath.Dir(i.path), AuthoritiesFile))
}

// Check says why peers would refuse the certificate in use, if they would.
func (i *Identity) Check() error {
	own := i.certificate()
	if err := i.trust.Load().verifyOwn(own.Leaf); err != nil {
		return i.explain(err)
	}
	return nil
}

// Accepts reports whether the peer of a finished handshake is still trusted. It checks no signature, so it is quick.
func (i *Identity) Accepts(state tls.ConnectionState) bool {
	t, leaf := i.trust.Load(), state.PeerCertificates[0]
	return t.refusal(leaf) == nil && slices.ContainsFunc(t.authorities, func(ca *x509.Certificate) bool { return issuedBy(leaf, ca) })
}

func (i *Identity) parse(text []byte) (*tls.Certificate, error) {
	pair, err := tls.X509KeyPair(withoutBOM(text), withoutBOM(text))
	if err != nil {
		return nil, err
	}
	if id, err := NodeOf(pair.Leaf); err != nil || id != i.id {
		return nil, fmt.Errorf("the certificate belongs to another edge, %q", pair.Leaf.Subject.CommonName)
	}
	return &pair, nil
}

// certificate returns the newest good certificate. A file that is half copied, or is not this
// node's, leaves the last one in use.
func (i *Identity) certificate() *tls.Certificate {
	i.mu.Lock()
	defer i.mu.Unlock()
	text, readErr := os.ReadFile(i.path)
	if i.refusedBy != nil || !bytes.Equal(text, i.text) {
		i.readAuthorities()
	}
	t := i.trust.Load()
	if bytes.Equal(text, i.text) && (i.refusedBy == nil || i.refusedBy == t) {
		return i.current
	}
	i.text, i.refusedBy = text, t
	next, err := i.parse(text)
	if err == nil {
		err = t.verifyOwn(next.Leaf)
	}
	if err != nil {
		i.log.Warn("keeping the old certificate", "file", i.path, "error", errors.Join(readErr, err))
		return i.current
	}
	go i.syncFiles()
	i.log.Info("certificate renewed", "expires", next.Leaf.NotAfter)
	i.current, i.refusedBy = next, nil
	return next
}

// Node is whose identity this is.
func (i *Identity) Node() unit.NodeID { return i.id }

// Expires returns when the certificate now in use runs out, or the first authority above it.
func (i *Identity) Expires() time.Time {
	chain, _ := x509.ParseCertificates(bytes.Join(i.certificate().Certificate[1:], nil)) // One that cannot be read has no date to watch.
	return earliestEnd(append(chain, i.certificate().Leaf))
}

// APIConfig is ServerConfig with the node's certificate.
func (i *Identity) APIConfig() *tls.Config { return ServerConfig(i.certificate) }

// ServerConfig serves clients, who prove themselves with a token. It takes TLS 1.2, which is all that some
// proxies offer by default, with only the cipher suites that HTTP/2 allows.
func ServerConfig(certificate func() *tls.Certificate) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		CipherSuites: []uint16{
			tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256,
			tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
		},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate(), nil },
	}
}

// AcceptConfig serves the other nodes of this cluster, and nobody else. It follows later plans.
func (i *Identity) AcceptConfig() *tls.Config {
	c := i.APIConfig()
	c.MinVersion, c.SessionTicketsDisabled = tls.VersionTLS13, true
	// The library's own check would go by a fixed set of authorities.
	c.ClientAuth = tls.RequireAnyClientCert
	c.VerifyConnection = func(state tls.ConnectionState) error {
		i.noteAccepted(state.PeerCertificates[0])
		i.noteIssue(state.PeerCertificates[0])
		return i.trust.Load().verify(state.PeerCertificates[0], i.now())
	}
	return c
}

// DialConfig reaches one node of this cluster, and refuses any other found at its address.
// It is for one connection.
func (i *Identity) DialConfig(to unit.NodeID) *tls.Config {
	own := i.certificate() // A new certificate may bring its authority with it, so it is read first.
	t := i.trust.Load()
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		RootCAs:          t.roots,
		ServerName:       NodeName(to),
		Time:             i.now,
		VerifyConnection: func(state tls.ConnectionState) error { return t.refusal(state.PeerCertificates[0]) },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return own, nil
		},
	}
}
