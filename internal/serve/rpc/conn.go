package rpc

import (
	"bufio"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"headroom/internal/serve/intake"
)

// HTTP/2's initial settings.
const (
	frameBytes    = 16 << 10
	tableBytes    = 4096
	initialWindow = 65535
)

const (
	// connWindow only has to cover the network's delay: what limits memory is each call's window.
	connWindow = 4 << 20
	// A connection that is silent for quietTime is pinged, and after twice that it is closed.
	quietTime = 40 * time.Second
	// linger gives a client time to read the last frames. Closing over unread data would drop them.
	linger = 500 * time.Millisecond
)

var errProtocol = http2.ConnectionError(http2.ErrCodeProtocol)

// conn is one HTTP/2 connection. One goroutine reads it and another writes it.
type conn struct {
	server *Server
	socket net.Conn
	ctx    context.Context
	cancel context.CancelFunc

	// Only the reader uses these.
	ahead     *bufio.Reader
	gathering Gathering
	in        *http2.Framer
	fields    *hpack.Decoder
	head      head                     // This is the one being read.
	header    func(name string) string // This is head.header, bound once.
	received  int                      // bytes that the connection's window has not been given back
	newestID  uint32                   // of all that the client has begun
	handlers  chan struct{}            // a slot for each goroutine, which may outlive a cancelled call

	heard atomic.Bool

	mu       sync.Mutex
	calls    map[uint32]*Call
	lastID   uint32 // of the calls that were taken
	draining bool
	watch    *time.Timer // It runs look.
	silence  time.Duration
	output
}

func newConn(ctx context.Context, s *Server, socket net.Conn) *conn {
	c := &conn{server: s, socket: socket, handlers: make(chan struct{}, s.config.MaxCalls), calls: map[uint32]*Call{}}
	c.ctx, c.cancel = context.WithCancel(ctx)
	c.ahead = bufio.NewReaderSize(socketReader{c}, readAhead)
	c.in = http2.NewFramer(nil, c.ahead)
	c.in.SetReuseFrames()
	c.in.SetMaxReadFrameSize(frameBytes)
	c.initHeads()
	c.initOutput(&c.mu)
	c.held.Memory = func() *intake.Memory { return s.config.Memory(ctx) }
	return c
}

// callWindow leaves room for the largest message beside bytes that have yet to be given back.
func (c *conn) callWindow() int { return max(initialWindow, 2*c.server.config.MaxMessageBytes) }

func (c *conn) serve() {
	config := &c.server.config
	c.locked(func() {
		_ = c.out.WriteSettings(
			http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(config.MaxCalls)},
			http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(c.callWindow())},
			http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: config.MaxHeaderBytes},
		)
		_ = c.out.WriteWindowUpdate(0, connWindow-initialWindow)
	})
	defer context.AfterFunc(c.server.draining, func() { c.locked(func() { c.goAway(http2.ErrCodeNo) }) })()
	defer context.AfterFunc(c.server.closing, c.cancel)()
	context.AfterFunc(c.ctx, c.close)
	var writer sync.WaitGroup
	writer.Go(c.write)
	c.locked(func() { c.watch = time.AfterFunc(config.Patience/stallLooks, c.look) })

	if code, ok := errors.AsType[http2.ConnectionError](c.read()); ok {
		c.locked(func() {
			c.goAway(http2.ErrCode(code))
			c.dropCalls()
		})
		_ = c.socket.SetDeadline(time.Now().Add(linger))
		_, _ = io.Copy(io.Discard, c.socket)
	}
	c.cancel()
	c.close()
	c.locked(func() { c.watch.Stop() })
	writer.Wait()
}

func (c *conn) locked(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

func (c *conn) close() {
	c.locked(func() {
		c.dropCalls()
		c.output.close()
	})
	_ = c.socket.Close()
}

func (c *conn) dropCalls() {
	for _, call := range c.calls {
		call.forget()
	}
}

func (c *conn) goAway(code http2.ErrCode) {
	c.draining = true
	_ = c.out.WriteGoAway(c.lastID, code, nil)
}

// look ends the calls that have stalled, and the connection if its client has gone silent.
func (c *conn) look() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return
	}
	every := c.server.config.Patience / stallLooks
	c.watch.Reset(every)
	c.endStalled()
	switch c.silence += every; {
	case c.heard.Swap(false):
		c.silence = 0
	case c.silence >= 2*quietTime:
		c.cancel()
	case c.silence >= quietTime && c.silence-every < quietTime:
		_ = c.out.WritePing(false, [8]byte{})
	}
}

