package daemon

import "headroom/internal/host/peer"

// ReceiveAll implements peer.Gatherer.
func (d *driver) ReceiveAll(arrivals []peer.Arrival) {
	defer exitOnPanic()
	d.begin()
	for _, a := range arrivals {
		for _, m := range a.Batch {
			d.node.Receive(a.From, m)
		}
	}
	d.endInput()
}

// endInput is end, unless this is a steward machine with a backlog. Each flush then takes a long slice, and an input
// that waited for one slice for each goroutine ahead of it would be late enough to cost the machine its stewards.
func (d *driver) endInput() {
	if d.node.Saturated() {
		d.endSoon()
	} else {
		d.end()
	}
}
