package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"time"

	"headroom/internal/host/fsync"
)

// This file is for the programs that are no nodes, and run for longer than a certificate lasts.

// lookEvery is how often a Watched value's files are read, at most.
const lookEvery = time.Second

// Watched is what some files hold. It follows them, so that a renewal needs neither a restart nor a signal.
type Watched[T any] struct {
	files []string
	load  func() (T, error)
	log   *slog.Logger

	mu      sync.Mutex
	looked  time.Time
	failing bool
	value   T
}

// Watch loads a value from some files for the first time.
func Watch[T any](log *slog.Logger, load func() (T, error), files ...string) (*Watched[T], error) {
	value, err := load()
	w := &Watched[T]{load: load, files: files, log: log, looked: time.Now(), value: value}
	keepFiles(log, files...)
	return w, err
}

// keepFiles syncs files that the next start needs. No handshake should wait for it, since a disk may hang.
func keepFiles(log *slog.Logger, files ...string) {
	if err := fsync.Paths(files...); err != nil {
		log.Warn("a certificate or credential may not outlast a loss of power", "error", err)
	}
}

// Current returns the newest value that could be loaded. A file that is half copied leaves the last one in use.
func (w *Watched[T]) Current() T {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.looked) < lookEvery {
		return w.value
	}
	value, err := w.load()
	switch {
	case err == nil:
		if !reflect.DeepEqual(value, w.value) {
			go keepFiles(w.log, w.files...)
		}
		w.value = value
	case !w.failing:
		w.log.Warn("keeping what the file last held", "error", err)
	}
	w.looked, w.failing = time.Now(), err != nil
	return w.value
}

// LoadKeyPair reads a server's certificate with its chain, and its key, which may be in the same file.
func LoadKeyPair(certPath, keyPath string) (*tls.Certificate, error) {
	var texts [2][]byte
	for i, path := range []string{certPath, keyPath} {
		text, err := readSmall(path)
		if err != nil {
			return nil, err
		}
		texts[i] = bytes.TrimSpace(withoutBOM(text))
	}
	pair, err := tls.X509KeyPair(texts[0], texts[1])
	if err != nil {
		return nil, fmt.Errorf("the certificate in %s, with the key in %s: %w", certPath, keyPath, err)
	}
	return &pair, nil
}

// IsRevoked reports whether a certificate is a node's from before the last of so many revocations.
func IsRevoked(leaf *x509.Certificate, revocations int) bool {
	return IsNode(leaf) && revocationsOf(leaf) < revocations
}

// IsNode reports whether a certificate is a node's, and not that of a gateway or a proxy.
func IsNode(leaf *x509.Certificate) bool {
	_, err := NodeOf(leaf)
	return err == nil
}

// IsMereEdge returns a certificate's Subject.MereEdge. Those from before 0.8.0 do not say.
func IsMereEdge(leaf *x509.Certificate) bool {
	return slices.Contains(leaf.Subject.OrganizationalUnit, mereEdgeUnit)
}

// IsSpeaker returns a certificate's Subject.Speaker.
func IsSpeaker(leaf *x509.Certificate) bool {
	return slices.Contains(leaf.Subject.OrganizationalUnit, speakerUnit)
}

// CheckNode says why a certificate, whose chain has been verified, is not a good one of a cluster's node with some name.
func CheckNode(leaf *x509.Certificate, cluster, name string, revocations int) error {
	switch _, err := NodeOf(leaf); {
	case err != nil:
		return err
	case clusterOf(leaf) != cluster:
		return fmt.Errorf("the certificate of %q is another cluster's", leaf.Subject.CommonName)
	case leaf.Subject.CommonName != name:
		return fmt.Errorf("%s answers there, not %s", leaf.Subject.CommonName, name)
	case IsRevoked(leaf, revocations):
		return fmt.Errorf("the certificate of %q has been revoked", name)
	}
	return nil
}