// read returns an http2.ConnectionError if the client broke the protocol.
func (c *conn) read() error {
	defer c.finishGathering()
	var preface [len(http2.ClientPreface)]byte
	if _, err := io.ReadFull(c.ahead, preface[:]); err != nil {
		return err
	} else if string(preface[:]) != http2.ClientPreface {
		return errProtocol
	}
	for first := true; c.awaitRoom(); first = false {
		frame, err := c.in.ReadFrame()
		c.heard.Store(true)
		if err == nil && first && frame.Header().Type != http2.FrameSettings {
			err = errProtocol
		} else if err == nil {
			err = c.take(frame)
		} else if _, ok := errors.AsType[http2.StreamError](err); ok {
			// It may have been headers, and without them no later ones can be decoded.
			err = errProtocol
		}
		if err == nil {
			continue
		}
		if bad, ok := errors.AsType[http2.StreamError](err); ok {
			c.locked(func() { c.reset(bad.StreamID, bad.Code) })
		} else if errors.Is(err, http2.ErrFrameTooLarge) {
			return http2.ConnectionError(http2.ErrCodeFrameSize)
		} else {
			return err
		}
	}
	return nil
}

func (c *conn) take(frame http2.Frame) error {
	switch frame.(type) {
	case *http2.DataFrame, *http2.RSTStreamFrame, *http2.WindowUpdateFrame:
		if id := frame.Header().StreamID; id > c.newestID || id%2 == 0 && id != 0 {
			return errProtocol // no such call has begun
		}
	}
	switch f := frame.(type) {
	case *http2.HeadersFrame:
		return c.beginHead(f)
	case *http2.ContinuationFrame:
		return c.continueHead(f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.DataFrame:
		return c.data(f)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch f := frame.(type) {
	case *http2.RSTStreamFrame:
		if call := c.calls[f.StreamID]; call != nil {
			call.forget()
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			return c.out.WritePing(true, f.Data)
		}
	case *http2.SettingsFrame:
		if !f.IsAck() {
			return c.settings(f)
		}
	case *http2.WindowUpdateFrame:
		return c.widen(f.StreamID, int64(f.Increment))
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

func (c *conn) reset(id uint32, code http2.ErrCode) {
	_ = c.out.WriteRSTStream(id, code)
	if call := c.calls[id]; call != nil {
		call.forget()
	}
}

func (c *conn) settings(f *http2.SettingsFrame) error {
	before := c.peerCallWindow
	err := f.ForeachSetting(func(s http2.Setting) error {
		switch s.ID {
		case http2.SettingInitialWindowSize:
			c.peerCallWindow = int64(s.Val)
		case http2.SettingHeaderTableSize:
			c.headers.SetMaxDynamicTableSizeLimit(min(s.Val, tableBytes))
			c.indexed = indexedFields{}
		}
		return s.Valid()
	})
	if err != nil {
		return err
	}
	_ = c.out.WriteSettingsAck()
	if c.peerCallWindow > before {
		for _, call := range c.calls {
			if c.peerCallWindow+call.credit > math.MaxInt32 {
				return http2.ConnectionError(http2.ErrCodeFlowControl)
			}
			call.push()
		}
	}
	return nil
}

func (c *conn) widen(id uint32, by int64) error {
	if id == 0 {
		if c.peerWindow += by; c.peerWindow > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
		c.feedStarved()
	} else if call := c.calls[id]; call != nil {
		if call.credit += by; c.peerCallWindow+call.credit > math.MaxInt32 {
			return http2.StreamError{StreamID: id, Code: http2.ErrCodeFlowControl}
		}
		call.push()
	}
	return nil
}
