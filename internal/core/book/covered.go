package book

import "headroom/internal/core/work"

// SetCovered notes that a live entry has been confirmed since the edge last broke. Logs do not keep that.
func (b *Book) SetCovered(k Key) {
	_, r := b.locate(k)
	b.blocks.At(r.number() / blockSize).covered |= 1 << (r.number() % blockSize)
}

// Covered reports whether SetCovered has noted a live entry.
func (b *Book) Covered(k Key) bool {
	_, r := b.locate(k)
	return b.blocks.At(r.number()/blockSize).covered&(1<<(r.number()%blockSize)) != 0
}

// Uncover makes Covered false for every entry.
func (b *Book) Uncover() {
	b.pacer.Spend(work.Cost(b.blocks.Len()) * work.Glance)
	for n := range b.blocks.Len() {
		b.blocks.At(n).covered = 0
	}
}
