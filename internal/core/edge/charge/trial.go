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
	deeds   []deed // These make the changes again.
	undoing []deed // These take back what was counted, last first.
	routes  []*routes.Route

	takingBack    bool
	doubtsCovered bool // The books said this before.

	// The deeds that every part has lie in these, which the next trial uses again.
	admits []admitting
	frees  []freeing
	counts []uncounting
	keeps  []keepingRefusals
	texts  []byte
}

// deed is something that a trial does when it ends.
type deed interface{ do(*Trial) }

type deedFunc func()

func (f deedFunc) do(*Trial) { f() }

// stored adds a value to a list, and returns a place that has it even after the list has moved.
func stored[T any](list *[]T, value T) *T {
	*list = append(*list, value)
	return &(*list)[len(*list)-1]
}

// keep returns a copy of a text that lasts until Close.
func (t *Trial) keep(text []byte) []byte {
	t.texts = append(t.texts, text...)
	return slices.Clip(t.texts[len(t.texts)-len(text):])
}

// BeginTrial has the changes that follow only tried out, until the trial's TakeBack. The last trial must have been closed.
func (b *Books) BeginTrial(asker book.Key) *Trial {
	b.Try()
	b.trial = &b.trials
	b.trial.books, b.trial.Asker, b.trial.doubtsCovered = b, asker, b.DoubtsCovered
	return b.trial
}

// Trial returns the one that is under way, or nil.
func (b *Books) Trial() *Trial { return b.trial }

// onCommit has Commit do something, in its turn among the changes.
func (t *Trial) onCommit(f func()) { t.deeds = append(t.deeds, deedFunc(f)) }

func (t *Trial) onTakeBack(undo func()) { t.undoing = append(t.undoing, deedFunc(undo)) }

// counter adds an entry to one of the sums if one is 1, and takes it away if that is -1.
type counter func(b *Books, k book.Key, text []byte, entry *book.Entry, on *routes.Route, one int)

// counting is called by each counter, so that TakeBack can do the opposite.
func (t *Trial) counting(count counter, k book.Key, text []byte, entry *book.Entry, on *routes.Route, one int) {
	if t.takingBack {
		return
	}
	t.undoing = append(t.undoing, stored(&t.counts, uncounting{count, k, t.keep(text), *entry, on, -one}))
}

type uncounting struct {
	count counter
	key   book.Key
	text  []byte
	entry book.Entry
	on    *routes.Route
	one   int
}

func (u *uncounting) do(t *Trial) { u.count(t.books, u.key, u.text, &u.entry, u.on, u.one) }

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
		undo.do(t)
	}
	b.Undo()
	t.Quota.Undo()
	b.trial, b.DoubtsCovered = nil, t.doubtsCovered
}

// Commit makes the changes that were tried and taken back. They must fit the quota.
func (t *Trial) Commit() {
	for _, deed := range t.deeds {
		deed.do(t)
	}
}

// Close lets go of the routes that the changes had, and ends the use of the trial.
func (t *Trial) Close() {
	for _, r := range t.routes {
		t.books.Router.LetGo(r)
	}
	t.Quota.Reset()
	*t = Trial{
		Quota: t.Quota, deeds: emptied(t.deeds), undoing: emptied(t.undoing), routes: emptied(t.routes),
		admits: emptied(t.admits), frees: emptied(t.frees), counts: emptied(t.counts), keeps: emptied(t.keeps), texts: emptied(t.texts),
	}
}

func emptied[T any](list []T) []T {
	clear(list)
	return list[:0]
}
