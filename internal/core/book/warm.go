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

// Replay is Read for a reader that changes this book. It warms each few records before handing them over.
func (b *Book) Replay(data []byte, r Reader) error {
	for len(data) > 0 {
		b.ahead = b.ahead[:0]
		d := decoder{rest: data}
		for len(d.rest) > 0 && len(b.ahead) < warmRound {
			if d.record(&b.ahead) != nil {
				return Read(data, r)
			}
		}
		b.Warm(b.ahead)
		if err := Read(data[:len(data)-len(d.rest)], r); err != nil {
			return err
		}
		data = d.rest
	}
	return nil
}

// keyList is a Reader that only collects keys.
type keyList []Key

func (l *keyList) End(k Key, _ unit.Time) { *l = append(*l, k) }

func (l *keyList) Put(id []byte, _ Entry) error {
	*l = append(*l, keyOfBytes(id))
	return nil
}

func (*keyList) Note(byte, []byte) error { return nil }
