package book

import (
	"github.com/zeebo/xxh3"

	"headroom/internal/core/chunk"
	"headroom/internal/core/work"
)

// ownerTag is a short hash of an owner. The book keeps one for each slot in an array of their own, so
// a search for one owner reads two bytes an entry. A tag outlasts its entry, and is then merely a false match.
type ownerTag uint16

func (b *Book) tagOwner(slot uint32, owner []byte) {
	b.owners.Extend(slot + 1)
	*b.owners.At(slot) = ownerTag(xxh3.Hash(owner))
}

const (
	tagsPerGlance = 40
	ownerStretch  = 1 << 20 // One call of ScanOwner looks at this many slots, which takes half a millisecond.
)

// ScanOwner is Scan for the entries of one owner, which must not be empty.
func (b *Book) ScanOwner(owner string, cursor uint64, most int, visit func(k Key, text []byte, e Entry)) (next uint64) {
	left, tag := scanStart(cursor, b.owners.Len()), ownerTag(xxh3.HashString(owner))
	for end := left - min(left, ownerStretch); most > 0 && left > end; {
		first := (left - 1) / chunk.Size * chunk.Size
		tags := b.owners.Around(first)[:left-first]
		i := len(tags) - 1
		for i >= 0 && tags[i] != tag {
			i--
		}
		b.pacer.Spend(work.Cost(len(tags)-i)/tagsPerGlance + work.Glance)
		left = first + uint32(max(i, 0))
		if i < 0 || b.blocks.At(left/blockSize).filled&(1<<(left%blockSize)) == 0 {
			continue
		}
		s := b.slots.At(left)
		if text := b.textOf(s); string(text[len(text)-int(s.ownerLen):]) == owner {
			b.visit(s, visit)
			most--
		}
	}
	return uint64(left)
}
