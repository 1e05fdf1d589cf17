package book

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"headroom/internal/core/unit"
)

const (
	// Rows are longer in a large tombstones, so that the collector has fewer to visit.
	// The first of a span is short, since it may be the only one.
	shortRow = 64
	rowSize  = 1024
	longRow  = 8 * rowSize
	crowd    = 64 * longRow

	// cancelled marks a tombstone whose key is live again, or has a later one.
	cancelled unit.Time = math.MinInt64
)

type tombstone struct {
	key   Key
	until unit.Time
}

// span numbers a stretch of about 17 s.
type span int64

func spanOf(t unit.Time) span { return span(t >> 34) }

// row is a queue of tombstones, in the order in which they were made.
type row struct {
	list       []tombstone // Nil while the row is unused.
	head, tail uint32
	span       span   // It has all of their times.
	place      uint64 // A scan's cursor has this value at the row's first tombstone. It rises from row to row.
}

func (r *row) full() bool { return int(r.tail) == len(r.list) }

// tombstones keeps tombstones at 24 bytes each. Their times nearly always rise, so a queue would
// do, but one time far in the future would then hold up all behind it. So each span
// has rows of its own.
type tombstones struct {
	rows   []row
	unused []uint32
	byAge  []uint32        // These are the rows in use, oldest first.
	places uint64          // This many places have been given to rows.
	open   map[span]uint32 // It has the number, plus one, of the row that each span is filling.
	last   uint32          // This is the one of those that was last added to, or zero.
	order  dueHeap         // It orders the rows in use, each by a time no later than its head's.
	spare  []tombstone     // One spare row is enough for steady turnover, and a burst's memory goes back.
	count  int
	cells  int // It counts the cancelled tombstones too, until their turn to be forgotten comes.
}

func (t *tombstones) at(n uint32) *tombstone { return &t.rows[n/longRow].list[n%longRow] }

func (t *tombstones) add(k Key, until unit.Time) uint32 {
	if t.last == 0 || t.rows[t.last-1].span != spanOf(until) {
		t.last = t.open[spanOf(until)]
	}
	if t.last == 0 || t.rows[t.last-1].full() {
		t.openRow(until)
	}
	r := &t.rows[t.last-1]
	r.list[r.tail] = tombstone{k, max(until, cancelled+1)}
	r.tail++
	t.count++
	t.cells++
	return (t.last-1)*longRow + r.tail - 1
}

func (t *tombstones) openRow(until unit.Time) {
	if t.open == nil {
		t.open = map[span]uint32{}
	}
	n := uint32(len(t.rows))
	if last := len(t.unused) - 1; last >= 0 {
		n, t.unused = t.unused[last], t.unused[:last]
	} else {
		t.rows = append(t.rows, row{})
	}
	size := rowSize
	if t.last == 0 {
		size = shortRow
	} else if t.count >= crowd {
		size = longRow
	}
	if len(t.spare) != size {
		t.spare = make([]tombstone, size)
	}
	t.rows[n], t.spare = row{list: t.spare, place: t.places, span: spanOf(until)}, nil
	t.byAge, t.places = append(t.byAge, n), t.places+uint64(size)
	t.order.add(n, until)
	t.open[spanOf(until)], t.last = n+1, n+1
}

func (t *tombstones) cancel(n uint32) {
	t.at(n).until = cancelled
	t.count--
}

func (t *tombstones) due(now unit.Time) bool {
	return t.order.size > 0 && t.order.first().when <= now
}

// take does one step of forgetting, and returns the tombstone that it removed, if any.
func (t *tombstones) take(now unit.Time) (k Key, n uint32, ok bool) {
	number := t.order.first().item
	r := &t.rows[number]
	stone := r.list[r.head]
	if stone.until > now {
		t.order.move(number, stone.until)
		return Key{}, 0, false
	}
	n, ok = number*longRow+r.head, stone.until != cancelled
	if ok {
		t.count--
	}
	r.head++
	t.cells--
	if r.head == r.tail {
		t.closeRow(number)
	} else if next := r.list[r.head].until; next > now {
		t.order.move(number, next)
	}
	return stone.key, n, ok
}

func (t *tombstones) closeRow(number uint32) {
	t.order.remove(number)
	age := t.rowsBelow(t.rows[number].place)
	t.byAge = slices.Delete(t.byAge, age, age+1)
	if of := t.rows[number].span; t.open[of] == number+1 {
		delete(t.open, of)
		t.last = 0
	}
	t.spare, t.rows[number] = t.rows[number].list, row{}
	t.unused = append(t.unused, number)
}

// nextDue returns the tombstones that take will come to next, or the first few of them.
func (t *tombstones) nextDue(now unit.Time, most int) []tombstone {
	r := &t.rows[t.order.first().item]
	next, n := r.list[r.head:r.tail], 1
	for n < min(most, len(next)) && next[n].until <= now {
		n++
	}
	return next[:n]
}

// rowsBelow counts the rows that begin below a place.
func (t *tombstones) rowsBelow(place uint64) int {
	return sort.Search(len(t.byAge), func(i int) bool { return t.rows[t.byAge[i]].place >= place })
}

func (t *tombstones) scan(cursor uint64, most int, visit func(Key, unit.Time)) uint64 {
	left := cmp.Or(cursor, t.places)
	for most = max(most, 1); most > 0; {
		rows := t.rowsBelow(left)
		if rows == 0 {
			return 0
		}
		r := t.rows[t.byAge[rows-1]]
		first := r.place + uint64(r.head)
		for left = min(left, r.place+uint64(r.tail)); left > first && most > 0; most-- {
			left--
			if stone := r.list[left-r.place]; stone.until != cancelled {
				visit(stone.key, stone.until)
			}
		}
		if left <= first {
			left = r.place
		}
	}
	return left
}
