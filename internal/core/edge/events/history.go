// Package events keeps an edge's latest events in memory and its older ones in volumes, and the readers that wait for either.
package events

import (
	"strings"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// The log has one record for each event, which is also the record of the change itself. So an event
// is saved by the same sync as its change, and a replay counts the events again in the same order.
// Compaction restates the events that are kept, the newest first. Readers only hold cursors, so a
// slow one costs the edge nothing.

// History is the latest events. They are numbered from 1.
type History struct {
	Streams []record.Stream
	places  map[uint64]int // Each of those is here by its id.
	datings []record.Dating
	First   uint64 // The number of the oldest event that is kept.
	Next    uint64

	pages   []*eventPage // The first holds the event numbered first.
	spare   *eventPage
	memory  int
	Records int // About how many bytes it takes to restate the events.
	Room    int // The most memory that they may take, once volumes have them.

	shelved     uint64 // Synced volumes have the events before this one.
	wanted      uint64 // Those before this one are to go into a volume at once, since the log has no room for them.
	cut         uint64 // The log may lack those before this one.
	unshelvable bool   // No disk is saving the next volume.
	entrusting  bool   // It had none for the last, which only peers have.
	HoldsLog    bool   // So many synced events wait for a volume that the log's next frame must wait too, and with it the callers.
}

const (
	eventsPerPage = 128
	eventMemory   = 60 // An event takes this many bytes, apart from its text.

	// Events that no volume has are kept up to so many times the usual limits. That holds all that callers can have unanswered.
	overrun = 3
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
	tenantLen          uint8
	route              uint8
	kind               call.EventKind
	note               call.Note
	stranded, renewal  bool
	unconfirmed        bool
}

// NewHistory returns one without events.
func NewHistory() History { return History{First: 1, Next: 1, Room: call.KeptEventBytes} }

func (h *History) page(number uint64) *eventPage {
	return h.pages[number/eventsPerPage-h.First/eventsPerPage]
}

// at returns an event that is kept, with its route, its text and its entry. The entry's own route is not set.
func (h *History) at(number uint64) (*event, *record.Names, []byte, book.Entry) {
	p := h.page(number)
	v := &p.events[number%eventsPerPage]
	return v, p.routes[v.route], p.texts[v.textAt:][:v.textLen], book.Entry{
		Rate: v.rate, Expires: v.expires, Revision: v.revision, Began: v.began, Stranded: v.stranded, GroupLen: v.groupLen, OwnerLen: v.ownerLen, TenantLen: v.tenantLen,
	}
}

// Renewals returns the job of visiting the renewals that are kept, each with its time.
func (h *History) Renewals(visit func(text []byte, entry book.Entry, at unit.Time)) work.Job {
	return work.Count(int(h.Next-h.First), func(i int) {
		if v, _, text, entry := h.at(h.First + uint64(i)); v.renewal {
			visit(text, entry, v.at)
		}
	})
}

// Granted is the job of visiting the admits and renewals of the present incarnation, as far as memory has them.
// A break may have taken earlier events into its stream, so the log that it took must have ended before them.
func (h *History) Granted(present unit.IncarnationID, taken unit.Time, visit func(text []byte, entry book.Entry)) work.Job {
	first := h.Next
	for _, s := range h.Streams {
		if s.Sequence == uint64(present) { // A break's first sequence is its name.
			first = max(h.First, s.First)
		}
	}
	return work.Count(int(h.Next-first), func(i int) {
		if v, _, text, entry := h.at(first + uint64(i)); v.at > taken && (v.renewal || v.kind == call.Admitted) {
			visit(text, entry)
		}
	})
}

// Revisions returns the job of visiting the kept events that left an entry at a revision of interest.
func (h *History) Revisions(wanted func(call.Revision) bool, visit func(text []byte, entry book.Entry)) work.Job {
	return work.Count(int(h.Next-h.First), func(i int) {
		if _, _, text, entry := h.at(h.First + uint64(i)); wanted(entry.Revised()) {
			visit(text, entry)
		}
	})
}

// Add appends the next event.
func (h *History) Add(v book.Event, at unit.Time, text []byte, entry *book.Entry, r *record.Names) {
	if len(h.pages) == 0 || h.Next%eventsPerPage == 0 {
		h.trim(h.Next)
		h.pages = append(h.pages, h.newPage())
	}
	v.Number, v.At = h.Next, at
	h.store(h.pages[len(h.pages)-1], v, text, entry, r)
	h.Next++
}

// AddPast takes a restated event, if it is the one just before those that are kept.
func (h *History) AddPast(v book.Event, text []byte, entry *book.Entry, r *record.Names) {
	if v.Number != h.First-1 || h.Next-h.First >= overrun*call.KeptEvents+2*eventsPerPage {
		return
	}
	if len(h.pages) == 0 || h.First%eventsPerPage == 0 {
		h.pages = append([]*eventPage{h.newPage()}, h.pages...)
	}
	h.First--
	h.store(h.pages[0], v, text, entry, r)
}

func (h *History) store(p *eventPage, v book.Event, text []byte, entry *book.Entry, r *record.Names) {
	if int(r.OnPage) >= len(p.routes) || p.routes[r.OnPage] != r {
		r.OnPage, p.routes = uint8(len(p.routes)), append(p.routes, r)
		h.hold(r)
	}
	p.events[v.Number%eventsPerPage] = event{
		at: v.At, expires: entry.Expires, rate: entry.Rate, revision: entry.Revision, route: r.OnPage, textAt: uint16(len(p.texts)), textLen: uint16(len(text)),
		groupLen: entry.GroupLen, ownerLen: entry.OwnerLen, tenantLen: entry.TenantLen, kind: v.Kind, renewal: v.Renewal, began: entry.Began, stranded: entry.Stranded,
		unconfirmed: v.Unconfirmed, note: v.Note,
	}
	p.texts = append(p.texts, text...)
	memory, record := eventMemory+len(text), book.EventBytes+len(text)
	p.memory, p.records = p.memory+memory, p.records+record
	h.memory, h.Records = h.memory+memory, h.Records+record
}

// hold counts a page's use of some names. The events may be all that keeps those in memory, and pay for them once.
func (h *History) hold(r *record.Names) {
	r.Pages++
	if r.Pages == 1 {
		memory, record := cost(r)
		h.memory, h.Records = h.memory+memory, h.Records+record
	}
}

// drop undoes all that a page has counted.
func (h *History) drop(p *eventPage) {
	h.memory, h.Records = h.memory-p.memory, h.Records-p.records
	for _, r := range p.routes {
		r.Pages--
		if r.Pages == 0 {
			memory, record := cost(r)
			h.memory, h.Records = h.memory-memory, h.Records-record
		}
	}
}

func (h *History) newPage() *eventPage {
	p := h.spare
	h.spare = nil
	if p == nil {
		return new(eventPage)
	}
	clear(p.routes)
	p.texts, p.routes, p.memory, p.records = p.texts[:0], p.routes[:0], 0, 0
	return p
}

// trim drops the oldest pages, as far as the stated retention allows, but no event from some number on. It keeps the newest page.
func (h *History) trim(upTo uint64) {
	for len(h.pages) > 1 {
		oldest, second := h.pages[0], h.First-h.First%eventsPerPage+eventsPerPage
		count, room := uint64(call.KeptEvents), h.Room
		if second > h.shelved || h.entrusting {
			count, room = overrun*count, overrun*room
		}
		if second > upTo || h.Next-second < count && h.memory-oldest.memory < room {
			return
		}
		h.drop(oldest)
		h.First, h.spare, h.pages[0] = second, oldest, nil
		h.pages = h.pages[1:]
	}
}

// release takes the news that synced volumes have the events before one.
func (h *History) release(shelved uint64) {
	if shelved > h.shelved {
		h.shelved = shelved
		h.trim(shelved)
	}
}

// Shelve has the events before one go into a volume at once. It reports whether the log should keep them meanwhile.
func (h *History) Shelve(before uint64) (wait bool) {
	h.wanted = max(h.wanted, before)
	return !h.Shelved(before) && !h.unshelvable
}

// Shelved reports whether synced volumes have the events before one.
func (h *History) Shelved(before uint64) bool { return before <= h.shelved }

// Cut takes the news that the log is dropping the events before one.
func (h *History) Cut(before uint64) { h.cut, h.wanted = max(h.cut, before), max(h.wanted, before) }

// logged is the first event that the log is sure to have.
func (h *History) logged() uint64 { return max(h.First, h.cut) }

// fill reports whether the events from one number up to another are so many, or take about so much memory.
func (h *History) fill(from, to, count uint64, bytes int) bool {
	return from < to && (to-from >= count || int(to-from)*h.memory >= bytes*int(h.Next-h.First))
}

// SkipTo forgets every event, and gives the next one a number.
func (h *History) SkipTo(next uint64) {
	for _, p := range h.pages {
		h.drop(p)
	}
	*h = History{Streams: h.Streams, places: h.places, datings: h.datings, First: next, Next: next, Room: h.Room}
}

func (h *History) ReplayNote(n record.Events) {
	if n.Next != h.Next {
		h.SkipTo(n.Next)
	}
	h.setStreams(n.Streams)
	h.datings = n.Datings
}

func (h *History) Restate(to *record.Encoder, number uint64) {
	v, names, text, entry := h.at(number)
	to.PastEvent(text, entry, names, book.Event{Kind: v.kind, Note: v.note, Renewal: v.renewal, Unconfirmed: v.unconfirmed, At: v.at, Number: number})
}

// cost is about how many bytes the names take in memory, and in the log.
func cost(n *record.Names) (memory, record int) {
	texts := len(n.Path) + len(n.Class) + len(n.ShownClass)
	return 128 + 24*len(n.Links) + texts, 8 + 2*len(n.Links) + texts
}

// PresentText shows an entry's id, group, owner and tenant.
func PresentText(to *call.Reservation, text string, entry *book.Entry) {
	to.ID, to.Group, to.Owner = book.Split(text, entry)
	to.Tenant = unit.Tenant(book.TenantOf(text, entry))
}

// PresentTerms shows the rest of it, on a route with some names.
func PresentTerms(n *record.Names, to *call.Reservation, entry *book.Entry) {
	to.Path, to.Links, to.Class, to.Rate, to.Expires = n.Path, n.LinkNames, n.ShownClass, entry.Rate, entry.Expires
	to.Began, to.Revision, to.LinkIDs = entry.Began, entry.Revised(), nil
	if n.Path == "" {
		to.LinkIDs = n.Links
	}
}

// PageTexts lets the texts of a page share an allocation.
type PageTexts struct{ strings.Builder }

func (p *PageTexts) Keep(text []byte, expected int) string {
	if p.Len() == 0 {
		p.Grow(len(text) * expected)
	}
	p.Write(text)
	return p.String()[p.Len()-len(text):]
}
