package port

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http/httptest"
	"runtime"
	"slices"
	"testing"
	"time"

	"headroom/internal/serve/http1"
	"headroom/internal/serve/intake"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// deaf fails a handshake as soon as its first message has been sent.
type deaf struct{ net.Conn }

func (deaf) Read([]byte) (int, error) { return 0, io.EOF }

// crowded is a port whose clients can queue in the kernel before it accepts any.
type crowded struct {
	t        *testing.T
	listener net.Listener
	shaken   chan string // It gets the client's address of each handshake that the port works on.
}

const places = 100

func newCrowded(t *testing.T) *crowded {
	return &crowded{t, must(net.Listen("tcp", "127.0.0.1:0")), make(chan string, places)}
}

func (p *crowded) dial() *net.TCPConn {
	conn := must(net.Dial("tcp", p.listener.Addr().String()))
	p.t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(greetingTimeout / 2)) // A failure shows in the next read.
	return conn.(*net.TCPConn)
}

// greet sends the first message of a handshake, and no more.
func (p *crowded) greet() *net.TCPConn {
	conn := p.dial()
	if err := tls.Client(deaf{conn}, &tls.Config{ServerName: "edge"}).Handshake(); !errors.Is(err, io.EOF) {
		p.t.Fatal(err)
	}
	return conn
}

func (p *crowded) serve() {
	lender, log := httptest.NewTLSServer(nil), slog.New(slog.DiscardHandler)
	lender.Close()
	config := &tls.Config{GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		p.shaken <- hello.Conn.RemoteAddr().String()
		return &lender.TLS.Certificates[0], nil
	}}
	ctx, stop := context.WithCancel(p.t.Context())
	served := make(chan error)
	go func() {
		served <- Serve(ctx, p.listener, Config{
			TLS: config, Connections: places, Log: log, HTTP1: http1.NewServer(http1.Config{Log: log}),
			Strangers: intake.NewParty(&intake.Pool{Tenants: func() int { return 0 }}, log),
		})
	}()
	p.t.Cleanup(func() {
		if stop(); <-served != nil {
			p.t.Error("the port failed")
		}
	})
}

// isAnswered reports whether the port has done its part of a handshake.
func isAnswered(conn net.Conn) bool {
	const handshakeRecord = 22
	var kind [1]byte
	if _, err := conn.Read(kind[:]); !errors.Is(err, io.EOF) {
		must(0, err)
	}
	return kind[0] == handshakeRecord
}

// After a restart, most of the kernel's queue can be homes that have given up and queued again.
func TestNoHandshakeIsSpentOnAClientThatHasGone(t *testing.T) {
	p := newCrowded(t)
	gone, waiting := p.greet(), p.greet()
	if err := gone.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	p.serve()
	if a, b := isAnswered(gone), isAnswered(waiting); a || !b {
		t.Errorf("answered are: the client that has gone %v, the one that waits %v", a, b)
	}
}

func TestHandshakesThatStallHoldUpNoOther(t *testing.T) {
	p := newCrowded(t)
	for range 10 {
		p.dial()
		must(p.dial().Write([]byte{22, 3, 1, 2, 0, 1})) // This is the beginning of a first message.
		p.greet()
	}
	last := p.greet()
	if p.serve(); !isAnswered(last) {
		t.Error("the last handshake was refused")
	}
}

// turnOfNewest lets some clients queue behind one that may have given up. It returns how many handshakes come before the last one's, and the first one's.
func turnOfNewest(t *testing.T, givesUp bool) (newest, oldest int) {
	t.Helper()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // A second thread could be held up with any number of the earlier ones.
	p := newCrowded(t)
	if first := p.greet(); givesUp {
		if err := first.CloseWrite(); err != nil {
			t.Fatal(err)
		}
	}
	var clients, served []string
	for range queued {
		clients = append(clients, p.greet().LocalAddr().String())
	}
	for p.serve(); len(served) < queued; {
		if address := <-p.shaken; slices.Contains(clients, address) {
			served = append(served, address)
		}
	}
	return slices.Index(served, clients[queued-1]), slices.Index(served, clients[0])
}

const queued = 24

// In order, each handshake would go to the client that is nearest to giving up. `edge crowds` shows what follows.
func TestWhileClientsGiveUpTheNewestGoFirst(t *testing.T) {
	if newest, oldest := turnOfNewest(t, true); newest > queued/2 || oldest > queued/2 {
		t.Errorf("of %d clients, the newest waits for %d and the oldest for %d", queued, newest, oldest)
	}
}

func TestPatientClientsAreServedInOrder(t *testing.T) {
	if newest, oldest := turnOfNewest(t, false); newest < queued*3/4 || oldest > queued/4 {
		t.Errorf("of %d clients, the newest waits for %d and the oldest for %d", queued, newest, oldest)
	}
}
