package peer

import (
	"time"

	"headroom/internal/core/wire"
)

// A node sends the plan that retires a peer just before it adopts that plan itself, and never again. So that
// what is queued can still go, the link stays open for this long. Nothing more is queued, or taken from the peer.
const farewellTime = staleAfter

// noteFarewell begins that time if a plan retires the node that it is sent to.
func (l *link) noteFarewell(m *wire.NewPlan) {
	if m.Retires(l.peer) {
		l.farewellEnds.Store(new(time.Now().Add(farewellTime)))
	}
}

// farewellLeft is zero unless a farewell may still be on its way.
func (l *link) farewellLeft() time.Duration {
	if ends := l.farewellEnds.Load(); ends != nil {
		return max(time.Until(*ends), 0)
	}
	return 0
}

// dismissed reports whether the node is retired, and has had its time for a farewell.
func (l *link) dismissed() bool { return l.t.isRetired(l.peer) && l.farewellLeft() == 0 }

// dismiss hangs up on a retired node.
func (l *link) dismiss() {
	if left := l.farewellLeft(); left > 0 {
		time.AfterFunc(left, l.disconnect)
	} else {
		l.disconnect()
	}
}
