package nodedir

import (
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/host/pki"
)

// nextKeyFile holds a new authority from before the cluster is asked to trust it until it signs.
const nextKeyFile = "ca.next.key"

// droppedFile holds the certificates of the authorities that have been dropped, which nodes may still show.
const droppedFile = "ca.dropped.crt"

// Authority returns the authority that signs. It is read only when needed, so its key may be kept elsewhere till then.
func (c *Cluster) Authority() (*pki.Authority, error) {
	if c.authority != nil {
		return c.authority, nil
	}
	cert, certErr := os.ReadFile(filepath.Join(c.Dir, caCertFile))
	key, keyErr := os.ReadFile(filepath.Join(c.Dir, caKeyFile))
	var a *pki.Authority
	err := errors.Join(certErr, keyErr)
	if err == nil {
		a, err = pki.ParseAuthority(cert, key)
	}
	if err == nil && slices.Contains(c.Plan.Keys.Retired, plan.Fingerprint(a.Certificate().Raw)) {
		err = errors.New("the cluster has dropped that CA")
	}
	if err != nil {
		return nil, fmt.Errorf("cannot sign certificates with %s and %s in %s: %w; 'headroom cert new-ca' makes another CA", caCertFile, caKeyFile, c.Dir, err)
	}
	c.authority = a
	return a, nil
}

// Trusted lists the authorities that the cluster trusts, as far as this folder knows.
func (c *Cluster) Trusted() ([]*x509.Certificate, error) {
	text, err := os.ReadFile(filepath.Join(c.Dir, caCertFile))
	if err != nil {
		return nil, err
	}
	inFolder, err := pki.ParseCertificates(text)
	return pki.Trusted(inFolder, c.Plan.Keys), err
}

// TrustedPEM is Trusted as the text of a ca.crt.
func (c *Cluster) TrustedPEM() ([]byte, error) {
	all, err := c.Trusted()
	return pki.EncodeTrust(all, c.knownCertificates()), err
}

// knownCertificates finds the authorities' chains. A key's file holds its whole chain, but may be kept elsewhere.
func (c *Cluster) knownCertificates() (known []*x509.Certificate) {
	for _, name := range []string{nextKeyFile, caKeyFile, caCertFile} {
		text, _ := os.ReadFile(filepath.Join(c.Dir, name))
		known = append(known, pki.AllCertificates(text)...)
	}
	return known
}

// Dropped lists the authorities that the cluster has dropped, as far as this folder has ever had them.
func (c *Cluster) Dropped() (dropped []*x509.Certificate) {
	text, _ := os.ReadFile(filepath.Join(c.Dir, droppedFile)) // The plan tells which are missing.
	for _, ca := range append(pki.AllCertificates(text), c.knownCertificates()...) {
		if slices.Contains(c.Plan.Keys.Retired, plan.Fingerprint(ca.Raw)) && !slices.ContainsFunc(dropped, ca.Equal) {
			dropped = append(dropped, ca)
		}
	}
	return dropped
}

// TrustEnds returns when the last of the trusted authorities stops being valid. From then on no node can be reached.
func (c *Cluster) TrustEnds() (end time.Time, _ error) {
	all, err := c.Trusted()
	known := c.knownCertificates()
	for _, ca := range all {
		if own := pki.ChainEnd(ca, known); own.After(end) {
			end = own
		}
	}
	return end, err
}

// TrustStaged makes the folder trust the staged authority without a word from the cluster.
func (c *Cluster) TrustStaged(staged *pki.Authority) error {
	all, err := c.Trusted()
	if err != nil {
		return err
	}
	all = append(slices.DeleteFunc(all, staged.Certificate().Equal), staged.Certificate())
	return save(c.Dir, file{caCertFile, public, pki.EncodeTrust(all, c.knownCertificates())})
}

// StageAuthority saves the authority that is to sign next, so that its key is safe before the cluster
// trusts it. If own is nil, it takes the one that an unfinished attempt left, or else makes one.
func (c *Cluster) StageAuthority(own *pki.Authority) (*pki.Authority, error) {
	var err error
	if own == nil {
		if staged, err := os.ReadFile(filepath.Join(c.Dir, nextKeyFile)); !errors.Is(err, os.ErrNotExist) {
			a, parseErr := pki.ParseAuthority(nil, staged)
			return a, errors.Join(err, parseErr)
		}
		if own, err = pki.NewAuthority(c.identity.Cluster); err != nil {
			return nil, err
		}
	}
	text, err := own.KeyPEM()
	if err != nil {
		return nil, err
	}
	return own, save(c.Dir, file{nextKeyFile, private, text})
}

// SignWithStaged makes the staged authority the one that signs, in place of the old key.
func (c *Cluster) SignWithStaged() error {
	if err := c.SaveTrust(); err != nil {
		return err
	}
	c.authority = nil
	return errors.Join(os.Rename(filepath.Join(c.Dir, nextKeyFile), filepath.Join(c.Dir, caKeyFile)), syncDir(c.Dir))
}

// SaveTrust writes the trusted authorities to ca.crt and into the folder's credentials.
func (c *Cluster) SaveTrust() error {
	text, err := c.TrustedPEM()
	if err != nil {
		return err
	}
	for _, name := range []string{AdminFile, ClientFile, AllTenantsFile, RescueCredential} {
		if err := c.UpdateCredential(filepath.Join(c.Dir, name), text); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	if dropped := c.Dropped(); len(dropped) > 0 {
		if err := save(c.Dir, file{droppedFile, public, pki.EncodeTrust(dropped, nil)}); err != nil {
			return err
		}
	}
	return save(c.Dir, file{caCertFile, public, text})
}

// UpdateCredential makes a credential file trust some authorities and the folder's admins, and keeps its token.
func (c *Cluster) UpdateCredential(path string, authoritiesPEM []byte) error {
	return EditCredential(path, func(credential *pki.Credential) {
		credential.CA = string(authoritiesPEM)
		credential.TrustSignersOf(c.Plan)
	})
}

// EditCredential replaces a credential file, whole or not at all. Edits of one file take turns, so that none undoes another.
func EditCredential(path string, edit func(*pki.Credential)) error {
	path, err := filepath.EvalSymlinks(path) // Whoever uses the file may not go through the link.
	if err != nil {
		return err
	}
	unlock, err := lockBeside(path)
	if err != nil {
		return err
	}
	defer unlock()
	credential, err := pki.LoadCredential(path)
	if err != nil {
		return err
	}
	edit(&credential)
	return save(filepath.Dir(path), file{filepath.Base(path), private, jsonOf(credential)})
}
