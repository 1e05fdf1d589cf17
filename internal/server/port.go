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

	"headroom/internal/server/intake"
	"headroom/internal/server/rpc"
)

// port splits one listener's connections by their first request, so that gRPC gets a server of
// its own, which is many times as fast as net/http's HTTP/2.
type port struct {
	listener *intake.Listener
	tls      *tls.Config
	log      *slog.Logger
	web      *side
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
	return &port{listener: listener, tls: config, log: log, web: newSide(l.Addr()), grpc: grpc}, err
}

// run accepts connections until ctx ends or the listener is closed.
func (p *port) run(ctx context.Context) {
	defer p.web.Close()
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
	isGRPC, first, err := sniff(conn)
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
	if isGRPC {
		p.grpc.ServeConn(callsOn(context.Background(), conn), conn)
		return
	}
	select {
	case p.web.conns <- conn:
	case <-p.web.closed:
		_ = raw.Close()
	}
}

// callsOn makes the context for the calls of a connection that the port has routed.
func callsOn(ctx context.Context, conn net.Conn) context.Context {
	return intake.NewContext(ctx, conn.(*replayed).raw)
}

// side is the net.Listener that net/http sees.
type side struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newSide(addr net.Addr) *side {
	return &side{addr: addr, conns: make(chan net.Conn), closed: make(chan struct{})}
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
