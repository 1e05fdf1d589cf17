// Package gateway serves the whole API for every edge on one port, and the HTTP gate.
//
// It passes calls on as they are, with their callers' tokens, and so knows nothing of most methods. It is given no
// token of its own. All that it remembers can be lost at any moment.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"headroom/client"
	"headroom/internal/serve/access"
	"headroom/internal/serve/http1"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/port"
	"headroom/internal/serve/rpc"
)

const (
	// maxCallsPerConn is more than the memory allows, so that calls to dead edges never take all of a connection's places.
	maxCallsPerConn = 1 << 16
	maxHeaderBytes  = 16 << 10
	// patience is for a request to arrive. With the time to reach an edge, it stays well within the minute for which a released id is dead.
	patience    = 15 * time.Second
	idleTimeout = 2 * time.Minute
	// stopPatience outlasts the longest wait for quota.
	stopPatience = 12 * time.Second

	// These hold on a machine with ample memory and descriptors.
	ampleMemory    = 2 << 30
	maxConnections = 8192  // From callers.
	maxLinks       = 16384 // To nodes.
)

// Topology is the part of a client.Fleet that a gateway uses. It carries none of the callers' calls.
type Topology interface {
	Directory() *client.Directory
	Line(edge *client.Node) (*client.Line, error)
	Refresh()
	Confirmed() time.Time
}

// Config is what a gateway needs.
type Config struct {
	Topology Topology
	// With TLS, every caller but a health check needs a token. Without it, the gateway serves only on loopback.
	TLS *tls.Config
	// NodeTLS says whom to trust at a node's https address.
	NodeTLS func(*client.Node) *tls.Config
	Metrics *prometheus.Registry
	Log     *slog.Logger

	// Tests lower these.
	memory      int64
	endPatience time.Duration
}

type gateway struct {
	Config
	stopping context.Context
	parties  parties
	links    links
	pulse    pulse
	own      *http.ServeMux
	origins  *http.CrossOriginProtection
	counts   *counts
	speaker  atomic.Uint32 // See anySpeaker.
}

// Serve answers on l until ctx ends. It then ends the streams, and waits for the other calls.
func Serve(ctx context.Context, l net.Listener, c Config) error {
	defer l.Close()
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return err
	}
	memory := min(cmp.Or(c.memory, debug.SetMemoryLimit(-1)), ampleMemory)
	places := func(ample int64) int { return int(min(uint64(ample*memory/ampleMemory), files.Cur/3)) }

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	g := &gateway{Config: c, stopping: ctx, origins: http.NewCrossOriginProtection()}
	g.parties.init(memory, c.Log)
	g.links = links{limit: places(maxLinks), nodeTLS: c.NodeTLS, open: map[linkKey]*link{}, failures: intake.SparseLog{Log: c.Log}}
	g.speaker.Store(rand.Uint32())
	g.counts = newCounts(g)
	g.own = g.ownRoutes()
	beating, stopBeating := context.WithCancel(context.Background()) // It goes on while the last calls end.
	defer stopBeating()
	go g.links.follow(ctx, c.Topology)
	defer g.links.closeUnless(func(*link) bool { return false })

	h1, h2 := g.newHTTP1(), g.newHTTP2()
	err := port.Serve(ctx, l, port.Config{
		TLS: c.TLS, Connections: places(maxConnections), Strangers: g.parties.strangers.callers, HTTP1: h1, HTTP2: h2, Log: c.Log,
		Listening: func(callers *intake.Listener) { g.pulse.start(beating, callers) },
	})

	ending, cancel := context.WithTimeout(context.Background(), stopPatience)
	defer cancel()
	var both sync.WaitGroup
	both.Go(func() { h2.Shutdown(ending) })
	both.Go(func() { _ = h1.Shutdown(ending) }) // It fails only if it had to cut callers off, who may repeat their calls.
	both.Wait()
	return err
}

func (g *gateway) newHTTP2() *rpc.Server {
	s := rpc.NewServer(rpc.Config{
		Handler:        g,
		Shortcut:       g.offerShortcut,
		MaxHeaderBytes: maxHeaderBytes,
		MaxCalls:       maxCallsPerConn,
		Patience:       patience,
		Memory:         intake.MemoryOf,
		Log:            g.Log,
	})
	for path, rule := range access.All() {
		switch rule.Shape {
		case access.TwoWay:
			s.RegisterStream(path, nil)
		case access.Feed:
			s.RegisterFeed(path, nil)
		case access.Unary:
		}
	}
	return s
}

func (g *gateway) newHTTP1() *http1.Server {
	return http1.NewServer(http1.Config{
		Handler:        g,
		Shortcut:       func(*http1.Exchange) bool { return false },
		Streams:        func(path string) bool { return ruleOf(path).Shape == access.Feed },
		Connect:        port.Connect,
		MaxHeaderBytes: maxHeaderBytes,
		IdleTimeout:    idleTimeout,
		Patience:       patience,
		Memory:         intake.MemoryOf,
		Log:            g.Log,
	})
}
