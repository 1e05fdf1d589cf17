// Package rx serves Diameter Rx (3GPP TS 29.214, on RFC 6733), by which a SIP proxy asks for each call's bandwidth.
//
// A session is two reservations on its subscriber's edge, and they hold all that there is to know of it. Each gateway
// follows every edge's events into a table of sessions. That tells it where a Session-Id lives, and when a call must
// be aborted, whichever gateway admitted it. journal/diameter-rx.md has the reasons.
package rx

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	v1 "headroom/api/headroomv1"
	"headroom/internal/serve/diameter"
	"headroom/internal/serve/intake"
)

const (
	// patience is how long a request may take. Peers commonly give up after 5 s.
	patience = 4 * time.Second

	maxConnections, maxConnectionsPerAddress = 512, 32

	// A request in flight counts as its length and its goroutine.
	maxBytesInFlight = 512 << 20
	goroutineBytes   = 12 << 10
)

// Config is what a server needs.
type Config struct {
	Fleet Fleet
	// Host and Realm are the gateway's Diameter names. With no Realm, it gives each peer that peer's own.
	Host, Realm string
	// With no Peers, any name is served, and only from loopback.
	Peers []Peer
	// With TLS, each peer also needs a certificate for its name from one of the PeerAuthorities.
	TLS             *tls.Config
	PeerAuthorities func() []*x509.Certificate

	UpPath, DownPath      string
	Class, EmergencyClass string
	// Lifetime is the longest that a session lasts after its last AA-Request.
	Lifetime    time.Duration
	MaxSessions int
	// Notebook is the file in which the sessions and their debts outlast a restart. No other running gateway may have the same.
	Notebook string
	Boot     Boot

	Metrics prometheus.Registerer
	Log     *slog.Logger
}

// Boot is a clock that runs on between two starts of a gateway. The zero Boot is none.
type Boot struct {
	Name uint64 // It changes whenever the clock begins anew.
	Age  func() time.Duration
}

// Server serves Rx for a whole fleet.
type Server struct {
	config   Config
	peers    switchboard
	edges    edges
	table    table
	notebook notebook
	search   search
	losses   atomic.Pointer[v1.GetLossesResponse] // This is the stewards' last word.
	metrics  *metrics
	inFlight *semaphore.Weighted
	lastID   atomic.Uint32 // This is of the gateway's own requests.

	strangers, refusals, failures, aborts intake.SparseLog

	mu          sync.Mutex
	connections map[netip.Addr]int
	total       int
}

// New prepares a server. Nothing runs until Serve.
func New(c Config) (*Server, error) {
	for _, name := range []string{c.Host, cmp.Or(c.Realm, c.Host)} {
		if _, err := parseIdentity(name); err != nil {
			return nil, fmt.Errorf("%q is no Diameter host or realm: %w", name, err)
		}
	}
	s := &Server{config: c, inFlight: semaphore.NewWeighted(maxBytesInFlight), connections: map[netip.Addr]int{}}
	s.peers = switchboard{listed: c.Peers, sole: map[Peer]*conn{}, realms: map[identity]string{}}
	s.edges = edges{fleet: c.Fleet, byID: map[string]*edge{}}
	s.table = table{boot: c.Boot, limit: c.MaxSessions, tend: s.tend, sessions: map[key]*session{}, aborting: map[uint32]*session{}}
	s.table.changed, s.table.graves.names, s.table.epoch = map[*session]struct{}{}, map[uint64]struct{}{}, time.Now()
	s.notebook = notebook{path: c.Notebook, table: &s.table, urgent: make(chan chan struct{}, maxCallsPerEdge)}
	for _, l := range []*intake.SparseLog{&s.strangers, &s.refusals, &s.failures, &s.aborts, &s.edges.lost, &s.table.overflow, &s.notebook.failures} {
		l.Log = c.Log
	}
	// RFC 6733 begins End-to-End Identifiers with the time, so that they differ after a restart.
	s.lastID.Store(uint32(time.Now().Unix())<<20 | rand.Uint32N(1<<20))
	s.metrics = newMetrics(s)
	return s, nil
}

