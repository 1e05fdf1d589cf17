package charge

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/unit"
)

// BarOf is the book's, with any trial's changes.
func (b *Books) BarOf(k book.Key) book.Bar {
	if b.Tried(k) {
		return b.trial.latest[k].bar
	}
	if _, dead := b.Book.DeadUntil(k); !dead { // This spares a new id a miss of the cache.
		return book.Bar{}
	}
	return b.Book.BarOf(k)
}

// Bar says which sequences may use a tenant's dead id. With the zero bar, none may.
func (b *Books) Bar(k book.Key, of unit.Tenant, bar book.Bar) {
	if b.trial != nil {
		b.trial.latest[k] = standing{bar: bar}
		b.trial.later(func() { b.Bar(k, of, bar) })
		return
	}
	b.bar(k, b.tenant(of), bar)
}

func (b *Books) bar(k book.Key, of *tenant, bar book.Bar) {
	if bar.Sequence != 0 && b.Book.BarOf(k).Sequence == 0 {
		for range book.BarTombstones {
			b.countEnd(of)
		}
	}
	b.SetBar(k, bar)
}

// Rewish gives a live entry another's sequence and terms, and leaves what it holds as it is.
func (b *Books) Rewish(k book.Key, from *book.Entry) {
	entry, _ := b.Find(k)
	if entry.Sequence == from.Sequence && entry.Terms == from.Terms {
		return
	}
	entry.Sequence, entry.Terms = from.Sequence, from.Terms
	text := slices.Clone(b.Text(k))
	if b.trial != nil {
		b.trial.rewish(k, text, entry)
		return
	}
	b.Book.PutBytes(k, text, entry)
	b.RecordWish(k)
}
