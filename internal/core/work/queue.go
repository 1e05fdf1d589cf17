package work

// Queue is things that wait for a turn, in order. It allocates nothing while it is emptied as fast as it fills.
// The zero value is ready for use.
type Queue[T any] struct {
	things []T
	first  int
}

// Len is how many things wait.
func (q *Queue[T]) Len() int { return len(q.things) - q.first }

// Push adds a thing at the end.
func (q *Queue[T]) Push(thing T) {
	if len(q.things) == cap(q.things) && q.first > len(q.things)/2 {
		n := copy(q.things, q.things[q.first:])
		clear(q.things[n:])
		q.things, q.first = q.things[:n], 0
	}
	q.things = append(q.things, thing)
}

// First returns the first thing of a queue that is not empty.
func (q *Queue[T]) First() T { return q.things[q.first] }

// All returns the things in order. They are valid until the queue changes.
func (q *Queue[T]) All() []T { return q.things[q.first:] }

// Pop takes the first thing of a queue that is not empty.
func (q *Queue[T]) Pop() T {
	var none T
	thing := q.things[q.first]
	q.things[q.first] = none
	q.first++
	if q.Len() == 0 {
		q.things, q.first = q.things[:0], 0
	}
	return thing
}
