// Package book is an edge's table of reservations, with the ids that ended lately, and the log
// records that rebuild it.
//
// The table may hold millions of entries while the edge answers within milliseconds on one core.
// So it lives in small chunks without pointers: growing never copies much, and the garbage
// collector has next to nothing to scan. The same calls always give the same results.
package book

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"headroom/internal/core/call"
	"headroom/internal/core/chunk"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// Key stands for one tenant's id. Two ids never share one by chance, but the default tenant's can be made to: see IsNamed.
type Key [2]uint64

// KeyOf returns the key of an id of the default tenant. Keys are written to logs, so this function must never change.
func KeyOf(id string) Key {
	h := xxh3.HashString128(id)
	return Key{h.Hi, h.Lo}
}

// KeyIn returns the key of a tenant's id. It must never change either.
func KeyIn(t unit.Tenant, id string) Key {
	if t == unit.DefaultTenant {
		return KeyOf(id)
	}
	return guardedKey(string(t), id)
}

// KeyOfEntry returns the key of an entry that has this text.
func KeyOfEntry(text []byte, e *Entry) Key {
	id, _, _ := Split(text, e)
	return keyOfBytes(TenantOf(text, e), id)
}

func keyOfBytes(tenant, id []byte) Key {
	if len(tenant) > 0 {
		return guardedKey(tenant, id)
	}
	h := xxh3.Hash128(id)
	return Key{h.Hi, h.Lo}
}

// guardedKey is the key of a listed tenant's id, and of any group. Under a hash that is merely quick, a tenant could
// work out a name of its own that has the key of another's.
func guardedKey[T string | []byte](tenant, name T) Key {
	text := make([]byte, 0, 1+call.MaxTenantBytes+call.MaxIDBytes)
	sum := sha256.Sum256(append(append(append(text, byte(len(tenant))), tenant...), name...))
	return Key{binary.LittleEndian.Uint64(sum[:]), binary.LittleEndian.Uint64(sum[8:])}
}

// Route is the edge's number for a list of links.
type Route uint32

// Entry is a live reservation.
type Entry struct {
	Rate      unit.Kbps
	Route     Route
	Expires   unit.Time
	Terms     uint64        // A hash of the first request's terms
	Began     unit.Time     // Zero if it is from a log that does not say.
	Revision  call.Revision // Zero if it is from a log that has none. See Revised.
	Asked     uint64        // A hash of the last Modify, if the edge needs one to know a repeat of it.
	Sequence  call.Sequence // It is set if an Ensure made the entry, and Terms are then those of this sequence.
	Hold      Hold
	Stranded  bool  // The edge has recorded that it lies on a link that is down.
	Covered   bool  // Only an entry that is on its way to or from a record has this. See Book.Covered.
	GroupLen  uint8 // See Split.
	OwnerLen  uint8
	TenantLen uint8
}

// Revised returns the revision that callers know the entry by.
func (e *Entry) Revised() call.Revision { return max(e.Revision, call.Unrevised) }

// State is what the book knows of a key.
type State uint8

// The states.
const (
	Unknown State = iota
	Live
	Dead
)

// Book is the table. It is not safe for concurrent use.
type Book struct {
	// Due, if set, may give an entry a later place in the order of expiry. It is given the Term.
	Due func(from, until unit.Time) unit.Time

	index     index
	slots     chunk.Array[slot] // An entry never moves, which is what makes scans resumable.
	blocks    chunk.Array[block]
	vacant    uint32 // The first vacant slot's number plus one.
	texts     textStore
	owners    tags // They reach as far as entries have had owners.
	tenants   tags // There are none until a listed tenant has had an entry, and then they reach to the last slot.
	live      int
	textBytes int     // The sum of the lengths of the live entries' texts.
	expiry    dueHeap // It orders the blocks by their bounds.
	dead      tombstones
	holds     holds
	bars      map[Key]Bar // Few tombstones have one.
	sequenced int
	latest    unit.Time // No entry has ever had a later expiry.
	era       uint64    // It counts the calls of Unstate.
	undo      undo
	pacer     *work.Pacer

	visited [maxTextBytes]byte // This is Scan's copy of a text, which outlasts the entry.
	given   [maxTextBytes]byte // This is Put's.
	ahead   [warmRound]record  // Replay is about to hand these records over.
	warmed  uint32             // It keeps the compiler from dropping Warm's loads.
}

