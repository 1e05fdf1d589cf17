package server

import (
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// shownEvent is the messages for one event.
type shownEvent struct {
	event       v1.Event
	at, began   timestamppb.Timestamp
	reservation shown
}

// show sets every field, so s may have shown another event before.
func (s *shownEvent) show(e *call.Event, p *plan.Plan) *v1.Event {
	m := &s.event
	m.Kind, m.At, m.Sequence, m.Tenant = kinds[e.Kind], setTime(&s.at, e.At), e.Sequence, string(e.Reservation.Tenant)
	if m.Note, m.TimeUnsure = uint32(e.Note), nil; e.TimeUnsure {
		m.TimeUnsure = new(true)
	}
	m.Reservation = &s.reservation.show(&e.Reservation, p).reservation
	if m.BeganAt = nil; e.Kind.Ends() && e.Reservation.Began != 0 {
		m.BeganAt = setTime(&s.began, e.Reservation.Began)
	}
	return m
}

func setTime(m *timestamppb.Timestamp, t unit.Time) *timestamppb.Timestamp {
	m.Seconds, m.Nanos = t.Std().Unix(), int32(t.Std().Nanosecond())
	return m
}

// binaryEvents encodes a page of events in slices, and makes no garbage for each. Protobuf joins the lists of messages that follow one another.
func (r *readers) binaryEvents(messages *pageMessages, a *call.Answer, oneTenant *bool) (text []byte, _ error) {
	const sliceEvents = 100
	part := new(v1.ListEventsResponse)
	for events := range slices.Chunk(a.Page.Events, sliceEvents) {
		r.pause()
		part.Events = messages.showEvents(events, a.Plan)
		size := part.SizeVT()
		if text == nil {
			text = make([]byte, 0, size*len(a.Page.Events)/len(events)+size/2)
		}
		text = slices.Grow(text, size)[:len(text)+size]
		if _, err := part.MarshalToSizedBufferVT(text); err != nil { // It fills the buffer from its end.
			return nil, err
		}
	}
	rest, page := *a, *a.Page
	rest.Page, page.Events = &page, nil
	end, err := listEventsResponse(messages, &rest, oneTenant).MarshalVT()
	return append(text, end...), err
}
