package server

import (
	"bytes"
	"fmt"
	"testing"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func pageOfEvents(t testing.TB, count int) (*readers, *call.Answer) {
	b, err := newBackground()
	if err != nil {
		t.Fatal(err)
	}
	page := &call.Page{After: call.EventCursor{Stream: 1, Next: 2}, CaughtUp: true, Gaps: []call.Gap{{Kind: call.NotKept, First: 1, Last: 2}}}
	for i := range count {
		page.Events = append(page.Events, call.Event{Sequence: uint64(i), Kind: call.EventKind(1 + i%7), At: unit.Time(1<<60 + i), Reservation: call.Reservation{
			ID: fmt.Sprintf("%036d", i), Path: "tv", Links: []string{"up", "core"}, Began: unit.Time(i % 3), Tenant: unit.Tenant("ab"[:i%3]),
		}})
	}
	return b.newReaders(), &call.Answer{Page: page}
}

func TestAPageOfEventsIsTheSameInSlices(t *testing.T) {
	for _, count := range []int{1, 100, 101, call.MaxPageSize} {
		r, a := pageOfEvents(t, count)
		want, _ := listEventsResponse(new(pageMessages), a, new(true)).MarshalVT()
		if got, err := r.binaryEvents(new(pageMessages), a, new(true)); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%d events give other bytes, and %v", count, err)
		}
	}
}

func BenchmarkAPageOfEvents(b *testing.B) {
	r, a := pageOfEvents(b, call.MaxPageSize)
	b.Run("whole", func(b *testing.B) {
		for b.Loop() {
			_, _ = listEventsResponse(new(pageMessages), a, nil).MarshalVT()
		}
	})
	b.Run("in slices", func(b *testing.B) {
		for b.Loop() {
			_, _ = r.binaryEvents(new(pageMessages), a, nil)
		}
	})
}

func TestAPageIsTheSameInEitherOrderOfEncodingsThoughItsRoomIsUsedAgain(t *testing.T) {
	r, a := pageOfEvents(t, 300)
	wantJSON := must(r.json(listEventsResponse(new(pageMessages), a, new(true))))
	wantBinary := must(listEventsResponse(new(pageMessages), a, new(true)).MarshalVT())
	for _, jsonFirst := range []bool{true, false} {
		room, page := new(call.Room), *a.Page
		page.Events = append(room.ForEvents(len(page.Events)), page.Events...)
		p := newResponse(r, &call.Answer{Page: &page}, room, new(true), listEventsResponse)
		if jsonFirst {
			must(p.json())
		}
		if !bytes.Equal(must(p.binary()), wantBinary) || !bytes.Equal(must(p.json()), wantJSON) {
			t.Errorf("the page differs, where JSON first is %v", jsonFirst)
		}
		if freed := page.Events[1].Sequence == 0; freed == jsonFirst {
			t.Errorf("freed is %v, where JSON first is %v", freed, jsonFirst)
		}
	}
}
