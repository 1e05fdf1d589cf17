// Package rpc is the edge's HTTP/2 server. It serves gRPC itself, and hands every other request to an
// http.Handler, so one connection can carry both. Frames and header compression are
// golang.org/x/net/http2's, and services are the ones that protoc generates for grpc-go.
//
// It exists for its Quick methods, which are served without a goroutine, context or header map for
// each call. Those are most of what a small call costs in grpc-go and net/http.
//
// It leaves out the parts of gRPC that an edge does not use: compressed responses, and metadata for
// anything but the guard. A deadline only refuses what arrives after it, since the client cancels the call itself.
package rpc

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"google.golang.org/grpc"

	"headroom/internal/serve/intake"
)

// Config is a server's guard and limits.
type Config struct {
	// Guard may refuse a gRPC call, with a status error, before its messages are read. Otherwise it derives the
	// call's context from the connection's. Header takes a name in any case, and is valid only until Guard returns.
	// A server without a guard serves no gRPC itself, and gives that to Handler too.
	Guard func(ctx context.Context, method string, header func(name string) string) (context.Context, error)
	// During, if set, derives the context of a gRPC call that has a goroutine from the Guard's. Its handler's return calls ended.
	During func(ctx context.Context, method string) (_ context.Context, ended func())
	// Handler serves the requests that are not gRPC, each on a goroutine of its own.
	Handler http.Handler
	// Shortcut may offer a quicker way to serve a POST that is not gRPC, or return nil. It stands in for
	// Guard. If the shortcut then declines, the Handler sees only Host, Content-Type and Authorization.
	Shortcut func(ctx context.Context, path string, header func(name string) string) (context.Context, Shortcut)

	MaxMessageBytes int                     // This bounds a gRPC request, both before and after it is decompressed.
	MaxBytesOf      func(method string) int // If set, it may give a method a lower bound as that is registered.
	MaxHeaderBytes  uint32
	MaxCalls        int                                  // This many may be open on one connection.
	Patience        time.Duration                        // A request has about this long to arrive, and a response to be read.
	Memory          func(context.Context) *intake.Memory // It takes a connection's context.
	Log             *slog.Logger
}

// Quick serves a unary method on the connection's own goroutine, so its other calls wait while it does. The request is
// valid only until it returns. It calls Reply or Fail once, then or later, from any goroutine.
type Quick func(c *Call, request []byte)

// Shortcut is Quick for a request that is not gRPC, and has a small body. It calls Respond once, or else
// reports false and leaves the request to Config.Handler.
type Shortcut func(c *Call, body []byte) (taken bool)

// Handler serves a call on a goroutine of its own, and returns its status.
type Handler func(*Stream) error

// method has one of its three functions.
type method struct {
	shortcut Shortcut
	quick    Quick
	handler  Handler
	maxBytes int
	streams
}

// streams says which sides of a call may take as long as they like.
type streams struct {
	requests, responses bool
	bulk                bool // The method was registered with RegisterStream.
}

// Server serves connections. Methods are registered before the first.
type Server struct {
	config   Config
	methods  map[string]method
	services map[string]grpc.ServiceInfo

	draining, closing context.Context
	drain, close      context.CancelFunc
	mu                sync.Mutex // It orders the start of a connection and Shutdown
	conns             sync.WaitGroup
}

// NewServer returns a server with no methods.
func NewServer(c Config) *Server {
	s := &Server{config: c, methods: map[string]method{}, services: map[string]grpc.ServiceInfo{}}
	s.draining, s.drain = context.WithCancel(context.Background())
	s.closing, s.close = context.WithCancel(context.Background())
	return s
}

// RegisterService implements grpc.ServiceRegistrar. Each call of these methods gets a goroutine.
func (s *Server) RegisterService(desc *grpc.ServiceDesc, service any) {
	s.services[desc.ServiceName] = grpc.ServiceInfo{Metadata: desc.Metadata}
	prefix := "/" + desc.ServiceName + "/"
	for _, m := range desc.Methods {
		s.register(prefix+m.MethodName, method{handler: func(stream *Stream) error {
			response, err := m.Handler(service, stream.Context(), stream.ReceiveOnly, nil)
			if err != nil {
				return err
			}
			return stream.SendMsg(response)
		}})
	}
	for _, m := range desc.Streams {
		handler := func(stream *Stream) error { return m.Handler(service, stream) }
		s.register(prefix+m.StreamName, method{handler: handler, streams: streams{requests: m.ClientStreams, responses: m.ServerStreams}})
	}
}

func (s *Server) register(name string, m method) {
	if m.maxBytes = s.config.MaxMessageBytes; s.config.MaxBytesOf != nil {
		m.maxBytes = min(m.maxBytes, s.config.MaxBytesOf(name))
	}
	if handler := m.handler; handler != nil && s.config.During != nil {
		m.handler = func(stream *Stream) error {
			ctx, ended := s.config.During(stream.ctx, name)
			defer ended()
			stream.served = ctx
			return handler(stream)
		}
	}
	s.methods[name] = m
}

// RegisterQuick replaces a registered method, named as "/package.Service/Method".
func (s *Server) RegisterQuick(name string, q Quick) { s.register(name, method{quick: q}) }

// RegisterUnary does the same with a handler that may wait.
func (s *Server) RegisterUnary(name string, h Handler) { s.register(name, method{handler: h}) }

// RegisterStream does the same for a streaming method that carries bulk loads. Their requests are slowed
// by flow control and do not count towards Config.Memory, so h must limit how many calls it serves at once,
// before it reads. The same goes for Config.Handler at that path.
func (s *Server) RegisterStream(name string, h Handler) {
	s.register(name, method{handler: h, streams: streams{requests: true, responses: true, bulk: true}})
}

// RegisterFeed does the same for a method that answers one request with a stream. That request is held
// to the same limits as any other.
func (s *Server) RegisterFeed(name string, h Handler) {
	s.register(name, method{handler: h, streams: streams{responses: true}})
}

// GetServiceInfo names the services, for gRPC reflection.
func (s *Server) GetServiceInfo() map[string]grpc.ServiceInfo { return s.services }

// ServeConn serves a connection until it ends, and closes it. Its calls' contexts derive from ctx.
// The connection should buffer what it reads.
func (s *Server) ServeConn(ctx context.Context, socket net.Conn) {
	s.mu.Lock()
	if s.draining.Err() != nil {
		s.mu.Unlock()
		_ = socket.Close()
		return
	}
	s.conns.Add(1)
	s.mu.Unlock()
	defer s.conns.Done()
	newConn(ctx, s, socket).serve()
}

// Shutdown takes no more calls, and waits for those under way. When ctx ends it cuts them off.
func (s *Server) Shutdown(ctx context.Context) {
	s.mu.Lock()
	s.drain()
	s.mu.Unlock()
	defer context.AfterFunc(ctx, s.close)()
	s.conns.Wait()
}
