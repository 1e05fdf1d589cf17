package events

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// Each byte of a volume is synced, and sent to two backups, so a block gives only how each event differs from the one before:
//
//	flags    a byte: the kind, and the bits below
//	number   a byte: by how much it has risen
//	note     a byte, with notedBit
//	text     its length as a varint, the lengths of its group, owner and tenant, and itself;
//	         or with textBefore a varint, which is where in the volume an earlier block has all that
//	figures  signed varints: by how much the time, expiry, beginning, revision, rate and route have risen
//
// A block's first event follows one of zeros, which has its number.
const (
	kindBits       = 1<<4 - 1
	strandedBit    = 1 << 4
	textBefore     = 1 << 5
	unconfirmedBit = 1 << 6
	notedBit       = 1 << 7 // Feature version 8 added it.

	blockSpan     = 256                       // A block's events lie within so many numbers.
	blockOverhead = 2 * binary.MaxVarintLen64 // Its place and length take so much at most.
	partCount     = 3
	textPlaces    = 1 << 12
)

// packer is what a draft needs to pack its events.
type packer struct {
	first uint64 // The block that is being filled begins with this event.
	last  stored
	fresh []textPlace           // That block has these texts.
	texts [textPlaces]textPlace // Earlier blocks have these, which are placed by their hashes.
}

type textPlace struct{ hash, at uint32 }

// pack adds an event to the block, which is the draft's item.
func (d *draft) pack(text []byte, e *book.Entry, v book.Event) {
	p := d.packer
	if v.Number >= p.first+blockSpan {
		d.endBlock()
	}
	if len(d.item) == 0 {
		p.first, p.last = v.Number, stored{Event: book.Event{Number: v.Number}}
	}
	flags, rise := byte(v.Kind), byte(v.Number-p.last.Number)
	if e.Stranded {
		flags |= strandedBit
	}
	if v.Unconfirmed {
		flags |= unconfirmedBit
	}
	b, hash := d.item, uint32(xxh3.Hash(text))
	b = append(b, flags, rise)
	if v.Note != 0 {
		b[len(d.item)] |= notedBit
		b = append(b, byte(v.Note))
	}
	parts := [partCount]byte{e.GroupLen, e.OwnerLen, e.TenantLen}
	if known := p.texts[hash%textPlaces]; known.hash == hash && hasText(d.data, int(known.at), parts, text) {
		b[len(d.item)] |= textBefore
		b = binary.AppendUvarint(b, uint64(known.at))
	} else {
		p.fresh = append(p.fresh, textPlace{hash, uint32(len(b))})
		b = append(append(binary.AppendUvarint(b, uint64(len(text))), parts[:]...), text...)
	}
	was := &p.last.entry
	for _, rise := range [...]int64{
		int64(v.At - p.last.At), int64(e.Expires - was.Expires), int64(e.Began - was.Began),
		int64(e.Revision - was.Revision), int64(e.Rate) - int64(was.Rate), int64(e.Route) - int64(was.Route),
	} {
		b = binary.AppendVarint(b, rise)
	}
	d.item, p.last.Event, p.last.entry = b, v, *e
}

func hasText(volume []byte, at int, parts [partCount]byte, text []byte) bool {
	u := unpacker{volume: volume, at: at, end: len(volume)}
	otherParts, other := u.text()
	return parts == otherParts && bytes.Equal(text, other)
}

// endBlock moves the block into the volume, if there is one.
func (d *draft) endBlock() {
	p := d.packer
	if !d.Packed || len(d.item) == 0 {
		return
	}
	d.append(p.first-d.First+1, d.item)
	for _, t := range p.fresh {
		p.texts[t.hash%textPlaces] = textPlace{t.hash, uint32(len(d.data)-len(d.item)) + t.at}
	}
	d.item, p.fresh = d.item[:0], p.fresh[:0]
}

// unpacker reads a part of a volume. It gives zeros once it has run short.
type unpacker struct {
	volume  []byte
	at, end int
	bad     bool
}

// unpack turns an event into the next of its block.
func (u *unpacker) unpack(s *stored) error {
	flags, e := u.byte(), &s.entry
	s.Kind, e.Stranded = call.EventKind(flags&kindBits), flags&strandedBit != 0
	s.Unconfirmed = flags&unconfirmedBit != 0
	s.Number += uint64(u.byte())
	if s.Note = 0; flags&notedBit != 0 {
		s.Note = call.Note(u.byte())
	}
	source := u
	if flags&textBefore != 0 {
		source = &unpacker{volume: u.volume, at: int(min(u.uvarint(), uint64(u.end))), end: u.end}
	}
	var parts [partCount]byte
	parts, s.text = source.text()
	e.GroupLen, e.OwnerLen, e.TenantLen = parts[0], parts[1], parts[2]
	s.At += unit.Time(u.varint())
	e.Expires += unit.Time(u.varint())
	e.Began += unit.Time(u.varint())
	e.Revision += call.Revision(u.varint())
	e.Rate += unit.Kbps(u.varint())
	e.Route += book.Route(u.varint())
	if u.bad || source.bad || !s.IsWellFormed() {
		return book.ErrMalformed
	}
	return nil
}

func (u *unpacker) text() (parts [partCount]byte, text []byte) {
	length, sum := u.uvarint(), uint64(0)
	for i := range parts {
		parts[i] = u.byte()
		sum += uint64(parts[i])
	}
	if length > uint64(u.end-u.at) || sum > length {
		u.bad = true
		return parts, nil
	}
	u.at += int(length)
	return parts, u.volume[u.at-int(length) : u.at]
}

func (u *unpacker) byte() byte {
	if u.at == u.end {
		u.bad = true
		return 0
	}
	u.at++
	return u.volume[u.at-1]
}

func (u *unpacker) uvarint() uint64 {
	v, n := binary.Uvarint(u.volume[u.at:u.end])
	u.at, u.bad = u.at+max(n, 0), u.bad || n <= 0
	return v
}

func (u *unpacker) varint() int64 { return protowire.DecodeZigZag(u.uvarint()) }
