package call

import "slices"

// Room is memory for the long list of one page, which a caller may lend with its request. It is the edge's until the
// answer, and the caller's again after that. A nil Room takes from the heap.
type Room struct {
	reservations []Reservation
	events       []Event
	parts        []Answer
}

// ForReservations returns an empty list that has room for so many.
func (r *Room) ForReservations(n int) []Reservation {
	if r == nil {
		return make([]Reservation, 0, n)
	}
	return lend(&r.reservations, n)
}

// ForEvents is the same for events.
func (r *Room) ForEvents(n int) []Event {
	if r == nil {
		return make([]Event, 0, n)
	}
	return lend(&r.events, n)
}

// ForParts is the same for the answers to an atomic batch's parts.
func (r *Room) ForParts(n int) []Answer {
	if r == nil {
		return make([]Answer, 0, n)
	}
	return lend(&r.parts, n)
}

func lend[T any](list *[]T, n int) []T {
	*list = slices.Grow((*list)[:0], n)[:n]
	return (*list)[:0:n]
}

// Clear overwrites the page's list.
func (r *Room) Clear() {
	clear(r.reservations)
	clear(r.events)
	clear(r.parts)
	r.reservations, r.events, r.parts = r.reservations[:0], r.events[:0], r.parts[:0]
}
