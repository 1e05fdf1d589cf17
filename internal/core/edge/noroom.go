package edge

import (
	"slices"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// starvedCopy is a copy that its backup has no room to go on with.
type starvedCopy struct {
	uselessCopy
	has  unit.Mark
	fits bool // A new copy would fit in its place.
}

// copyBytes is how much room a new copy of the log takes.
func (e *Edge) copyBytes() int { return e.worth() + e.eventRoom() + spaceMargin/4 }

// hearNoRoom lets a backup begin its copy again, on the terms on which an unreadable one may. If every backup is
// stopped, the poorest copy goes first. An old copy is better than none, so it stays while a new one would not fit.
// One that fits only once is a last resort: a compaction stops it, so two of them would refill each other for ever.
func (r *recoverer) hearNoRoom(from unit.NodeID, m *wire.NoRoom, needed int) {
	if !r.shipper.Feeds(from, m.Has) {
		return
	}
	c := r.starved[from]
	if c.has != m.Has {
		c = starvedCopy{has: m.Has}
	}
	c.fits = m.Room >= needed
	r.starved[from] = c
	allStopped := !slices.ContainsFunc(r.edge.backups(), func(node unit.NodeID) bool { return !r.stopped(node) })
	stays := func(node unit.NodeID) bool { return !r.starved[node].fits }
	lastResort := c.fits && allStopped && r.shipper.Poorest(from, stays)
	if (lastResort || m.Room >= 2*needed) && r.letGo(&c.uselessCopy, lastResort) {
		r.env.Send(from, &wire.Discard{Has: m.Has})
	}
	r.starved[from] = c
}

// stopped reports whether a backup's copy still ends where it ran out of room.
func (r *recoverer) stopped(node unit.NodeID) bool {
	c, said := r.starved[node]
	return said && r.shipper.Feeds(node, c.has)
}
