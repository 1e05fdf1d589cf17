package node

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file ends one of two processes that run as one steward machine. The replicas are safe without that, but the two would
// take turns as the member. The only machine has no other to tell it, and goes by replica.Host.Overtaken.

const (
	alivePeriod  = time.Second
	aliveHearers = 2
	aliveFor     = 5 * alivePeriod // Older word of a twin is ignored, since that may have been stopped.
)

// twins is what a steward machine knows of the processes of others, and of its own.
type twins struct {
	heard      map[unit.NodeID]wire.Alive
	showAt     unit.Mono
	supplanted bool
}

// showAlive tells the next few machines that this process runs, and returns when to do so again.
func (n *Node) showAlive() unit.Mono {
	t, p, now := &n.twins, n.Plan(), n.clock.Mono()
	if !p.Nodes[n.self].StewardMachine || n.host.Started() == 0 || !n.clock.Trusted() {
		return unit.Never
	}
	if now >= t.showAt {
		t.showAt = now.Add(alivePeriod)
		others := slices.DeleteFunc(p.Hosts(), func(id unit.NodeID) bool { return id == n.self })
		next, _ := slices.BinarySearch(others, n.self)
		for i := range min(aliveHearers, len(others)) {
			n.env.Send(others[(next+i)%len(others)], n.alive())
		}
	}
	return t.showAt
}

func (n *Node) alive() *wire.Alive {
	return &wire.Alive{Node: n.self, Began: n.host.Started(), At: n.clock.Earliest(), Born: n.host.Born()}
}

// succeeds reports whether one process takes over from another. The newer disk does, since a replaced machine may boot at any time.
func succeeds(a, b *wire.Alive) bool {
	if a.Born != 0 && b.Born != 0 && a.Born != b.Born {
		return a.Born > b.Born
	}
	return a.Began > b.Began
}

func (n *Node) hearAlive(from unit.NodeID, m *wire.Alive) {
	t, began := &n.twins, n.host.Started()
	switch m.Node {
	case n.self:
		overlaps := m.At > began && n.clock.Now().Sub(m.At).Abs() < aliveFor
		t.supplanted = t.supplanted || began != 0 && succeeds(m, n.alive()) && overlaps
	case from:
		if last := t.heard[from]; succeeds(&last, m) {
			n.env.Send(from, &last)
		}
		t.heard[from] = *m
	}
}

// supplantedError is ErrSuperseded in a steward machine's words.
type supplantedError struct{}

func (supplantedError) Error() string {
	return "a later start of this steward machine, on another disk or machine, has taken over"
}

func (supplantedError) Unwrap() error { return ErrSuperseded }

// Supplanted returns an ErrSuperseded once another process has taken over this steward machine.
func (n *Node) Supplanted() error {
	if n.twins.supplanted || n.host.Overtaken() {
		return supplantedError{}
	}
	return nil
}
