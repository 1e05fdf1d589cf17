package refused

import (
	"hash/maphash"
	"time"

	"headroom/internal/core/unit"
)

// Memory is how long an id may go without a rejection, at the least, before its next one is a new refusal.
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

// knownIDs tells retries from new ids. It forgets a whole generation at once, which takes no time, and each retry moves its id to the newer one.
type knownIDs struct {
	seed         maphash.Seed
	most         int
	newer, older map[idKey]first
	since, last  time.Time // The newer generation began then, and last took an id then.
}

func newKnownIDs(most int, now time.Time) knownIDs {
	return knownIDs{seed: maphash.MakeSeed(), most: most, newer: map[idKey]first{}, since: now}
}

func (k *knownIDs) keyOf(tenant unit.Tenant, id string) idKey {
	return idKey(maphash.Comparable(k.seed, [2]string{string(tenant), id}))
}

func (k *knownIDs) find(now time.Time, id idKey) first {
	if now.Sub(k.since) >= Memory || len(k.newer) >= k.most {
		k.newer, k.older, k.since = map[idKey]first{}, k.newer, now
	}
	if now.Sub(k.last) >= Memory {
		k.older = nil
	}
	k.last = now
	found := k.newer[id]
	if found == 0 {
		if found = k.older[id]; found != 0 {
			k.note(id, found)
		}
	}
	return found
}

func (k *knownIDs) note(id idKey, f first) { k.newer[id] = f }
