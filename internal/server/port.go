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

	"golang.org/x/net/netutil"
)

// port splits one listener's connections by their first request, so that gRPC gets grpc-go's
// own transport, which is several times as fast as net/http's HTTP/2.
type port struct {
	listener  net.Listener
	tls       *tls.Config
	log       *slog.Logger
	web, grpc *side
}

func newPort(l net.Listener, config *tls.Config, log *slog.Logger) *port {
	if config != nil {
		// The server's order decides. Browsers offer both and must get HTTP/1.1: they connect
		// ahead of need, and on HTTP/2 that would pass for gRPC.
		config = config.Clone()
		config.NextProtos = []string{"http/1.1", "h2"}
	}
	return &port{
		listener: netutil.LimitListener(l, maxConnections),
		tls:      config,
		log:      log,
		web:      newSide(l.Addr()),
		grpc:     newSide(l.Addr()),
	}
}

// run accepts connections until ctx ends or the listener is closed.
func (p *port) run(ctx context.Context) {
	defer p.web.Close()
	defer p.grpc.Close()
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

func (p *port) route(ctx context.Context, conn net.Conn) {
	raw := conn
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
	to := p.web
	if isGRPC {
		to = p.grpc
	}
	select {
	case to.conns <- &replayed{Conn: conn, first: first}:
	case <-to.closed:
		_ = raw.Close()
	}
}

// side is the net.Listener that one of the two servers sees.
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
