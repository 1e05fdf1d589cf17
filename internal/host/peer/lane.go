package peer

import (
	"sync/atomic"

	"headroom/internal/core/plan"
	"headroom/internal/core/wire"
)

// A lane is a second connection from an edge to its backup, for shipments and their receipts alone. The edge writes to it
// from the step that has saved a frame, and the backup is not woken by it: see sweep.go. Until a lane is made, and if it cannot
// be, shipments go with all other messages. That costs more, and promises the same. See journal/copies-wake-nobody.md.

// asLane is offered beside the protocol, and never chosen. The handshake covers it, so nobody else can add it.
const asLane = "headroom-lane"

// role is what a link's connections are for.
type role uint8

const (
	roleMain    role = iota
	roleLaneOut      // This node dials, and sends shipments.
	roleLaneIn       // The other node does.
)

// lanes is what a main link knows of the two beside it.
type lanes struct {
	out       atomic.Pointer[link]
	shipsCome atomic.Pointer[link] // The last shipment came by this link.
	dialling  atomic.Bool
	onLane    atomic.Bool // The last shipment left by the lane.
}

// wayFor returns the link that is to carry a message.
func (l *link) wayFor(m wire.Message) *link {
	switch m.(type) {
	case *wire.Ship:
		return l.wayToShip()
	case *wire.Receipt: // Of two processes with one key, the one that asked must get it.
		if in := l.lanes.shipsCome.Load(); in != nil && in.connections() > 0 {
			return in
		}
	}
	return l
}

func (l *link) wayToShip() *link {
	if !l.t.plan.Load().Allows(plan.GrowthFeatures) {
		return l
	}
	lane := l.lanes.out.Load()
	if lane == nil {
		lane = l.t.linkFor(l.peer, roleLaneOut)
		l.lanes.out.Store(lane)
	}
	switch {
	case lane.connections() == 0:
		if l.connections() > 0 && !l.lanes.dialling.Swap(true) {
			go func() {
				defer l.lanes.dialling.Store(false)
				lane.dial()
			}()
		}
	case l.lanes.onLane.Load() || !l.busy(): // A shipment that overtook another would be refused.
		l.lanes.onLane.Store(true)
		return lane
	}
	l.lanes.onLane.Store(false)
	return l
}

// closeLane is for when the other node has connected anew. Its process or its address may have changed, and
// a lane to the old one would swallow shipments until it timed out.
func (l *link) closeLane() {
	if lane := l.lanes.out.Load(); lane != nil {
		lane.disconnect()
	}
}

// reaped reports whether a link's connections are closed for being silent. To a process that has been paused, a lane with unread
// shipments looks so. Its edge closes it if it is idle, and the kernel's probes find out if that edge is gone.
func (l *link) reaped() bool { return l.role != roleLaneIn }

func (l *link) busy() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.pumping
}

// awaited reports whether more hangs on a message than its frames: its sender waits for a receipt, or it carries evidence.
func awaited(m wire.Message) bool {
	ship, ok := m.(*wire.Ship)
	return ok && (ship.Confirm || ship.Sync || len(ship.Commits) > 0)
}

// nudge has the other node read its end of the lane at once.
var nudge = parcel{class: classCall, body: []byte{byte(kindNudge)}, shared: true}
