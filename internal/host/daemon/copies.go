package daemon

import (
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/host/peer"
)

// Sweep implements peer.Sweeper.
func (d *driver) Sweep(sweep func(peer.Receiver)) {
	defer exitOnPanic()
	d.begin()
	sweep(d.receiver)
	d.end()
}

// receive is the driver's peer.Receiver, for use within a step.
func (d *driver) receive(from unit.NodeID, batch []wire.Message) {
	for _, m := range batch {
		d.node.Receive(from, m)
	}
}

// takeCopies lets the shipments that have come share the sync that this step has asked for.
// They need no flush of their own, since the end of that sync brings one.
func (d *driver) takeCopies() {
	if d.syncs {
		d.transport.Sweep(d.receiver)
		d.syncs = false
	}
}
