package backup

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file frees the room of a copy that the plan no longer asks for, once home has struck its node off the list.

// offerPeriod is how often a former backup asks whether its copy may go.
const offerPeriod = 500 * time.Millisecond

// Former lists the edges whose copies this node keeps although it is no longer their backup.
func (k *Keeper) Former() []unit.NodeID {
	return slices.DeleteFunc(k.owners(), func(owner unit.NodeID) bool {
		return int(owner) >= len(k.plan.Nodes) || k.keeps(owner) || k.copies[owner].empty()
	})
}

// HasCopy reports whether this node has anything of an edge's log.
func (k *Keeper) HasCopy(owner unit.NodeID) bool {
	c := k.copies[owner]
	return c != nil && !c.empty()
}

func (k *Keeper) offer(now unit.Mono) unit.Mono {
	if now < k.offerAt {
		return k.offerAt
	}
	k.offerAt = unit.Never
	for _, owner := range k.Former() {
		if c := k.copies[owner]; !k.mayAdmit(owner) {
			k.eraseBoth(c)
		} else {
			heard, tag := c.heard()
			k.env.Send(owner, &wire.FormerCopy{Has: c.front.end, Heard: heard, Proof: tag})
			k.offerAt = now.Add(offerPeriod)
		}
	}
	return k.offerAt
}

// hearFormer lets a copy go that no start would read, once its node has nothing beyond another's, of the log or of older events.
// Until then that node cannot be retired, and its stop says to keep its folder.
func (s *Shipper) hearFormer(from unit.NodeID, m *wire.FormerCopy) {
	succeeds := func(t *target) bool { return s.covers(t, m.Has) && s.events.Succeeds(t.node, from) }
	if s.roll.agreed(s.homeGroup()) && !s.roll.lists(from) && slices.ContainsFunc(s.targets, succeeds) && !slices.Contains(s.events.Awaited(), from) {
		s.env.Send(from, &wire.Discard{Has: m.Has})
	}
}

func (k *Keeper) discard(owner unit.NodeID, m *wire.Discard) {
	if c := k.copies[owner]; c != nil && !k.keeps(owner) && c.front.end == m.Has {
		k.eraseBoth(c)
	}
}

func (k *Keeper) eraseBoth(c *stored) {
	k.erase(c, c.back)
	k.erase(c, c.front)
}