// Serve answers on a TCP listener until ctx ends. It then takes leave of its peers, whose sessions stand.
func (s *Server) Serve(ctx context.Context, l net.Listener) error {
	s.recall()
	var writing, following, running sync.WaitGroup
	closed := make(chan struct{})
	writing.Go(func() { s.notebook.run(closed) })
	defer writing.Wait()
	defer close(closed)
	defer s.table.close()
	defer following.Wait()
	serving, served := context.WithCancel(context.WithoutCancel(ctx)) // Its last requests may be for sessions that it has yet to hear of.
	defer served()
	following.Go(func() { s.followFleet(serving) })
	following.Go(func() { s.followLosses(serving) })
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(ctx, func() { _ = l.Close() })
	for ctx.Err() == nil {
		switch socket, err := l.Accept(); {
		case err == nil:
			s.accept(ctx, socket, &running)
		case ctx.Err() != nil:
		case errors.Is(err, net.ErrClosed):
			return err
		default: // The process may be out of files for now.
			s.strangers.Warn("cannot accept an Rx peer", "cause", err)
			sleep(ctx, 100*time.Millisecond)
		}
	}
	return nil
}

func (s *Server) accept(ctx context.Context, socket net.Conn, running *sync.WaitGroup) {
	from := addressOf(socket.RemoteAddr())
	if err := s.seat(from); err != nil {
		s.strangers.Warn("turned an Rx peer away", "from", from, "cause", err)
		_ = socket.Close() // Nothing was sent.
		return
	}
	stream := s.streamOn(patientSocket{socket})
	c := &conn{server: s, socket: socket, stream: stream, from: from, out: outbox{socket: socket, stream: stream}, life: make(life), origin: s.origin(s.config.Host)}
	running.Go(func() {
		defer s.unseat(from)
		c.serve(ctx)
	})
}

func (s *Server) seat(from netip.Addr) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case !s.peers.listed.hasAddress(from):
		return errors.New("no --rx-peer has its address")
	case s.total == maxConnections, s.connections[from] == maxConnectionsPerAddress:
		return fmt.Errorf("a gateway takes %d connections, and %d from one address", maxConnections, maxConnectionsPerAddress)
	}
	s.total++
	s.connections[from]++
	return nil
}

func (s *Server) unseat(from netip.Addr) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.total--
	s.connections[from]--
	if s.connections[from] == 0 {
		delete(s.connections, from)
	}
}

func (s *Server) origin(peersRealm string) diameter.AVPs {
	return diameter.AVPs{}.With(diameter.Text(avp.OriginHost, s.config.Host), diameter.Text(avp.OriginRealm, cmp.Or(s.config.Realm, peersRealm)))
}

// begin puts an AA-Request or a Session-Termination-Request behind the earlier ones of its session, or refuses it.
func (s *Server) begin(c *conn, e *envelope, body diameter.AVPs) *result {
	peer, refused := c.sender(body)
	if refused != nil {
		return refused
	}
	k, refused := readKey(body, peer)
	if refused != nil {
		return refused
	}
	serve, heard := s.terminate, c.heard
	if e.header.Command == diameter.AA {
		w, refused := readWish(body)
		if refused != nil {
			return refused
		}
		w.resent = e.header.Flags&diameter.Retransmitted != 0
		w.identify(requestID(e.header.EndToEnd), body)
		serve = func(ctx context.Context, call *session) *result {
			return call.once(e.header.EndToEnd, func() *result { return s.authorize(withDate(ctx, w, heard), call, w, c.life) })
		}
	}
	weight := int64(len(body)) + goroutineBytes
	if !s.inFlight.TryAcquire(weight) {
		return refusal(diameter.TooBusy, "the gateway has too many requests in flight")
	}
	c.calls.Add(1)
	c.pending.Add(1)
	done := func() {
		s.inFlight.Release(weight)
		c.pending.Add(-1)
		c.calls.Done()
	}
	deadline := heard.Add(patience)
	refused = s.table.submit(k, func(call *session) {
		defer done()
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		defer cancel()
		r := serve(ctx, call)
		if r.code == diameter.UnableToComply || r.code == diameter.TooBusy {
			s.failures.Warn("failed an Rx request", "session", k, "cause", r.why)
		}
		c.answer(e, r)
	})
	if refused != nil {
		done()
	}
	return refused
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
