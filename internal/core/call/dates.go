package call

import "time"

// DatePatience is how long a caller has, at least, to come back with a date before its Reserve counts as rejected.
const DatePatience = 5 * time.Second

const mostDateRequests = 10_000

// DateRequests holds back the rejections that ask for a date, by id, since most callers give one and are admitted at once.
type DateRequests[K comparable, V any] struct{ recent, older map[K]V }

// Hold reports whether there is room for a rejection. It stands for any other of its id that is held.
func (q *DateRequests[K, V]) Hold(id K, rejection V) bool {
	if _, held := q.older[id]; held {
		return true
	}
	if len(q.recent) == mostDateRequests {
		return false
	}
	if q.recent == nil {
		q.recent = map[K]V{}
	}
	q.recent[id] = rejection
	return true
}

// Settle takes the news that a Reserve of an id has had another answer.
func (q *DateRequests[K, V]) Settle(id K) {
	delete(q.recent, id)
	delete(q.older, id)
}

// Empty reports whether none is held.
func (q *DateRequests[K, V]) Empty() bool { return len(q.recent)+len(q.older) == 0 }

// Age is called every DatePatience, and gives up the rejections that have been held for that long.
func (q *DateRequests[K, V]) Age() (final map[K]V) {
	final, q.older, q.recent = q.older, q.recent, nil
	return final
}
