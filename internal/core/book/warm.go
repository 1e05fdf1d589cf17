package book

// Warm brings what a call on each key will need into the processor's cache, and changes nothing.
//
// In a large table a call waits for memory three or four times in a row. Here each round of loads
// is for all the keys, and nothing depends on one before the round ends, so those waits overlap.
func (b *Book) Warm(keys []Key) {
	const most = 64
	for len(keys) > 1 {
		n := min(len(keys), most)
		var probes [most]probe
		var slots [most]uint32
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
