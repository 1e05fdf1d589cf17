package intake

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"headroom/internal/host/socket"
)

// Conn is a client's connection. It buffers what it reads, but holds no buffer while it waits for data.
// Only one goroutine at a time may read it.
//
// Go looks at the network only when no goroutine can run, so a connection that always has more to read
// would keep all the others unheard. It therefore waits for a turn after each slice. Whatever the edge has
// no time for stays in the socket, and TCP slows its sender.
//
// Many connections that wake together would each take a slice before any answer could leave. So while their party
// is busy, no slice is served without a turn, not even the rest of one that was begun before.
type Conn struct {
	net.Conn
	listener *Listener
	party    atomic.Pointer[Party] // It changes under the listener's lock.
	raw      syscall.RawConn
	attempt  func(fd uintptr) bool // This is readSocket, bound once.

	unread *bytes.Buffer // Nil when empty.
	served int           // This many bytes were read since the last wait, for data or for a turn.
	inTurn bool          // The bytes being served have waited for a turn.
	ended  error

	accountAsked sync.Once
	ownAccount   bool

	derived atomic.Pointer[derivedContext] // See WithValue.

	working   atomic.Int32
	idleSince atomic.Int64  // This is a reading of sinceStart.
	arrived   atomic.Int64  // So is this.
	opened    time.Duration // And this.
	evicted   chan struct{} // Closing it takes the connection out of all lines, which could otherwise grow past the number of places.
}

