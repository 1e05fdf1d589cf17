// Package port takes off any TLS, and gives each connection to the server for its version of HTTP. Either server
// can serve any request that its version can carry.
package port

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"headroom/api"
	"headroom/internal/host/socket"
	"headroom/internal/serve/http1"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/rpc"
)

const greetingTimeout = 10 * time.Second

// Config is what a port needs.
type Config struct {
	TLS         *tls.Config // It may be nil only on loopback.
	Connections int         // So many may be open.
	Strangers   *intake.Party
	Answers     *socket.Foreground // If it is set, handshakes make way for it.
	HTTP1       *http1.Server      // Its Connect must be this package's.
	HTTP2       *rpc.Server
	Log         *slog.Logger
	Listening   func(*intake.Listener) // If it is set, it is called before the first connection is accepted.
}

type port struct {
	listener *intake.Listener
	tls      *tls.Config
	log      *slog.Logger
	http1    *handOff
	http2    *rpc.Server
}

// Serve accepts connections until ctx ends. They go on until their servers are shut down.
func Serve(ctx context.Context, l net.Listener, c Config) (err error) {
	host, _, _ := net.SplitHostPort(l.Addr().String())
	if !api.IsLoopback(host) && c.TLS == nil {
		return fmt.Errorf("refusing to serve the API on %s without TLS and client credentials", l.Addr())
	}
	p := &port{log: c.Log, http1: newHandOff(l.Addr()), http2: c.HTTP2}
	if c.TLS != nil {
		p.tls = c.TLS.Clone()
		p.tls.NextProtos = []string{http2.NextProtoTLS, "http/1.1"} // The server's order decides.
		p.tls.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			return nil, hello.Conn.(*intake.Conn).AwaitHandshake() // Nil keeps the configuration.
		}
	}
	if p.listener, err = intake.Listen(l, c.Connections, c.Strangers, c.Answers, c.Log); err != nil {
		return err
	}
	if c.Listening != nil {
		c.Listening(p.listener)
	}
	var web sync.WaitGroup
	web.Go(func() { _ = c.HTTP1.Serve(p.http1) }) // It returns only when the port closes its listener.
	p.run(ctx)
	web.Wait()
	return nil
}

// run accepts connections until ctx ends or the listener is closed.
func (p *port) run(ctx context.Context) {
	defer p.http1.Close()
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
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	inTime := context.AfterFunc(ctx, func() { _ = raw.Close() })
	conn := &clientConn{Conn: raw, raw: raw}
	isHTTP2, err := conn.greet(p.tls)
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		_, _ = io.WriteString(raw, "HTTP/1.0 400 Bad Request\r\n\r\nThis port serves TLS: use https.\n")
	}
	switch {
	case err != nil || !inTime(): // The connection is closed when ctx ends.
	case isHTTP2:
		// The handshake has left this goroutine with a large stack, which a new one need not keep.
		go p.http2.ServeConn(callsOn(context.Background(), conn), conn)
	default:
		p.http1.give(conn)
	}
}

// http2Method begins every HTTP/2 connection, and no HTTP/1 request.
const http2Method = "PRI "

// probeWait is longer than a round trip, after which a health check has sent its request.
const probeWait = 200 * time.Millisecond

// probeMethods are the first bytes of the health checks that proxies make in HTTP/1.
var probeMethods = []string{"GET ", "HEAD", "OPTI", "POST"}

// clientConn is a connection above any TLS.
type clientConn struct {
	net.Conn
	raw    *intake.Conn
	unread []byte // greet has read these bytes.
}

// greet finds out which version of HTTP the client speaks, from its first bytes as in RFC 9113, section 3.3.
// What TLS has agreed on does not settle it: HAProxy's health checks offer h2, and then speak HTTP/1.
func (c *clientConn) greet(config *tls.Config) (isHTTP2 bool, _ error) {
	var agreed string
	if config != nil {
		secure := tls.Server(c.Conn, config)
		if err := secure.Handshake(); err != nil {
			return false, err
		}
		c.Conn, agreed = secure, secure.ConnectionState().NegotiatedProtocol
	}
	if agreed == http2.NextProtoTLS {
		return c.keepsToHTTP2()
	}
	err := c.readFirstBytes()
	return string(c.unread) == http2Method, err
}

func (c *clientConn) readFirstBytes() error {
	c.unread = make([]byte, len(http2Method))
	n, err := io.ReadFull(c.Conn, c.unread)
	c.unread = c.unread[:n]
	return err
}

// keepsToHTTP2 waits only briefly, because some clients say nothing until the server has sent its settings.
func (c *clientConn) keepsToHTTP2() (bool, error) {
	err := errors.Join(c.SetReadDeadline(time.Now().Add(probeWait)), c.readFirstBytes(), c.SetReadDeadline(time.Time{}))
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return true, nil
	}
	return !slices.Contains(probeMethods, string(c.unread)), err // HTTP/2 has its own way to refuse anything else.
}

func (c *clientConn) Read(b []byte) (int, error) {
	if len(c.unread) == 0 {
		defer c.raw.GiveWay()
		return c.Conn.Read(b)
	}
	n := copy(b, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// Connect is for http1.Config.
func Connect(ctx context.Context, conn net.Conn) (context.Context, http1.Socket) {
	ctx = callsOn(ctx, conn)
	return ctx, intake.FromContext(ctx)
}

// callsOn makes the context for the calls of a connection that the port has routed.
func callsOn(ctx context.Context, conn net.Conn) context.Context {
	return intake.NewContext(ctx, conn.(*clientConn).raw)
}

// handOff is the net.Listener that the HTTP/1 server sees.
type handOff struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newHandOff(addr net.Addr) *handOff {
	return &handOff{addr: addr, conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (h *handOff) give(conn net.Conn) {
	select {
	case h.conns <- conn:
	case <-h.closed:
		_ = conn.Close()
	}
}

func (h *handOff) Addr() net.Addr { return h.addr }

func (h *handOff) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return conn, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

func (h *handOff) Close() error {
	h.once.Do(func() { close(h.closed) })
	return nil
}
