package store

import (
	"errors"
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/work"
)

const (
	mostOverflowBytes = 4 << 20
	overflowProbes    = 4

	// A compaction restates at least, and at most, so many of its bytes in one note.
	leastOverflowPage, mostOverflowPage = 256, 32 << 10
)

// overflow is a Bloom filter of the lasting tombstones that there was no room for. One tombstone then stands for all of
// a tenant's ids, and the filter tells most of the others from those that were released.
//
// A log says that the filter covers such a tombstone only where it has all the bits for that: as the tombstone is made, and
// after a compaction has restated the last of them. So a log that has only some bars too many ids, and never too few.
type overflow struct {
	bits   []byte
	covers []book.Key // It has all that these tombstones stand for.
	logged bool       // Otherwise the log had no room for it, and it ends with the process.

	replayedTo int // A replay has read so many of its first bytes.
}

// worthOf is how many bytes it takes to restate so many of a filter's.
func worthOf(bytes int) int { return bytes + bytes/8 }

func (o *overflow) loggedBytes() int {
	if !o.logged {
		return 0
	}
	return len(o.bits)
}

// place takes a key's two words for two hashes.
func (o *overflow) place(k book.Key, probe uint64) (at *byte, bit byte) {
	n := (k[0] + probe*k[1]) % uint64(8*len(o.bits))
	return &o.bits[n/8], 1 << (n % 8)
}

func (o *overflow) add(k book.Key) {
	for probe := range uint64(overflowProbes) {
		at, bit := o.place(k, probe)
		*at |= bit
	}
}

// mayHave reports whether a tombstone for all ids may stand for a key.
func (o *overflow) mayHave(all, k book.Key) bool {
	if !slices.Contains(o.covers, all) {
		return true
	}
	for probe := range uint64(overflowProbes) {
		if at, bit := o.place(k, probe); *at&bit == 0 {
			return false
		}
	}
	return true
}

var errBadOverflow = errors.New("a part of the filter of released ids does not fit it")

// take applies a note.
func (o *overflow) take(n *record.Overflow) error {
	if n.Size <= 0 || n.Size > mostOverflowBytes || n.At < 0 || n.At > n.Size-len(n.Bits) {
		return errBadOverflow
	}
	if n.Size != len(o.bits) {
		*o = overflow{bits: make([]byte, n.Size), logged: true}
	}
	for i, b := range n.Bits {
		o.bits[n.At+i] |= b
	}
	if n.At == o.replayedTo {
		o.replayedTo += len(n.Bits)
	}
	for _, k := range n.Added {
		o.add(k.Key())
	}
	for _, all := range n.Covers {
		if !slices.Contains(o.covers, all.Key()) {
			o.covers = append(o.covers, all.Key())
		}
	}
	return nil
}

func (o *overflow) note(to *record.Encoder, n record.Overflow) {
	if n.Size = len(o.bits); o.logged {
		to.Note(record.NoteOverflow, &n)
	}
}

// beginOverflow has the filter cover a tombstone that is about to be made.
func (rec *Store) beginOverflow(all book.Key) {
	o := &rec.overflow
	if o.bits == nil {
		o.bits = make([]byte, min(mostOverflowBytes, max(rec.Room/64, 1)))
		o.logged = worthOf(len(o.bits)) <= rec.SpareWorth()
	}
	o.covers = append(o.covers, all)
	o.note(&rec.enc, record.Overflow{Covers: record.KeysOf(all)})
}

func (rec *Store) addOverflow(k book.Key) {
	if o := &rec.overflow; o.bits != nil {
		o.add(k)
		o.note(&rec.enc, record.Overflow{Added: record.KeysOf(k)})
	}
}

// restateOverflow restates about so many bytes of the filter from some place on, and returns the next, or zero after the last.
// One that covers no tombstone any more is dropped instead.
func (m *Image) restateOverflow(to *record.Encoder, at, room int) (next int) {
	o := &m.overflow
	if o.covers = slices.DeleteFunc(o.covers, func(all book.Key) bool { return !m.buried(all) }); len(o.covers) == 0 {
		*o = overflow{}
	}
	for end := min(at+max(room, leastOverflowPage), o.loggedBytes()); at < end; at = min(at+mostOverflowPage, end) {
		o.note(to, record.Overflow{At: at, Bits: o.bits[at:min(at+mostOverflowPage, end)]})
	}
	if at < o.loggedBytes() {
		return at
	}
	o.note(to, record.Overflow{Covers: record.KeysOf(o.covers...)})
	return 0
}

// RestateOverflow is restateOverflow for a compaction.
func (rec *Store) RestateOverflow(at, room int) (next int) {
	return rec.restateOverflow(&rec.enc, at, room)
}

// RewriteOverflow returns the job of restating all of the filter into a new log.
func (m *Image) RewriteOverflow(to *record.Encoder) work.Job {
	at := 0
	return func() (done bool) {
		at = m.restateOverflow(to, at, leastOverflowPage)
		return at == 0
	}
}

// OverflowReplayed returns how many of the filter's first bytes the replayed frames have restated, and the Worth of the rest.
func (m *Image) OverflowReplayed() (restated, left int) {
	return m.overflow.replayedTo, worthOf(m.overflow.loggedBytes() - m.overflow.replayedTo)
}
