package server

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/host/pki"
)

var expiry = time.Date(2030, 5, 1, 12, 0, 0, 0, time.UTC)

// stub is a node that admits everything, unless a test scripts it or stalls its disk.
type stub struct {
	Core
	plan atomic.Pointer[plan.Plan]
	self atomic.Uint32

	mu         sync.Mutex
	edge       view.Edge
	script     func(call.Request) call.Answer
	instead    func([]call.Request, Answerer) // If it is set, it is all that Submit does.
	seen       []call.Request
	mostAtOnce int
	stalled    bool
	holdsWaits bool // Requests with a wait are answered only by resume.
	held       []func()
	arrived    sync.Cond
	log        lockedText
}

type lockedText struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *lockedText) Write(b []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(b)
}

func (l *lockedText) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}

func (s *stub) changePlan(change func(*plan.Plan)) {
	next := *s.Plan()
	next.Nodes = slices.Clone(next.Nodes)
	change(&next)
	s.plan.Store(&next)
}

func (s *stub) Self() unit.NodeID        { return unit.NodeID(s.self.Load()) }
func (s *stub) Plan() *plan.Plan         { return s.plan.Load() }
func (s *stub) Edge() view.Edge          { return s.edge }
func (s *stub) Hosted() []unit.StewardID { return nil }
func (s *stub) Traffic() Traffic         { return Traffic{} }
func (s *stub) Do(f func(Core))          { s.locked(func() { f(s) }) }

func (s *stub) Steward(unit.StewardID, bool) (view.Steward, bool) { return view.Steward{}, false }

func (s *stub) Bequests(unit.StewardID) (forfeits, runs []lineage.LastRun) { return nil, nil }

func (s *stub) LinkStates(unit.StewardID) []wire.LinkState { return nil }

func (s *stub) Call(context.Context, unit.NodeID, []byte) ([]byte, error) {
	return nil, errors.New("no peers")
}

func (s *stub) locked(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *stub) Submit(requests []call.Request, to Answerer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.instead != nil {
		s.instead(requests, to)
		return
	}
	s.mostAtOnce = max(s.mostAtOnce, len(requests))
	for i, r := range requests {
		r = r.Clone() // Its lists are used again once this returns.
		s.seen = append(s.seen, r)
		a := call.Answer{Outcome: call.OK, Page: &call.Page{}, Reservation: call.Reservation{
			ID: r.ID, Path: r.Path, Links: []string{"core-1"}, Rate: r.Rate, Expires: unit.TimeOf(expiry),
		}}
		if s.script != nil {
			a = s.script(r)
		}
		if waits := r.Wait > 0 && s.holdsWaits; waits || s.stalled {
			if waits {
				to.Waits(i)
			}
			s.held = append(s.held, func() { to.Answer(i, &a) })
		} else {
			to.Answer(i, &a)
		}
	}
	s.arrived.Broadcast()
}

func (s *stub) answerWith(script func(call.Request) call.Answer) {
	s.locked(func() { s.script = script })
}

func (s *stub) stall() { s.locked(func() { s.stalled = true }) }

// resume answers newest first, so that the server has to restore the order.
func (s *stub) resume() {
	s.locked(func() {
		for i := len(s.held) - 1; i >= 0; i-- {
			s.held[i]()
		}
		s.stalled, s.holdsWaits, s.held = false, false, nil
	})
}

// await returns the requests so far, once there are at least n.
func (s *stub) await(n int) []call.Request {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.seen) < n {
		s.arrived.Wait()
	}
	return s.seen
}

type fixture struct {
	t      *testing.T
	node   *stub
	server *Server
	url    string
	http   *http.Client
	tls    *tls.Config // This is the clients' configuration, if the server has TLS.
}

func newServer(t *testing.T, c Config) (*Server, *stub) {
	t.Helper()
	node := &stub{edge: view.Edge{Ready: true, Clock: view.Clock{Trusted: true}}}
	node.plan.Store(placement.Found(topology.Builtin(), "test"))
	node.arrived.L = &node.mu
	c.Backend, c.AdminDigest, c.ClientDigest = node, pki.DigestOf("admin"), pki.DigestOf("client")
	c.IsRescueToken = func(token string) bool { return token == "rescue" }
	c.Log = slog.New(slog.NewTextHandler(&node.log, nil))
	c.CertExpires = func() time.Time { return expiry }
	s, err := New(c)
	if err != nil {
		t.Fatal(err)
	}
	return s, node
}

