// Package proof lets a party recognise its own words when somebody else repeats them.
//
// A witness tells a steward what it has promised, and a backup tells an edge what it has logged. Either may have forgotten,
// so it cannot look that up. But it can keep one Secret where no witness reads it, and tag all that it gives them.
// See journal/an-edges-key.md.
package proof

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"math/rand/v2"
)

// Secret is what tags are made with. The zero Secret stands for none.
type Secret [16]byte

// Draw returns a new secret, which is as hard to guess as the generator's state.
func Draw(r *rand.Rand) (s Secret) {
	binary.LittleEndian.PutUint64(s[:8], r.Uint64())
	binary.LittleEndian.PutUint64(s[8:], r.Uint64()|1)
	return s
}

// Derive returns the secret of one of several parties, which says nothing of another's. Those of none are none.
func (s Secret) Derive(party uint64) Secret {
	if s == (Secret{}) {
		return s
	}
	sum := sha256.Sum256(binary.LittleEndian.AppendUint64(s[:], party))
	return Secret(sum[:len(s)])
}

// Tag is the first 64 bits of an HMAC-SHA-256. A forger learns whether a guess is right only by sending it.
type Tag uint64

// Claim is what a tag says of its numbers, so that none passes for another kind. The values are part of the format.
type Claim byte

// The claims.
const (
	Promised  Claim = iota + 1 // A steward has made an edge this promise.
	Committed                  // It has committed this entry.
	Synced                     // An edge has synced its log this far.
	Logged                     // Its log has these bytes between two points.
	Shelved                    // It has made a volume of events with this label and these bytes.
)

// Tagger makes tags, and allocates only when the secret changes. The zero value is ready.
type Tagger struct {
	secret  Secret
	mac     hash.Hash
	scratch []byte
}

// Tag returns the tag of a claim. Each kind of claim must always have as many numbers.
func (t *Tagger) Tag(secret Secret, claim Claim, data []byte, numbers ...uint64) Tag {
	if t.mac == nil || t.secret != secret {
		t.secret = secret
		t.mac = hmac.New(sha256.New, t.secret[:])
	}
	t.scratch = append(t.scratch[:0], byte(claim))
	for _, n := range numbers {
		t.scratch = binary.LittleEndian.AppendUint64(t.scratch, n)
	}
	t.mac.Reset()
	t.mac.Write(t.scratch)
	t.mac.Write(data)
	t.scratch = t.mac.Sum(t.scratch[:0])
	return Tag(binary.LittleEndian.Uint64(t.scratch))
}
