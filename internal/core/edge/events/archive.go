package events

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/shelf"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// Why a page cannot be given.
var (
	ErrGone      = errors.New("the events are no longer kept")
	ErrLoading   = errors.New("the events are being read from the disk")
	ErrRestoring = errors.New("the events may be on their way from a backup")
)

const (
	// Events go into a volume once so many wait, or a quarter of what memory holds. So they are
	// on the disk and with the backups long before they leave the history, and with it the log.
	mostWaiting = 1 << 14
	// A volume that is smaller than this is written again with the next events, so renewals cannot multiply the volumes.
	smallVolume = volumeBytes / 8
	// A step puts so many events into a volume, and twice as many as it has added.
	leastTaken = 256
	takingRest = time.Millisecond

	// Other work waits this long at most for the volumes to catch up, since their disk may be failing.
	longestHold = time.Second
)

// Archive is all the events that an edge keeps: the history, and before that the volumes on its shelf, which lack the renewals.
type Archive struct {
	history *History
	shelf   *shelf.Shelf
	log     *commitlog.Log
	pacer   *work.Pacer

	draft   draft
	goal    uint64        // The draft is being filled up to this event. It is zero while too few wait.
	savedAt unit.Position // The log has all of the draft once this frame is synced. It is zero until the draft is complete.
	seen    uint64        // This was the history's next event in the last step.

	holdUntil unit.Mono // It is zero while volumes have half of what memory holds.
}

// OpenArchive goes on from the last of the history's events that a volume has.
func OpenArchive(h *History, s *shelf.Shelf, log *commitlog.Log, pacer *work.Pacer) *Archive {
	a := &Archive{history: h, shelf: s, log: log, pacer: pacer, seen: h.Next}
	next := h.First
	for _, v := range s.Own() {
		if v.First <= next && next < v.Next {
			next = max(next, a.endOf(v))
		}
	}
	a.begin(next)
	if a.oldest() > 1 {
		s.Expect()
	}
	return a
}

// endOf is the number up to which a volume's events are this log's. Any others were lost in a break.
func (a *Archive) endOf(v wire.Volume) uint64 { return min(v.Next, a.history.EndOf(v.Stream)) }

func (a *Archive) begin(first uint64) {
	a.draft = draft{Volume: wire.Volume{Stream: a.history.Cursor(first).Stream, First: first, Next: first}}
	a.goal, a.savedAt = 0, 0
}

// Flush puts events into volumes, and returns when to call it again.
func (a *Archive) Flush(now unit.Mono) unit.Mono {
	wake := a.fill(now)
	if a.waitingPast(call.KeptEvents/2, a.history.Room/2) {
		a.holdUntil = cmp.Or(a.holdUntil, now.Add(longestHold))
	} else {
		a.holdUntil = 0
	}
	if a.Behind(now) {
		return min(wake, a.holdUntil)
	}
	return wake
}

// Behind reports whether events that can wait should, lest they push others out of memory before a volume has those.
func (a *Archive) Behind(now unit.Mono) bool { return now < a.holdUntil }

// waitingPast reports whether the events that no volume has are so many, or take about so much memory.
func (a *Archive) waitingPast(count uint64, bytes int) bool {
	h := a.history
	waiting := h.Next - a.draft.Next
	return waiting > 0 && (waiting >= count || int(waiting)*h.memory >= bytes*int(h.Next-h.First))
}

func (a *Archive) fill(now unit.Mono) unit.Mono {
	h, d := a.history, &a.draft
	most := leastTaken + 2*(h.Next-a.seen)
	a.seen = h.Next
	if a.savedAt != 0 {
		if a.log.Synced() < a.savedAt || a.shelf.Busy() { // A crash may still give those numbers to other events.
			return unit.Never
		}
		a.shelve()
	}
	if d.Next < h.First { // The disk has not kept up.
		a.begin(h.First)
	}
	if a.goal == 0 {
		if !a.waitingPast(mostWaiting, h.Room/4) {
			return unit.Never
		}
		a.goal, d.routes = h.EndOf(d.Stream), map[*record.Names]book.Route{}
		d.data = append(make([]byte, 0, volumeBytes+volumeBytes/32), d.data...)
	}
	from := d.Next
	for d.Next < min(a.goal, from+most) && len(d.data) < volumeBytes {
		d.take(h)
	}
	a.pacer.Spend(work.Cost(d.Next-from) * work.Glance)
	if d.Next == a.goal || len(d.data) >= volumeBytes {
		a.savedAt = a.log.Latest()
	}
	return now.Add(takingRest)
}

func (a *Archive) shelve() {
	d := &a.draft
	if len(d.data) >= smallVolume || a.history.Cursor(d.Next).Stream != d.Stream {
		a.shelf.Put(d.Volume, d.data)
		a.begin(d.Next)
		return
	}
	d.data, d.routes, a.goal, a.savedAt = slices.Clone(d.data), nil, 0, 0
	a.shelf.Put(d.Volume, d.data)
}

// oldest is the number from which on nothing but renewals is missing.
func (a *Archive) oldest() uint64 {
	first := a.history.First
	for _, v := range slices.Backward(a.shelf.Own()) {
		if v.First < first && first <= a.endOf(v) {
			first = v.First
		}
	}
	return first
}

// Resume returns where a reader goes on, if it has read up to a cursor and now lists the reservations.
func (a *Archive) Resume(read call.EventCursor) call.EventCursor {
	h := a.history
	if read == (call.EventCursor{}) {
		return h.Cursor(h.Next)
	}
	oldest := a.oldest()
	next := oldest // Nothing says which events the reader of an unknown stream has had.
	if end := h.EndOf(read.Stream); end != 0 {
		next = min(read.Next, end)
	}
	if next < oldest && !a.shelf.Restoring() { // On a busy edge the oldest event would be gone by the end of each listing.
		next = h.Next
	}
	return h.Cursor(next)
}

// Read returns up to so many events from one on, or from the oldest if that is zero. Only the present gives none.
func (a *Archive) Read(from uint64, limit int) (*call.Page, error) {
	h := a.history
	if from == 0 {
		if from = a.oldest(); from > 1 && a.shelf.Restoring() {
			return nil, ErrRestoring
		}
	}
	for page := new(call.Page); from < h.First; {
		var err error
		if from, err = a.readShelved(page, from, limit); err != nil {
			return nil, err
		}
		if len(page.Events) > 0 {
			page.After = h.Cursor(from)
			return page, nil
		}
	}
	return h.Read(from, limit), nil
}

// readShelved fills a page from the volume that stands for an event, and returns the number to go on from.
func (a *Archive) readShelved(page *call.Page, from uint64, limit int) (next uint64, err error) {
	own := a.shelf.Own()
	i := slices.IndexFunc(own, func(v wire.Volume) bool { return v.First <= from && from < v.Next && from < a.endOf(v) })
	switch {
	case i < 0 && a.shelf.Restoring():
		return 0, ErrRestoring
	case i < 0:
		return 0, ErrGone
	case from >= own[i].Rest:
		return a.endOf(own[i]), nil
	}
	data, loaded := a.shelf.Load(own[i])
	if !loaded {
		return 0, ErrLoading
	}
	const eventBytes = 64
	a.pacer.Spend(work.Cost(len(data)/eventBytes) * work.Glance / 2)
	page.Events = make([]call.Event, 0, min(limit, len(data)/book.EventBytes))
	if next, err = a.history.readVolume(page, own[i].First, data, from, a.endOf(own[i]), limit); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrGone, err)
	}
	return next, nil
}
