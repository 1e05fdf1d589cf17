package book

import "github.com/zeebo/xxh3"

// ownerTag is a short hash of an owner. The book keeps one for each slot in an array of their own, so
// a search for one owner reads two bytes an entry. A tag outlasts its entry, and is then merely a false match.
type ownerTag uint16

func (b *Book) tagOwner(slot uint32, owner []byte) {
	b.owners.extend(slot + 1)
	*b.owners.at(slot) = ownerTag(xxh3.Hash(owner))
}

// ownerStretch is how many slots one call of ScanOwner looks at, which takes about a millisecond.
const ownerStretch = 2 << 20

// ScanOwner is Scan for the entries of one owner, which must not be empty.
func (b *Book) ScanOwner(owner string, cursor uint64, most int, visit func(k Key, text []byte, e Entry)) (next uint64) {
	left, tag := scanStart(cursor, b.owners.size), ownerTag(xxh3.HashString(owner))
	for end := left - min(left, ownerStretch); most > 0 && left > end; {
		first := (left - 1) / chunkSize * chunkSize
		tags := b.owners.chunks[first/chunkSize][:left-first]
		i := len(tags) - 1
		for i >= 0 && tags[i] != tag {
			i--
		}
		if left = first + uint32(max(i, 0)); i < 0 || b.blocks.at(left/blockSize).filled&(1<<(left%blockSize)) == 0 {
			continue
		}
		s := b.slots.at(left)
		if text := b.textOf(s); string(text[len(text)-int(s.ownerLen):]) == owner {
			b.visit(s, visit)
			most--
		}
	}
	return uint64(left)
}
