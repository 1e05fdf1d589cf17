package store

import (
	"slices"

	"headroom/internal/core/book"
)

const (
	mostOverflowBytes = 4 << 20
	overflowProbes    = 4
)

// overflow is a Bloom filter of the lasting tombstones that there was no room for. The log has only one that stands for all of
// a tenant's ids, and the filter lets the run which made that one tell most of the others from those that were released.
type overflow struct {
	bits   []byte
	covers []book.Key // It has all that these tombstones stand for.
}

func (o *overflow) begin(all book.Key, room int) {
	if o.bits == nil {
		o.bits = make([]byte, min(mostOverflowBytes, max(room/64, 1)))
	}
	o.covers = append(o.covers, all)
}

// place takes a key's two words for two hashes.
func (o *overflow) place(k book.Key, probe uint64) (at *byte, bit byte) {
	n := (k[0] + probe*k[1]) % uint64(8*len(o.bits))
	return &o.bits[n/8], 1 << (n % 8)
}

func (o *overflow) add(k book.Key) {
	if o.bits == nil {
		return
	}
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
