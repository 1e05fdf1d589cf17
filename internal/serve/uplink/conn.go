// Package uplink is a gateway's HTTP/2 client. Frames and header compression are golang.org/x/net/http2's.
//
// Unlike net/http's and grpc-go's, it gives a call no goroutine, wakes its caller once, and sends all calls that are
// ready in one write: journal/gateway.md has what that gains. It never sends a call twice, and it knows within a
// moment that its server has fallen silent.
package uplink

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"headroom/internal/host/names"
	"headroom/internal/host/socket"
)

// HTTP/2's initial settings, which this side keeps.
const (
	frameBytes = 16 << 10
	tableBytes = 4096
	// Window is the most of a streamed response that waits to be read.
	Window = 65535
)

const (
	// connWindow only has to cover the network's delay: what limits memory is each call's window.
	connWindow = 4 << 20
	// maxUnsent is twice an edge's window, so only a server that asks for replies and reads none reaches it.
	maxUnsent = 8 << 20
	lastID    = 1<<31 - 1
)

// These refuse a call before any of it is sent.
var (
	ErrSpent = errors.New("the connection takes no more calls")
	ErrFull  = errors.New("it has as many calls as it takes on one connection")
)

// ErrClosed is the cause after Close.
var ErrClosed = errors.New("the gateway has closed the connection")

// Conn is one connection. One goroutine reads it and another writes it.
type Conn struct {
	greeted chan struct{}   // It is closed once the server has sent its settings.
	overdue chan struct{}   // See Doubt.
	open    context.Context // It ends with the connection, for that cause.
	end     context.CancelCauseFunc

	server *Server

	mu     sync.Mutex
	calls  map[uint32]*Call
	nextID uint32
	ready  bool // See greeted.
	spent  bool // It takes no more calls, and ends with the last.
	watch  watch

	out     *http2.Framer // Writing to it cannot fail.
	encoder *hpack.Encoder
	block   bytes.Buffer // The encoder writes here.
	unsent  []byte
	work    sync.Cond // The writer waits on it.

	maxCalls   int
	window     int64     // The server takes so many more bytes.
	callWindow int64     // Each call starts with this much.
	widened    sync.Cond // Calls that have used a window up wait on it.
}

// Dial begins to connect to host:port, over TLS unless the configuration is nil. It does not wait.
func Dial(address string, config *tls.Config, server *Server) *Conn {
	c := &Conn{server: server, greeted: make(chan struct{}), calls: map[uint32]*Call{}, nextID: 1, maxCalls: lastID, window: Window, callWindow: Window}
	c.open, c.end = context.WithCancelCause(context.Background())
	c.work.L, c.widened.L = &c.mu, &c.mu
	c.out, c.encoder = http2.NewFramer((*unsent)(c), nil), hpack.NewEncoder(&c.block)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unsent = []byte(http2.ClientPreface)
	_ = c.out.WriteSettings(http2.Setting{ID: http2.SettingEnablePush})
	_ = c.out.WriteWindowUpdate(0, connWindow-Window)
	c.beginWatch()
	server.open.Store(c, nil)
	go func() { c.fail(c.run(address, config)) }()
	return c
}

func (c *Conn) run(address string, config *tls.Config) error {
	raw, err := names.Dial(c.open, address)
	if err != nil {
		return err
	}
	tcp := raw.(*net.TCPConn)
	context.AfterFunc(c.open, func() {
		// The kernel would go on sending for minutes, and a Reserve could arrive after its Release had been forgotten.
		_, _ = tcp.SetLinger(0), tcp.Close()
	})
	var stream net.Conn
	if stream, err = socket.Wrap(tcp); err != nil {
		return err
	}
	if config != nil {
		config = config.Clone()
		config.NextProtos = []string{http2.NextProtoTLS}
		config.ServerName, _, _ = net.SplitHostPort(address)
		secure := tls.Client(stream, config)
		if err := secure.Handshake(); err != nil {
			return err
		}
		stream = secure
	}
	go c.write(stream)
	return newReader(c, stream).run()
}

// Context ends with the connection, and has the reason as its cause.
func (c *Conn) Context() context.Context { return c.open }

// Close ends the connection and its calls.
func (c *Conn) Close() { c.fail(ErrClosed) }

// Spend has the connection take no more calls, and end with its last.
func (c *Conn) Spend() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.spent = true; len(c.calls) == 0 {
		c.failLocked(ErrSpent)
	}
}

func (c *Conn) fail(cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.failLocked(cause)
}

func (c *Conn) failLocked(cause error) {
	c.end(cause)
	c.server.open.Delete(c)
	for _, call := range c.calls {
		call.finish(context.Cause(c.open))
	}
	c.watch.timer.Stop()
	c.work.Signal()
}

// unsent takes the framer's output.
type unsent Conn

func (c *unsent) Write(frame []byte) (int, error) {
	if len(c.unsent) == 0 {
		c.work.Signal()
	}
	c.unsent = append(c.unsent, frame...)
	return len(frame), nil
}

func (c *Conn) write(stream net.Conn) {
	var frames []byte
	for {
		if cap(frames) > 2*frameBytes {
			frames = nil // One large batch must not leave each of thousands of connections with a large buffer.
		}
		c.mu.Lock()
		for len(c.unsent) == 0 && c.open.Err() == nil {
			c.work.Wait()
		}
		frames, c.unsent = c.unsent, frames[:0]
		c.mu.Unlock()
		if c.open.Err() != nil {
			return
		}
		if _, err := stream.Write(frames); err != nil {
			c.fail(err)
			return
		}
	}
}

func (c *Conn) writeHeaders(id uint32, fields Fields) {
	c.block.Reset()
	for _, f := range fields {
		_ = c.encoder.WriteField(f)
	}
	fragment := c.block.Next(frameBytes)
	_ = c.out.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: fragment, EndHeaders: c.block.Len() == 0})
	for c.block.Len() > 0 {
		fragment = c.block.Next(frameBytes)
		_ = c.out.WriteContinuation(id, c.block.Len() == 0, fragment)
	}
}
