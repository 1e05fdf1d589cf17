package rx

import (
	"syscall"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"

	"headroom/internal/lab/rxpeer"
)

func TestAGatewayThatWakesCarriesOutTerminationsAndNoUpdate(t *testing.T) {
	for name, peerLeaves := range map[string]bool{"while its peer waits": false, "after its peer has left": true} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t)
			g := n.gateway()
			p := g.connect()
			p.opens()
			p.gets(diam.Success, p.AAR("ends", rxpeer.Subscriber(home), rxpeer.Media(1, 500, 500)))
			g.Signal(syscall.SIGSTOP)
			time.Sleep(6 * time.Second)
			p.Send(p.AAR(session, rxpeer.Media(1, 40, 40)))
			p.Send(p.STR("ends"))
			if peerLeaves {
				p.Close()
			}
			g.Signal(syscall.SIGCONT)
			n.holds("down=80 up=80")
			n.history("ADMITTED 80, ADMITTED 500, RELEASED 500")
		})
	}
}
