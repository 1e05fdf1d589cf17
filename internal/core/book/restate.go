package book

import "headroom/internal/core/unit"

// DeadUntil returns the time of k's tombstone, if it has one.
func (b *Book) DeadUntil(k Key) (until unit.Time, dead bool) {
	if _, r := b.locate(k); r != nowhere && r.dead() {
		return b.dead.at(r.number()).until, true
	}
	return 0, false
}

// RestateKey is Restate for one key, and for a tombstone too. It visits nothing if the key is unknown.
func (b *Book) RestateKey(k Key, live func(text []byte, e Entry), dead func(k Key, until unit.Time)) {
	switch _, r := b.locate(k); {
	case r == nowhere:
	case r.dead():
		dead(k, b.dead.at(r.number()).until)
	default:
		live(b.textOf(b.slots.At(r.number())), b.recorded(r.number()))
		b.state(r.number())
	}
}
