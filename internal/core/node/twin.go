package node

import (
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file ends one of two processes that run as one node. Logs and replicas are safe without that, but the two would
// take turns as the node. The only steward machine has no other to tell it, and goes by replica.Host.Overtaken.

const (
	alivePeriod  = time.Second
	oftenPeriod  = alivePeriod / 10
	aliveHearers = 2
	nextWord     = alivePeriod * 3 / 2 // A twin that runs has spoken again by then.
	agesApart    = alivePeriod / 2     // Two clocks may have put disks that came closer together in the wrong order.
	aliveFor     = 5 * alivePeriod     // Older word of a twin is ignored, since that may have been stopped.
)

// twins is what a node knows of the processes of others, and of its own.
type twins struct {
	heard      map[unit.NodeID]wire.Alive
	shownAt    unit.Mono
	widelyAt   unit.Mono // An edge that has a predecessor, has no number or leads its home next tells all its hearers then.
	yieldUntil unit.Mono // An edge whose successor runs leads no steward until then.
	supplanted bool
}

// showAlive tells a few nodes that this process runs, and returns when to do so again.
func (n *Node) showAlive() unit.Mono {
	t, now, period := &n.twins, n.clock.Mono(), alivePeriod
	if n.host.Started() == 0 || !n.clock.Trusted() {
		return unit.Never
	}
	if n.edge != nil && n.edge.Holds() {
		n.host.Prove()
	}
	if n.edge != nil && n.edge.ShowsOften() {
		period = oftenPeriod
	}
	if t.shownAt == 0 || now >= t.shownAt.Add(period) {
		hearers := n.twinHearers()
		if len(hearers) == 0 && period == alivePeriod {
			return unit.Never
		}
		t.shownAt = now
		for _, id := range hearers {
			n.env.Send(id, n.alive())
		}
	}
	return t.shownAt.Add(period)
}

// twinHearers are the next few machines, for a steward machine.
func (n *Node) twinHearers() (hearers []unit.NodeID) {
	if n.edge != nil {
		now := n.clock.Mono()
		widely := (n.host.Came() >= plan.FirstFounding || n.edge.AwaitsNumber() || n.edge.LeadsHome()) && now >= n.twins.widelyAt
		if widely {
			n.twins.widelyAt = now.Add(alivePeriod - oftenPeriod)
		}
		return n.edge.TwinHearers(widely)
	}
	others := slices.DeleteFunc(n.Plan().Hosts(), func(id unit.NodeID) bool { return id == n.self })
	next, _ := slices.BinarySearch(others, n.self)
	for i := range min(aliveHearers, len(others)) {
		hearers = append(hearers, others[(next+i)%len(others)])
	}
	return hearers
}

func (n *Node) alive() *wire.Alive {
	return &wire.Alive{Node: n.self, Began: n.host.Started(), At: n.clock.Earliest(), Born: n.host.Came()}
}

// succeeds reports whether one process takes over from another. The newer disk does, since a replaced machine may boot at any time.
func succeeds(a, b *wire.Alive) bool {
	if a.Born != 0 && b.Born != 0 && a.Born != b.Born {
		return a.Born > b.Born
	}
	return a.Began > b.Began
}

func (n *Node) hearAlive(from unit.NodeID, m *wire.Alive) {
	switch last := n.twins.heard[from]; {
	case m.Node == n.self:
		n.hearTwin(m)
	case m.Node != from:
	case succeeds(&last, m) && n.isRecent(&last):
		n.env.Send(from, &last)
	default:
		n.twins.heard[from] = *m
	}
}

// shieldSuccessor has home refuse a number to a machine that could only break, while a newer one with its name runs.
// Telling it so is not enough, since a message for that name may go to the newer one.
func (n *Node) shieldSuccessor(from unit.NodeID, m *wire.TakeNumber) *wire.TakeNumber {
	last := n.twins.heard[from]
	if m.Came == 0 || last.Born.Sub(m.Came) <= agesApart || n.clock.Now().Sub(last.At).Abs() > nextWord {
		return m
	}
	n.env.Send(from, &last)
	refused := *m
	refused.Ground = wire.GivesWay
	return &refused
}

func (n *Node) isRecent(m *wire.Alive) bool { return n.clock.Now().Sub(m.At).Abs() < aliveFor }

// hearTwin ends this process only for one that has run beside it. An edge waits for that word, if the twin may yet give it.
func (n *Node) hearTwin(m *wire.Alive) {
	began := n.host.Started()
	if began == 0 || !succeeds(m, n.alive()) || !n.isRecent(m) {
		return
	}
	switch overlaps := m.At > began; {
	case n.edge == nil:
		n.twins.supplanted = n.twins.supplanted || overlaps
	case overlaps:
		n.twins.yieldUntil = n.clock.Mono().Add(aliveFor)
		n.edge.Supplant()
	default:
		n.twins.shownAt = n.clock.Mono().Add(2 * oftenPeriod) // No such word can come sooner, and each question draws the twin's messages here.
		n.edge.AwaitTwin(m.At.Add(nextWord).Sub(n.clock.Earliest()))
	}
}

// makesWay reports whether the node is to pass on the stewards that it leads. Its successor cannot reach a leader with its own name.
func (n *Node) makesWay() bool { return n.clock.Mono() < n.twins.yieldUntil }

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
