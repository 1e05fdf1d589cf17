package edge

import (
	"slices"
	"sort"
	"strings"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/unit"
)

// The log has one record for each event, which is also the record of the change itself. So an event
// is saved by the same sync as its change, and a replay counts the events again in the same order.
// Compaction restates the events that are kept, the newest first. Readers only hold cursors, so a
// slow one costs the edge nothing.

// history is the latest events. They are numbered from 1.
type history struct {
	streams []record.Stream
	first   uint64 // The number of the oldest event that is kept.
	next    uint64

	pages   []*eventPage // The first holds the event numbered first.
	spare   *eventPage
	memory  int
	records int // About how many bytes it takes to restate the events.
	room    int // The most memory that they may take.
}

const (
	eventsPerPage = 128
	eventMemory   = 60 // An event takes this many bytes, apart from its text.
)

// eventPage holds the events whose numbers have one quotient by eventsPerPage.
type eventPage struct {
	texts   []byte
	routes  []*record.Names // The events refer to these by place, and so hold no pointers for the collector to follow.
	memory  int
	records int
	events  [eventsPerPage]event
}

// event is a change, with the entry that it left.
type event struct {
	at, began, expires unit.Time
	rate               unit.Kbps
	revision           call.Revision
	textAt, textLen    uint16
	groupLen, ownerLen uint8
	route              uint8
	kind               call.EventKind
	stranded           bool
}

func newHistory() history { return history{first: 1, next: 1, room: call.KeptEventBytes} }

func (h *history) page(number uint64) *eventPage {
	return h.pages[number/eventsPerPage-h.first/eventsPerPage]
}

// at returns an event that is kept, with its route, its text and its entry. The entry's own route is not set.
func (h *history) at(number uint64) (*event, *record.Names, []byte, book.Entry) {
	p := h.page(number)
	v := &p.events[number%eventsPerPage]
	return v, p.routes[v.route], p.texts[v.textAt:][:v.textLen], book.Entry{
		Rate: v.rate, Expires: v.expires, Revision: v.revision, Began: v.began, Stranded: v.stranded, GroupLen: v.groupLen, OwnerLen: v.ownerLen,
	}
}

// add appends the next event.
func (h *history) add(kind call.EventKind, at unit.Time, text []byte, entry *book.Entry, r *record.Names) {
	if len(h.pages) == 0 || h.next%eventsPerPage == 0 {
		h.trim()
		h.pages = append(h.pages, h.newPage())
	}
	h.store(h.pages[len(h.pages)-1], h.next, kind, at, text, entry, r)
	h.next++
}

// addPast takes a restated event, if it is the one just before those that are kept.
func (h *history) addPast(v book.Event, text []byte, entry *book.Entry, r *record.Names) {
	if v.Number != h.first-1 || h.next-h.first >= call.KeptEvents+2*eventsPerPage {
		return
	}
	if len(h.pages) == 0 || h.first%eventsPerPage == 0 {
		h.pages = append([]*eventPage{h.newPage()}, h.pages...)
	}
	h.first--
	h.store(h.pages[0], h.first, v.Kind, v.At, text, entry, r)
}

func (h *history) store(p *eventPage, number uint64, kind call.EventKind, at unit.Time, text []byte, entry *book.Entry, r *record.Names) {
	if int(r.OnPage) >= len(p.routes) || p.routes[r.OnPage] != r {
		r.OnPage, p.routes = uint8(len(p.routes)), append(p.routes, r)
		h.hold(r)
	}
	p.events[number%eventsPerPage] = event{
		at: at, expires: entry.Expires, rate: entry.Rate, revision: entry.Revision, route: r.OnPage, textAt: uint16(len(p.texts)), textLen: uint16(len(text)),
		groupLen: entry.GroupLen, ownerLen: entry.OwnerLen, kind: kind, began: entry.Began, stranded: entry.Stranded,
	}
	p.texts = append(p.texts, text...)
	memory, record := eventMemory+len(text), book.EventBytes+len(text)
	p.memory, p.records = p.memory+memory, p.records+record
	h.memory, h.records = h.memory+memory, h.records+record
}

// hold counts a page's use of some names. The events may be all that keeps those in memory, and pay for them once.
func (h *history) hold(r *record.Names) {
	r.Pages++
	if r.Pages == 1 {
		memory, record := cost(r)
		h.memory, h.records = h.memory+memory, h.records+record
	}
}

// drop undoes all that a page has counted.
func (h *history) drop(p *eventPage) {
	h.memory, h.records = h.memory-p.memory, h.records-p.records
	for _, r := range p.routes {
		r.Pages--
		if r.Pages == 0 {
			memory, record := cost(r)
			h.memory, h.records = h.memory-memory, h.records-record
		}
	}
}