// New returns an empty book.
func New() *Book { return &Book{index: newIndex(), pacer: new(work.Pacer)} }

// CountIn has the book spend the cost of its work with a pacer, so that no caller can forget to.
func (b *Book) CountIn(p *work.Pacer) { b.pacer = p }

// Live returns the number of live entries.
func (b *Book) Live() int { return b.live }

// Dead returns the number of tombstones.
func (b *Book) Dead() int { return b.dead.count }

// What an entry and a tombstone take of memory, apart from the text. Each includes a cell of the
// index when that is at its emptiest.
const (
	entryMemory     = 68
	tombstoneMemory = 48
)

// Memory is how many bytes the book's contents take. What has been vacated is not counted, since it is used again first.
func (b *Book) Memory() int {
	return Size{Live: b.live, TextBytes: b.texts.bytes(), Dead: b.dead.cells + len(b.bars)*BarTombstones}.Memory() + len(b.holds)*holdMemory
}

// Vacant is how many bytes of the pages that a tenant's texts keep in use hold no text.
func (b *Book) Vacant(t unit.Tenant) int {
	if t == unit.DefaultTenant {
		return b.texts.byDefault.vacant
	} else if r := b.texts.racks[t]; r != nil {
		return r.vacant
	}
	return 0
}

// Size is an amount of a book's contents.
type Size struct{ Live, TextBytes, Dead int }

// Memory is about how many bytes of memory they take.
func (s Size) Memory() int { return s.Live*entryMemory + s.TextBytes + s.Dead*tombstoneMemory }

// RecordBytes is as for a whole book.
func (s Size) RecordBytes() (live, dead int) { return s.Live*putBytes + s.TextBytes, s.Dead * EndBytes }

// RecordBytes is about how many bytes of records it takes to restate the live entries, and the tombstones.
func (b *Book) RecordBytes() (live, dead int) {
	live, dead = Size{Live: b.live, TextBytes: b.textBytes + len(b.holds)*holdBytes + b.sequenced*sequenceBytes, Dead: b.Dead()}.RecordBytes()
	return live, dead + len(b.bars)*BarBytes
}

// locate returns k's place in the index, and what that holds: nowhere if k is unknown.
func (b *Book) locate(k Key) (probe, ref) {
	if last := &b.index.last; last.probe.page != nil && last.key == k {
		return last.probe, last.ref
	}
	b.pacer.Spend(work.Lookup)
	for p := b.index.probe(k); ; p.skip() {
		r := p.match()
		switch {
		case r == nowhere,
			r.dead() && b.dead.at(r.number()).key == k,
			!r.dead() && b.keyOf(b.slots.At(r.number())) == k:
			b.index.last = lookUp{k, p, r}
			return p, r
		}
	}
}

// Find looks a key up. The entry is zero unless the state is Live.
func (b *Book) Find(k Key) (e Entry, state State) {
	state = b.Read(k, &e)
	return e, state
}

// Read is Find into an entry that is zero. That saves copies of it.
func (b *Book) Read(k Key, to *Entry) State {
	switch _, r := b.locate(k); {
	case r == nowhere:
		return Unknown
	case r.dead():
		return Dead
	default:
		b.read(b.slots.At(r.number()), to)
		return Live
	}
}

// IsAnothers reports whether k is live, and is not a tenant's id.
func (b *Book) IsAnothers(k Key, t unit.Tenant, id string) bool {
	_, r := b.locate(k)
	if r == nowhere || r.dead() {
		return false
	}
	s := b.slots.At(r.number())
	return !IsNamed(b.textOf(s), &Entry{GroupLen: s.groupLen, OwnerLen: s.ownerLen, TenantLen: b.tenantLen(s)}, t, id)
}

// Text returns the text of a live entry, which is valid until the book next changes.
func (b *Book) Text(k Key) []byte {
	_, r := b.locate(k)
	return b.textOf(b.slots.At(r.number()))
}