func start(t *testing.T, c Config) *fixture {
	t.Helper()
	s, node := newServer(t, c)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	served := make(chan error)
	go func() { served <- s.Serve(l) }()
	f := &fixture{t: t, node: node, server: s, url: "http://" + l.Addr().String(), http: &http.Client{Transport: &http.Transport{}}}
	t.Cleanup(func() {
		node.resume()
		f.http.CloseIdleConnections()
		if err := errors.Join(s.Shutdown(context.Background()), <-served); err != nil {
			t.Error(err)
		}
	})
	return f
}

// startTLS borrows httptest's certificate for 127.0.0.1. Its JSON client offers both versions of HTTP, as curl does.
func startTLS(t *testing.T) *fixture {
	t.Helper()
	return startTLSWith(t, Config{})
}

func startTLSWith(t *testing.T, c Config) *fixture {
	t.Helper()
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	c.TLS = lender.TLS
	f := start(t, c)
	f.url, f.tls = strings.Replace(f.url, "http", "https", 1), lender.Client().Transport.(*http.Transport).TLSClientConfig
	f.http.Transport = &http.Transport{TLSClientConfig: f.tls.Clone(), ForceAttemptHTTP2: true}
	return f
}

// speak makes the JSON client use one version of HTTP only.
func (f *fixture) speak(version int) *fixture {
	transport := &http.Transport{Protocols: new(http.Protocols), TLSClientConfig: f.tls.Clone(), MaxIdleConnsPerHost: 1000}
	transport.Protocols.SetHTTP1(version == 1)
	transport.Protocols.SetHTTP2(version == 2)
	transport.Protocols.SetUnencryptedHTTP2(version == 2)
	f.http.CloseIdleConnections()
	f.http.Transport = transport
	return f
}

func (f *fixture) address() string { return f.url[strings.LastIndex(f.url, "/")+1:] }

// dial opens a connection that is closed with the test, and on which nothing waits for more than a minute.
func (f *fixture) dial() net.Conn {
	conn := must(net.Dial("tcp", f.address()))
	f.t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	return conn
}

func (f *fixture) client(o client.Options) *client.Client {
	f.t.Helper()
	o.TLS = f.tls
	c, err := client.New(f.url, o)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { _ = c.Close() })
	return c
}

// do sends JSON, with headers given as name, value, name, value.
func (f *fixture) do(method, path, body string, headers ...string) (int, string) {
	f.t.Helper()
	r, err := http.NewRequestWithContext(f.t.Context(), method, f.url+path, strings.NewReader(body))
	if err != nil {
		f.t.Fatal(err)
	}
	r.Header.Set("Content-Type", "application/json")
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	if r.Header.Get("Authorization") == "" && f.tls != nil {
		r.Header.Set("Authorization", "Bearer client")
	}
	r.Host = r.Header.Get("Host")
	response, err := f.http.Do(r)
	if err != nil {
		f.t.Fatal(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		f.t.Fatal(err)
	}
	return response.StatusCode, string(text)
}

func (f *fixture) post(method, body string, headers ...string) (int, string) {
	f.t.Helper()
	return f.do(http.MethodPost, "/headroom.v1.AdmissionService/"+method, body, headers...)
}

const goodReserve = `{"id":"r1","path":"iptv","kbps":8000,"ttl":"3600s"}`

func reserveOf(id string) *v1.ReserveRequest {
	return &v1.ReserveRequest{Id: id, Path: "iptv", Kbps: 8000, Ttl: durationpb.New(time.Hour)}
}

func reserveOp(id string) *v1.Operation {
	return &v1.Operation{Call: &v1.Operation_Reserve{Reserve: reserveOf(id)}}
}

func releaseOp(id string) *v1.Operation {
	return &v1.Operation{Call: &v1.Operation_Release{Release: &v1.ReleaseRequest{Id: id}}}
}
