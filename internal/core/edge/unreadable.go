package edge

import (
	"slices"

	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// uselessCopy is a copy that its node has said it cannot read, or cannot go on with.
type uselessCopy struct {
	since  unit.Mono
	endsBy unit.Position // The log has all of it by this frame.
}

func (r *recoverer) uselessFromNow() uselessCopy { return uselessCopy{r.clock.Mono(), r.log.Latest()} }

// mayRefill reports whether the log needs nothing from any copy, and can be restated for a new one.
func (r *recoverer) mayRefill() bool {
	return r.machine.Stage() == recovery.Serving && !r.edge.Stalled()
}

// replaced reports whether a node's copy may be erased, because another backup still has a whole one with all that is in it.
func (r *recoverer) replaced(node unit.NodeID, c uselessCopy) bool {
	return r.mayRefill() && slices.ContainsFunc(r.edge.backups(), func(other unit.NodeID) bool {
		_, unreadable := r.unreadable[other]
		return other != node && !unreadable && r.shipper.StillHolds(other, c.endsBy, c.since, r.clock.Mono())
	})
}

// unreadableCopy is a copy that its node has said it cannot read.
type unreadableCopy struct {
	uselessCopy
	probe unit.Position // This frame shows whether the edge's own disk saves. It is zero while no such proof is called for.
}

// hearUnreadable lets a backup give up a copy that it cannot read, once that is replaced. If none of them can read its copy,
// one may start afresh, and the rest wait for that one. The edge's own log is then the only one, so its disk must first show that it still saves.
func (r *recoverer) hearUnreadable(from unit.NodeID) {
	c, said := r.unreadable[from]
	if !said {
		c.uselessCopy = r.uselessFromNow()
		r.unreadable[from] = c
	}
	switch {
	case r.replaced(from, c.uselessCopy):
		r.env.Send(from, &wire.Discard{})
	case !r.mayRefill() || !r.lastResort(from):
		c.probe = 0
	case c.probe == 0:
		r.log.Touch()
		c.probe = r.log.Latest()
	case r.log.Synced() >= c.probe:
		r.env.Send(from, &wire.Discard{})
		delete(r.unreadable, from)
		return
	}
	r.unreadable[from] = c
}

// lastResort reports whether no backup can read its copy, so that no new one can be made unless a node gives up its own.
func (r *recoverer) lastResort(node unit.NodeID) bool {
	backups := r.edge.backups()
	return slices.Contains(backups, node) && len(r.unreadableBackups()) == len(backups)
}

func (r *recoverer) unreadableBackups() []unit.NodeID {
	return slices.DeleteFunc(slices.Clone(r.edge.backups()), func(node unit.NodeID) bool {
		_, said := r.unreadable[node]
		return !said
	})
}