func newConn(l *Listener, tcp *net.TCPConn) (*Conn, error) {
	c := &Conn{listener: l, opened: sinceStart(), evicted: make(chan struct{})}
	c.attempt = c.readSocket
	c.party.Store(l.strangers)
	var errs [4]error
	c.Conn, errs[0] = socket.Wrap(tcp)
	if c.raw, errs[1] = tcp.SyscallConn(); errs[1] == nil {
		errs[2] = c.raw.Control(func(fd uintptr) { errs[3] = socket.Stamp(fd) })
	}
	return c, errors.Join(errs[:]...)
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (c *Conn) Read(b []byte) (int, error) {
	if c.unread == nil && c.ended == nil {
		if c.inTurn = c.served >= slice; c.inTurn {
			c.YieldTurn()
			c.served = 0
		}
		if err := c.raw.Read(c.attempt); err != nil {
			return 0, err
		}
	}
	if c.unread == nil {
		return 0, c.ended
	}
	c.GiveWay()
	n, _ := c.unread.Read(b)
	c.served += n
	c.dropIfEmpty()
	return n, nil
}

// GiveWay waits for a turn if the party is busy and the present slice has had none, and then for its stint. It counts as a read.
// A layer that buffers, as TLS does, needs it wherever it hands bytes on.
func (c *Conn) GiveWay() {
	if !c.inTurn && c.Party().Busy() {
		c.inTurn = true
		c.YieldTurn()
	}
	if c.inTurn {
		c.Pause()
	} else {
		c.AwaitStint()
	}
}

// Write waits for the party's stint, since one sync can bring answers for thousands of its connections.
func (c *Conn) Write(b []byte) (int, error) {
	c.AwaitStint()
	return c.Conn.Write(b)
}

// AwaitStint comes before a short piece of work. It waits if the party has had the core for long enough.
func (c *Conn) AwaitStint() {
	if p := c.Party(); p.hasRivals() {
		p.light.await(&c.listener.rounds, p, c.evicted)
	}
}

// Pause is AwaitStint between the pieces of a long job.
func (c *Conn) Pause() {
	if p := c.Party(); p.hasRivals() {
		p.heavy.await(&c.listener.rounds, p, c.evicted)
	}
}

// Party is the one that the connection's time, memory and place are counted against.
func (c *Conn) Party() *Party { return c.party.Load() }

// Join says whose token the connection has just shown.
func (c *Conn) Join(p *Party) {
	if c.Party() != p {
		c.listener.move(c, p)
	}
}

// readSocket fills the buffer up to one slice. It reports false if the caller must wait for data.
func (c *Conn) readSocket(fd uintptr) bool {
	if c.unread == nil {
		c.unread = buffers.Get().(*bytes.Buffer)
	}
	if want := slice - c.unread.Len(); want > 0 && c.ended == nil {
		c.unread.Grow(want)
		room := c.unread.AvailableBuffer()[:want]
		switch n, lay, err := socket.ReadStamped(fd, room); {
		case n > 0:
			c.arrived.Store(int64(sinceStart() - lay))
			c.unread.Write(room[:n])
		case err == nil:
			c.ended = io.EOF
		case !errors.Is(err, syscall.EAGAIN):
			c.ended = &net.OpError{Op: "read", Net: "tcp", Addr: c.RemoteAddr(), Err: os.NewSyscallError("read", err)}
		}
	}
	if c.dropIfEmpty(); c.unread == nil && c.ended == nil {
		c.served, c.inTurn = 0, false
		return false
	}
	return true
}

func (c *Conn) dropIfEmpty() {
	if c.unread.Len() == 0 {
		c.unread.Reset()
		buffers.Put(c.unread)
		c.unread = nil
	}
}

// AwaitTurn is for calls that have a goroutine each. Hundreds of them can be ready at once, and would
// otherwise all be served before anything else is heard.
func (c *Conn) AwaitTurn() {
	c.listener.awaitCallsTurn(c.Party(), c.evicted)
	c.AwaitStint()
}

// AwaitHandshake comes before the costly part of a TLS handshake. Thousands of clients may begin theirs at once, long after they have connected.
//
// It fails if the client has given up, or the connection has been closed. Once the kernel's queue is longer than the clients'
// patience, that is true of nearly all, and their handshakes would keep it that long for good.
func (c *Conn) AwaitHandshake() error {
	if !c.listener.awaitHandshakesTurn(c.evicted, c.HungUp) {
		return net.ErrClosed
	}
	return nil
}

// YieldTurn follows a whole slice of work, and returns once every other connection has been heard.
func (c *Conn) YieldTurn() { c.listener.awaitTurn(c.Party(), c.evicted) }

// Arrived is when the last bytes that were read had reached the machine. On a busy core, that is long before.
func (c *Conn) Arrived() time.Time { return start.Add(time.Duration(c.arrived.Load())) }

// BeginWork keeps the connection from being closed to make room, until the matching EndWork.
func (c *Conn) BeginWork() { c.working.Add(1) }

// EndWork may be called from any goroutine.
func (c *Conn) EndWork() {
	c.idleSince.Store(int64(sinceStart()))
	c.working.Add(-1)
}

// Crowded reports that few places are left, so that a connection which can be opened again should give up its own.
func (c *Conn) Crowded() bool { return c.listener.crowded() }

// HungUp reports, without waiting, whether the client has closed its side. It counts as a read.
func (c *Conn) HungUp() bool {
	err := c.raw.Control(func(fd uintptr) {
		c.readSocket(fd)
		c.readSocket(fd) // The first read may have found only TLS's farewell.
	})
	return err != nil || c.ended != nil
}

// Close frees the connection's place.
func (c *Conn) Close() error {
	defer c.listener.leave(c)
	return c.Conn.Close()
}

type contextKey struct{}

// NewContext returns a context for the calls that arrive on c.
func NewContext(ctx context.Context, c *Conn) context.Context {
	return context.WithValue(ctx, contextKey{}, c)
}

// FromContext returns the connection that a call arrived on.
func FromContext(ctx context.Context) *Conn { return ctx.Value(contextKey{}).(*Conn) }

// derivedContext is what context.WithValue has made of its arguments.
type derivedContext struct {
	context.Context
	parent     context.Context
	key, value any
}

// WithValue is context.WithValue, except that calls in a row on one connection share the result if they can.
func WithValue(ctx context.Context, key, value any) context.Context {
	c, _ := ctx.Value(contextKey{}).(*Conn)
	if c == nil {
		return context.WithValue(ctx, key, value)
	}
	last := c.derived.Load()
	if last == nil || last.parent != ctx || last.key != key || last.value != value {
		last = &derivedContext{context.WithValue(ctx, key, value), ctx, key, value}
		c.derived.Store(last)
	}
	return last.Context
}

// MemoryOf returns the memory that a call's connection is counted against.
func MemoryOf(ctx context.Context) *Memory { return &FromContext(ctx).Party().Memory }