func (h *history) newPage() *eventPage {
	p := h.spare
	h.spare = nil
	if p == nil {
		return new(eventPage)
	}
	clear(p.routes)
	p.texts, p.routes, p.memory, p.records = p.texts[:0], p.routes[:0], 0, 0
	return p
}

// trim drops the oldest pages, as far as the stated retention allows. It keeps the newest page.
func (h *history) trim() {
	for len(h.pages) > 1 {
		oldest, second := h.pages[0], h.first-h.first%eventsPerPage+eventsPerPage
		if h.next-second < call.KeptEvents && h.memory-oldest.memory < h.room {
			return
		}
		h.drop(oldest)
		h.first, h.spare, h.pages[0] = second, oldest, nil
		h.pages = h.pages[1:]
	}
}

// skipTo forgets every event, and gives the next one a number.
func (h *history) skipTo(next uint64) {
	for _, p := range h.pages {
		h.drop(p)
	}
	*h = history{streams: h.streams, first: next, next: next, room: h.room}
}

func (h *history) replayNote(n record.Events) {
	if n.Next != h.next {
		h.skipTo(n.Next)
	}
	h.streams = n.Streams
}

func (h *history) restate(to *record.Encoder, number uint64) {
	v, names, text, entry := h.at(number)
	to.PastEvent(text, entry, names, book.Event{Kind: v.kind, At: v.at, Number: number})
}

// beginStream gives the events from here on another name and other sequences, since a lost tail may have had their numbers.
func (h *history) beginStream(id, sequence uint64) {
	oldest := h.streamOf(h.first - 1)
	h.streams = append(slices.Clone(h.streams[oldest:]), record.Stream{ID: id, First: h.next, Sequence: sequence})
}

// streamOf returns the place of the stream that has an event, or will have.
func (h *history) streamOf(number uint64) int {
	return max(0, sort.Search(len(h.streams), func(i int) bool { return h.streams[i].First > number })-1)
}

func (h *history) sequence(number uint64) uint64 {
	s := &h.streams[h.streamOf(number)]
	return s.Sequence + number - s.First
}

// cursor returns the place before an event.
func (h *history) cursor(next uint64) call.EventCursor {
	return call.EventCursor{Stream: h.streams[h.streamOf(next)].ID, Next: next}
}

// endOf returns the number up to which the log has a stream's events, or zero if the stream is unknown.
func (h *history) endOf(stream uint64) uint64 {
	switch i := slices.IndexFunc(h.streams, func(s record.Stream) bool { return s.ID == stream }); i {
	case -1:
		return 0
	case len(h.streams) - 1:
		return h.next
	default:
		return h.streams[i+1].First
	}
}

// resume returns where a reader goes on, if it has read up to a cursor and now lists the reservations.
func (h *history) resume(read call.EventCursor) call.EventCursor {
	next := h.first // Nothing says which events the reader of an unknown stream has had.
	if end := h.endOf(read.Stream); end != 0 {
		next = min(read.Next, end)
	}
	if read == (call.EventCursor{}) || next < h.first { // On a busy edge the oldest event would be gone by the end of each listing.
		next = h.next
	}
	return h.cursor(next)
}

// cost is about how many bytes the names take in memory, and in the log.
func cost(n *record.Names) (memory, record int) {
	texts := len(n.Path) + len(n.Class) + len(n.ShownClass)
	return 128 + 24*len(n.Links) + texts, 8 + 2*len(n.Links) + texts
}

// present shows an entry on a route with some names.
func present(n *record.Names, to *call.Reservation, text string, entry *book.Entry) {
	to.ID, to.Group, to.Owner = book.Split(text, entry)
	to.Path, to.Links, to.Class, to.Rate, to.Expires = n.Path, n.LinkNames, n.ShownClass, entry.Rate, entry.Expires
	to.Began, to.Revision, to.LinkIDs = entry.Began, entry.Revised(), nil
	if n.Path == "" {
		to.LinkIDs = n.Links
	}
}

// pageTexts lets the texts of a page share an allocation.
type pageTexts struct{ strings.Builder }

func (p *pageTexts) keep(text []byte, expected int) string {
	if p.Len() == 0 {
		p.Grow(len(text) * expected)
	}
	p.Write(text)
	return p.String()[p.Len()-len(text):]
}

// read returns up to so many events, from one that is kept or is the next.
func (h *history) read(from uint64, limit int) *call.Page {
	page := &call.Page{Events: make([]call.Event, min(uint64(limit), h.next-from))}
	var texts pageTexts
	for i := range page.Events {
		v, names, text, entry := h.at(from + uint64(i))
		to := &page.Events[i]
		present(names, &to.Reservation, texts.keep(text, len(page.Events)), &entry)
		to.Sequence, to.Kind, to.At, to.Reservation.Stranded = h.sequence(from+uint64(i)), v.kind, v.at, entry.Stranded
	}
	page.After = h.cursor(from + uint64(len(page.Events)))
	return page
}
