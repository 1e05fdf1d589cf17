// Package book is an edge's table of reservations, with the ids that ended lately, and the log
// records that rebuild it.
//
// The table may hold millions of entries while the edge answers within milliseconds on one core.
// So it lives in small chunks without pointers: growing never copies much, and the garbage
// collector has next to nothing to scan. The same calls always give the same results.
package book

import (
	"math/bits"

	"github.com/zeebo/xxh3"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// Key stands for an id. At 128 bits, two ids are taken never to share one.
type Key [2]uint64

// KeyOf returns an id's key. Keys are written to logs, so this function must never change.
func KeyOf(id string) Key {
	h := xxh3.HashString128(id)
	return Key{h.Hi, h.Lo}
}

func keyOfBytes(id []byte) Key {
	h := xxh3.Hash128(id)
	return Key{h.Hi, h.Lo}
}

// Route is the edge's number for a list of links.
type Route uint32

// Entry is a live reservation.
type Entry struct {
	Rate     unit.Kbps
	Route    Route
	Expires  unit.Time
	Terms    uint64 // a hash of the first request's terms
	Restored bool   // it came from a backup
}

// State is what the book knows of a key.
type State uint8

// The states.
const (
	Unknown State = iota
	Live
	Dead
)

// slot is an Entry with its key and id, ordered to waste no padding.
type slot struct {
	key      Key
	rate     unit.Kbps
	expires  unit.Time
	terms    uint64
	route    Route
	id       idRef // in a vacant slot: the next vacant slot's number plus one
	idLen    uint8
	restored bool
}

func (s *slot) entry() Entry {
	return Entry{Rate: s.rate, Route: s.route, Expires: s.expires, Terms: s.terms, Restored: s.restored}
}

func (s *slot) set(e Entry) {
	s.rate, s.route, s.expires, s.terms, s.restored = e.Rate, e.Route, e.Expires, e.Terms, e.Restored
}

// Book is the table. It is not safe for concurrent use.
type Book struct {
	index  index
	slots  chunked[slot] // an entry never moves, which is what makes scans resumable
	groups chunked[group]
	vacant uint32 // the first vacant slot's number plus one
	ids    idStore
	live   int
	expiry dueHeap // of groups, by their bounds
	graves graveyard

	visited [call.MaxIDBytes]byte // Scan's copy of an id, which outlasts the entry
	ahead   [warmRound]record     // that Replay is about to hand over
	warmed  uint32                // keeps the compiler from dropping Warm's loads
}

// New returns an empty book.
func New() *Book { return &Book{index: newIndex()} }

// Live returns the number of live entries.
func (b *Book) Live() int { return b.live }

// Dead returns the number of tombstones.
func (b *Book) Dead() int { return b.graves.count }

// locate returns k's place in the index, and what that holds: nowhere if k is unknown.
func (b *Book) locate(k Key) (probe, ref) {
	if last := &b.index.last; last.probe.page != nil && last.key == k {
		return last.probe, last.ref
	}
	for p := b.index.probe(k); ; p.skip() {
		r := p.match()
		switch {
		case r == nowhere,
			r.dead() && b.graves.at(r.number()).key == k,
			!r.dead() && b.slots.at(r.number()).key == k:
			b.index.last = lookUp{k, p, r}
			return p, r
		}
	}
}

// Find looks a key up. The entry is zero unless the state is Live.
func (b *Book) Find(k Key) (Entry, State) {
	switch _, r := b.locate(k); {
	case r == nowhere:
		return Entry{}, Unknown
	case r.dead():
		return Entry{}, Dead
	default:
		return b.slots.at(r.number()).entry(), Live
	}
}

// Put makes k live with the given entry, whatever its state was. It copies id, which has at
// most call.MaxIDBytes. A replaced entry keeps its place in the order of Scan.
func (b *Book) Put(k Key, id string, e Entry) { copy(b.put(k, len(id), e), id) }

// PutBytes is Put for an id that was read from a record.
func (b *Book) PutBytes(k Key, id []byte, e Entry) { copy(b.put(k, len(id), e), id) }

// put returns where the id goes, if it is not there already.
func (b *Book) put(k Key, idLen int, e Entry) (id []byte) {
	p, r := b.locate(k)
	if r != nowhere && !r.dead() {
		b.slots.at(r.number()).set(e)
		b.schedule(r.number(), e.Expires)
		return nil
	}
	if r != nowhere {
		b.graves.cancel(r.number())
	}
	n := b.fillSlot()
	s := b.slots.at(n)
	s.key, s.id, s.idLen = k, b.ids.add(idLen), uint8(idLen)
	s.set(e)
	b.schedule(n, e.Expires)
	b.index.set(p, liveRef(n))
	return b.ids.get(s.id, s.idLen)
}

// End makes k dead until the given time at least. If it is dead already, the later time holds.
func (b *Book) End(k Key, until unit.Time) {
	p, r := b.locate(k)
	if r.dead() {
		g := b.graves.at(r.number())
		g.until = max(g.until, until)
		return
	}
	if r != nowhere {
		b.vacate(r.number())
	}
	b.index.set(p, deadRef(b.graves.add(k, until)))
}

// Drop removes k if it is live, and leaves no tombstone.
func (b *Book) Drop(k Key) {
	if p, r := b.locate(k); r != nowhere && !r.dead() {
		b.vacate(r.number())
		b.index.remove(p)
	}
}

// Forget drops up to most tombstones whose time is not after now, and reports whether a
// further call may find more. One that was made after a later one may have to wait for it.
func (b *Book) Forget(now unit.Time, most int) (more bool) {
	for warm := 0; most > 0 && b.graves.due(now); most, warm = most-1, warm-1 {
		if warm == 0 {
			warm = b.warmGraves(b.graves.nextDue(now, min(most, warmRound)))
		}
		if k, n, ok := b.graves.take(now); ok {
			p := b.index.probe(k)
			for p.match() != deadRef(n) {
				p.skip()
			}
			b.index.remove(p)
		}
	}
	return b.graves.due(now)
}

// Scan visits up to most live entries, and returns the cursor to go on from: zero starts a scan,
// and ends it. It may visit none and still have more to come. An entry that is live throughout a
// scan is visited exactly once. A cursor means nothing to another book, but does no harm there.
//
// The id is valid only during the visit, which may Put, End or Drop the visited key.
func (b *Book) Scan(cursor uint64, most int, visit func(k Key, id []byte, e Entry)) (next uint64) {
	left := b.slots.size // scans run downwards, so growth cannot keep one from finishing
	if cursor != 0 {
		left = uint32(min(cursor, uint64(left)))
	}
	for most = max(most, 1); most > 0 && left > 0; most-- {
		last := left - 1
		ahead := b.groups.at(last/groupSize).filled << (groupSize - 1 - last%groupSize)
		if ahead == 0 {
			left = last - last%groupSize
			continue
		}
		left = last - uint32(bits.LeadingZeros64(ahead))
		s := b.slots.at(left)
		n := copy(b.visited[:], b.ids.get(s.id, s.idLen))
		visit(s.key, b.visited[:n], s.entry())
	}
	return uint64(left)
}

// ScanDead is Scan for tombstones. It goes from the newest to the oldest, so a slow scan never meets
// those that are forgotten meanwhile, nor any made after it began.
func (b *Book) ScanDead(cursor uint64, most int, visit func(k Key, until unit.Time)) (next uint64) {
	return b.graves.scan(cursor, most, visit)
}

func (b *Book) fillSlot() uint32 {
	n := b.slots.size
	if b.vacant == 0 {
		b.slots.extend(n + 1)
		if n%groupSize == 0 {
			b.addGroup()
		}
	} else {
		n = b.vacant - 1
		b.vacant = uint32(b.slots.at(n).id)
	}
	b.groups.at(n / groupSize).filled |= 1 << (n % groupSize)
	b.live++
	return n
}

func (b *Book) vacate(n uint32) {
	s := b.slots.at(n)
	b.ids.remove(s.id, s.idLen)
	b.groups.at(n / groupSize).filled &^= 1 << (n % groupSize)
	b.live--
	s.id, b.vacant = idRef(b.vacant), n+1
}
