package events

import (
	"testing"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/record"
)

// After a replay of many runs, each of which has noted its routes again, those may take more than the events' room.
func TestNewsOfAVolumeDropsNoEventThatNoneHas(t *testing.T) {
	h := NewHistory()
	h.Room = 1000
	for range eventsPerPage {
		h.Add(book.Event{Kind: call.Admitted}, 1, []byte("id"), new(book.Entry), new(record.Names))
	}
	if h.release(eventsPerPage - 1); h.First != 1 {
		t.Errorf("the events before %d are gone", h.First)
	}
	if h.release(eventsPerPage); h.First != eventsPerPage {
		t.Errorf("the events from %d on are kept", h.First)
	}
}
