package book

// warmRound is how many keys are warmed together.
const warmRound = 64

// Warm brings what a call on each key will need into the processor's cache, and changes nothing.
//
// In a large table a call waits for memory three or four times in a row. Here each round of loads
// is for all the keys, and nothing depends on one before the round ends, so those waits overlap.
func (b *Book) Warm(keys []Key) { b.warm(keys, true) }

// warm leaves out the ids' text unless entries are likely to end, as nothing else touches it.
func (b *Book) warm(keys []Key, ending bool) {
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
			sum += uint32(s.key[0]) + uint32(s.shape) + uint32(b.blocks.At(number/blockSize).filled)
		}
		if !ending {
			live = nil
		}
		for _, number := range live {
			s := b.slots.At(number)
			sum += uint32(b.textOf(s)[:1][0])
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
