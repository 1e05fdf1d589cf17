package pki

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"encoding/hex"
	"encoding/json"
	"fmt"
)

// credentialFormat is the version of a credential file's layout.
const credentialFormat = 1

// Credential is all that a caller needs: whom to trust, and the token to send as
// "Authorization: Bearer TOKEN".
type Credential struct {
	Format int    `json:"format"`
	CA     string `json:"ca"` // It holds one or more certificates in PEM.
	Token  string `json:"token"`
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
	if err := json.Unmarshal(withoutBOM(text), &c); err != nil || c.Token == "" {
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
func DigestOf(token string) Digest {
	sum := sha256.Sum256([]byte(token))
	return Digest(hex.EncodeToString(sum[:]))
}

// Matches reports whether d is the token's digest.
func (d Digest) Matches(token string) bool {
	return subtle.ConstantTimeCompare([]byte(d), []byte(DigestOf(token))) == 1
}
