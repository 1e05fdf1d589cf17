package edge

import (
	"cmp"
	"slices"

	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// hearUnreadable lets a backup give up a copy that it cannot read, once the log needs nothing from any copy and another
// backup has synced all of it. If none of them can read its copy, the edge's own log is all that there is to wait for.
func (r *recoverer) hearUnreadable(from unit.NodeID) {
	r.unreadable[from] = cmp.Or(r.unreadable[from], r.log.Latest())
	mayTakeCopy := func(node unit.NodeID) bool { return r.unreadable[node] == 0 }
	if r.machine.Stage() == recovery.Serving && (r.shipper.Holds(r.unreadable[from]) || !slices.ContainsFunc(r.edge.backups(), mayTakeCopy)) {
		r.env.Send(from, &wire.Discard{})
	}
}
