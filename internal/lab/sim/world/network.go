package world

import (
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Network carries messages between machines. Its settings may change at any time.
type Network struct {
	Hop Span // one way
	// Beside, if set, reports whether two nodes share a site. Their messages then take SiteHop.
	Beside func(from, to unit.NodeID) bool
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
	// LastArrival is when every message so far will have arrived.
	LastArrival time.Duration

	world    *World
	replaced bool // some node has had two machines
}

// SiteHop is one way through a switch.
var SiteHop = Span{Min: 50 * time.Microsecond, Max: 100 * time.Microsecond}

// selfHop is how long a node's message to itself takes.
const selfHop = 5 * time.Microsecond

func (n *Network) send(from *Machine, to unit.NodeID, m wire.Message) {
	w := n.world
	if int(to) >= len(w.Machines) {
		return
	}
	if to == from.ID {
		w.queue.push(w.now+selfHop, event{messageEvent, from, input{from: from, message: m}})
		return
	}
	from.Sent[m.Class()]++
	from.Peers[to] = struct{}{}
	if n.blocks(from, to, m) {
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

func (n *Network) blocks(from *Machine, to unit.NodeID, m wire.Message) bool {
	return !from.reaches(to) || !n.route(from, to).reaches(from.ID) || n.Blocked != nil && n.Blocked(from.ID, to, m)
}

func (m *Machine) reaches(other unit.NodeID) bool {
	return !m.Unplugged && !slices.Contains(m.Shuns, other)
}

// route picks among a node's machines. Two nodes keep one connection, so a message goes to the
// machine that spoke last, while that one is still there.
func (n *Network) route(from *Machine, to unit.NodeID) *Machine {
	if caller := from.callers[to]; caller != nil && caller.Up() && caller.reaches(from.ID) {
		return caller
	}
	return n.world.Machines[to]
}

// Connect gives two machines that have just started a connection, as when both have been replaced and know each other's old addresses.
func (*Network) Connect(a, b *Machine) {
	a.callers, b.callers = map[unit.NodeID]*Machine{b.ID: b}, map[unit.NodeID]*Machine{a.ID: a}
}

func (n *Network) carry(from *Machine, to unit.NodeID, m wire.Message) {
	w, target := n.world, n.route(from, to)
	at, passed := from.Out.pass(w.now, m)
	if passed {
		at, passed = target.In.pass(at, m)
	}
	if !passed {
		n.Lost++
		return
	}
	hop := n.Hop
	if n.Beside != nil && n.Beside(from.ID, to) {
		hop = SiteHop
	}
	at = max(at, from.ConnectsAt, target.ConnectsAt) + hop.Draw(w.Rand) + from.Lag + target.LagIn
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
	n.LastArrival = max(n.LastArrival, at)
	w.queue.push(at, event{messageEvent, target, input{from: from, message: m}})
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
	if !to.Up() {
		to.refuse(in)
		return
	}
	if in.from != to {
		to.Peers[in.from.ID] = struct{}{}
		if n.replaced {
			if to.callers == nil {
				to.callers = map[unit.NodeID]*Machine{}
			}
			to.callers[in.from.ID] = in.from
		}
	}
	to.give(in)
}
