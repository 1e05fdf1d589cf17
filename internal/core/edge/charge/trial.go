package charge

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/edge/routes"
	"headroom/internal/core/usage"
)

// Trial is changes that are tried out together, and then all made or all dropped. They are made by the same functions as any others,
// in the real book and sums, so a trial has no rules of its own. Only what cannot be taken back hears nothing of them: the log,
// the events, the policy, and the routes with their moves. Commit calls those functions again. See journal/atomic-batches.md.
type Trial struct {
	Quota quota.Trial
	Part  int      // The changes from now on are for this part of the batch.
	Asker book.Key // The policy knows all of them by this key, so that what it holds for a retry serves each.

	books   *Books
	deeds   []func() // These make the changes again.
	undoing []func() // These take back what was counted, last first.
	routes  []*routes.Route

	takingBack    bool
	doubtsCovered bool // The books said this before.
}

// BeginTrial has the changes that follow only tried out, until the trial's TakeBack.
func (b *Books) BeginTrial(asker book.Key, parts int) *Trial {
	b.Try()
	b.trial = &Trial{books: b, Asker: asker, deeds: make([]func(), 0, parts), undoing: make([]func(), 0, 2*parts), doubtsCovered: b.DoubtsCovered}
	return b.trial
}

// Trial returns the one that is under way, or nil.
func (b *Books) Trial() *Trial { return b.trial }

// onCommit has Commit do something, in its turn among the changes.
func (t *Trial) onCommit(deed func()) { t.deeds = append(t.deeds, deed) }

func (t *Trial) onTakeBack(undo func()) { t.undoing = append(t.undoing, undo) }

// counter adds an entry to one of the sums if one is 1, and takes it away if that is -1.
type counter func(b *Books, k book.Key, text []byte, entry *book.Entry, on *routes.Route, one int)

// counting is called by each counter, so that TakeBack can do the opposite.
func (t *Trial) counting(count counter, k book.Key, text []byte, entry *book.Entry, on *routes.Route, one int) {
	if t.takingBack {
		return
	}
	ownText, ownEntry := slices.Clone(text), *entry
	t.onTakeBack(func() { count(t.books, k, ownText, &ownEntry, on, -one) })
}

// countTried is enlist or delist without a word to the route, whose move would end with its last reservation.
func (b *Books) countTried(k book.Key, text []byte, entry *book.Entry, on *routes.Route, one int) {
	b.trial.counting((*Books).countTried, k, text, entry, on, one)
	m, before := usage.Member{Group: usage.Group(book.GroupOf(text, entry)), Span: on.Span, Rate: entry.Rate}, b.Usage.Memory()
	if one > 0 {
		b.Usage.Add(m)
	} else {
		b.Usage.Remove(m)
	}
	b.count(k, text, entry, on, one, before)
}

// hold keeps a route in the table until Close.
func (t *Trial) hold(r *routes.Route) {
	t.books.Router.Hold(r)
	t.routes = append(t.routes, r)
}

// TakeBack ends the trying, and leaves the book, the shares and the sums as they were.
func (t *Trial) TakeBack() {
	b := t.books
	t.takingBack = true
	for _, undo := range slices.Backward(t.undoing) {
		undo()
	}
	b.Undo()
	t.Quota.Undo()
	b.trial, b.DoubtsCovered = nil, t.doubtsCovered
}

// Commit makes the changes that were tried and taken back. They must fit the quota.
func (t *Trial) Commit() {
	for _, deed := range t.deeds {
		deed()
	}
}

// Close lets go of the routes that the changes had.
func (t *Trial) Close() {
	for _, r := range t.routes {
		t.books.Router.LetGo(r)
	}
}
