package charge

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// BarOf is the book's.
func (b *Books) BarOf(k book.Key) book.Bar {
	if _, dead := b.Book.DeadUntil(k); !dead { // This spares a new id a miss of the cache.
		return book.Bar{}
	}
	return b.Book.BarOf(k)
}

// Bar says which sequences may use a tenant's dead id. With the zero bar, none may.
func (b *Books) Bar(k book.Key, of unit.Tenant, bar book.Bar) {
	if b.trial != nil {
		b.trial.onCommit(func() { b.Bar(k, of, bar) })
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

// KeepClosed has a tenant's id, which is dead to every sequence, stay so until some time, whatever bar its tombstone gets.
func (b *Books) KeepClosed(k book.Key, of unit.Tenant, until unit.Time) {
	if b.trial != nil {
		b.trial.onCommit(func() { b.KeepClosed(k, of, until) })
	}
	b.countEnd(b.tenant(of))
	b.EndUntil(k.OfClosing(), until)
}

// Closed reports whether KeepClosed still holds for an id.
func (b *Books) Closed(k book.Key) bool { return b.StillDead(k.OfClosing()) }

// Rewish gives a live entry another sequence and terms, and leaves what it holds as it is.
func (b *Books) Rewish(k book.Key, sequence call.Sequence, terms uint64) {
	entry, _ := b.Find(k)
	if entry.Sequence == sequence && entry.Terms == terms {
		return
	}
	if b.trial != nil {
		b.trial.onCommit(func() { b.Rewish(k, sequence, terms) })
	}
	entry.Sequence, entry.Terms = sequence, terms
	b.Book.PutBytes(k, slices.Clone(b.Text(k)), entry)
	b.RecordEntry(k)
}
