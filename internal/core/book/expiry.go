package book

import (
	"math"
	"math/bits"

	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

const (
	blockSize = 64
	// One call of Expire visits at most this many entries.
	expireRound = 16

	// noExpiry is the bound of a block that was found empty. That of any other is earlier.
	noExpiry unit.Time = math.MaxInt64
)

// block is a stretch of slots, which share one place in the order of expiry.
//
// Most reservations are released or extended before they expire, and a heap of them all would wait for
// memory several times at each such change. Here those cost nothing: the bound is left as it is, and
// corrected when its time comes.
type block struct {
	filled   uint64    // It has a bit for each slot that is live.
	refused  uint64    // It has a bit for each slot that is Book.Refused.
	doubted  uint64    // It has a bit for each slot that is Book.Doubted.
	covered  uint64    // It has a bit for each slot that is Book.Covered.
	long     uint64    // It has a bit for each slot that is Book.Long.
	stated   uint64    // It has a bit for each slot that is Book.Stated.
	statedIn uint64    // Those bits hold only in this Book.era.
	bound    unit.Time // None of its entries expires before this.
}

func (b *Book) addBlock() {
	n := b.blocks.Len()
	b.blocks.Extend(n + 1)
	b.blocks.At(n).bound = noExpiry
	b.expiry.add(n, noExpiry)
}

// Latest is a time after which no entry expires.
func (b *Book) Latest() unit.Time { return b.latest }

// schedule makes a slot's block come up no later than the given time.
func (b *Book) schedule(slot uint32, expires unit.Time) {
	b.latest = max(b.latest, expires)
	if bound := min(expires, noExpiry-1); bound < b.blocks.At(slot/blockSize).bound {
		b.setBound(slot/blockSize, bound)
	}
}

func (b *Book) setBound(n uint32, bound unit.Time) {
	b.blocks.At(n).bound = bound
	b.expiry.move(n, bound)
}

// Reschedule takes the news that Due may now be earlier for any entry. Expire then finds each block's bound afresh.
func (b *Book) Reschedule() {
	b.pacer.Spend(work.Cost(b.blocks.Len()) * work.Glance)
	for n := range b.blocks.Len() {
		b.blocks.At(n).bound = 0
	}
	b.expiry.reset(0)
}

// members yields the filled slots of a block.
func (b *Book) members(n uint32) func(yield func(*slot) bool) {
	return func(yield func(*slot) bool) {
		for rest := b.blocks.At(n).filled; rest != 0; rest &= rest - 1 {
			if !yield(b.slots.At(n*blockSize + uint32(bits.TrailingZeros64(rest)))) {
				return
			}
		}
	}
}

func (b *Book) due(s *slot) unit.Time {
	if b.Due == nil {
		return s.expires
	}
	return b.Due(b.holdOf(s).term(s.began, s.expires))
}

// tighten makes a block's bound exact, and returns its earliest entry, if it has any.
func (b *Book) tighten(n uint32) (earliest *slot) {
	b.pacer.Spend(blockSize / 2 * work.Glance)
	bound := noExpiry
	for s := range b.members(n) {
		if due := min(b.due(s), noExpiry-1); due < bound {
			earliest, bound = s, due
		}
	}
	b.setBound(n, bound)
	return earliest
}

// NextExpiry returns a time before which nothing expires, or false if nothing is live. The time may
// be that of an entry which has since been ended or extended, until Expire has passed it.
func (b *Book) NextExpiry() (unit.Time, bool) {
	if b.live == 0 {
		return 0, false
	}
	return b.expiry.first().when, true
}

// Expire visits a few of the entries that expire by the given time, and returns how many. Each visit
// must End or Drop its key. It may visit none; there are no more once NextExpiry is later.
func (b *Book) Expire(by unit.Time, visit func(Key, Entry)) int {
	if next, ok := b.NextExpiry(); !ok || next > by {
		return 0
	}
	n := b.expiry.first().item
	keys, slots := make([]Key, 0, expireRound), make([]*slot, 0, expireRound)
	for s := range b.members(n) {
		if b.due(s) <= by && len(keys) < expireRound {
			keys, slots = append(keys, b.keyOf(s)), append(slots, s)
		}
	}
	b.Warm(keys)
	for i, s := range slots {
		visit(keys[i], b.entry(s))
	}
	b.tighten(n)
	return len(keys)
}

// Earliest returns the live entry that expires first, if there is one, and makes NextExpiry exact.
// It may have to look at the whole table.
func (b *Book) Earliest() (Key, Entry, bool) {
	for b.live > 0 {
		first := b.expiry.first()
		if s := b.tighten(first.item); b.blocks.At(first.item).bound == first.when {
			return b.keyOf(s), b.entry(s), true
		}
	}
	return Key{}, Entry{}, false
}

// SetRefused notes whether a live entry's last extension was refused. Logs do not keep that.
func (b *Book) SetRefused(k Key, refused bool) {
	b.changing(k)
	if _, r := b.locate(k); r != nowhere && !r.dead() {
		in, bit := b.blocks.At(r.number()/blockSize), uint64(1)<<(r.number()%blockSize)
		in.refused &^= bit
		if refused {
			in.refused |= bit
		}
	}
}

// Refused returns what SetRefused has noted of a live entry.
func (b *Book) Refused(k Key) bool {
	_, r := b.locate(k)
	return r != nowhere && !r.dead() && b.blocks.At(r.number()/blockSize).refused&(1<<(r.number()%blockSize)) != 0
}
