package pki

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"headroom/internal/core/plan"
)

// credentialFormat is the version of a credential file's layout.
const credentialFormat = 1

// Credential is all that a caller needs: whom to trust, and the token to send as
// "Authorization: Bearer TOKEN".
type Credential struct {
	Format int    `json:"format"`
	CA     string `json:"ca"` // It holds one or more certificates in PEM.
	Token  string `json:"token"`

	// Only an admin's has these. Nodes see its token, but never the key with which it signs changes of the plan.
	SigningKey plan.SigningKey  `json:"signingKey,omitzero"`
	Signers    []plan.PublicKey `json:"signers,omitempty"` // It believes a plan that these, or those whom they have added, have signed.
}

// NewSigningKey makes a key for an admin.
func NewSigningKey() (key plan.SigningKey) {
	_, _ = rand.Read(key[:]) // It never fails.
	return key
}

// TrustSignersOf has an admin's credential believe a plan, and its admins.
func (c *Credential) TrustSignersOf(p *plan.Plan) {
	if c.SigningKey == (plan.SigningKey{}) || !p.WantsSeal() {
		return
	}
	if c.Signers = p.Anchors().Valid; !slices.Contains(c.Signers, p.Seal.By) {
		c.Signers = append(c.Signers, p.Seal.By)
	}
}

// Anchors lists the keys that the credential believes, with its own.
func (c Credential) Anchors() []plan.PublicKey {
	if c.SigningKey == (plan.SigningKey{}) {
		return nil
	}
	return append(slices.Clip(c.Signers), c.SigningKey.Public())
}

// NewCredential makes a credential with a fresh token.
func NewCredential(authoritiesPEM []byte) Credential {
	return Credential{Format: credentialFormat, CA: string(authoritiesPEM), Token: rand.Text()}
}

// NewCredential makes a credential with a fresh token, which trusts this authority.
func (a *Authority) NewCredential() Credential { return NewCredential(a.CertPEM()) }

// LoadCredential reads a client.json or an admin.json.
func LoadCredential(path string) (Credential, error) {
	var c Credential
	text, err := readSmall(path)
	if err != nil {
		return c, err
	}
	if err := json.Unmarshal(withoutBOM(text), &c); errors.Is(err, plan.ErrBadKey) {
		return c, fmt.Errorf("%s is damaged: %w", path, err)
	} else if err != nil || c.Token == "" {
		return c, fmt.Errorf("%s is not a credential: use the client.json or admin.json that 'headroom init' made", path)
	}
	if c.Format != credentialFormat {
		return c, fmt.Errorf("%s has format %d, and this version of headroom reads format %d", path, c.Format, credentialFormat)
	}
	if _, err := parseRoots([]byte(c.CA)); err != nil {
		return c, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// TLS returns a client configuration that trusts only the credential's cluster.
func (c Credential) TLS() *tls.Config {
	roots, err := parseRoots([]byte(c.CA))
	if err != nil {
		panic(err) // NewCredential and LoadCredential make no such credential
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots}
}

// Digest is what a node keeps of a token: enough to check it, and not enough to use it.
// The zero Digest matches nothing.
type Digest string

// DigestOf returns a token's digest. Tokens are random, so a plain hash cannot be searched.
func DigestOf(token string) Digest { return Digest(AppendDigest(nil, token)) }

// DigestBytes is the length of a digest.
const DigestBytes = 2 * sha256.Size

// AppendDigest is DigestOf without garbage.
func AppendDigest(b []byte, token string) []byte {
	const usualBytes = 128
	sum := sha256.Sum256(append(make([]byte, 0, usualBytes), token...))
	return hex.AppendEncode(b, sum[:])
}

// Matches reports whether d is the token's digest.
func (d Digest) Matches(token string) bool {
	return subtle.ConstantTimeCompare([]byte(d), []byte(DigestOf(token))) == 1
}
