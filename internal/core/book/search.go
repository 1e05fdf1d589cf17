package book

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"headroom/internal/core/chunk"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// tag is a short hash of an owner or a tenant. That of the empty name is zero.
type tag uint16

func tagOf(name []byte) tag {
	if len(name) == 0 {
		return 0
	}
	return tag(xxh3.Hash(name))
}

// tags has one for each slot. Their low and high bytes lie in arrays of their own, so a search reads one byte an entry,
// and many at a time. A tag outlasts its entry, and is then merely a false match.
type tags struct{ low, high chunk.Array[byte] }

func (t *tags) Len() uint32 { return t.low.Len() }

func (t *tags) Extend(slots uint32) {
	t.low.Extend(slots)
	t.high.Extend(slots)
}

func (t *tags) set(slot uint32, to tag) {
	t.Extend(slot + 1)
	*t.low.At(slot), *t.high.At(slot) = byte(to), byte(to>>8)
}

// lastIndex looks through so many slots from the start of a chunk. It returns -1 if none has the tag.
func (t *tags) lastIndex(first, count uint32, wanted tag) int {
	low, high := t.low.Around(first)[:count], t.high.Around(first)[:count]
	matches := func(i int) bool { return low[i] == byte(wanted) && high[i] == byte(wanted>>8) }
	// Only a forward search is quick, so that finds out whether there is any.
	for i := 0; !matches(i); {
		skipped := bytes.IndexByte(low[i+1:], byte(wanted))
		if skipped < 0 {
			return -1
		}
		i += 1 + skipped
	}
	last := len(low) - 1
	for !matches(last) {
		last--
	}
	return last
}

// Filter says which entries a search is for.
type Filter struct {
	Tenant     unit.Tenant
	AllTenants bool
	Owner      string // Empty for any.
}

func (f *Filter) passes(text []byte, e Entry) bool {
	_, _, owner := Split(text, &e)
	return (f.Owner == "" || string(owner) == f.Owner) && (f.AllTenants || string(TenantOf(text, &e)) == string(f.Tenant))
}

const (
	tagsPerGlance = 40
	// One call of Search costs no more than this, which is about a million tags, or half a millisecond at the worst.
	searchCost = 28_000 * work.Glance
)

// Search is Scan for the entries that pass a filter.
func (b *Book) Search(f Filter, cursor uint64, most int, visit func(k Key, text []byte, e Entry)) (next uint64) {
	among, wanted := &b.tenants, tagOf([]byte(f.Tenant))
	switch {
	case f.Owner != "":
		among, wanted = &b.owners, tagOf([]byte(f.Owner))
	case f.AllTenants, f.Tenant == unit.DefaultTenant && b.tenants.Len() == 0:
		return b.Scan(cursor, most, visit)
	}
	left, cost := scanStart(cursor, among.Len()), work.Cost(0)
	for most > 0 && left > 0 && cost < searchCost {
		first := (left - 1) / chunk.Size * chunk.Size
		i := among.lastIndex(first, left-first, wanted)
		cost += work.Cost(int(left-first)-i)/tagsPerGlance + work.Glance
		left = first + uint32(max(i, 0))
		if i < 0 || b.blocks.At(left/blockSize).filled&(1<<(left%blockSize)) == 0 {
			continue
		}
		if s := b.slots.At(left); f.passes(b.textOf(s), b.entry(s)) {
			b.visit(s, visit)
			most--
		}
	}
	b.pacer.Spend(cost)
	return uint64(left)
}
