package pki

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/hpke"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/host/fsync"
)

// A node's new key travels through other nodes, so it is sealed to the key that it replaces.
// See journal/renewing-over-peers.md.

var renewalLabel = []byte("Headroom node.pem")

// Errors of SealRenewal.
var (
	ErrRenewed  = errors.New("it has the new certificate already")
	ErrOlderCA  = errors.New("its certificate is from an older CA")
	errKeysKind = errors.New("the key is not an ECDSA key")
)

// Errors of Renew.
var (
	errOutOfDate = errors.New("the new certificate is not valid at the node's time; check the clock of the machine that has signed it")
	errGoesBack  = errors.New("the new certificate is from an older CA than the one in use")
)

// SealRenewal encrypts a node's new key and certificate for the holder of the certificate that was shown for that node.
// That must be valid, no more revoked than the new one, and signed by one of the witnesses.
func SealRenewal(renewed, shownDER []byte, witnesses []*x509.Certificate) ([]byte, error) {
	next, err := tls.X509KeyPair(renewed, renewed)
	if err != nil {
		return nil, err
	}
	shown, err := x509.ParseCertificate(shownDER)
	if err != nil {
		return nil, err
	}
	if shown.Equal(next.Leaf) {
		return nil, ErrRenewed
	}
	if err := checkSuccession(shown, next.Leaf, witnesses); err != nil {
		return nil, err
	}
	public, ok := shown.PublicKey.(*ecdsa.PublicKey)
	if !ok {
		return nil, errKeysKind
	}
	exchange, err := public.ECDH()
	if err != nil {
		return nil, err
	}
	recipient, err := hpke.NewDHKEMPublicKey(exchange)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(recipient, hpke.HKDFSHA256(), hpke.AES256GCM(), renewalLabel, renewed)
}

func checkSuccession(shown, next *x509.Certificate, witnesses []*x509.Certificate) error {
	id, err := NodeOf(next)
	if err != nil {
		return err
	}
	keys := plan.Keys{Revocations: []plan.Revocation{{Node: id, Count: revocationsOf(next)}}}
	err = newTrust(witnesses, clusterOf(next), keys).verify(shown, time.Now())
	if _, unknown := errors.AsType[x509.UnknownAuthorityError](err); unknown {
		return ErrOlderCA
	} else if err != nil {
		return err
	}
	if holder, _ := NodeOf(shown); holder != id { // It has been read once.
		return fmt.Errorf("the certificate that was shown is that of %q", shown.Subject.CommonName)
	}
	return nil
}

// Shown returns the certificate in use, in DER.
func (i *Identity) Shown() []byte { return i.certificate().Leaf.Raw }

// Renew takes what SealRenewal has made for the key in use, and returns once the node's folder has it safely.
// The folder is left as it was unless the node could start with the new certificate, and its peers would accept that.
func (i *Identity) Renew(sealed []byte) error {
	i.renewing.Lock()
	defer i.renewing.Unlock()
	text, err := i.unseal(sealed)
	if err != nil {
		return fmt.Errorf("the new key was not sealed to the one in use: %w", err)
	}
	next, err := i.parse(text)
	if err != nil {
		return err
	}
	t := i.trust.Load()
	if err := t.verifySuccessor(i.certificate().Leaf, next.Leaf, i.now()); err != nil {
		return err
	}
	// The folder must name the new certificate's CA first, since the plan that does may be lost with the node's data.
	authorities := filepath.Join(filepath.Dir(i.path), AuthoritiesFile)
	had, _ := os.ReadFile(authorities) // It only adds the CAs above the cluster's, which no node needs.
	if list := EncodeTrust(t.authorities, AllCertificates(had)); !bytes.Equal(list, had) {
		if err := overwrite(authorities, list); err != nil {
			return err
		}
	}
	return overwrite(i.path, text)
}

// verifySuccessor demands more than a start does, since a node that is shut out by a renewal cannot be sent another.
// An older authority may be on its way out because its key was stolen.
func (t *trust) verifySuccessor(own, next *x509.Certificate, now time.Time) error {
	if err := t.verifyOwn(next); err != nil {
		return err
	}
	if t.verify(next, now) != nil {
		return errOutOfDate
	}
	if t.newestSigner(next) < t.newestSigner(own) {
		return errGoesBack
	}
	return nil
}

// newestSigner returns an index among the authorities, or -1.
func (t *trust) newestSigner(leaf *x509.Certificate) int {
	for i, ca := range slices.Backward(t.authorities) {
		if leaf.CheckSignatureFrom(ca) == nil {
			return i
		}
	}
	return -1
}

// overwrite keeps a file's mode. It writes through a symbolic link, which would otherwise be lost to whoever made it.
func overwrite(path string, text []byte) error {
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	return fsync.WriteFile(target, text, 0o600)
}

func (i *Identity) unseal(sealed []byte) ([]byte, error) {
	private, ok := i.certificate().PrivateKey.(*ecdsa.PrivateKey)
	if !ok {
		return nil, errKeysKind
	}
	exchange, err := private.ECDH()
	if err != nil {
		return nil, err
	}
	key, err := hpke.NewDHKEMPrivateKey(exchange)
	if err != nil {
		return nil, err
	}
	return hpke.Open(key, hpke.HKDFSHA256(), hpke.AES256GCM(), renewalLabel, sealed)
}
