package book

import (
	"encoding/binary"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// Bar is what a tombstone knows of its id's sequences. An id whose tombstone has one is dead only to the sequences that it bars.
// The zero Bar stands for none.
type Bar struct {
	Sequence call.Sequence // Lower ones are barred.
	Last     call.Revision // The id's last reservation ended at this. It is zero if none is remembered.
	Wish     Wish          // The sequence asked for this. It is zero if a Release has barred the sequence too.
}

// Wish is a hash of the terms that an Ensure asks for. It is even, and not zero. Logs hold it.
type Wish uint64

// Unmet is set in the Terms of an entry that has a sequence, beside the Wish, while it may have none of the options that were asked for.
const Unmet = 1

// Bar returns what an entry that has a sequence leaves when it expires.
func (e *Entry) Bar() Bar {
	return Bar{Sequence: e.Sequence, Last: e.Revised(), Wish: Wish(e.Terms &^ Unmet)}
}

// Released reports whether the bar's own sequence is barred.
func (b Bar) Released() bool { return b.Sequence != 0 && b.Wish == 0 }

// OnlyRejected reports whether the id has not ended at all, but has only had an Ensure rejected.
func (b Bar) OnlyRejected() bool { return b.Wish != 0 && b.Last == 0 }

// What a Bar takes of memory, as a number of tombstones, and what it and an entry's sequence add to a record.
const (
	BarTombstones = 2
	BarBytes      = 24
	sequenceBytes = 9
)

// BarOf returns that of k's tombstone.
func (b *Book) BarOf(k Key) Bar {
	if len(b.bars) == 0 {
		return Bar{}
	}
	return b.bars[k]
}

// SetBar gives k's tombstone a bar, or takes that away. It lasts as long as the key is dead.
func (b *Book) SetBar(k Key, bar Bar) {
	b.changing(k)
	if bar.Sequence == 0 {
		b.dropBar(k)
		return
	}
	if _, r := b.locate(k); r == nowhere || !r.dead() {
		return
	}
	if b.bars == nil {
		b.bars = map[Key]Bar{}
	}
	b.bars[k] = bar
}

func (b *Book) dropBar(k Key) {
	if b.bars == nil {
		return
	}
	if delete(b.bars, k); len(b.bars) == 0 {
		b.bars = nil // A map never shrinks.
	}
}

// Sequenced returns the number of live entries that have a sequence.
func (b *Book) Sequenced() int { return b.sequenced }

// AppendTombstone appends the record of an End, and of the SetBar that follows it.
func AppendTombstone(buf []byte, k Key, until unit.Time, bar Bar) []byte {
	if bar.Sequence == 0 {
		return AppendEnd(buf, k, until)
	}
	buf = appendEnding(append(buf, recordBar), k, until)
	for _, word := range [...]uint64{uint64(bar.Sequence), uint64(bar.Last), uint64(bar.Wish)} {
		buf = binary.LittleEndian.AppendUint64(buf, word)
	}
	return buf
}
