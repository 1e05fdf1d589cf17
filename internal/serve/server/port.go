package server

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"headroom/internal/serve/intake"
	"headroom/internal/serve/rpc"
)

// port splits one listener's connections by their first request, so that gRPC and HTTP/1 get
// servers of their own, each several times as fast as net/http. That serves the rest.
type port struct {
	listener *intake.Listener
	tls      *tls.Config
	log      *slog.Logger
	http1    *side
	other    *side
	grpc     *rpc.Server
}

func newPort(l net.Listener, config *tls.Config, grpc *rpc.Server, log *slog.Logger) (*port, error) {
	if config != nil {
		// The server's order decides. Browsers offer both and must get HTTP/1.1: they connect
		// ahead of need, and on HTTP/2 that would pass for gRPC.
		config = config.Clone()
		config.NextProtos = []string{"http/1.1", "h2"}
	}
	listener, err := intake.Listen(l, maxConnections)
	return &port{listener: listener, tls: config, log: log, http1: newSide(l.Addr()), other: newSide(l.Addr()), grpc: grpc}, err
}

// run accepts connections until ctx ends or the listener is closed.
func (p *port) run(ctx context.Context) {
	defer p.http1.Close()
	defer p.other.Close()
	defer p.listener.Close()
	defer context.AfterFunc(ctx, func() { _ = p.listener.Close() })()
	for {
		conn, err := p.listener.Accept()
		switch {
		case err == nil:
			go p.route(ctx, conn)
		case errors.Is(err, net.ErrClosed):
			return
		default:
			// Running out of file descriptors passes, and must not take the edge down.
			p.log.Warn("cannot accept a client", "error", err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func (p *port) route(ctx context.Context, raw *intake.Conn) {
	conn := net.Conn(raw)
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	inTime := context.AfterFunc(ctx, func() { _ = raw.Close() })
	if p.tls != nil {
		conn = tls.Server(conn, p.tls)
	}
	protocol, first, err := sniff(conn)
	if err != nil {
		if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
			_, _ = io.WriteString(raw, "HTTP/1.0 400 Bad Request\r\n\r\nThis edge serves TLS: use https.\n")
		}
		return // cancel closes the connection
	}
	if !inTime() {
		return
	}
	conn = &replayed{Conn: conn, first: first, raw: raw}
	switch protocol {
	case speaksGRPC:
		p.grpc.ServeConn(callsOn(context.Background(), conn), conn)
	case speaksHTTP1:
		p.http1.take(conn)
	case speaksOther:
		p.other.take(conn)
	}
}

// callsOn makes the context for the calls of a connection that the port has routed.
func callsOn(ctx context.Context, conn net.Conn) context.Context {
	return intake.NewContext(ctx, conn.(*replayed).raw)
}

// side is the net.Listener that an HTTP server sees.
type side struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newSide(addr net.Addr) *side {
	return &side{addr: addr, conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (s *side) take(conn net.Conn) {
	select {
	case s.conns <- conn:
	case <-s.closed:
		_ = conn.Close()
	}
}

func (s *side) Addr() net.Addr { return s.addr }

func (s *side) Accept() (net.Conn, error) {
	select {
	case conn := <-s.conns:
		return conn, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

func (s *side) Close() error {
	s.once.Do(func() { close(s.closed) })
	return nil
}
