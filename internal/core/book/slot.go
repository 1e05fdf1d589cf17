package book

import (
	"encoding/binary"
	"math/bits"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// slot is an Entry with its key and text, in 40 bytes. What most entries lack, or what follows from the rest in most,
// lies in extra words behind the text. See journal/bytes-of-a-reservation.md.
type slot struct {
	expires  unit.Time
	terms    uint64
	began    unit.Time
	rate     uint32 // It is unused if the rate has an extra word.
	route    Route
	text     textRef // In a vacant slot it is the next vacant slot's number plus one.
	shape    shape
	groupLen uint8
	ownerLen uint8
}

// shape is the length of a slot's text, and its flags. The extra words lie in the order of theirs.
type shape uint16

const (
	lengthMask shape = 1<<9 - 1

	isStranded  shape = 1 << 9
	hasTenant   shape = 1 << 10
	hasKey      shape = 1 << 11 // It is not the quick hash of the id, as a listed tenant's never is. It takes two words.
	hasRate     shape = 1 << 12 // It is above 4 Tbps.
	hasRevision shape = 1 << 13 // It is not the one that was given when the entry began.
	hasAsked    shape = 1 << 14
	hasSequence shape = 1 << 15

	extras        = hasKey | hasRate | hasRevision | hasAsked | hasSequence
	wordBytes     = 8
	maxExtraBytes = 6 * wordBytes

	_ = lengthMask - maxTextBytes // This does not compile unless every length fits.
)

// shapeOf leaves out hasKey.
func shapeOf(e *Entry, textLen int) shape {
	return shape(textLen) | isStranded.when(e.Stranded) | hasTenant.when(e.TenantLen > 0) | hasRate.when(e.Rate != unit.Kbps(uint32(e.Rate))) |
		hasRevision.when(e.Revision != call.FirstRevision(e.Began)) | hasAsked.when(e.Asked != 0) | hasSequence.when(e.Sequence != 0)
}

func (s shape) when(set bool) shape {
	if set {
		return s
	}
	return 0
}

func (s shape) textLen() int { return int(s & lengthMask) }
func (s shape) extraLen() int {
	return wordBytes * (bits.OnesCount16(uint16(s&extras)) + int(s&hasKey/hasKey))
}
func (s shape) sequences() int { return int(s / hasSequence) }

func (b *Book) textOf(s *slot) []byte { return b.texts.get(s.text, s.shape.textLen()) }

func (b *Book) keyOf(s *slot) Key {
	if s.shape&hasKey == 0 {
		return keyOfBytes(nil, b.textOf(s)[:s.shape.textLen()-int(s.groupLen)-int(s.ownerLen)])
	}
	words := b.texts.get(s.text, s.shape.textLen()+2*wordBytes)[s.shape.textLen():]
	return Key{binary.LittleEndian.Uint64(words), binary.LittleEndian.Uint64(words[wordBytes:])}
}

// followsFrom reports whether keyOf could work a key out from its entry's text.
func (k Key) followsFrom(text []byte, e *Entry) bool {
	return e.TenantLen == 0 && k == KeyOfEntry(text, e)
}

// setKey stores the key of a slot that hasKey.
func (b *Book) setKey(s *slot, k Key) {
	words := b.texts.get(s.text, s.shape.textLen()+2*wordBytes)[s.shape.textLen():]
	binary.LittleEndian.PutUint64(words, k[0])
	binary.LittleEndian.PutUint64(words[wordBytes:], k[1])
}

func (b *Book) holdOf(s *slot) Hold {
	if len(b.holds) == 0 {
		return Hold{}
	}
	return b.holds[b.keyOf(s)]
}

// extra returns the place of one of a slot's other extra words.
func (b *Book) extra(s *slot, which shape) []byte {
	from := s.shape.textLen() + (s.shape & (which - 1)).extraLen()
	return b.texts.get(s.text, from+wordBytes)[from:]
}

func (b *Book) tenantLen(s *slot) uint8 {
	if s.shape&hasTenant == 0 {
		return 0
	}
	return b.texts.tenantLen(s.text)
}

func (b *Book) entry(s *slot) (e Entry) {
	b.read(s, &e)
	return e
}

func (b *Book) read(s *slot, e *Entry) {
	e.Rate, e.Route, e.Expires, e.Terms, e.Began, e.Revision = unit.Kbps(s.rate), s.route, s.expires, s.terms, s.began, call.FirstRevision(s.began)
	e.GroupLen, e.OwnerLen, e.Stranded, e.Hold = s.groupLen, s.ownerLen, s.shape&isStranded != 0, b.holdOf(s)
	if e.TenantLen = b.tenantLen(s); s.shape&extras&^hasKey != 0 {
		e.Rate, e.Revision = readExtra(b, s, hasRate, e.Rate), readExtra(b, s, hasRevision, e.Revision)
		e.Asked, e.Sequence = readExtra(b, s, hasAsked, e.Asked), readExtra(b, s, hasSequence, e.Sequence)
	}
}

// set fills a slot that has the entry's shape, and a cell for that.
func (b *Book) set(s *slot, e *Entry) {
	s.rate, s.route, s.expires, s.terms, s.began, s.groupLen, s.ownerLen = uint32(e.Rate), e.Route, e.Expires, e.Terms, e.Began, e.GroupLen, e.OwnerLen
	if s.shape&extras&^hasKey != 0 {
		b.writeExtra(s, hasRate, uint64(e.Rate))
		b.writeExtra(s, hasRevision, uint64(e.Revision))
		b.writeExtra(s, hasAsked, e.Asked)
		b.writeExtra(s, hasSequence, uint64(e.Sequence))
	}
}

func readExtra[T ~int64 | ~uint64](b *Book, s *slot, which shape, usual T) T {
	if s.shape&which == 0 {
		return usual
	}
	return T(binary.LittleEndian.Uint64(b.extra(s, which)))
}

func (b *Book) writeExtra(s *slot, which shape, word uint64) {
	if s.shape&which != 0 {
		binary.LittleEndian.PutUint64(b.extra(s, which), word)
	}
}
