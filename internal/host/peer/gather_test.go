package peer

import (
	"testing"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// ReceiveAll is used only on a steward machine. It marks what it passes on, so that a test can tell.
func (n *testNode) ReceiveAll(arrivals []Arrival) {
	for _, a := range arrivals {
		for _, m := range a.Batch {
			n.arrivals <- arrival{a.From, &wire.Bundle{Parts: []wire.Message{m}}}
		}
	}
}

func TestAStewardMachineGathersEachSendersMessagesInOrder(t *testing.T) {
	const senders, each = 3, 2 * mostGathered
	c, l := newCluster(t, senders), listen()
	p := c.changed(func(nodes []plan.Node) []plan.Node {
		return append(nodes, plan.Node{PeerAddr: l.Addr().String(), StewardMachine: true})
	})
	machine := c.start(senders, p, l)
	for _, n := range c.nodes[:senders] {
		n.SetPlan(p)
		callUntil(t, patience, n, senders)
		for i := range uint64(each) {
			n.Send(senders, &wire.Ping{Nonce: i})
		}
	}
	heard := map[unit.NodeID]uint64{}
	for range senders * each {
		got := next(t, machine.arrivals)
		if ping := got.message.(*wire.Bundle).Parts[0].(*wire.Ping); ping.Nonce != heard[got.from] {
			t.Fatalf("node %d's message %d came in place of %d", got.from, ping.Nonce, heard[got.from])
		}
		heard[got.from]++
	}
}
