package plan

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"slices"
)

// SigningKey is an admin's secret, as the seed of an Ed25519 key. It lives in that admin's credential file, and is never sent.
type SigningKey [ed25519.SeedSize]byte

// PublicKey checks what a SigningKey has signed.
type PublicKey [ed25519.PublicKeySize]byte

// Signature is what a SigningKey makes.
type Signature [ed25519.SignatureSize]byte

// Public returns the key that plans list for this one.
func (k SigningKey) Public() PublicKey {
	return PublicKey(ed25519.NewKeyFromSeed(k[:])[ed25519.SeedSize:])
}

func (k SigningKey) sign(statement []byte) Signature {
	return Signature(ed25519.Sign(ed25519.NewKeyFromSeed(k[:]), statement))
}

func (k PublicKey) signed(statement []byte, s Signature) bool {
	return ed25519.Verify(k[:], statement, s[:])
}

// MarshalText gives the key in hexadecimal.
func (k SigningKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText is the inverse of MarshalText.
func (k *SigningKey) UnmarshalText(text []byte) error { return parseKey(k[:], text) }

// MarshalText gives the key in hexadecimal.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText is the inverse of MarshalText.
func (k *PublicKey) UnmarshalText(text []byte) error { return parseKey(k[:], text) }

// ErrBadKey says that a text is no key.
var ErrBadKey = errors.New("a signing key has 64 hexadecimal digits")

func parseKey(key, text []byte) error {
	parsed, err := hex.DecodeString(string(text))
	if err != nil || len(parsed) != len(key) {
		return ErrBadKey
	}
	copy(key, parsed)
	return nil
}

// Signer is a key that may sign plans, or once could. None is ever removed, since a node with an old plan
// follows the chain of who added whom from a key that it knows to the one that has signed the newest plan.
type Signer struct {
	Token   string    `pb:"1" since:"8"` // It is dropped when the admin token of this name is revoked.
	Key     PublicKey `pb:"2" since:"8"`
	AddedBy PublicKey `pb:"3" since:"8"`
	Proof   Signature `pb:"4" since:"8"` // It is AddedBy's.
	Dropped bool      `pb:"5" since:"8"`
}

func endorsement(cluster string, key PublicKey) []byte {
	return slices.Concat([]byte("headroom signer\x00"), key[:], []byte(cluster))
}

// WantsSeal reports whether only a signed plan may follow this one. That holds from a cluster's founding, or from finish-upgrade to GrowthFeatures.
func (p *Plan) WantsSeal() bool { return len(p.Signers) > 0 }

// AddSigner lets a key sign for as long as a token is valid. The plan must not be shared yet.
func (p *Plan) AddSigner(token string, key PublicKey, by SigningKey) {
	p.Signers = append(slices.Clip(p.Signers), Signer{Token: token, Key: key, AddedBy: by.Public(), Proof: by.sign(endorsement(p.Cluster, key))})
}

// DropSigners ends the keys of a token. The plan must not be shared yet.
func (p *Plan) DropSigners(token string) {
	p.Signers = slices.Clone(p.Signers)
	for i := range p.Signers {
		p.Signers[i].Dropped = p.Signers[i].Dropped || p.Signers[i].Token == token
	}
}

// Anchors are the keys that somebody believes without proof, and those that no proof makes good again.
type Anchors struct{ Valid, Dropped []PublicKey }

// Anchors returns the keys that the holder of this plan goes by.
func (p *Plan) Anchors() (a Anchors) {
	for _, s := range p.Signers {
		if s.Dropped {
			a.Dropped = append(a.Dropped, s.Key)
		} else {
			a.Valid = append(a.Valid, s.Key)
		}
	}
	return a
}

// Why a plan's signature is refused.
var (
	ErrUnsigned      = errors.New("no admin has signed the plan")
	ErrUnknownSigner = errors.New("the key that has signed the plan is not an admin's, or has been revoked")
)

// CheckSigner fails unless the plan's seal is by a valid key, or by one that such a key has added, directly or through others.
// It reads only what the head of a change has too. Whether the seal is this plan's is another matter.
func (a Anchors) CheckSigner(p *Plan) error {
	if !p.Seal.By.signed(p.Seal.statement(), p.Seal.Signature) || p.Seal.By == (PublicKey{}) {
		return ErrUnsigned
	}
	var chain []Signer
	key, earlier := p.Seal.By, p.Signers
	for !slices.Contains(a.Valid, key) && len(earlier) > 0 {
		last := earlier[len(earlier)-1]
		if earlier = earlier[:len(earlier)-1]; last.Key == key && !slices.Contains(a.Dropped, key) {
			chain, key = append(chain, last), last.AddedBy
		}
	}
	if !slices.Contains(a.Valid, key) || slices.Contains(a.Dropped, key) {
		return ErrUnknownSigner
	}
	for _, s := range slices.Backward(chain) { // From the known end, so that a long false chain costs one check.
		if !s.AddedBy.signed(endorsement(p.Cluster, s.Key), s.Proof) {
			return ErrUnknownSigner
		}
	}
	return nil
}
