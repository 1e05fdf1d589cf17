package world

import (
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Network carries messages between machines. Its settings may change at any time.
type Network struct {
	Hop Span // one way
	// Ordered keeps the messages of each pair in order, as a connection does.
	Ordered bool
	// Encode passes every message through its wire encoding.
	Encode bool

	// The chances that a message is lost, is sent twice, or takes Straggle longer.
	Lose, Repeat, Delay float64
	Straggle            Span

	// Blocked says whether a partition stops a message. It is asked when the message leaves.
	Blocked func(from, to unit.NodeID, m wire.Message) bool

	Lost, Repeated, Delayed uint64

	world *World
}

// selfHop is how long a node's message to itself takes.
const selfHop = 5 * time.Microsecond

func (n *Network) send(from *Machine, to unit.NodeID, m wire.Message) {
	w := n.world
	if int(to) >= len(w.Machines) {
		return
	}
	if to == from.ID {
		w.queue.push(w.now+selfHop, event{messageEvent, from, input{from: to, message: m}})
		return
	}
	from.Sent[m.Class()]++
	from.Peers[to] = struct{}{}
	if n.Blocked != nil && n.Blocked(from.ID, to, m) {
		return
	}
	if n.chance(n.Lose, &n.Lost) {
		return
	}
	if n.Encode {
		m = n.reencode(m)
	}
	n.carry(from, to, m)
	if n.chance(n.Repeat, &n.Repeated) {
		n.carry(from, to, m)
	}
}

func (n *Network) carry(from *Machine, to unit.NodeID, m wire.Message) {
	w := n.world
	at := w.now + n.Hop.Draw(w.Rand) + from.Lag + w.Machines[to].LagIn
	if n.Ordered {
		if missing := int(to) + 1 - len(from.lastArrival); missing > 0 {
			from.lastArrival = append(from.lastArrival, make([]time.Duration, missing)...)
		}
		at = max(at, from.lastArrival[to])
		from.lastArrival[to] = at
	}
	if n.chance(n.Delay, &n.Delayed) {
		at += n.Straggle.Draw(w.Rand)
	}
	w.queue.push(at, event{messageEvent, w.Machines[to], input{from: from.ID, message: m}})
}

func (n *Network) chance(p float64, count *uint64) bool {
	hit := p > 0 && n.world.Rand.Float64() < p
	if hit {
		*count++
	}
	return hit
}

func (n *Network) reencode(m wire.Message) wire.Message {
	b := wire.Append(nil, m)
	n.world.mix(xxh3.Hash(b))
	decoded, err := wire.Decode(b)
	if err != nil {
		panic(fmt.Errorf("a %T does not survive encoding: %w", m, err))
	}
	return decoded
}

func (n *Network) arrive(to *Machine, in *input) {
	if to.Up() {
		if in.from != to.ID {
			to.Peers[in.from] = struct{}{}
		}
		to.give(in)
	} else {
		to.refuse(in)
	}
}
