package rx

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/prometheus/client_golang/prometheus"

	"headroom/internal/lab/rxpeer"
	"headroom/internal/serve/diameter"
)

// Most tests have one call, of a subscriber of edge 0.
const (
	proxy    = rxpeer.Host("pcscf.test")
	theCall  = "pcscf.test;1;1"
	upID     = "rx/" + theCall + "/up"
	downID   = "rx/" + theCall + "/down"
	lifetime = 10 * time.Minute
)

var (
	home  = rxpeer.Subscriber("10.0.0.7")
	media = rxpeer.Media
	base  = rxpeer.Base
)

// The tests' requests are encoded by go-diameter, which also decodes the answers.
type avps = []*diam.AVP

func grouped(code uint32, members ...*diam.AVP) *diam.AVP {
	return base(code, rxpeer.Group(members...))
}

// world is a fleet and its gateways, on a clock that moves only when all of them wait.
type world struct {
	*testing.T
	*fakeFleet
	edge *fakeEdge
}

func inWorld(t *testing.T, edges int, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFakeFleet(edges)
		test(&world{t, f, f.edges[0]})
	})
}

func (w *world) check(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) pass(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

// holds checks what edge 0 has reserved.
func (w *world) holds(upKbps, downKbps int) {
	w.Helper()
	synctest.Wait()
	var got [2]int
	w.edge.do(func() { got = [2]int{w.edge.used("up"), w.edge.used("down")} })
	if got != [2]int{upKbps, downKbps} {
		w.Fatalf("the edge holds %v kbps, want [%d %d]", got, upKbps, downKbps)
	}
}

// gateway is a server, and its listener.
type gateway struct {
	*Server
	w       *world
	stop    func()
	arrived chan net.Conn
}

func (w *world) gateway(changes ...func(*Config)) *gateway {
	c := Config{
		Fleet: w.fakeFleet, Host: "gateway.test", UpPath: "up", DownPath: "down", Class: "voice", EmergencyClass: "emergency",
		Lifetime: lifetime, MaxSessions: 100_000, Metrics: prometheus.NewRegistry(), Log: slog.New(slog.NewTextHandler(w.Output(), nil)),
	}
	for _, change := range changes {
		change(&c)
	}
	s, err := New(c)
	w.check(err)
	g := &gateway{Server: s, w: w, arrived: make(chan net.Conn)}
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- s.Serve(ctx, g) }()
	g.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-served; err != nil {
			w.Error(err)
		}
	})
	w.Cleanup(g.stop)
	synctest.Wait()
	return g
}

func listing(peers ...string) func(*Config) {
	return func(c *Config) {
		for _, text := range peers {
			p, err := ParsePeer(text)
			if err != nil {
				panic(err)
			}
			c.Peers = append(c.Peers, p)
		}
	}
}

func (g *gateway) Accept() (net.Conn, error) {
	if c, ok := <-g.arrived; ok {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (g *gateway) Close() error   { close(g.arrived); return nil }
func (g *gateway) Addr() net.Addr { return nil }

// pipeEnd claims an address, and is only in memory.
type pipeEnd struct {
	net.Conn
	address net.Addr
}

func (p pipeEnd) LocalAddr() net.Addr  { return p.address }
func (p pipeEnd) RemoteAddr() net.Addr { return p.address }

func (g *gateway) pipe(from string) net.Conn {
	ours, theirs := net.Pipe()
	g.arrived <- pipeEnd{theirs, net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(from), 3868))}
	return ours
}

type peer struct {
	*rxpeer.Peer
	w *world
}

func (g *gateway) dial(host rxpeer.Host, from string) peer {
	return peer{rxpeer.New(g.pipe(from), host), g.w}
}

func (g *gateway) connect(host rxpeer.Host) peer {
	g.w.Helper()
	p := g.dial(host, "127.0.0.1")
	p.gets(diam.Success, p.CER(rxpeer.Rx))
	return p
}

// call connects the proxy, and opens the call with 80 kbps each way.
func (g *gateway) call() peer {
	g.w.Helper()
	p := g.connect(proxy)
	p.gets(diam.Success, p.AAR(theCall, home, media(1, 80, 80)))
	synctest.Wait()
	return p
}

func (p peer) gets(code diameter.Result, request *diam.Message) rxpeer.Answer {
	p.w.Helper()
	return p.awaits(code, p.Send(request))
}

func (p peer) awaits(code diameter.Result, await func() (rxpeer.Answer, error)) rxpeer.Answer {
	p.w.Helper()
	a, err := await()
	p.w.check(err)
	if diameter.Result(a.Code()) != code {
		p.w.Fatalf("the answer is %d %q, want %d", a.Code(), a.Why(), code)
	}
	if isError := a.Header.CommandFlags&diam.ErrorFlag != 0; isError != (code/1000 == 3) || (a.Why() == "") != (code == diam.Success) {
		p.w.Fatalf("the answer has the wrong E bit or Error-Message: %v", a)
	}
	namesAVP := slices.Contains([]diameter.Result{diam.AVPUnsupported, diam.InvalidAVPValue, diam.MissingAVP, diam.AVPOccursTooManyTimes, diam.InvalidAVPLenght}, code)
	if namesAVP != (rxpeer.Text(a.Message, avp.FailedAVP) != "") {
		p.w.Fatalf("the answer has the wrong Failed-AVP: %v", a)
	}
	return a
}

// next returns the request that the gateway has sent by now, if any.
func (p peer) next() (m *diam.Message, open bool) {
	synctest.Wait()
	select {
	case m, open = <-p.Requests:
		return m, open
	default:
		return nil, true
	}
}

func (p peer) hears(command uint32) *diam.Message {
	p.w.Helper()
	m, _ := p.next()
	if m == nil || m.Header.CommandCode != command {
		p.w.Fatalf("the gateway sent %v, want command %d", m, command)
	}
	return m
}

func (p peer) hearsAbort() *diam.Message {
	p.w.Helper()
	m := p.hears(diam.AbortSession)
	got := fmt.Sprint([]string{rxpeer.Text(m, avp.SessionID), rxpeer.Text(m, avp.DestinationHost), rxpeer.Text(m, avp.DestinationRealm)})
	if got != "[pcscf.test;1;1 pcscf.test ims.test]" {
		p.w.Fatalf("the abort is for %s", got)
	}
	return m
}

func (p peer) hearsNothing() {
	p.w.Helper()
	if m, open := p.next(); m != nil || !open {
		p.w.Fatalf("the gateway sent %v, and the connection is open: %v", m, open)
	}
}

func (p peer) isDropped() {
	p.w.Helper()
	if m, open := p.next(); open {
		p.w.Fatalf("the connection is open, and the gateway sent %v", m)
	}
}
