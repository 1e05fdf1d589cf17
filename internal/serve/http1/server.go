// Package http1 serves HTTP/1 for a busy core, on fasthttp.
//
// Every request can be served by an ordinary http.Handler. A Shortcut may take the commonest ones
// first, without the request, header maps, contexts and second goroutine that net/http makes for each.
package http1

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"headroom/internal/serve/intake"
)

// lastWords is how long a stream has at a shutdown to say why it ends.
const lastWords = time.Second

// Config is what a server needs.
type Config struct {
	Handler  http.Handler
	Shortcut Shortcut
	// Streams reports whether the Handler sends the response at a path piece by piece, with http.Flusher.
	// Such a response is the last on its connection. All others are sent once they are whole.
	Streams func(path string) bool
	// Connect gives the context of a connection's requests, which derives from ctx, and its socket.
	Connect func(ctx context.Context, conn net.Conn) (context.Context, Socket)

	MaxHeaderBytes int
	IdleTimeout    time.Duration                        // This long may pass between two requests.
	Patience       time.Duration                        // A request has this long to arrive from its first byte, and its response to be read.
	Memory         func(context.Context) *intake.Memory // It counts the Handler's responses on a connection until they have been sent.
	Log            *slog.Logger
}

// Socket is what lies beneath a connection. Its methods do not wait.
type Socket interface {
	// HungUp reports whether the client has gone. It is called only while nothing reads the connection.
	HungUp() bool
	// Crowded reports whether the connection should close after this response. Clients that open
	// one for each unanswered call, and keep them, would otherwise shut everyone else out.
	Crowded() bool
}

// Shortcut answers a request, or else reports false and leaves it to the Handler.
type Shortcut func(*Exchange) bool

// Server serves one listener.
type Server struct {
	config  Config
	inner   fasthttp.Server
	closing context.Context
	close   context.CancelFunc
	streams sync.WaitGroup // fasthttp does not wait for their connections.
}

// NewServer prepares a server.
func NewServer(c Config) *Server {
	s := &Server{config: c}
	s.closing, s.close = context.WithCancel(context.Background())
	s.inner = fasthttp.Server{
		Handler:        s.serve,
		ReadBufferSize: c.MaxHeaderBytes,
		// Handlers check credentials before they read a body, and each has its own limit.
		StreamRequestBody:            true,
		DisablePreParseMultipartForm: true,
		NoDefaultServerHeader:        true,
		CloseOnShutdown:              true,
		// It logs only what clients get wrong, and would quote their headers.
		SecureErrorLogMessage: true,
		Logger:                slog.NewLogLogger(c.Log.Handler(), slog.LevelDebug),
	}
	return s
}

// Serve returns when l is closed. Its connections go on until Shutdown.
func (s *Server) Serve(l net.Listener) error { return s.inner.Serve(listener{l, s}) }

// Shutdown takes no more requests, and waits for those under way. When ctx ends it cuts them off.
func (s *Server) Shutdown(ctx context.Context) error {
	defer s.close()
	if err := s.inner.ShutdownWithContext(ctx); err != nil {
		return fmt.Errorf("HTTP requests were cut off: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, lastWords)
	defer cancel()
	context.AfterFunc(ctx, s.close)
	s.streams.Wait()
	return nil
}

func (s *Server) serve(call *fasthttp.RequestCtx) {
	c := call.Conn().(*conn)
	c.begin(call.Time())
	defer c.end()
	x := &c.exchange
	x.begin(call)
	if !s.config.Shortcut(x) {
		x.serve()
	}
	// A deadline that is set in this way also has fasthttp send the response at once. It would otherwise keep it
	// until the requests behind it have been served, and they may wait.
	_ = call.SetWriteDeadline(time.Now().Add(s.config.Patience)) // It fails only once the connection is closed.
	if c.socket.Crowded() {
		call.SetConnectionClose()
	}
}

type listener struct {
	net.Listener
	server *Server
}

func (l listener) Accept() (net.Conn, error) {
	inner, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newConn(l.server, inner), nil
}
