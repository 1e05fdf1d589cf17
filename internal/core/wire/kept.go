package wire

import (
	"bytes"
	"slices"

	"headroom/internal/core/codec"
)

// Kept returns a message that may be held after the call that gave it. A Ship and a Piece are only lent, when they are sent and when
// they are received, and so is a Mirror when it is sent. They carry nearly all of a busy node's bytes. Any other is returned as it is.
func Kept(m Message) Message {
	switch m := m.(type) {
	case *Ship:
		kept := *m
		kept.Parts = keptParts(m.Parts)
		return &kept
	case *Mirror:
		kept := *m
		kept.Parts = keptParts(m.Parts)
		return &kept
	case *Piece:
		return &Piece{Asked: m.Asked, Data: bytes.Clone(m.Data)}
	}
	return m
}

func keptParts(parts []Part) []Part {
	parts = slices.Clone(parts)
	for i := range parts {
		parts[i].Frame.Data = slices.Clip(bytes.Clone(parts[i].Frame.Data))
	}
	return parts
}

// Borrower decodes one connection's messages. The zero value is ready for use.
type Borrower struct {
	ship  Ship
	piece Piece
}

// Decode is the package's Decode, but a message that is lent refers to b. It is valid until Return, which must come before the next call.
func (d *Borrower) Decode(b []byte) (m Message, lent bool, err error) {
	switch {
	case len(b) == 0 || len(b) > MaxBytes:
	case kind(b[0]) == d.ship.kind():
		m = &d.ship
	case kind(b[0]) == d.piece.kind():
		m = &d.piece
	}
	if m == nil {
		m, err = Decode(b)
		return m, false, err
	}
	return m, true, codec.Borrow(b[1:], m)
}

// Return ends a loan.
func (d *Borrower) Return() {
	const mostParts = 16
	parts := d.ship.Parts
	if *d = (Borrower{}); cap(parts) <= mostParts {
		clear(parts)
		d.ship.Parts = parts[:0]
	}
}
