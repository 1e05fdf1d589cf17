package rx

import (
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"
)

// TLS answers a key update on the socket, however long ago the outbox last wrote.
func TestAWriteBesideTheOutboxMeetsNoOldDeadline(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		g := w.gateway()
		g.call()
		w.pass(2 * writePatience)
		stream := g.peers.open[0].stream
		_, err := stream.Write(encoded(proxy.Request(diam.DeviceWatchdog, 0)))
		w.check(err)
	})
}
