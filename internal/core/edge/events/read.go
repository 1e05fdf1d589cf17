package events

import (
	"cmp"
	"errors"
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// Why a reader must ask again.
var (
	ErrLoading   = errors.New("the events are being read from the disk, or from another node")
	ErrRestoring = errors.New("the events may be on their way from a backup, or from a disk that failed to read them")
)

// GapError refuses a reader that has not asked to go on past gaps.
type GapError struct {
	Gap  call.Gap
	Next call.EventCursor // The events go on from here.
}

func (e *GapError) Error() string { return e.Gap.String() }

// mostWork is what one reading may cost before it stops searching.
const mostWork = 15_000 * work.Glance

// endOf is the number up to which a volume's events are this log's. Any others were lost in a break.
func (a *Archive) endOf(v *wire.Volume) uint64 { return min(v.Next, a.history.EndOf(v.Stream)) }

func (a *Archive) covers(v *wire.Volume, number uint64) bool {
	return v.First <= number && number < v.Next && number < a.endOf(v)
}

func (a *Archive) find(number uint64, abridged bool) (found *wire.Volume) {
	for v := range a.shelf.Readable() {
		if v.Abridged == abridged && a.covers(v, number) {
			if found = v; number < v.Rest || a.shelf.Checked(*v) { // Otherwise a damaged label may only claim that it was a renewal.
				break
			}
		}
	}
	return found
}

// volume returns one that has an event unless that is a renewal, or nil.
func (a *Archive) volume(number uint64) *wire.Volume { return a.find(number, false) }

// abridgement returns a volume that has an event unless that is a renewal or a flooder's, or nil.
func (a *Archive) abridgement(number uint64) *wire.Volume { return a.find(number, true) }

// firstAfter returns where, after a number, the first volume that counts begins, or else the history.
func (a *Archive) firstAfter(number uint64, counts func(*wire.Volume) bool) uint64 {
	first := a.history.First
	for v := range a.shelf.Readable() {
		if number < v.First && v.First < first && counts(v) && a.covers(v, v.First) {
			first = v.First
		}
	}
	return first
}

func anyVolume(*wire.Volume) bool    { return true }
func unabridged(v *wire.Volume) bool { return !v.Abridged }

// mayRegain reports whether a gap that begins at a number may yet be filled, be it in part.
func (a *Archive) mayRegain(number uint64) bool {
	return a.shelf.MayRegain(number, a.firstAfter(number, unabridged))
}

// keptFrom returns the event from which on this disk lacks none.
func (a *Archive) keptFrom() uint64 {
	a.recallStreams()
	first := a.history.First
	for _, v := range slices.Backward(a.shelf.Own()) {
		if !v.Abridged && a.covers(&v, first-1) {
			first = v.First
		}
	}
	return first
}

// Resume returns where a reader goes on, if it has read up to a cursor and now lists the reservations.
func (a *Archive) Resume(read call.EventCursor) call.EventCursor {
	a.recallStreams()
	h := a.history
	if read == (call.EventCursor{}) {
		return h.Cursor(h.Next)
	}
	oldest := a.firstAfter(0, anyVolume)
	next := oldest // Nothing says which events the reader of an unknown stream has had.
	if end := h.EndOf(read.Stream); end != 0 {
		next = min(read.Next, end)
	}
	for v := a.volume(next); v != nil && next >= v.Rest && next < h.First && a.shelf.Checked(*v); v = a.volume(next) {
		next = min(a.endOf(v), h.First)
	}
	switch {
	case next >= h.First, a.volume(next) != nil, a.mayRegain(next):
	case next < oldest: // On a busy edge the oldest event would be gone by the end of each listing.
		next = h.Next
	default:
		next = a.firstAfter(next, unabridged)
	}
	return h.Cursor(next)
}

// reading is a page that is being filled.
type reading struct {
	*Archive
	request  *call.Request
	limit    int
	page     *call.Page
	texts    PageTexts
	stream   int    // The reader has been told of the breaks before the stream in this place.
	next     uint64 // It is to get this event next.
	searched bool   // It has passed events that are not for it.
}

// Read returns the events after a request's cursor. A page without any has reached the present, or passed a gap or events that are not for the reader.
func (a *Archive) Read(request *call.Request) (*call.Page, error) {
	a.recallStreams()
	h := a.history
	r := &reading{Archive: a, request: request, limit: cmp.Or(request.Limit, call.MaxPageSize), page: new(call.Page)}
	if err := r.begin(); err != nil {
		return nil, err
	}
	var err error
	for until := a.pacer.Spent() + mostWork; err == nil && len(r.page.Events) == 0 && r.next < h.Next; {
		if a.pacer.Spent() >= until {
			r.searched = true
			break
		}
		if r.next < h.First {
			err = r.readShelf()
		} else {
			r.readHistory()
		}
	}
	r.passBreaks()
	r.page.After, r.page.CaughtUp = h.Cursor(r.next), r.next == h.Next
	if err != nil && len(r.page.Gaps) == 0 && !r.searched {
		return nil, err
	}
	return r.page, nil // Any error will come again.
}

// begin finds the place that the cursor stands for.
func (r *reading) begin() error {
	h, after := r.history, r.request.After
	known := slices.IndexFunc(h.Streams, func(s record.Stream) bool { return s.ID == after.Stream })
	end := h.EndOf(after.Stream)
	switch {
	case after == call.EventCursor{}:
		return r.beginAtOldest()
	case known < 0 || after.Next == 0 || after.Next > h.Next && known == len(h.Streams)-1:
		if err := r.pass(call.Gap{Kind: call.UnknownCursor}, r.oldest()); err != nil {
			return err
		}
		return r.beginAtOldest()
	case after.Next > end && !r.request.PastGaps:
		return &GapError{r.tailBefore(known + 1), h.Cursor(end)}
	default:
		r.stream, r.next = known, min(after.Next, end)
	}
	return nil
}

func (r *reading) oldest() uint64 { return r.firstAfter(0, r.suffices) }

// beginAtOldest has a reader that wants to know of gaps begin at the first event that there ever was.
func (r *reading) beginAtOldest() error {
	first := r.history.Streams[0]
	if r.next = r.oldest(); r.next > 1 && r.shelf.MayRegain(1, r.next) {
		return ErrRestoring
	}
	if !r.request.PastGaps {
		return nil
	}
	if r.next = first.First; first.First > 1 { // Earlier streams are forgotten.
		r.tell(call.Gap{Kind: call.NotKept, First: 1, Last: first.Sequence - 1})
	} else if first.Sequence > first.First && !isFounding(first) { // The log begins with a break.
		kind := call.LostTail
		if r.shelf.Plan().ReusesID(r.shelf.Self()) { // Nothing says where the predecessor's events end, and those stand.
			kind = call.NotKept
		}
		r.tell(call.Gap{Kind: kind, First: 1, Last: first.Sequence - 1})
	}
	return nil
}

// tailBefore is the gap that the break at the beginning of a stream has left.
func (r *reading) tailBefore(stream int) call.Gap {
	before, s := r.history.Streams[stream-1], r.history.Streams[stream]
	return call.Gap{Kind: call.LostTail, First: before.Sequence + s.First - before.First, Last: s.Sequence - 1}
}

// passBreaks tells of those that the reader has reached.
func (r *reading) passBreaks() {
	for r.request.PastGaps && r.stream < r.history.streamOf(r.next) {
		r.stream++
		if tail := r.tailBefore(r.stream); tail.First <= tail.Last { // A branch leaves none.
			r.tell(tail)
		}
	}
}

func (r *reading) tell(g call.Gap) { r.page.Gaps = append(r.page.Gaps, g) }

// pass tells of a gap, after which the events go on from a number, or else refuses the reader.
func (r *reading) pass(g call.Gap, next uint64) error {
	if !r.request.PastGaps {
		return &GapError{g, r.history.Cursor(next)}
	}
	r.tell(g)
	r.next = next
	return nil
}

// passMissing is pass for the events up to a number, or up to a break before that.
func (r *reading) passMissing(g call.Gap, to uint64) error {
	h := r.history
	r.passBreaks()
	to = min(to, h.EndOf(h.Cursor(r.next).Stream))
	g.First, g.Last = h.sequence(r.next), h.sequence(to-1)
	return r.pass(g, to)
}

// readShelf goes on through one volume, or past one gap.
func (r *reading) readShelf() error {
	r.pacer.Spend(work.Lookup + work.Cost(r.shelf.CountReadable())*work.Glance/4)
	whole, abridged := r.volume(r.next), r.abridgement(r.next)
	switch {
	case abridged != nil && r.suffices(abridged):
		return r.readVolume(abridged, r.endOf(abridged))
	case whole != nil:
		return r.readVolume(whole, r.endOf(whole))
	case r.mayRegain(r.next):
		return ErrRestoring
	case abridged != nil:
		return r.readFlooded(abridged)
	}
	return r.passMissing(call.Gap{Kind: call.NotKept}, r.firstAfter(r.next, anyVolume))
}

// missedIn lists the tenants whose events the reader would miss in an abridged volume.
func (r *reading) missedIn(v *wire.Volume) (missed []string) {
	for tenant := range v.Flooders.All() {
		if r.request.Sees(unit.Tenant(tenant)) {
			missed = append(missed, tenant)
		}
	}
	return missed
}

func (r *reading) suffices(v *wire.Volume) bool { return !v.Abridged || len(r.missedIn(v)) == 0 }

// readFlooded gives what an abridged volume has, and tells whose events it lacks.
func (r *reading) readFlooded(v *wire.Volume) error {
	missed := r.missedIn(v)
	h, from, end := r.history, r.next, min(r.endOf(v), r.firstAfter(r.next, unabridged))
	if !r.request.PastGaps || !r.request.AllTenants {
		return r.passMissing(call.Gap{Kind: call.Flooded, Tenant: missed[0]}, end)
	}
	r.passBreaks()
	if err := r.readVolume(v, end); err != nil {
		return err
	}
	for _, tenant := range missed {
		r.tell(call.Gap{Kind: call.Flooded, First: h.sequence(from), Last: h.sequence(r.next - 1), Tenant: tenant})
	}
	return nil
}

// readVolume fills the page from a volume, up to a number at most.
func (r *reading) readVolume(v *wire.Volume, end uint64) error {
	checked := r.shelf.Checked(*v)
	if !checked && r.shelf.Has(*v) {
		end = min(end, r.firstAfter(r.next, func(other *wire.Volume) bool { return other.Abridged == v.Abridged }))
	}
	if end = min(end, r.history.First); r.next >= v.Rest && (checked || v.Bytes == 0 && r.shelf.Has(*v)) {
		r.next = end
		return nil
	}
	data, loaded := r.shelf.Load(*v)
	if !loaded {
		return ErrLoading
	}
	const skippedBytes = 128
	r.pacer.Spend(work.Cost(len(data)/skippedBytes) * work.Glance)
	c := contents{Volume: v, data: data}
	if !checked && !c.bearsOutLabel() {
		return r.passMissing(call.Gap{Kind: call.NotKept}, end)
	}
	var badRoute error
	err := c.each(r.next, func(s *stored) (more bool) {
		if s.Number >= end || len(r.page.Events) == r.limit {
			end = min(end, s.Number)
			return false
		}
		if r.pacer.Spend(2 * work.Glance); !r.sees(s.text, &s.entry) {
			r.searched = true
			return true
		}
		var names *record.Names
		if names, badRoute = c.names(s.entry.Route); badRoute != nil {
			return false
		}
		r.show(s, names, end)
		r.next = s.Number + 1
		return true
	})
	if err != nil || badRoute != nil {
		return r.passMissing(call.Gap{Kind: call.NotKept}, end)
	}
	r.next = end
	return nil
}

func (r *reading) readHistory() {
	h := r.history
	end := min(h.Next, r.next+uint64(mostWork))
	for ; r.next < end && len(r.page.Events) < r.limit; r.next++ {
		r.pacer.Spend(work.Glance)
		if v, names, text, entry := h.at(r.next); r.sees(text, &entry) {
			r.show(&stored{book.Event{Kind: v.kind, Note: v.note, Unconfirmed: v.unconfirmed, At: v.at, Number: r.next}, entry, text}, names, end)
		}
	}
}

func (r *reading) sees(text []byte, entry *book.Entry) bool {
	return r.request.AllTenants || r.request.Tenant == unit.Tenant(book.TenantOf(text, entry))
}

// show adds an event to a page that ends before a number.
func (r *reading) show(s *stored, names *record.Names, end uint64) {
	if r.page.Events == nil {
		r.page.Events = r.request.Room.ForEvents(int(min(uint64(r.limit), end-s.Number)))
	}
	dating := r.history.datingOf(s.Number)
	r.page.Events = append(r.page.Events, call.Event{Sequence: r.history.sequence(s.Number), Kind: s.Kind, Note: s.Note, At: s.At.Add(dating.Later), TimeUnsure: dating.Unsure})
	to := &r.page.Events[len(r.page.Events)-1].Reservation
	PresentText(to, r.texts.Keep(s.text, cap(r.page.Events)), &s.entry)
	PresentTerms(names, to, &s.entry)
	to.Stranded, to.Unconfirmed = s.entry.Stranded, s.Unconfirmed
}
