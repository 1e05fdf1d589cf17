package peer

import (
	"io"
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

// turnAway tells a retired caller why it is refused, since one that was down missed its farewell. It reads until the
// caller has had time to hear, because closing on unread data would reset the connection, and lose the word.
func turnAway(c *conn) {
	_, _ = c.tls.Write(appendFrame(nil, shapeWhole, []byte{byte(kindRetired)})) // It hears when it calls again.
	_ = c.tls.CloseWrite()
	defer time.AfterFunc(farewellTime, c.close).Stop()
	_, _ = io.Copy(io.Discard, c.tls)
}

// hearRetired takes a peer's word that this node is retired. The plan that says so may be on its way too.
func (t *Transport) hearRetired() {
	t.toldRetired.Do(func() {
		time.AfterFunc(farewellTime, func() {
			if !t.isRetired(t.identity.Node()) {
				close(t.retired)
			}
		})
	})
}

// Retired is closed once a peer has said that this node is retired, and no plan has come that says so.
func (t *Transport) Retired() <-chan struct{} { return t.retired }
