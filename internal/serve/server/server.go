// Package server is an edge's face to clients and operators: gRPC, JSON, metrics and the
// live page, all on one port.
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"

	"headroom/api"
	"headroom/internal/core/unit"
	"headroom/internal/host/pki"
	"headroom/internal/serve/access"
	"headroom/internal/serve/http1"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/message"
	"headroom/internal/serve/metrics"
	"headroom/internal/serve/operator"
	"headroom/internal/serve/page"
	"headroom/internal/serve/port"
	"headroom/internal/serve/rpc"
)

// Config is what a server needs.
type Config struct {
	Backend Backend
	Lead    *Lead // It may be nil for a node that never has a partner.
	// With TLS, every caller but a health check needs a token. Without it the server speaks plain text and
	// asks for a token only for admin calls, which is allowed only on loopback.
	TLS *tls.Config
	// These are the digests of the cluster's two founding tokens. The others' are in the plan.
	AdminDigest, ClientDigest pki.Digest
	// IsRescueToken may be nil. It accepts, for admin calls only, a token that proves access to this node's folder.
	IsRescueToken func(token string) bool

	ExportsFile string // The edge remembers its exports here. If it is empty, they are forgotten with the process.

	CertExpires func() time.Time // This is when the node's certificate expires, for the metrics.
	Identity    operator.Identity
	Timings     *metrics.Timings // This may be nil.
	Log         *slog.Logger

	// Tests shorten these two limits.
	longestHold, planPatience time.Duration
}

// Server serves one node's API.
type Server struct {
	config     Config
	limits     limits
	guard      *guard
	operator   *operator.Service
	background *background
	parties    *parties
	http2      *rpc.Server
	http1      *http1.Server
	stopping   context.Context
	stop       context.CancelFunc
}

// New prepares a server. Nothing runs until Serve.
func New(c Config) (*Server, error) {
	if c.AdminDigest == "" || c.CertExpires == nil {
		return nil, errors.New("the API needs an admin credential and the node's certificate")
	}
	limits, err := machineLimits()
	if err != nil {
		return nil, err
	}
	background, err := newBackground()
	if err != nil {
		return nil, err
	}
	parties := newParties(&c, limits, background)
	guard, pause := newGuard(&c, parties), parties.operators.readers.pause
	s := &Server{config: c, limits: limits, guard: guard, background: background, parties: parties, operator: operator.NewService(c.Backend, guard.operatorToken)}
	s.operator.Log, s.operator.Pause, s.operator.Identity = c.Log, pause, c.Identity
	s.operator.KeepExportsIn(c.ExportsFile)
	s.stopping, s.stop = context.WithCancel(context.Background())
	guard.half = &half{backend: c.Backend, lead: cmp.Or(c.Lead, new(Lead)), stopping: s.stopping}
	registry := metrics.New(c.Backend, c.Backend.Traffic, c.CertExpires, pause)
	if c.Timings != nil {
		registry.Add(c.Timings)
	}
	admission := &admission{backend: c.Backend, guard: guard, calls: registry.Calls, stopping: s.stopping, background: background}
	admission.longestHold = cmp.Or(c.longestHold, longestHold)
	admission.rejections = newRejections(limits.rejections)
	health := &health{backend: c.Backend, guard: guard, stopping: s.stopping}
	routes := routes{http.NewServeMux(), guard, shortcuts{guard, map[string]shortcut{}}}
	web := inStints(guard.againstBrowsers(message.WithReasons(routes.mux)))

	s.http2 = rpc.NewServer(rpc.Config{
		Guard:           guard.admitGRPC,
		Handler:         web,
		Shortcut:        routes.shortcuts.offerHTTP2,
		During:          guard.untilRevoked,
		MaxMessageBytes: api.MaxMessageBytes,
		MaxBytesOf:      func(method string) int { return access.Declared(method).MaxBytes },
		MaxHeaderBytes:  maxHeaderBytes,
		MaxCalls:        maxCallsPerConn,
		Patience:        patience,
		Memory:          intake.MemoryOf,
		Log:             c.Log,
	})
	s.http1 = http1.NewServer(http1.Config{
		Handler:        web,
		Shortcut:       routes.shortcuts.serveHTTP1,
		Streams:        func(path string) bool { rule, _ := access.Of(path); return rule.Shape == access.Feed },
		Connect:        port.Connect,
		MaxHeaderBytes: maxHeaderBytes,
		IdleTimeout:    idleTimeout,
		Patience:       patience,
		Memory:         intake.MemoryOf,
		Log:            c.Log,
	})

	healthpb.RegisterHealthServer(s.http2, health)
	reflection.Register(reflector{s.http2})
	admission.register(s.http2, routes)
	routes.operator(s.http2, s.operator)
	routes.directory(s.http2, c.Backend, s.operator, parties.operators.readers)
	guard.half.register(s.http2, routes)
	routes.health(health)
	routes.page(http.MethodGet, access.Metrics, registry.Handler())
	routes.page(http.MethodGet, access.Targets, &targets{plan: c.Backend.Plan, pause: pause})
	for _, path := range page.Paths() {
		routes.page(http.MethodGet, path, page.Handler())
	}
	return s, nil
}

// Serve answers on l until Shutdown, and closes it.
func (s *Server) Serve(l net.Listener) error {
	defer l.Close()
	var watching sync.WaitGroup
	defer watching.Wait()
	serving, cancel := context.WithCancel(s.stopping)
	defer cancel()
	watching.Go(func() { s.guard.watchRevocations(serving) })
	watching.Go(func() { s.operator.WatchHandOver(serving) })
	watching.Go(func() { s.operator.WatchOutages(serving) })
	watching.Go(func() { s.operator.WatchDeclarations(serving) })
	go s.operator.ShareExports(serving) // A stop does not wait for it, since its disk may hang.
	return port.Serve(serving, l, port.Config{
		TLS: s.config.TLS, Connections: s.limits.connections, Strangers: s.parties.strangers.Party, Answers: &s.background.admits,
		HTTP1: s.http1, HTTP2: s.http2, Log: s.config.Log,
	})
}

// Shutdown takes no more calls, and waits for those under way until ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	s.stop()
	_ = s.background.slices.Close() // Readers then finish without pauses. It fails only the second time.
	var other sync.WaitGroup
	defer other.Wait()
	other.Go(func() { s.http2.Shutdown(ctx) })
	return s.http1.Shutdown(ctx)
}

// AwaitSuccessor returns once the other half of the pair leads or is out of reach, or when ctx ends.
func (s *Server) AwaitSuccessor(ctx context.Context) { s.operator.AwaitSuccessor(ctx) }

// ServePeer answers another node's Backend.Call.
func (s *Server) ServePeer(ctx context.Context, from unit.NodeID, question []byte) ([]byte, error) {
	return s.operator.ServePeer(ctx, from, question)
}
