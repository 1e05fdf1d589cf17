package rx

import (
	"encoding/base64"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A stamp begins the name of a reservation's group. It lets any gateway tell which requests the terms come from.
//
//	rx-TAG REQUEST DIGEST... .TTL
//
// There are no spaces. The ttl is in seconds and base 36, and the rest in base 64. The digests take only the room that the media leave.
// If the ttl finds none, it takes the place of the request upward, and is left out downward.
const (
	stampPrefix, ttlMark = "rx-", "."
	// A ttl counts only while the name ends with its seal. A gateway of the previous release keeps the stamp when it grants
	// a new lifetime, but drops that.
	ttlSeal = " "

	tagLength, wordLength = 8, 6
	shortestStamp         = len(stampPrefix) + tagLength + wordLength
	digestsKept           = 4
)

// ending says why a gateway releases a session. In that step, it stands in for all of the group's name but the tag.
type ending string

const (
	over   ending = "!over"   // Its peer knows that it has ended.
	undone ending = "!undone" // Its peer was refused, and may ask again.
)

func (e ending) group() string { return stampPrefix + string(newTag()) + string(e) }

func (e ending) marks(group string) bool { return strings.HasSuffix(group, string(e)) }

// tag is random and new with each change. The members of a group share their bandwidth, and a peer chooses all else.
type tag string

// requestID is an End-to-End Identifier.
type requestID uint32

// precedes reports whether a peer that counts its requests, as RFC 6733 suggests, has made this one shortly before another.
func (id requestID) precedes(other requestID) bool { return id != other && other-id < 1<<20 }

// digest stands for a request's identifier together with what it asks for. Zero stands for none.
type digest uint32

type stamp struct {
	tag     tag       // It is empty if the group has no stamp.
	latest  requestID // No request that has been applied was made after this one.
	applied []digest  // The last comes first.
	// ttl is set if the last request asked for less time than the reservations had, since an edge never shortens one.
	ttl time.Duration
}

func newTag() tag {
	return tag(base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, rand.Uint64()))[:tagLength])
}

func (s stamp) last() digest {
	if len(s.applied) == 0 {
		return 0
	}
	return s.applied[0]
}

// hasPassed reports whether a later request seems to have been applied.
func (s stamp) hasPassed(id requestID) bool { return s.tag != "" && id.precedes(s.latest) }

// after returns the stamp once a request is applied.
func (s stamp) after(w *wish) stamp {
	next := stamp{latest: w.id, applied: slices.Compact(append([]digest{w.digest}, s.applied...))}
	if s.hasPassed(w.id) {
		next.latest = s.latest
	}
	return next
}

// group names these media, with a new tag.
func (s stamp) group(d direction, media string) string {
	text := append([]byte(stampPrefix), newTag()...)
	put := func(word uint32) {
		text = base64.RawURLEncoding.AppendEncode(text, binary.BigEndian.AppendUint32(nil, word))
	}
	put(uint32(s.latest))
	rest := ttlMark + strconv.FormatInt(int64(s.ttl/time.Second), 36) + media + ttlSeal
	switch excess := len(text) + len(rest) - longestText; {
	case s.ttl == 0, excess > wordLength, excess > 0 && d == down:
		rest = media
	case excess > 0:
		return string(text[:len(text)-wordLength]) + rest
	}
	for _, applied := range s.applied[:min(len(s.applied), digestsKept, (longestText-len(text)-len(rest))/wordLength)] {
		put(uint32(applied))
	}
	return string(text) + rest
}

func stampIn(group string) (s stamp) {
	text, _ := splitGroup(group)
	text, ttl, _ := strings.Cut(text, ttlMark)
	if len(text) < shortestStamp && (ttl == "" || len(text) != shortestStamp-wordLength) {
		return s
	}
	word := func(at int) uint32 {
		var b [4]byte
		_, _ = base64.RawURLEncoding.Decode(b[:], []byte(text[at:at+wordLength])) // Only a stranger writes anything else.
		return binary.BigEndian.Uint32(b[:])
	}
	if s.tag = tag(text[len(stampPrefix):][:tagLength]); len(text) >= shortestStamp {
		s.latest = requestID(word(shortestStamp - wordLength))
	}
	for at := shortestStamp; at+wordLength <= len(text); at += wordLength {
		s.applied = append(s.applied, digest(word(at)))
	}
	if strings.HasSuffix(group, ttlSeal) {
		seconds, _ := strconv.ParseUint(ttl, 36, 32)
		s.ttl = time.Duration(seconds) * time.Second
	}
	return s
}

func (t terms) stamp() stamp {
	s := stampIn(t[up].Group)
	if s.tag != "" && s.latest == 0 {
		s.latest = stampIn(t[down].Group).latest
	}
	return s
}

// stamped returns the same media under another stamp.
func (t terms) stamped(s stamp) terms {
	for d := range directions {
		_, media := splitGroup(t[d].Group)
		t[d].Group = s.group(d, media)
	}
	return t
}

// media leaves the stamps out.
func (t terms) media() terms {
	for d := range t {
		_, t[d].Group = splitGroup(t[d].Group)
	}
	return t
}
