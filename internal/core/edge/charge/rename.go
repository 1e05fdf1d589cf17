package charge

import (
	"slices"

	"headroom/internal/core/book"
)

// Rename tries a change that leaves the route, and the use of every share, as they are. It covers nothing.
// The event is read only when the change is made.
func (t *Trial) Rename(k book.Key, c *Change, was Holding, old book.Entry, v *book.Event) {
	b, own := t.books, *c
	b.Router.Hold(c.Route)
	own.Text = slices.Clone(c.Text)
	t.try(k, standing{own.Text, own.Entry, b.IsCovered(k)}, func() {
		b.Restate(k, &own, &was, old, *v)
		b.recount(k, &was, new(b.HoldingOf(own.Text, &own.Entry)))
	})
}
