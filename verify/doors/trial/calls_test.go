package trial

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/fiorix/go-diameter/v4/diam/datatype"

	"headroom/internal/lab/rxpeer"
	"headroom/verify/doors/rig"
)

const (
	proxyName     = "pcscf.example.net"
	notAuthorized = 5063
)

type proxy struct {
	*rxpeer.Peer
	t       *testing.T
	gateway *rig.Gateway
	address string
}

func (n *network) proxy() proxy { return n.proxyAt(rig.FreeAddress(n.t)) }

func (n *network) proxyAt(address string) proxy {
	g := n.StartGateway("--rx", address, "--rx-host", "gateway.example.net")
	g.AwaitListening(address)
	conn, err := net.Dial("tcp", address)
	rig.Check(n.t, err)
	p := proxy{rxpeer.New(conn, proxyName), n.t, g, address}
	n.t.Cleanup(p.Close)
	p.gets(diam.Success, p.CER(rxpeer.Rx))
	return p
}

func (p proxy) gets(code uint32, request *diam.Message) rxpeer.Answer {
	p.t.Helper()
	answer, err := p.Ask(request)
	rig.Check(p.t, err)
	rig.Check(p.t, rig.Unless(answer.Code() == code, "the answer is %d (%s), and not %d", answer.Code(), answer.Why(), code))
	return answer
}

func (p proxy) call(session string, downKbps uint32, more ...*diam.AVP) *diam.Message {
	return p.AAR(session, append(more, rxpeer.Subscriber(home), rxpeer.Media(1, 10, downKbps))...)
}

func lasting(d time.Duration) *diam.AVP {
	return rxpeer.Base(avp.AuthorizationLifetime, datatype.Unsigned32(d/time.Second))
}

// aborts waits until just these sessions have been aborted, and then for so long that no other is.
func (p proxy) aborts(quiet time.Duration, sessions ...string) {
	p.t.Helper()
	awaited := map[string]bool{}
	for _, s := range sessions {
		awaited[s] = true
	}
	for {
		wait := quiet
		if len(awaited) > 0 {
			wait = rig.Hung
		}
		select {
		case m := <-p.Requests:
			rig.Check(p.t, p.Reply(m, diam.Success))
			if session := rxpeer.Text(m, avp.SessionID); m.Header.CommandCode == diam.AbortSession {
				rig.Check(p.t, rig.Unless(awaited[session], "%s was aborted", session))
				delete(awaited, session)
			}
		case <-time.After(wait):
			rig.Check(p.t, rig.Unless(len(awaited) == 0, "these were not aborted: %v", awaited))
			return
		}
	}
}

func TestCallsGoOnUnbookedAndAreBookedWhenThereIsRoom(t *testing.T) {
	n := start(t, onTrial)
	p, other := n.proxy(), n.proxy()
	n.fill(9000)
	p.gets(diam.Success, p.call("raised", 500))
	p.gets(diam.Success, p.call("raised", 2500))
	p.gets(diam.Success, p.call("waiting", 4000))
	p.gets(diam.Success, p.AAR("waiting", rxpeer.Media(1, 10, 3000)))
	p.gets(diam.Success, p.call("ended", 2000))
	p.gets(diam.Success, p.STR("ended"))
	p.gets(diam.Success, p.call("moved", 20_000))
	other.gets(diam.Success, other.call("moved", 20_000, rxpeer.TGPP(avp.RxRequestType, datatype.Enumerated(1))))
	n.holds(500, 9000)

	_ = p.gateway.Stop(syscall.SIGKILL) // Its error says only that it was killed.
	p = n.proxyAt(p.address)
	rig.Check(t, n.edge.Release(t.Context(), "filler"))
	n.holds(2500, 3000)
	n.apply(enforced)
	p.aborts(time.Second, "moved")
	other.aborts(0, "moved")
	p.gets(diam.Success, p.STR("raised"))
	other.gets(diam.Success, other.STR("waiting"))
	n.holds()
}

func TestEnforcementAbortsTheCallsThatDoNotFit(t *testing.T) {
	n := start(t, onTrial)
	p := n.proxy()
	n.fill(9000)
	p.gets(diam.Success, p.call("booked", 200))
	p.gets(diam.Success, p.call("raised", 500))
	p.gets(diam.Success, p.call("raised", 2500))
	p.gets(diam.Success, p.call("waiting", 3000))
	n.apply(enforced)
	p.aborts(time.Second, "raised", "waiting")
	p.gets(notAuthorized, p.call("late", 3000))
	n.holds(200, 9000)
}

func TestNoGatewayAbortsACallOnACutLinkUntilThatIsEnforced(t *testing.T) {
	n := start(t, onTrial)
	p, other := n.proxy(), n.proxy()
	p.gets(diam.Success, p.call("stranded", 200))
	p.gets(diam.Success, p.call("lapsing", 500, lasting(3*time.Second)))
	n.Headroom("link-down", "outward")
	if granted := p.gets(diam.Success, p.call("lapsing", 500, lasting(time.Minute))).Lifetime(); granted < 55*time.Second {
		t.Errorf("a renewal that is rejected as advice is granted for %v", granted)
	}
	n.holds(200)
	p.aborts(3 * time.Second)
	other.aborts(time.Millisecond)
	other.gets(diam.Success, other.call("lapsing", 600))
	n.apply(enforced)
	p.aborts(0, "stranded")
}
