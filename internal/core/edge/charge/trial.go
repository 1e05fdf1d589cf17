package charge

import (
	"bytes"
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/edge/routes"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/work"
)

// Trial is changes that are tried out together, and then all made or all dropped. While it lasts, Find, Text, the shares and
// the sums read as if they had been made. The book, the log, the events and the policy hear of none until Commit, which
// makes them as any others are made. See journal/atomic-batches.md.
type Trial struct {
	Quota quota.Trial
	Part  int       // The changes from now on are for this part of the batch.
	Asker book.Key  // The policy knows all of them by this key, so that what it holds for a retry serves each.
	Added book.Size // They would add no more to the book.

	books   *Books
	latest  map[book.Key]standing
	changes []tried
	deeds   []func() // These make the changes.
}

// standing is a key's text and entry, and whether it is covered and long. All are zero if it is not live, and it may then have a bar.
type standing struct {
	text    []byte
	entry   book.Entry
	covered bool
	long    bool
	bar     book.Bar
}

func (s *standing) live() bool { return s.entry.Rate != 0 }

type tried struct {
	key     book.Key
	was, is standing
	refused []*quota.Share // It had been told to give way on these.
}

// BeginTrial has the changes that follow only tried out, until the trial's TakeBack.
func (b *Books) BeginTrial(asker book.Key, parts int) *Trial {
	b.trial = &Trial{books: b, Asker: asker, latest: make(map[book.Key]standing, parts), changes: make([]tried, 0, parts), deeds: make([]func(), 0, parts)}
	return b.trial
}

// Trial returns the one that is under way, or nil.
func (b *Books) Trial() *Trial { return b.trial }

// Tried reports whether a trial has changed a key, whose tombstones it has then yet to make.
func (b *Books) Tried(k book.Key) (changed bool) {
	if b.trial != nil {
		_, changed = b.trial.latest[k]
	}
	return changed
}

// Find is the book's, with any trial's changes. An id whose tombstone only records a rejection has not ended.
func (b *Books) Find(k book.Key) (entry book.Entry, state book.State) {
	if b.trial != nil {
		switch s, changed := b.trial.latest[k]; {
		case s.live():
			return s.entry, book.Live
		case changed:
			return book.Entry{}, book.Dead
		}
	}
	if state = b.Book.Read(k, &entry); state == book.Dead && b.Book.BarOf(k).OnlyRejected() {
		state = book.Unknown
	}
	return entry, state
}

// Text is the book's, with any trial's changes.
func (b *Books) Text(k book.Key) []byte {
	if b.trial != nil {
		if s, changed := b.trial.latest[k]; changed {
			return s.text
		}
	}
	return b.Book.Text(k)
}

// later has Commit do something, in its turn among the changes.
func (t *Trial) later(deed func()) { t.deeds = append(t.deeds, deed) }

func (t *Trial) admit(k book.Key, c *Change, was Holding, old book.Entry, kind call.EventKind) {
	t.books.Router.Hold(c.Route)
	c.Entry.Rate, c.Entry.Route = c.Rate, c.Route.Number
	own := *c
	own.Text = slices.Clone(c.Text)
	t.try(k, standing{text: own.Text, entry: own.Entry, covered: t.books.tracksCover()}, func() { t.books.admit(t.Asker, k, &own, &was, old, kind) })
}

// free and rewish are apart from the books' own, whose arguments these closures would move to the heap outside a trial too.
func (t *Trial) free(k book.Key, entry book.Entry, v book.Event, until unit.Time) {
	t.try(k, standing{}, func() { t.books.free(k, entry, v, until) })
}

func (t *Trial) rewish(k book.Key, text []byte, entry book.Entry) {
	b := t.books
	b.Router.Hold(b.Router.RouteOf(&entry))
	t.try(k, standing{text: text, entry: entry, covered: b.IsCovered(k)}, func() { b.Rewish(k, &entry) })
}

// try lets a key stand in another way, or end. The deed makes that change for good.
func (t *Trial) try(k book.Key, is standing, deed func()) {
	b := t.books
	var was standing
	if entry, state := b.Find(k); state == book.Live {
		was = standing{text: b.Text(k), entry: entry, covered: b.IsCovered(k), long: b.isLong(k)}
	}
	if is.long = was.long; is.entry != was.entry || !bytes.Equal(is.text, was.text) { // One that is only covered is not sorted again.
		is.long = is.live() && b.outlasts(t.routeOf(&is), &is.entry)
	}
	held := t.holding(&was)
	refused := b.refusedOn(k, &held)
	t.take(new(t.holding(&is)), &held)
	t.count(k, &is, 1)
	t.count(k, &was, -1)
	if len(refused) > 0 {
		b.recount(k, &held, new(t.holding(&is)))
	}
	t.latest[k], t.changes = is, append(t.changes, tried{k, was, is, refused})
	t.later(deed)
	switch {
	case is.live() && !was.live():
		t.Added.Live++
	case !is.live() && !was.live():
		t.Added.Dead++
	}
	t.Added.TextBytes += max(0, len(is.text)-len(was.text))
	b.Router.Pacer.Spend(work.Change)
}

func (t *Trial) holding(s *standing) Holding {
	if !s.live() {
		return Holding{}
	}
	return t.books.HoldingOf(s.text, &s.entry)
}

func (t *Trial) take(is, was *Holding) {
	for _, s := range is.shares() {
		t.Quota.Use(s, is.More(s, was), t.Part, is.Route.Rank, is.Ahead(was))
	}
	for _, s := range was.shares() {
		if is.RateOn(s) == 0 {
			t.Quota.Use(s, -was.frees(s), t.Part, was.Route.Rank, 0)
		}
	}
}

func (t *Trial) routeOf(s *standing) *routes.Route { return t.books.Routes.ByNumber[s.entry.Route] }

// count changes the sums of the links and of the tenants. The routes and their moves do not hear of it.
func (t *Trial) count(k book.Key, s *standing, one int) {
	if !s.live() {
		return
	}
	b, on := t.books, t.routeOf(s)
	m, before := usage.Member{Group: usage.Group(book.GroupOf(s.text, &s.entry)), Span: on.Span, Rate: s.entry.Rate}, b.Usage.Memory()
	if one > 0 {
		b.Usage.Add(m)
	} else {
		b.Usage.Remove(m)
	}
	b.count(k, s.text, &s.entry, on, one, before)
	b.countAhead(k, s.text, &s.entry, one)
	if s.covered {
		b.countCovered(s.text, &s.entry, on, one)
	}
	if s.long {
		b.countLong(s.text, &s.entry, on, one)
	}
}

// TakeBack ends the trying, and leaves the shares and the sums as they were.
func (t *Trial) TakeBack() {
	b := t.books
	for _, c := range slices.Backward(t.changes) {
		tried := t.holding(&c.is)
		t.count(c.key, &c.was, 1)
		t.count(c.key, &c.is, -1)
		if c.is.live() { // A later part may have been told to give way as it then stood.
			b.recount(c.key, &tried, new(t.holding(&c.was)))
		}
		for _, s := range c.refused {
			held := t.holding(&c.was)
			b.Quota.Refuse(s, held.Giver(c.key), held.Rate)
		}
	}
	t.Quota.Undo()
	b.trial = nil
}

// Commit makes the changes that were tried and taken back. They must fit the quota.
func (t *Trial) Commit() {
	for _, deed := range t.deeds {
		deed()
	}
}

// Close lets go of the routes that the changes had.
func (t *Trial) Close() {
	for _, c := range t.changes {
		if c.is.live() {
			t.books.Router.LetGo(t.routeOf(&c.is))
		}
	}
}
