package book

import "headroom/internal/core/unit"

// warmRound is how many keys are warmed together.
const warmRound = 64

// Warm brings what a call on each key will need into the processor's cache, and changes nothing.
//
// In a large table a call waits for memory three or four times in a row. Here each round of loads
// is for all the keys, and nothing depends on one before the round ends, so those waits overlap.
func (b *Book) Warm(keys []Key) {
	for len(keys) > 1 {
		n := min(len(keys), warmRound)
		var probes [warmRound]probe
		var slots [warmRound]uint32
		var sum uint32
		for i, k := range keys[:n] {
			probes[i] = b.index.probe(k)
		}
		for _, p := range probes[:n] {
			sum += p.page.cells[p.at].tag
		}
		live := slots[:0]
		for _, p := range probes[:n] {
			if r := p.match(); r != nowhere && !r.dead() {
				live = append(live, r.number())
			}
		}
		for _, number := range live {
			s := b.slots.at(number)
			sum += uint32(s.key[0]) + uint32(s.idLen) + *b.expiry.place.at(number)
		}
		for _, number := range live {
			s, place := b.slots.at(number), *b.expiry.place.at(number)
			sum += uint32(b.ids.get(s.id, s.idLen)[:1][0]) + b.expiry.nodes.at(place).item
		}
		b.warmed, keys = sum, keys[n:]
	}
}

// warmGraves does the same for tombstones that are about to be forgotten, and returns their number.
func (b *Book) warmGraves(graves []grave) int {
	var cells [warmRound]*cell
	for i := range graves {
		p := b.index.probe(graves[i].key)
		cells[i] = &p.page.cells[p.at]
	}
	for _, c := range cells[:len(graves)] {
		b.warmed += c.tag
	}
	return len(graves)
}

// WarmRecords is Warm for the keys of records that are about to be read into the book.
func (b *Book) WarmRecords(data []byte) {
	b.warmer.book = b
	_ = Read(data, &b.warmer) // reading them for good will say so
	b.warmer.flush()
}

// warmer is a Reader that warms.
type warmer struct {
	book *Book
	keys [warmRound]Key
	n    int
}

func (w *warmer) End(k Key, _ unit.Time) {
	if w.keys[w.n], w.n = k, w.n+1; w.n == warmRound {
		w.flush()
	}
}

func (w *warmer) flush() {
	w.book.Warm(w.keys[:w.n])
	w.n = 0
}

func (w *warmer) Put(id []byte, _ Entry) error {
	w.End(keyOfBytes(id), 0)
	return nil
}

func (*warmer) Note(byte, []byte) error { return nil }
