package server

import (
	"bytes"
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

// http2Greeting begins every HTTP/2 connection, and no HTTP/1 request.
const http2Greeting = "PRI "

// port splits one listener's connections by HTTP version, so that gRPC gets grpc-go's own
// transport, which is several times as fast as net/http's HTTP/2.
type port struct {
	listener     net.Listener
	tls          *tls.Config
	log          *slog.Logger
	http1, http2 *side
}

func newPort(l net.Listener, config *tls.Config, log *slog.Logger) *port {
	if config != nil {
		// The server's order decides. curl and browsers offer both and get HTTP/1.1; gRPC
		// clients offer only h2.
		config = config.Clone()
		config.NextProtos = []string{"http/1.1", "h2"}
	}
	return &port{
		listener: netutil.LimitListener(l, maxConnections),
		tls:      config,
		log:      log,
		http1:    newSide(l.Addr()),
		http2:    newSide(l.Addr()),
	}
}

// run accepts connections until ctx ends or the listener is closed.
func (p *port) run(ctx context.Context) {
	defer p.http1.Close()
	defer p.http2.Close()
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
	greeting := make([]byte, len(http2Greeting))
	if _, err := io.ReadFull(conn, greeting); err != nil {
		if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
			_, _ = io.WriteString(raw, "HTTP/1.0 400 Bad Request\r\n\r\nThis edge serves TLS: use https.\n")
		}
		return // cancel closes the connection
	}
	if !inTime() {
		return
	}
	to := p.http1
	if string(greeting) == http2Greeting {
		to = p.http2
	}
	select {
	case to.conns <- &greeted{Conn: conn, greeting: *bytes.NewReader(greeting)}:
	case <-to.closed:
		_ = raw.Close()
	}
}

// greeted is a connection whose first bytes are put back.
type greeted struct {
	net.Conn
	greeting bytes.Reader
}

func (c *greeted) Read(b []byte) (int, error) {
	if c.greeting.Len() > 0 {
		return c.greeting.Read(b)
	}
	return c.Conn.Read(b)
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
