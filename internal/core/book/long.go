package book

// SetLong notes whether a live entry counts against the long allowances. Logs do not keep that, and it must be unset before the entry ends.
func (b *Book) SetLong(k Key, long bool) {
	b.changing(k)
	word, bit := b.longBit(k)
	if *word &^= bit; long {
		*word |= bit
	}
}

// Long returns what SetLong has noted of a live entry.
func (b *Book) Long(k Key) bool {
	word, bit := b.longBit(k)
	return *word&bit != 0
}

func (b *Book) longBit(k Key) (word *uint64, bit uint64) {
	_, r := b.locate(k)
	return &b.blocks.At(r.number() / blockSize).long, 1 << (r.number() % blockSize)
}
