package edge

import (
	"cmp"
	"slices"

	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// uselessCopy is a copy that its node has said it cannot read, or cannot go on with.
type uselessCopy struct {
	endsBy unit.Position
	probe  unit.Position // This frame shows whether the edge's own disk saves. It is zero while no such proof is called for.
}

// hearUnreadable lets a backup give up a copy that it cannot read. If none of them can read its copy, one may start
// afresh, and the rest wait for that one.
func (r *recoverer) hearUnreadable(from unit.NodeID) {
	c := r.unreadable[from]
	r.unreadable[from] = c
	gone := r.letGo(&c, r.lastResort(from))
	r.unreadable[from] = c
	if gone {
		r.env.Send(from, &wire.Discard{})
	}
	if gone && !r.shipper.Holds(c.endsBy) {
		delete(r.unreadable, from)
	}
}

// letGo reports whether a copy may be erased. It may once the log needs nothing from any copy and another backup has
// synced all of it. In the last resort the edge's own log stands in for that backup, once its disk has shown that it still saves.
func (r *recoverer) letGo(c *uselessCopy, lastResort bool) bool {
	c.endsBy = cmp.Or(c.endsBy, r.log.Latest())
	switch serving := r.machine.Stage() == recovery.Serving; {
	case serving && r.shipper.Holds(c.endsBy):
		return true
	case !serving || !lastResort || r.edge.Stalled():
		c.probe = 0
	case c.probe == 0:
		r.log.Touch()
		c.probe = r.log.Latest()
	case r.log.Synced() >= c.probe:
		c.probe = 0
		return true
	}
	return false
}

// lastResort reports whether no new copy can be made unless a node gives up its own.
func (r *recoverer) lastResort(node unit.NodeID) bool {
	backups := r.edge.backups()
	usable := func(other unit.NodeID) bool {
		_, unreadable := r.unreadable[other]
		return !unreadable && !r.stopped(other)
	}
	return len(backups) == 0 || slices.Contains(backups, node) && !slices.ContainsFunc(backups, usable)
}

func (r *recoverer) unreadableBackups() []unit.NodeID {
	return slices.DeleteFunc(slices.Clone(r.edge.backups()), func(node unit.NodeID) bool {
		_, said := r.unreadable[node]
		return !said
	})
}
