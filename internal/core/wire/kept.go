package wire

import (
	"bytes"
	"slices"
)

// Kept returns a message that may be held after the call that sent it. A Ship, a Mirror and a Piece are only lent, since
// their senders use the memory again. Any other is returned as it is.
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