// Put makes k live with the given entry, whatever its state was. It copies the text, which must not
// be the book's own. A replaced entry keeps its place in the order of Scan.
func (b *Book) Put(k Key, text string, e Entry) { b.PutBytes(k, b.given[:copy(b.given[:], text)], e) }

// PutBytes is Put for a text in bytes.
func (b *Book) PutBytes(k Key, text []byte, entry Entry) {
	e := &entry
	b.pacer.Spend(work.Lookup)
	b.changing(k)
	p, r := b.locate(k)
	n, form := r.number(), shapeOf(e, len(text))
	b.holds.set(k, e.Hold)
	if r == nowhere || r.dead() {
		if r.dead() {
			b.dead.cancel(n)
			b.dropBar(k)
		}
		n = b.fillSlot()
		b.index.set(p, liveRef(n))
	} else if s := b.slots.At(n); s.shape&^hasKey != form || s.groupLen != e.GroupLen || s.ownerLen != e.OwnerLen ||
		e.GroupLen|e.OwnerLen != 0 && string(b.textOf(s)) != string(text) { // The rest of the text is what the key stands for.
		b.dropText(s)
	} else {
		b.set(s, e)
		b.schedule(n, e.Expires)
		b.state(n)
		return
	}
	s := b.slots.At(n)
	form |= hasKey.when(!k.followsFrom(text, e))
	s.shape, s.text = form, b.texts.add(rackOf(&b.texts, TenantOf(text, e)), len(text), form.extraLen())
	if b.set(s, e); form&hasKey != 0 {
		b.setKey(s, k)
	}
	b.schedule(n, e.Expires)
	b.state(n)
	b.textBytes += len(text)
	b.sequenced += form.sequences()
	kept := b.textOf(s)
	copy(kept, text)
	if e.OwnerLen > 0 {
		_, _, owner := Split(kept, e)
		b.owners.set(n, tagOf(owner))
	}
	if e.TenantLen > 0 || b.tenants.Len() > 0 {
		b.tenants.Extend(b.slots.Len())
		b.tenants.set(n, tagOf(TenantOf(kept, e)))
	}
}

// Stated reports whether a live entry has been put or restated since the last Unstate. The edge logs
// the end of such an entry by its key alone, since a reader of the log has the rest.
func (b *Book) Stated(k Key) bool {
	_, r := b.locate(k)
	in := b.blocks.At(r.number() / blockSize)
	return in.statedIn == b.era && in.stated&(1<<(r.number()%blockSize)) != 0
}

func (b *Book) state(slot uint32) {
	in := b.blocks.At(slot / blockSize)
	if in.statedIn != b.era {
		in.stated, in.statedIn = 0, b.era
	}
	in.stated |= 1 << (slot % blockSize)
}

// Unstate makes Stated false for every entry.
func (b *Book) Unstate() { b.era++ }

func (b *Book) dropText(s *slot) {
	b.texts.remove(s.text, s.shape.textLen(), s.shape.extraLen())
	b.textBytes -= s.shape.textLen()
	b.sequenced -= s.shape.sequences()
}

// End makes k dead until the given time at least. A later time than it has makes a new tombstone, so
// that an id which is released again and again does not hold up the forgetting of those behind it.
func (b *Book) End(k Key, until unit.Time) {
	b.pacer.Spend(work.Lookup)
	b.changing(k)
	p, r := b.locate(k)
	switch {
	case r == nowhere:
	case !r.dead():
		b.holds.set(k, Hold{})
		b.vacate(r.number())
	case until <= b.dead.at(r.number()).until:
		return
	default:
		b.dead.cancel(r.number())
	}
	b.index.set(p, deadRef(b.dead.add(k, until)))
}

// Unend removes k's tombstone, if it has one.
func (b *Book) Unend(k Key) {
	if p, r := b.locate(k); r.dead() {
		b.dead.cancel(r.number())
		b.dropBar(k)
		b.index.remove(p)
	}
}

