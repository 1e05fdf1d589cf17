package edge

import (
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// starvedCopy is a copy that its backup has no room to go on with.
type starvedCopy struct {
	uselessCopy
	has unit.Mark
}

// copyBytes is how much room a new copy of the log takes.
func (e *Edge) copyBytes() int { return e.worth() + e.eventRoom() + spaceMargin/4 }

// hearNoRoom lets a backup begin its copy again, once another has all that is in it. The edge's own log never stands in
// for that one, since the refill may not end. A new copy must fit twice, or the next compaction would stop it too.
func (r *recoverer) hearNoRoom(from unit.NodeID, m *wire.NoRoom, needed int) {
	if !r.shipper.Feeds(from, m.Has) || m.Room < 2*needed {
		return
	}
	c := r.starved[from]
	if c.has != m.Has {
		c = starvedCopy{r.uselessFromNow(), m.Has}
		if r.shipper.Mirrors(from) {
			c.endsBy = m.Has.Pos
		}
		r.starved[from] = c
	}
	if r.replaced(from, c.uselessCopy) {
		r.env.Send(from, &wire.Discard{Has: m.Has})
	}
}
