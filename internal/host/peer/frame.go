package peer

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"headroom/internal/core/wire"
)

// A connection is a sequence of frames: a shape byte, a two-byte length, and that many bytes.
// A small body is one frame. A large one is cut into pieces, between which small ones may pass.
type shape byte

const (
	shapeWhole      shape = iota + 1
	shapeFirstPiece       // A first piece also abandons a body that was left unfinished.
	shapePiece
	shapeLastPiece
)

// kind is a body's first byte.
type kind byte

const (
	kindMessage   kind = iota + 1 // A wire.Message follows.
	kindCall                      // A call's number and its request follow.
	kindReply                     // That number and the reply follow.
	kindFailure                   // That number and an error's text follow.
	kindAddresses                 // A table of suggested addresses follows.
	kindAsk                       // It asks for a sign of life.
	kindAlive                     // This is that sign.
	kindRetired                   // The node that reads this is retired.
	kindNudge                     // The sender has put something on its lane that is not to wait.
)

const (
	headerBytes = 3
	pieceBytes  = 16<<10 - headerBytes // A frame fills one TLS record.
	maxBody     = wire.MaxBytes + callHeaderBytes

	// A lane takes nothing more once it holds this much, so it can always take one body.
	expressLimit = 1 << 20
	bulkLimit    = 8 << 20
)

// class is a wire.Class, or classCall. Bodies of one class arrive in order.
type class uint8

const (
	classCall = class(wire.Classes)
	classes   = classCall + 1
)

type parcel struct {
	class  class
	body   []byte
	shared bool // Other parcels have the same body, so it must not be recycled.
}

// outbox is what waits to go to one node.
type outbox struct {
	express   []byte // The express lane holds whole frames.
	inExpress [classes]int

	bulk      []parcel
	inBulk    [classes]int
	bulkBytes int
	offset    int // So much of bulk[0] has been taken.
}

func (o *outbox) empty() bool { return len(o.express) == 0 && len(o.bulk) == 0 }

// put reports whether there was room. It keeps no reference to a small body.
func (o *outbox) put(p parcel) bool {
	if len(p.body) <= pieceBytes && o.inBulk[p.class] == 0 {
		if len(o.express) >= expressLimit {
			return false
		}
		o.express = appendFrame(o.express, shapeWhole, p.body)
		o.inExpress[p.class]++
		return true
	}
	if o.bulkBytes >= bulkLimit || len(p.body) > maxBody {
		return false
	}
	if len(p.body) <= pieceBytes {
		p.body = bytes.Clone(p.body)
	}
	o.bulk = append(o.bulk, p)
	o.inBulk[p.class]++
	o.bulkBytes += len(p.body)
	return true
}

// take appends the next write to b: everything small, then about one piece of the rest.
func (o *outbox) take(b []byte) []byte {
	b = append(b, o.express...)
	o.express, o.inExpress = keepIfSmall(o.express), [classes]int{}
	for start := len(b); len(o.bulk) > 0 && len(b)-start < pieceBytes; {
		p := o.bulk[0]
		rest, more, last := p.body[o.offset:], shapePiece, shapeLastPiece
		if o.offset == 0 {
			more, last = shapeFirstPiece, shapeWhole
		}
		if len(rest) > pieceBytes {
			o.offset += pieceBytes
			return appendFrame(b, more, rest[:pieceBytes])
		}
		b = appendFrame(b, last, rest)
		if len(p.body) > pieceBytes && !p.shared {
			recycle(p.body)
		}
		o.bulk[0] = parcel{}
		o.bulk, o.offset = o.bulk[1:], 0
		o.inBulk[p.class]--
		o.bulkBytes -= len(p.body)
	}
	return b
}

// keepIfSmall empties a buffer for reuse. A node has up to a thousand links, so none may
// hold on to the room that one burst needed.
func keepIfSmall(b []byte) []byte {
	if cap(b) > 2<<10 {
		return nil
	}
	return b[:0]
}

func appendFrame(b []byte, s shape, data []byte) []byte {
	return append(binary.BigEndian.AppendUint16(append(b, byte(s)), uint16(len(data))), data...)
}

// inbox puts frames together again. It can go on after its source has given an error.
type inbox struct {
	source io.Reader
	r      *bufio.Reader // The reader is nil while it would hold nothing.
	pieces []byte
	last   []byte // The last call returned this body, which had pieces.
}

// readers are shared, since few of a node's connections have part of a frame waiting.
var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, headerBytes+pieceBytes) }}

func newInbox(r io.Reader) *inbox { return &inbox{source: r} }

// ready reports whether next can return without waiting.
func (in *inbox) ready() bool {
	if in.r == nil || in.r.Buffered() < headerBytes {
		return false
	}
	header, _ := in.r.Peek(headerBytes)
	return in.r.Buffered() >= headerBytes+int(binary.BigEndian.Uint16(header[1:]))
}

// midBody reports whether some pieces of a body have come, and not the last.
func (in *inbox) midBody() bool { return in.pieces != nil }

// midChunk reports whether the unfinished body is a chunk of a backup's copy.
func (in *inbox) midChunk() bool {
	return len(in.pieces) > 0 && kind(in.pieces[0]) == kindMessage && wire.BeginsChunk(in.pieces[1:])
}

func (in *inbox) peek(n int) ([]byte, error) {
	if in.r == nil {
		in.r = readers.Get().(*bufio.Reader) //nolint:forcetypeassert // New makes nothing else
		in.r.Reset(in.source)
	}
	b, err := in.r.Peek(n)
	if err != nil && len(b) == 0 {
		in.r.Reset(nil)
		readers.Put(in.r)
		in.r = nil
	}
	return b, err
}

var errBadFrame = errors.New("malformed frame")

// next reads one frame, and returns the body that it completes, if any. The body is valid
// until the next call.
func (in *inbox) next() ([]byte, error) {
	if in.last != nil {
		recycle(in.last)
		in.last = nil
	}
	header, err := in.peek(headerBytes)
	if err != nil {
		return nil, err
	}
	s, size := shape(header[0]), int(binary.BigEndian.Uint16(header[1:]))
	if s < shapeWhole || s > shapeLastPiece || size == 0 || size > pieceBytes {
		return nil, errBadFrame
	}
	frame, err := in.peek(headerBytes + size)
	if err != nil {
		return nil, err
	}
	_, _ = in.r.Discard(len(frame))
	switch {
	case s == shapeWhole:
		return frame[headerBytes:], nil
	case s == shapeFirstPiece:
		in.pieces = (*bodyBuffers.Get().(*[]byte))[:0]
	case in.pieces == nil || len(in.pieces)+size > maxBody:
		return nil, errBadFrame
	}
	if in.pieces = append(in.pieces, frame[headerBytes:]...); s != shapeLastPiece {
		return nil, nil
	}
	in.last, in.pieces = in.pieces, nil
	return in.last, nil
}
