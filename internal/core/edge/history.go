package edge

import (
	"encoding/binary"
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// The log has one record for each event, which is also the record of the change itself. So an event
// is saved by the same sync as its change, and a replay counts the events again in the same order.
// Compaction restates the events that are kept, the newest first. Readers only hold cursors, so a
// slow one costs the edge nothing.

// history is the latest events. They are numbered from 1.
type history struct {
	stream uint64 // Random, and changes whenever reservations change without events.
	first  uint64 // The number of the oldest event that is kept.
	next   uint64
	now    unit.Time      // The log gives this as the time of the next event.
	former []formerStream // Oldest first.
	open   bool           // This process began the stream's family at the latest event, and may add to it.

	pages   []*eventPage // The first holds the event numbered first.
	spare   *eventPage
	memory  int
	records int // About how many bytes it takes to restate the events.
	room    int // The most memory that they may take.
}

// formerStream is a stream that has been broken. The events before the break are as true as they were, so its readers still get those.
// It stands for its whole family: the streams that one process has begun one after another, and whose names differ only in memberBits.
// A merge breaks the stream thousands of times, and so takes one place.
type formerStream struct{ stream, end uint64 }

const (
	formerStreams = 1024 // At most so many are kept.
	streamBytes   = 16   // A noteHistory has so many for each stream.
	memberBits    = 1<<32 - 1

	eventsPerPage = 128
	eventMemory   = 52 // An event takes this many bytes, apart from its text.
)

// eventPage holds the events whose numbers have one quotient by eventsPerPage.
type eventPage struct {
	texts   []byte
	routes  []*routeNames // The events refer to these by place, and so hold no pointers for the collector to follow.
	memory  int
	records int
	events  [eventsPerPage]event
}

// event is a change, with the entry that it left.
type event struct {
	at, expires        unit.Time
	rate               unit.Kbps
	revision           call.Revision
	textAt, textLen    uint16
	groupLen, ownerLen uint8
	route              uint8
	kind               call.EventKind
	restored, stranded bool
}

func newHistory() history { return history{first: 1, next: 1, room: call.KeptEventBytes} }

func (h *history) page(number uint64) *eventPage {
	return h.pages[number/eventsPerPage-h.first/eventsPerPage]
}

// at returns an event that is kept, with its route, its text and its entry. The entry's own route is not set.
func (h *history) at(number uint64) (*event, *routeNames, []byte, book.Entry) {
	p := h.page(number)
	v := &p.events[number%eventsPerPage]
	return v, p.routes[v.route], p.texts[v.textAt:][:v.textLen], book.Entry{
		Rate: v.rate, Expires: v.expires, Revision: v.revision, Restored: v.restored, Stranded: v.stranded, GroupLen: v.groupLen, OwnerLen: v.ownerLen,
	}
}

// add appends the next event.
func (h *history) add(kind call.EventKind, text []byte, entry *book.Entry, r *routeNames) {
	if len(h.pages) == 0 || h.next%eventsPerPage == 0 {
		h.trim()
		h.pages = append(h.pages, h.newPage())
	}
	h.store(h.pages[len(h.pages)-1], h.next, kind, h.now, text, entry, r)
	h.next++
}

// addPast takes a restated event, if it is the one just before those that are kept.
func (h *history) addPast(v book.Event, text []byte, entry *book.Entry, r *routeNames) {
	if v.Number != h.first-1 || h.next-h.first >= call.KeptEvents+2*eventsPerPage {
		return
	}
	if len(h.pages) == 0 || h.first%eventsPerPage == 0 {
		h.pages = append([]*eventPage{h.newPage()}, h.pages...)
	}
	h.first--
	h.store(h.pages[0], h.first, v.Kind, v.At, text, entry, r)
}

func (h *history) store(p *eventPage, number uint64, kind call.EventKind, at unit.Time, text []byte, entry *book.Entry, r *routeNames) {
	if int(r.onPage) >= len(p.routes) || p.routes[r.onPage] != r {
		r.onPage, p.routes = uint8(len(p.routes)), append(p.routes, r)
		h.hold(r)
	}
	p.events[number%eventsPerPage] = event{
		at: at, expires: entry.Expires, rate: entry.Rate, revision: entry.Revision, route: r.onPage, textAt: uint16(len(p.texts)), textLen: uint16(len(text)),
		groupLen: entry.GroupLen, ownerLen: entry.OwnerLen, kind: kind, restored: entry.Restored, stranded: entry.Stranded,
	}
	p.texts = append(p.texts, text...)
	memory, record := eventMemory+len(text), book.EventBytes+len(text)
	p.memory, p.records = p.memory+memory, p.records+record
	h.memory, h.records = h.memory+memory, h.records+record
}

// hold counts a page's use of some names. The events may be all that keeps those in memory, and pay for them once.
func (h *history) hold(r *routeNames) {
	r.pages++
	if r.pages == 1 {
		memory, record := r.cost()
		h.memory, h.records = h.memory+memory, h.records+record
	}
}

// drop undoes all that a page has counted.
func (h *history) drop(p *eventPage) {
	h.memory, h.records = h.memory-p.memory, h.records-p.records
	for _, r := range p.routes {
		r.pages--
		if r.pages == 0 {
			memory, record := r.cost()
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

// beginStream gives the events a new name, made from a random one. Those before end stay readable under the old one too.
// A family never outlives its process, since a lost or rival run may have shown other events under its names after that.
func (h *history) beginStream(random, end uint64) {
	if end > h.first || h.familyOf(h.stream) >= 0 {
		h.keepStream(formerStream{h.stream, end})
	}
	if h.open && end == h.next {
		random = h.stream&^memberBits | random&memberBits
	}
	h.stream, h.open = random, end == h.next
}

func (h *history) keepStream(f formerStream) {
	if i := h.familyOf(f.stream); i >= 0 {
		h.former[i].end = max(h.former[i].end, f.end)
		return
	}
	h.former = append(h.former, f)
	h.forgetStream()
}

// forgetStream keeps the former streams within their number. One with no events of its own goes before the oldest.
func (h *history) forgetStream() {
	if len(h.former) <= formerStreams {
		return
	}
	gone := len(h.former) - 1
	for gone > 0 && h.former[gone].end > h.former[gone-1].end {
		gone--
	}
	h.former = slices.Delete(h.former, gone, gone+1)
}

// familyOf returns the place of a stream's family among the former streams, or -1.
func (h *history) familyOf(stream uint64) int {
	return slices.IndexFunc(h.former, func(f formerStream) bool { return f.stream&^memberBits == stream&^memberBits })
}

// formerEnd returns where a former stream's family was last broken, or zero if it is unknown.
func (h *history) formerEnd(stream uint64) uint64 {
	if i := h.familyOf(stream); i >= 0 && stream != h.stream {
		return h.former[i].end
	}
	return 0
}

// resume returns where a reader goes on, if it has read up to a cursor and now lists the reservations. Events from before a later
// break get that break's stream. They may contradict the listing, so their reader has to list again after them.
func (h *history) resume(read call.EventCursor) call.EventCursor {
	next := h.first // Nothing says which events the reader of an unknown stream has had.
	if end := h.formerEnd(read.Stream); end != 0 {
		next = min(read.Next, end)
	} else if read.Stream == h.stream && read.Next <= h.next {
		next = read.Next
	}
	if read == (call.EventCursor{}) || next < h.first { // On a busy edge the oldest event would be gone by the end of each listing.
		return call.EventCursor{Stream: h.stream, Next: h.next}
	}
	if i := slices.IndexFunc(h.former, func(f formerStream) bool { return next < f.end }); i >= 0 {
		return call.EventCursor{Stream: h.former[i].stream, Next: next}
	}
	return call.EventCursor{Stream: h.stream, Next: next}
}

// note returns the body of a noteHistory, which says where the events stand, and then where the former streams end.
func (h *history) note() []byte { return h.noteWith(h.former) }

// breakNote returns the body of a noteBreak, which of the former streams has only the family of the one that was broken.
func (h *history) breakNote(broken uint64) []byte {
	if i := h.familyOf(broken); i >= 0 {
		return h.noteWith(h.former[i : i+1])
	}
	return h.noteWith(nil)
}

func (h *history) noteWith(former []formerStream) (body []byte) {
	for _, f := range slices.Concat([]formerStream{{h.stream, h.next}}, former) {
		body = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(body, f.stream), f.end)
	}
	return body
}

// skipTo forgets every event, and gives the next one a number.
func (h *history) skipTo(next uint64) {
	for _, p := range h.pages {
		h.drop(p)
	}
	*h = history{stream: h.stream, first: next, next: next, now: h.now, room: h.room}
}

func (h *history) replayNote(tag byte, body []byte) {
	if tag == noteHistory {
		h.former = nil
	}
	if next := binary.LittleEndian.Uint64(body[8:]); next != h.next {
		h.skipTo(next)
	}
	h.stream, h.open = binary.LittleEndian.Uint64(body), false
	for f := range slices.Chunk(body[streamBytes:], streamBytes) {
		h.keepStream(formerStream{binary.LittleEndian.Uint64(f), binary.LittleEndian.Uint64(f[8:])})
	}
}
