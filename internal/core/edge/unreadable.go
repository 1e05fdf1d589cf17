package edge

import (
	"cmp"
	"slices"

	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// unreadableCopy is a copy that its node has said it cannot read.
type unreadableCopy struct {
	endsBy unit.Position
	probe  unit.Position // This frame shows whether the edge's own disk saves. It is zero while no such proof is called for.
}

// hearUnreadable lets a backup give up a copy that it cannot read, once the log needs nothing from any copy and another
// backup has synced all of it. If none of them can read its copy, one may start afresh, and the rest wait for that one.
// The edge's own log is then the only one, so its disk must first show that it still saves.
func (r *recoverer) hearUnreadable(from unit.NodeID) {
	c := r.unreadable[from]
	c.endsBy = cmp.Or(c.endsBy, r.log.Latest())
	r.unreadable[from] = c
	switch serving := r.machine.Stage() == recovery.Serving; {
	case serving && r.shipper.Holds(c.endsBy):
		r.env.Send(from, &wire.Discard{})
	case !serving || !r.lastResort(from) || r.edge.Stalled():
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

// lastResort reports whether no new copy can be made unless a node gives up its own.
func (r *recoverer) lastResort(node unit.NodeID) bool {
	backups := r.edge.backups()
	return len(backups) == 0 || slices.Contains(backups, node) && len(r.unreadableBackups()) == len(backups)
}

func (r *recoverer) unreadableBackups() []unit.NodeID {
	return slices.DeleteFunc(slices.Clone(r.edge.backups()), func(node unit.NodeID) bool {
		_, said := r.unreadable[node]
		return !said
	})
}
