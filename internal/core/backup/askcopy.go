package backup

import (
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Tell says where this node's copy of an edge's log ends, which is at the zero mark if it has none.
func (k *Keeper) Tell(owner unit.NodeID) {
	m := &wire.FormerCopy{Plan: k.plan.Rank()}
	if s := k.copies[owner]; s != nil && s.unread {
		return
	} else if s != nil {
		m.Has = s.end
	}
	k.env.Send(owner, m)
}
