package book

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
			s := b.slots.At(number)
			sum += uint32(s.expires) + uint32(s.shape) + uint32(b.blocks.At(number/blockSize).filled)
		}
		for _, number := range live {
			s := b.slots.At(number)
			text := b.texts.get(s.text, max(s.shape.textLen(), 1))
			sum += uint32(text[0]) + uint32(text[len(text)-1])
		}
		b.warmed, keys = sum, keys[n:]
	}
}

// warmTombstones does the same for tombstones that are about to be forgotten, and returns their number.
func (b *Book) warmTombstones(list []tombstone) int {
	var cells [warmRound]*cell
	for i := range list {
		p := b.index.probe(list[i].key)
		cells[i] = &p.page.cells[p.at]
	}
	for _, c := range cells[:len(list)] {
		b.warmed += c.tag
	}
	return len(list)
}
