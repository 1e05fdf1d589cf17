package node

import (
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/stewards"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// largestPart keeps a full bundle within wire.MaxBytes.
const largestPart = 64 << 10

// bundler makes one message of all that a step has for one steward machine, or a steward machine has
// for one node, whichever stewards it concerns. It only delays messages to the end of the step, as a
// network may. Edges that host the stewards seldom have two for one node, so theirs pass straight on.
type bundler struct {
	env.Env
	self    unit.NodeID
	plan    *plan.Plan
	host    *stewards.Role // It is nil until that is open.
	waiting []parcel
	index   map[lane]int
}

// lane keeps Raft's messages apart from those about accounts, so that each kind can be counted.
type lane struct {
	to   unit.NodeID
	raft bool
}

type parcel struct {
	lane
	first wire.Message
	rest  []wire.Message
}

func newBundler(e env.Env, self unit.NodeID, p *plan.Plan) *bundler {
	return &bundler{Env: e, self: self, plan: p, index: map[lane]int{}}
}

// Send implements env.Env.
func (b *bundler) Send(to unit.NodeID, m wire.Message) {
	if ship, ok := m.(*wire.Ship); ok {
		b.Env.Send(to, b.told(to, ship))
		return
	}
	if !b.isMachine(to) && !b.isMachine(b.self) {
		b.Env.Send(to, m)
		return
	}
	l := lane{to, m.Class() == wire.ClassRaft}
	switch i, begun := b.index[l]; {
	case !small(m):
		if begun && l.raft {
			b.flush() // An append that overtook an earlier one would be refused.
		}
		b.Env.Send(to, m)
	case begun && len(b.waiting[i].rest) < wire.MaxParts-1:
		b.waiting[i].rest = append(b.waiting[i].rest, m)
	default:
		b.index[l], b.waiting = len(b.waiting), append(b.waiting, parcel{lane: l, first: m})
	}
}

func (b *bundler) isMachine(id unit.NodeID) bool {
	return int(id) < len(b.plan.Nodes) && b.plan.Nodes[id].StewardMachine
}

// small reports whether a message is of a frequent kind, and surely within largestPart.
func small(m wire.Message) bool {
	const lineBytes = 256
	switch m := m.(type) {
	case *wire.Hello, *wire.Redirect, *wire.Standing:
		return true
	case *wire.CheckIn:
		return len(m.Claims)*lineBytes <= largestPart
	case *wire.Report:
		return (len(m.Lines)+len(m.States))*lineBytes <= largestPart
	case *wire.Statement:
		return (len(m.Lines)+len(m.States))*lineBytes <= largestPart
	case *wire.Raft:
		size := 0
		for _, e := range m.Entries {
			size += lineBytes + len(e.Data)
		}
		return m.Snapshot == nil && size <= largestPart
	}
	return false
}

func (b *bundler) flush() {
	if len(b.waiting) == 0 {
		return
	}
	for _, p := range b.waiting {
		delete(b.index, p.lane)
		if p.rest == nil {
			b.Env.Send(p.to, p.first)
		} else {
			b.Env.Send(p.to, &wire.Bundle{Parts: append([]wire.Message{p.first}, p.rest...)})
		}
	}
	clear(b.waiting)
	b.waiting = b.waiting[:0]
}
