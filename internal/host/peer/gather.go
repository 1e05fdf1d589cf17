package peer

import (
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// mostGathered bounds the batches that wait for one step. Past it the reader waits, and so do the senders.
const mostGathered = 512

// Arrival is the messages that came together from one node.
type Arrival struct {
	From  unit.NodeID
	Batch []wire.Message
}

// Gatherer is a Handler that can take what came from many nodes in one step.
//
// A steward machine needs that. Each of its steps ends with dealing and Raft's work, so with a step for every
// message it would answer fewer the more there were. This way steps grow longer under load, and cost less for each.
type Gatherer interface {
	// ReceiveAll is called from one goroutine. The slice is reused afterwards.
	ReceiveAll(arrivals []Arrival)
}

// deliver hands a batch to the node. The caller may reuse it.
func (t *Transport) deliver(from unit.NodeID, batch []wire.Message) {
	if t.gathered == nil {
		t.handler.Receive(from, batch)
		return
	}
	kept := make([]wire.Message, len(batch))
	for i, m := range batch {
		kept[i] = wire.Kept(m)
	}
	select {
	case t.gathered <- Arrival{from, kept}:
	case <-t.ctx.Done():
	}
}

func (t *Transport) gather(to Gatherer) {
	var arrivals []Arrival
	for {
		select {
		case first := <-t.gathered:
			arrivals = append(arrivals, first)
		case <-t.ctx.Done():
			return
		}
		for range len(t.gathered) {
			arrivals = append(arrivals, <-t.gathered)
		}
		to.ReceiveAll(arrivals)
		clear(arrivals)
		arrivals = arrivals[:0]
	}
}
