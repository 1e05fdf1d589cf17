// Package server is an edge's face to clients and operators: gRPC, JSON, metrics and the
// live page, all on one port.
package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/host/pki"
	"headroom/internal/serve/http1"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/metrics"
	"headroom/internal/serve/operator"
	"headroom/internal/serve/page"
	"headroom/internal/serve/rpc"
)

// Limits on what clients can tie up.
const (
	maxConnections  = 4096
	maxCallsPerConn = 4096
	maxHeaderBytes  = 16 << 10
	maxHeldBytes    = 64 << 20
	maxAdminBytes   = wire.MaxBytes
	maxProbeBytes   = 1 << 10 // a health check needs no token
	greetingTimeout = 10 * time.Second
	idleTimeout     = 2 * time.Minute
)

// Config is what a server needs.
type Config struct {
	Backend  Backend
	TLS      *tls.Config             // nil means plain text, which is allowed only on loopback
	IsClient func(token string) bool // nil asks clients for no token, which is allowed only on loopback
	IsAdmin  func(token string) bool // the admin token also serves as a client's
	// The digests of the cluster's founding tokens. They replace IsClient and IsAdmin.
	AdminDigest, ClientDigest pki.Digest
	CertExpires               func() time.Time // of the node's certificate, for the metrics
	Timings                   *metrics.Timings // optional
	Log                       *slog.Logger
}

// Server serves one node's API.
type Server struct {
	config   Config
	operator *operator.Service
	grpc     *rpc.Server
	http1    *http1.Server
	other    *http.Server
	stopping context.Context
	stop     context.CancelFunc
}

// New prepares a server. Nothing runs until Serve.
func New(c Config) (*Server, error) {
	if c.AdminDigest != "" {
		if c.IsAdmin = c.AdminDigest.Matches; c.TLS != nil {
			c.IsClient = c.ClientDigest.Matches
		}
	}
	if c.IsAdmin == nil || c.CertExpires == nil {
		return nil, errors.New("the API needs an admin credential and the node's certificate")
	}
	s := &Server{config: c, operator: operator.New(c.Backend, c.IsAdmin)}
	s.operator.Log = c.Log
	s.stopping, s.stop = context.WithCancel(context.Background())
	registry := metrics.New(c.Backend, c.Backend.Traffic, c.CertExpires)
	if c.Timings != nil {
		registry.Add(c.Timings)
	}
	admission := &admission{backend: c.Backend, calls: registry.Calls, stopping: s.stopping.Done()}
	guard := guard{isClient: c.IsClient, isAdmin: c.IsAdmin}
	health := &health{backend: c.Backend, stopping: s.stopping}

	s.grpc = rpc.NewServer(rpc.Config{
		Guard:           guard.grpc,
		MaxMessageBytes: api.MaxMessageBytes,
		MaxHeaderBytes:  maxHeaderBytes,
		MaxCalls:        maxCallsPerConn,
		MaxHeldBytes:    maxHeldBytes,
	})
	v1.RegisterStatusServiceServer(s.grpc, s.operator)
	healthpb.RegisterHealthServer(s.grpc, health)
	reflection.Register(s.grpc)

	mux := http.NewServeMux()
	routes := routes{mux, shortcuts{guard, map[string]http1.Shortcut{}}}
	admission.register(s.grpc, routes)
	routes.operator(s.operator)
	routes.health(health)
	mux.Handle("GET /metrics", guard.client(registry.Handler()))
	page.Register(mux)
	web := guard.againstBrowsers(mux)
	s.http1 = http1.NewServer(http1.Config{
		Handler:  web,
		Shortcut: routes.serve,
		Connect: func(ctx context.Context, conn net.Conn) (context.Context, http1.Socket) {
			ctx = callsOn(ctx, conn)
			return ctx, intake.FromContext(ctx)
		},
		MaxHeaderBytes: maxHeaderBytes,
		Timeout:        idleTimeout,
		Log:            c.Log,
	})
	s.other = &http.Server{
		Handler:           web,
		ReadHeaderTimeout: greetingTimeout,
		ReadTimeout:       time.Minute,
		WriteTimeout:      time.Minute,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(c.Log.Handler(), slog.LevelWarn),
		ConnContext:       callsOn,
		Protocols:         new(http.Protocols),
	}
	s.other.Protocols.SetHTTP1(true)
	s.other.Protocols.SetUnencryptedHTTP2(true) // the port has already taken off any TLS
	return s, nil
}

// Serve answers on l until Shutdown, and closes it.
func (s *Server) Serve(l net.Listener) error {
	defer l.Close()
	host, _, _ := net.SplitHostPort(l.Addr().String())
	if !api.IsLoopback(host) && (s.config.TLS == nil || s.config.IsClient == nil) {
		return fmt.Errorf("refusing to serve the API on %s without TLS and client credentials", l.Addr())
	}
	p, err := newPort(l, s.config.TLS, s.grpc, s.config.Log)
	if err != nil {
		return err
	}
	var web sync.WaitGroup
	web.Go(func() { _ = s.http1.Serve(p.http1) }) // each returns only when its side is closed
	web.Go(func() { _ = s.other.Serve(p.other) })
	p.run(s.stopping)
	web.Wait()
	return nil
}

// Shutdown takes no more calls, and waits for those under way until ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	s.stop()
	var servers sync.WaitGroup
	servers.Go(func() { s.grpc.Shutdown(ctx) })
	var errs [3]error
	servers.Go(func() { errs[0] = s.http1.Shutdown(ctx) })
	if errs[1] = s.other.Shutdown(ctx); errs[1] != nil {
		errs[2] = s.other.Close()
	}
	servers.Wait()
	return errors.Join(errs[:]...)
}

// ServePeer answers another node's Backend.Call.
func (s *Server) ServePeer(ctx context.Context, _ unit.NodeID, question []byte) ([]byte, error) {
	return s.operator.ServePeer(ctx, question)
}
