package node

import (
	"time"

	"headroom/internal/core/clock"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file limits how often one edge may dispute the time, since each dispute stops admits until another peer has answered.
// It drops no news from an edge whose clock is sound.

const (
	// disputePause is how long an edge that has disputed the time must wait to say the same again.
	disputePause = time.Second
	// spareDisputes is how many turns an edge may take early, each with news. It earns one back in each disputePause without a dispute.
	spareDisputes = 10
	// soundLead is the most by which one sound time is ahead of another.
	soundLead = 2 * clock.MaxLead
	// leastGain is more than two sound clocks drift apart in a disputePause.
	leastGain = 2 * time.Millisecond
)

// disputer is an edge, and the way in which it disagrees. Only one that is ahead can show a freeze, so being behind must not use up its turn.
type disputer struct {
	edge  unit.NodeID
	ahead bool
}

// dispute is an edge's answer that disagrees with this node's time.
type dispute struct {
	mono unit.Mono
	time unit.Time
	lead time.Duration // The edge was so far ahead of that time.

	paidAt unit.Mono // With a disputePause for each, the edge's disputes so far would have lasted until then.
}

// bars reports whether the same edge's next dispute is dropped.
func (d dispute) bars(next dispute) bool {
	switch passed := next.mono.Sub(d.mono); {
	case passed >= disputePause:
		return false
	case next.time.Sub(d.time) >= passed+clock.Accuracy:
		return false // The time has leapt since, so the edge was right.
	case d.lead > soundLead:
		return true // The other peers have shown that it was wrong.
	case next.lead <= max(d.lead, 0)+leastGain:
		return true // It has not gained on this node, so it shows no freeze.
	}
	return d.paidAt.Sub(next.mono) > spareDisputes*disputePause
}

func (n *Node) hearTime(from unit.NodeID, m *wire.Pong) {
	stated := n.clock.Stated(m)
	d := dispute{mono: n.clock.Mono(), time: n.clock.Now(), lead: stated.Sub(n.clock.Now())}
	if disputes := min(d.lead.Abs(), stated.Sub(n.wall).Abs()) > clock.Tolerance; disputes && !n.Plan().HasAuthority(from) {
		by := disputer{from, d.lead > 0}
		last := n.disputes[by]
		if last.bars(d) {
			return
		}
		d.paidAt = min(max(last.paidAt, d.mono), d.mono.Add(spareDisputes*disputePause)).Add(disputePause)
		n.disputes[by] = d
	}
	n.clock.Hear(from, m)
}
