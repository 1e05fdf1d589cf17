package book

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"headroom/internal/core/unit"
)

const (
	// Rows are longer in a large graveyard, so that the collector has fewer to visit.
	rowSize = 1024
	longRow = 8 * rowSize
	crowd   = 64 * longRow

	// cancelled marks a tombstone whose key is live again.
	cancelled unit.Time = math.MinInt64
)

type grave struct {
	key   Key
	until unit.Time
}

// row is a queue of tombstones, in the order in which they were made.
type row struct {
	graves     []grave // nil while the row is unused
	head, tail uint32
	place      uint64 // of its first tombstone, in a scan; higher in each row than in those before
}

func (r *row) full() bool { return int(r.tail) == len(r.graves) }

// graveyard keeps tombstones at 24 bytes each. Their times nearly always rise, so a queue would
// do, but one time far in the future would then hold up all behind it. With many short queues it
// holds up only its own row.
type graveyard struct {
	rows   []row
	unused []uint32
	byAge  []uint32 // the rows in use, oldest first
	places uint64   // given to rows so far
	open   uint32   // the number, plus one, of the row being filled
	order  dueHeap  // of rows in use; never later than the time of the row's head
	spare  []grave  // one is enough for steady turnover; a burst's memory goes back
	count  int
}

func (y *graveyard) at(n uint32) *grave { return &y.rows[n/longRow].graves[n%longRow] }

func (y *graveyard) add(k Key, until unit.Time) uint32 {
	if y.open == 0 || y.rows[y.open-1].full() {
		y.openRow(until)
	}
	r := &y.rows[y.open-1]
	r.graves[r.tail] = grave{k, max(until, cancelled+1)}
	r.tail++
	y.count++
	return (y.open-1)*longRow + r.tail - 1
}

func (y *graveyard) openRow(until unit.Time) {
	n := uint32(len(y.rows))
	if last := len(y.unused) - 1; last >= 0 {
		n, y.unused = y.unused[last], y.unused[:last]
	} else {
		y.rows = append(y.rows, row{})
	}
	size := rowSize
	if y.count >= crowd {
		size = longRow
	}
	if len(y.spare) != size {
		y.spare = make([]grave, size)
	}
	y.rows[n], y.spare = row{graves: y.spare, place: y.places}, nil
	y.byAge, y.places = append(y.byAge, n), y.places+uint64(size)
	y.order.add(n, until)
	y.open = n + 1
}

func (y *graveyard) cancel(n uint32) {
	y.at(n).until = cancelled
	y.count--
}

func (y *graveyard) due(now unit.Time) bool {
	return y.order.size > 0 && y.order.first().when <= now
}

// take does one step of forgetting, and returns the tombstone that it removed, if any.
func (y *graveyard) take(now unit.Time) (k Key, n uint32, ok bool) {
	number := y.order.first().item
	r := &y.rows[number]
	g := r.graves[r.head]
	if g.until > now {
		y.order.move(number, g.until)
		return Key{}, 0, false
	}
	n, ok = number*longRow+r.head, g.until != cancelled
	if ok {
		y.count--
	}
	r.head++
	if r.head == r.tail {
		y.closeRow(number)
	} else if next := r.graves[r.head].until; next > now {
		y.order.move(number, next)
	}
	return g.key, n, ok
}

func (y *graveyard) closeRow(number uint32) {
	y.order.remove(number)
	age := y.rowsBelow(y.rows[number].place)
	y.byAge = slices.Delete(y.byAge, age, age+1)
	y.spare, y.rows[number] = y.rows[number].graves, row{}
	y.unused = append(y.unused, number)
	if y.open == number+1 {
		y.open = 0
	}
}

// nextDue returns the tombstones that take will come to next, or the first few of them.
func (y *graveyard) nextDue(now unit.Time, most int) []grave {
	r := &y.rows[y.order.first().item]
	next, n := r.graves[r.head:r.tail], 1
	for n < min(most, len(next)) && next[n].until <= now {
		n++
	}
	return next[:n]
}

// rowsBelow counts the rows that begin below a place.
func (y *graveyard) rowsBelow(place uint64) int {
	return sort.Search(len(y.byAge), func(i int) bool { return y.rows[y.byAge[i]].place >= place })
}

func (y *graveyard) scan(cursor uint64, most int, visit func(Key, unit.Time)) uint64 {
	left := cmp.Or(cursor, y.places)
	for most = max(most, 1); most > 0; {
		rows := y.rowsBelow(left)
		if rows == 0 {
			return 0
		}
		r := y.rows[y.byAge[rows-1]]
		first := r.place + uint64(r.head)
		for left = min(left, r.place+uint64(r.tail)); left > first && most > 0; most-- {
			left--
			if g := r.graves[left-r.place]; g.until != cancelled {
				visit(g.key, g.until)
			}
		}
		if left <= first {
			left = r.place
		}
	}
	return left
}
