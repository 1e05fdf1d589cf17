package events

import (
	"slices"
	"sort"

	"headroom/internal/core/call"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/wire"
)

// Every base of the log lists the streams, within a margin that no estimate counts. The volumes name any earlier ones.
const mostStreams = 1024

func (h *History) setStreams(streams []record.Stream) {
	h.Streams, h.places = streams, make(map[uint64]int, len(streams))
	for i, s := range slices.Backward(streams) {
		h.places[s.ID] = i
	}
}

// Note is what the log says of the events. Its first stream has had one, and so has a volume that leads on to the earlier streams.
func (h *History) Note() record.Events {
	n := record.Events{Next: h.Next, Streams: h.Streams, Datings: h.datings}
	if len(h.Streams) > mostStreams {
		latest := h.Streams[len(h.Streams)-mostStreams+1:]
		n.Streams = append([]record.Stream{h.Streams[h.streamOf(latest[0].First-1)]}, latest...)
	}
	return n
}

// recallStreams adds those that the volumes name.
func (a *Archive) recallStreams() {
	h, volumes := a.history, a.shelf.CountReadable()
	if len(h.Streams) == 0 || h.Streams[0].First <= 1 || volumes == a.searched {
		return
	}
	a.searched = volumes
	follows := map[uint64]record.Stream{}
	for v := range a.shelf.Readable() {
		if v.Follows.ID != 0 && v.First <= h.EndOf(h.Streams[0].ID) {
			follows[v.Stream] = record.Stream(v.Follows)
		}
	}
	var earlier []record.Stream
	for s := h.Streams[0]; follows[s.ID].ID != 0 && follows[s.ID].First < s.First; s = follows[s.ID] {
		earlier = append(earlier, follows[s.ID])
	}
	if slices.Reverse(earlier); len(earlier) > 0 {
		h.setStreams(append(earlier, h.Streams...))
	}
}

// shelveOldStreams sees to it that a stream has its volume long before the log forgets it.
func (a *Archive) shelveOldStreams() {
	if h := a.history; len(h.Streams) > mostStreams/2 {
		h.Shelve(h.Streams[len(h.Streams)-mostStreams/2].First)
	}
}

// priorTo is what a volume that begins at an event says of the stream before its own.
func (a *Archive) priorTo(number uint64) (prior wire.PriorStream) {
	h := a.history
	if first := h.Streams[h.streamOf(number)].First; first > h.Streams[0].First {
		return wire.PriorStream(h.Streams[h.streamOf(first-1)])
	}
	return prior
}

// BeginStream gives the events from here on another name and other sequences, since a lost tail may have had their numbers.
func (h *History) BeginStream(id, sequence uint64) {
	h.setStreams(append(slices.Clone(h.Streams), record.Stream{ID: id, First: h.Next, Sequence: sequence}))
}

// Backdate has the last stream begin at an earlier event, or else at the oldest that is kept, and returns its number.
func (h *History) Backdate(first uint64) uint64 {
	first = max(first, h.First)
	for i := range h.Streams {
		h.Streams[i].First = min(h.Streams[i].First, first)
	}
	return first
}

// Found begins the events of an edge that has never run. The stream's id is even and a break's is odd, which tells readers that no tail came before.
func (h *History) Found(random, sequence uint64) { h.BeginStream(random&^1|2, sequence) }

func isFounding(s record.Stream) bool { return s.ID&1 == 0 }

// Branch gives the events from here on another name, and lets their sequences go on. It is for a run that home has yet to
// check in: another run may go on from the same log in its place, and must not take this one's volumes for its own.
func (h *History) Branch(id uint64) *record.Events {
	h.BeginStream(id, h.sequence(h.Next))
	return new(h.Note())
}

// streamOf returns the place of the stream that has an event, or will have.
func (h *History) streamOf(number uint64) int {
	return max(0, sort.Search(len(h.Streams), func(i int) bool { return h.Streams[i].First > number })-1)
}

func (h *History) sequence(number uint64) uint64 {
	s := &h.Streams[h.streamOf(number)]
	return s.Sequence + number - s.First
}

// Cursor returns the place before an event.
func (h *History) Cursor(next uint64) call.EventCursor {
	return call.EventCursor{Stream: h.Streams[h.streamOf(next)].ID, Next: next}
}

// EndOf returns the number up to which the log has a stream's events, or zero if the stream is unknown.
func (h *History) EndOf(stream uint64) uint64 {
	switch i, known := h.places[stream]; {
	case !known:
		return 0
	case i == len(h.Streams)-1:
		return h.Next
	default:
		return h.Streams[i+1].First
	}
}
