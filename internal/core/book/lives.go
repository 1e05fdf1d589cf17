package book

import (
	"encoding/binary"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// These keys are only ever dead. Their tombstones say that some of an id's reservations have ended, and leave the id free for others.
// They are written to logs, so they must never change.

// OfLife returns the key of the one reservation of an id that a revision names.
func (k Key) OfLife(r call.Revision) Key { return k.narrowed('l', r.Life()) }

// OfTails returns the key of whichever reservations of an id were lost in the tails up to some break.
func (k Key) OfTails(upTo unit.Time) Key { return k.narrowed('t', uint64(upTo)) }

// OfClosing returns the key that is dead for as long as an id is closed to every sequence, although its own tombstone bars only some.
func (k Key) OfClosing() Key { return k.narrowed('c', 0) }

func (k Key) narrowed(kind byte, by uint64) Key {
	const notUTF8 = 0xff // So no id has the same key.
	text := append(make([]byte, 0, 32), notUTF8, kind)
	for _, word := range [...]uint64{k[0], k[1], by} {
		text = binary.LittleEndian.AppendUint64(text, word)
	}
	return keyOfBytes(nil, text)
}
