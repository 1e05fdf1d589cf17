package clock

import (
	"slices"

	"headroom/internal/core/unit"
)

// This file lets other nodes stand in for peers that are dark. Their samples follow the peers'.

// enough is how many nodes must answer for one of them to be sound.
const enough = 2

// SetStandIns names the nodes to ask when the peers do not confirm the time. SetPeers forgets them.
func (c *Clock) SetStandIns(nodes []unit.NodeID) {
	for _, id := range nodes {
		if !slices.ContainsFunc(c.samples, func(s sample) bool { return s.peer == id }) {
			c.samples = append(c.samples, sample{peer: id})
		}
	}
}

// callStandIns begins to use the stand-ins once the peers have had their time, and ends when enough of those are back.
func (c *Clock) callStandIns() {
	answering := 0
	for _, s := range c.samples[:c.peers] {
		if c.fresh(s) {
			answering++
		}
	}
	switch {
	case !c.trusted && c.mono.Sub(c.askedAt) >= slowPeriod:
		c.asked = len(c.samples)
	case c.trusted && answering >= min(c.peers, enough):
		c.asked = c.peers
	}
}
