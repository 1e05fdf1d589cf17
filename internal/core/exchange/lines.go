package exchange

import (
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// pageLines bounds the lines of news in one message, and those that it restates.
const pageLines = 100

// LineCost is the work of making a line and encoding it, and of decoding the line that answers it.
const LineCost = 8 * work.Change

// Lines is which of its lines one side owes. An edge may have tens of thousands, so a Full message holds
// only the first page of them and the rest follow. Losing any page shows as a gap, like any other loss.
type Lines[T any] struct {
	news work.Queue[T]
	// A restatement goes on from where the last one stopped, so that it ends however often it is begun again.
	next, left, among int
}

// Add notes that a line has news. The caller sees to it that none is added twice.
func (l *Lines[T]) Add(line T) { l.news.Push(line) }

// Restate begins to send all of so many lines.
func (l *Lines[T]) Restate(all int) {
	if l.left == 0 {
		l.next = 0
	}
	l.left, l.among = all, all
}

// Owed reports whether any lines are left for another message.
func (l *Lines[T]) Owed() bool { return l.left > 0 || l.news.Len() > 0 }

// TakeRestated visits the next page of the restatement.
func (l *Lines[T]) TakeRestated(all []T, visit func(T)) {
	l.among = min(l.among, len(all))
	l.left = min(l.left, l.among)
	for range min(l.left, pageLines) {
		l.next %= l.among
		visit(all[l.next])
		l.next, l.left = l.next+1, l.left-1
	}
}

// TakeNews visits the next page of the news. Some of those lines may have been restated since they were added.
func (l *Lines[T]) TakeNews(visit func(T)) {
	for range min(l.news.Len(), pageLines) {
		visit(l.news.Pop())
	}
}

// MayPage reports whether a further page may follow. Each waits for the answer to the one before, so
// that the receiver sets the pace, and none goes to a side that has stopped answering.
func (e *End) MayPage() bool { return e.acked >= e.paged && e.tries == 0 }

// NextPage is Next for a further page. It wants an answer, since nothing else would show the loss of the last.
func (e *End) NextPage(now unit.Mono) Header {
	h := e.Next(now, true)
	e.paged = h.Seq
	return h
}
