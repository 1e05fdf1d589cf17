package refused

import (
	"hash/maphash"
	"time"

	"headroom/internal/core/unit"
)

// Memory is how long an id may go without a rejection before its next one is a new refusal.
const Memory = 10 * time.Minute

// first is the number of an id's refusal, and whether it has had a reason that does not pass. It is zero for an unknown id.
type first uint64

func firstOf(number uint64, lasts bool) first {
	if lasts {
		return first(number<<1 | 1)
	}
	return first(number << 1)
}

func (f first) number() uint64 { return uint64(f >> 1) }
func (f first) lasts() bool    { return f&1 == 1 }

type idKey uint64

// known is an id's first refusal, and in its lowest bits the moment of its last rejection.
type known uint64

// moment counts tenths of a second. It wraps after 109 minutes, and no generation lasts half as long.
type moment uint16

const momentBits, momentLength = 16, 100 * time.Millisecond

// knownIDs tells retries from new ids. It forgets a whole generation at once, which takes no time, and each retry moves its id to the newer one.
type knownIDs struct {
	seed         maphash.Seed
	most         int
	newer, older map[idKey]known
	began        time.Time
	since, last  time.Time // The newer generation began then, and last took an id then.
}

func newKnownIDs(most int, now time.Time) knownIDs {
	return knownIDs{seed: maphash.MakeSeed(), most: most, newer: map[idKey]known{}, began: now, since: now}
}

func (k *knownIDs) keyOf(tenant unit.Tenant, id string) idKey {
	return idKey(maphash.Comparable(k.seed, [2]string{string(tenant), id}))
}

func (k *knownIDs) momentOf(now time.Time) moment { return moment(now.Sub(k.began) / momentLength) }

func (k *knownIDs) find(now time.Time, id idKey) first {
	if now.Sub(k.since) >= Memory || len(k.newer) >= k.most {
		k.newer, k.older, k.since = map[idKey]known{}, k.newer, now
	}
	if now.Sub(k.last) >= Memory {
		k.older = nil
	}
	k.last = now
	found := k.newer[id]
	if found == 0 {
		found = k.older[id]
	}
	if found == 0 || k.momentOf(now)-moment(found) >= moment(Memory/momentLength) {
		return 0
	}
	k.note(now, id, first(found>>momentBits))
	return first(found >> momentBits)
}

func (k *knownIDs) note(now time.Time, id idKey, f first) {
	k.newer[id] = known(f)<<momentBits | known(k.momentOf(now))
}
