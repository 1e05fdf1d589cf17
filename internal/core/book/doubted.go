package book

// SetDoubted notes whether a live entry was last shown to the readers of events as unconfirmed, and returns what was noted before. Logs do not keep that.
func (b *Book) SetDoubted(k Key, doubted bool) (was bool) {
	b.changing(k)
	word, bit := b.doubtedBit(k)
	was = *word&bit != 0
	if *word &^= bit; doubted {
		*word |= bit
	}
	return was
}

// Doubted returns what SetDoubted has noted of a live entry.
func (b *Book) Doubted(k Key) bool {
	word, bit := b.doubtedBit(k)
	return *word&bit != 0
}

func (b *Book) doubtedBit(k Key) (word *uint64, bit uint64) {
	_, r := b.locate(k)
	return &b.blocks.At(r.number() / blockSize).doubted, 1 << (r.number() % blockSize)
}
