package book

import "headroom/internal/core/work"

// SetCovered notes that a live entry has been confirmed since the edge last broke.
func (b *Book) SetCovered(k Key) {
	b.changing(k)
	_, r := b.locate(k)
	b.blocks.At(r.number() / blockSize).covered |= 1 << (r.number() % blockSize)
}

// Covered reports whether SetCovered has noted a live entry.
func (b *Book) Covered(k Key) bool {
	_, r := b.locate(k)
	return b.covered(r.number())
}

func (b *Book) covered(slot uint32) bool {
	return b.blocks.At(slot/blockSize).covered&(1<<(slot%blockSize)) != 0
}

// recorded returns a slot's entry with all that a record may say of it.
func (b *Book) recorded(slot uint32) Entry {
	e := b.entry(b.slots.At(slot))
	e.Covered = b.covered(slot)
	return e
}

// Uncover makes Covered false for every entry.
func (b *Book) Uncover() {
	b.pacer.Spend(work.Cost(b.blocks.Len()) * work.Glance)
	for n := range b.blocks.Len() {
		b.blocks.At(n).covered = 0
	}
}