// Forget drops up to most tombstones whose time is not after now, and reports whether a
// further call may find more. One that was made after a later one may have to wait for it.
func (b *Book) Forget(now unit.Time, most int) (more bool) {
	for warm := 0; most > 0 && b.dead.due(now); most, warm = most-1, warm-1 {
		b.pacer.Spend(work.Lookup)
		if warm == 0 {
			warm = b.warmTombstones(b.dead.nextDue(now, min(most, warmRound)))
		}
		if k, n, ok := b.dead.take(now); ok {
			p := b.index.probe(k)
			for p.match() != deadRef(n) {
				p.skip()
			}
			b.index.remove(p)
			b.dropBar(k)
		}
	}
	return b.dead.due(now)
}

// Scan visits up to most live entries, and returns the cursor to go on from: zero starts a scan,
// and ends it. It may visit none and still have more to come. An entry that is live throughout a
// scan is visited exactly once. A cursor means nothing to another book, but does no harm there.
//
// The text is valid only during the visit, which may Put or End the visited key.
func (b *Book) Scan(cursor uint64, most int, visit func(k Key, text []byte, e Entry)) (next uint64) {
	return b.scan(cursor, most, func(slot uint32) { b.visit(b.slots.At(slot), visit) })
}

// Restate is Scan for a visit that logs each entry and leaves the book as it is.
func (b *Book) Restate(cursor uint64, most int, visit func(text []byte, e Entry)) (next uint64) {
	return b.scan(cursor, most, func(slot uint32) {
		visit(b.textOf(b.slots.At(slot)), b.recorded(slot))
		b.state(slot)
	})
}

func (b *Book) scan(cursor uint64, most int, visit func(slot uint32)) (next uint64) {
	left := scanStart(cursor, b.slots.Len())
	for most = max(most, 1); most > 0 && left > 0; most-- {
		b.pacer.Spend(work.Glance)
		last := left - 1
		ahead := b.blocks.At(last/blockSize).filled << (blockSize - 1 - last%blockSize)
		if ahead == 0 {
			left = last - last%blockSize
			continue
		}
		left = last - uint32(bits.LeadingZeros64(ahead))
		visit(left)
	}
	return uint64(left)
}

// Passed reports whether a scan that goes on from a cursor, which is not zero, will not visit a live entry.
func (b *Book) Passed(k Key, cursor uint64) bool {
	_, r := b.locate(k)
	return uint64(r.number()) >= cursor
}

// scanStart returns how many slots a scan has yet to look at. Scans run downwards, so growth cannot
// keep one from finishing.
func scanStart(cursor uint64, size uint32) uint32 {
	if cursor == 0 {
		return size
	}
	return uint32(min(cursor, uint64(size)))
}

func (b *Book) visit(s *slot, visit func(Key, []byte, Entry)) {
	visit(b.keyOf(s), b.visited[:copy(b.visited[:], b.textOf(s))], b.entry(s))
}

// ScanDead is Scan for tombstones. It goes from the newest to the oldest, so a slow scan never meets
// those that are forgotten meanwhile, nor any made after it began.
func (b *Book) ScanDead(cursor uint64, most int, visit func(k Key, until unit.Time)) (next uint64) {
	b.pacer.Spend(work.Cost(min(most, b.dead.cells)) * work.Glance)
	return b.dead.scan(cursor, most, visit)
}

func (b *Book) fillSlot() uint32 {
	n := b.slots.Len()
	if b.vacant == 0 {
		b.slots.Extend(n + 1)
		if n%blockSize == 0 {
			b.addBlock()
		}
	} else {
		n = b.vacant - 1
		b.vacant = uint32(b.slots.At(n).text)
	}
	b.blocks.At(n / blockSize).filled |= 1 << (n % blockSize)
	b.live++
	return n
}

func (b *Book) vacate(n uint32) {
	s := b.slots.At(n)
	b.dropText(s)
	in := b.blocks.At(n / blockSize)
	in.filled &^= 1 << (n % blockSize)
	in.refused &= in.filled
	in.doubted &= in.filled
	in.covered &= in.filled
	b.live--
	s.text, b.vacant = textRef(b.vacant), n+1
}
