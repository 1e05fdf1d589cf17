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
	d.end()
}
