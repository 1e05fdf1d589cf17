package rx

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"

	"headroom/internal/lab/rxpeer"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

// peer sends what Kamailio would not, or not on cue.
type peer struct {
	*rxpeer.Peer
	t *testing.T
}

const session = proxyName + ";1;1"

func (g *gateway) dial() net.Conn {
	g.t.Helper()
	conn, err := net.Dial("tcp", net.JoinHostPort(g.host, g.port))
	rig.Check(g.t, err)
	rig.Check(g.t, conn.SetDeadline(time.Now().Add(2*rig.Hung)))
	return conn
}

func (g *gateway) connect() peer { return g.greet(g.dial()) }

func (g *gateway) greet(conn net.Conn) peer {
	g.t.Helper()
	p := peer{rxpeer.New(conn, proxyName), g.t}
	g.t.Cleanup(p.Close)
	p.gets(diam.Success, p.CER(rxpeer.Rx))
	return p
}

func (p peer) gets(code uint32, request *diam.Message) {
	p.t.Helper()
	rig.Check(p.t, p.tries(code, request))
}

func (p peer) soonSucceeds(request func() *diam.Message) {
	p.t.Helper()
	rig.Eventually(p.t, func() error { return p.tries(diam.Success, request()) })
}

func (p peer) tries(code uint32, request *diam.Message) error {
	a, err := p.Ask(request)
	if err != nil {
		return err
	}
	return rig.Unless(a.Code() == code, "the answer is %d %q, want %d", a.Code(), a.Why(), code)
}

func (p peer) opens() {
	p.t.Helper()
	p.gets(diam.Success, p.AAR(session, rxpeer.Subscriber(home), rxpeer.Media(1, 80, 80)))
}

func (p peer) agreesToAbort() (sessionID string) {
	p.t.Helper()
	abort := <-p.Requests
	for ; abort != nil && abort.Header.CommandCode == diam.DeviceWatchdog; abort = <-p.Requests {
		rig.Check(p.t, p.Reply(abort, diam.Success))
	}
	rig.Check(p.t, rig.Unless(abort != nil && abort.Header.CommandCode == diam.AbortSession, "the gateway sent %v", abort))
	rig.Check(p.t, p.Reply(abort, diam.Success))
	return rxpeer.Text(abort, avp.SessionID)
}

func TestAGatewayThatStartsLaterKnowsEachComponentOfACall(t *testing.T) {
	n := startNetwork(t)
	first := n.gateway()
	first.connect().opens()
	rig.Check(t, first.Stop(syscall.SIGTERM))
	p := n.gateway().connect()
	p.gets(diam.Success, p.AAR(session, rxpeer.Media(2, 500, 2000)))
	p.gets(5063, p.AAR(session, rxpeer.Media(2, 100, 20_000)))
	n.holds("down=2080 up=580")
	p.gets(diam.Success, p.STR(session))
	p.gets(diam.UnknownSessionID, p.STR("never opened"))
	n.history("ADMITTED 80, CHANGED 2080, RELEASED 2080")
}

func TestCallsWithTheSameMediaShareNoBandwidth(t *testing.T) {
	p := startNetwork(t).gateway().connect()
	// The ids of these two reservations downward have the same XXH3, which took a minute to find.
	p.gets(diam.Success, p.AAR(proxyName+";jbacljpmiibbekbi", rxpeer.Subscriber(home), rxpeer.Media(1, 80, 6000)))
	p.gets(5063, p.AAR(proxyName+";afgkbpeeipnbgpbb", rxpeer.Subscriber(home), rxpeer.Media(1, 80, 6000)))
}

func TestACallOnAPausedEdgeIsNotTakenForGoneAndIsReleasedLater(t *testing.T) {
	n := startNetwork(t)
	n.gateway().connect().opens()
	n.Do(workload.Pause, "e1")
	p := n.gateway().connect()
	p.gets(diam.UnableToComply, p.STR(session))
	n.Do(workload.Resume, "e1")
	n.holds("")
	n.history("ADMITTED 80, RELEASED 80")
}

func TestAnOperatorsReleaseAbortsTheCall(t *testing.T) {
	n := startNetwork(t)
	p := n.gateway().connect()
	p.opens()
	n.Headroom("release", "rx/"+session+"/up", "--edge", "e1")
	p.agreesToAbort()
	n.holds("")
}

