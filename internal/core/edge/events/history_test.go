package events

import (
	"slices"
	"testing"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/unit"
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

// An admit of the lost run rests on quota that is fenced, although the break has taken its event into its own stream.
func TestWhatABreakHasOnlyResequencedIsNotGranted(t *testing.T) {
	const present, taken = 100, 5
	h := NewHistory()
	admit := func(id string, at unit.Time) {
		h.Add(book.Event{Kind: call.Admitted}, at, []byte(id), new(book.Entry), new(record.Names))
	}
	h.Found(1, 1)
	admit("shared", taken-1)
	admit("unshared", taken)
	h.BeginStream(3, present)
	h.Backdate(h.Next - 1)
	admit("new", taken+1)
	var granted []string
	for job := h.Granted(present, taken, func(text []byte, _ book.Entry) { granted = append(granted, string(text)) }); !job(); {
	}
	if !slices.Equal(granted, []string{"new"}) {
		t.Errorf("%v count as granted", granted)
	}
}
