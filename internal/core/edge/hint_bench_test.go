package edge_test

import (
	"fmt"
	"testing"
)

// BenchmarkHint times a Reserve and a Release with the hint before them, and a hint in a flood that never comes true.
func BenchmarkHint(b *testing.B) {
	const together = 16
	hintNext := func(l *loaded) {
		for range together {
			l.batch = append(l.batch, hintFor(l.next()))
		}
		l.submit()
	}
	b.Run("followed", func(b *testing.B) {
		l := newLoaded(b, "", sizes[0], plain)
		l.measure(b, together, "ns/pair", func() {
			hintNext(l)
			l.ids -= together
			l.turnOver()
		})
	})
	for _, ids := range []int{500, 1 << 30} { // Each of a few replaces the last. Most of many are ignored.
		b.Run(fmt.Sprint("flood/", ids), func(b *testing.B) {
			l := newLoaded(b, "", sizes[0], plain)
			l.measure(b, together, "ns/hint", func() {
				l.ids = sizes[0] + (l.ids-sizes[0])%ids
				hintNext(l)
			})
		})
	}
}