func TestAGatewayAbortsOnlyTheCallsThatAStrangerHasReleased(t *testing.T) {
	n := startNetwork(t)
	g := n.gateway()
	p, other := g.connect(), n.gateway().connect()
	g.counts("unfollowed_edges 0")
	for id, opener := range map[string]peer{"here": p, "there": other} {
		opener.gets(diam.Success, p.AAR(id, rxpeer.Subscriber(home)))
		other.gets(diam.Success, p.STR(id))
	}
	other.opens()
	for _, direction := range []string{"/up", "/down"} {
		rig.Check(t, n.edge.Release(t.Context(), "rx/"+session+direction))
	}
	if id := p.agreesToAbort(); id != session {
		t.Errorf("the first abort is for %q", id)
	}
}

func TestAGatewayWithATenantsTokenKeepsToItsClassesAndLimits(t *testing.T) {
	n := startNetwork(t, "classes: [{id: voice}, {id: video}]", "tenants: [{id: calls, classes: [voice]}]", "owner_limit: 1Mbps")
	credential := filepath.Join(t.TempDir(), "rx.json")
	n.Headroom("token", "add", "rx", "--role", "reserve", "--tenant", "calls", "--out", credential)
	p := n.gateway("--credential", credential, "--rx-class", "voice").connect()
	p.opens()
	p.gets(5063, p.AAR("second", rxpeer.Subscriber(home), rxpeer.Media(1, 80, 950)))
	p.gets(diam.Success, p.AAR(session, rxpeer.Media(1, 80, 1000)))
	p.gets(diam.UnknownSessionID, p.STR("never opened"))
	n.gateway("--credential", credential).connect().gets(diam.UnableToComply, p.AAR("third", rxpeer.Subscriber(home)))
	n.Headroom("link-down", "inward")
	p.agreesToAbort()
}

func TestAGatewayTakesUpANewTokenInMidCall(t *testing.T) {
	n := startNetwork(t, "tenants: [{id: calls}]")
	credential := filepath.Join(t.TempDir(), "rx.json")
	n.Headroom("token", "add", "old", "--role", "reserve", "--tenant", "calls", "--out", credential)
	p := n.gateway("--credential", credential).connect()
	p.opens()
	n.Headroom("token", "add", "new", "--role", "reserve", "--tenant", "calls", "--out", credential+".new")
	rig.Check(t, os.Rename(credential+".new", credential))
	time.Sleep(time.Second) // It reads the file no more often.
	n.Headroom("token", "revoke", "old")
	p.gets(diam.Success, p.AAR(session, rxpeer.Media(2, 500, 500)))
	n.Headroom("link-down", "inward")
	p.agreesToAbort()
}

func TestACallOutlastsARestartOfItsEdge(t *testing.T) {
	n := startNetwork(t)
	g := n.gateway()
	p := g.connect()
	p.opens()
	n.Do(workload.Kill, "e1")
	g.counts("unfollowed_edges 1")
	n.Do(workload.Restart, "e1")
	g.counts("unfollowed_edges 0")
	p.gets(diam.Success, p.STR(session))
	g.counts(`aborts_total{cause="lost"} 0`)
	n.history("ADMITTED 80, RELEASED 80")
}

func TestAGatewayThatWasFrozenDoesNotUndoWhatAnotherHasDoneSince(t *testing.T) {
	n := startNetwork(t)
	frozen := n.gateway()
	p, other := frozen.connect(), n.gateway().connect()
	p.opens()
	frozen.Signal(syscall.SIGSTOP)
	time.Sleep(6 * time.Second) // This is the least that a peer's watchdog waits.
	late := p.Send(p.AAR(session, rxpeer.Media(1, 40, 40)))
	other.gets(diam.Success, p.AAR(session, rxpeer.Media(1, 2000, 2000)))
	frozen.Signal(syscall.SIGCONT)
	if a, err := late(); !errors.Is(err, rxpeer.ErrClosed) {
		t.Errorf("the late request got %v, %v", a, err)
	}
	n.history("ADMITTED 80, CHANGED 2000")
}

func TestBadFlagsAreRefused(t *testing.T) {
	n := startNetwork(t)
	for flags, want := range map[string]string{
		"--rx :0":                                "list who may use it",
		"--rx-peer a=127.0.0.1":                  "needs --rx",
		"--rx 127.0.0.1:0 --rx-peer pcscf":       "its Origin-Host and its address",
		"--rx 127.0.0.1:0 --rx-peer a=somewhere": "neither an IP address nor a prefix",
		"--rx 127.0.0.1:0 --rx-class gold":       `no class "gold"`,
		"--rx 127.0.0.1:0 --rx-lifetime 0s":      "at least 1s",
		"--rx 127.0.0.1:0 --rx-host a/b":         "no Diameter host",
	} {
		out, err := rig.Run(rig.Binary, append(strings.Fields("gateway --listen 127.0.0.1:0 "+flags), "--dir", n.Dir)...)
		if err == nil || !strings.Contains(out, want) {
			t.Errorf("%s: got %v, want %q", flags, err, want)
		}
	}
}
