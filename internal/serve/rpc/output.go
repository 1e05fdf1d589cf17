package rpc

import (
	"bytes"
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"headroom/internal/serve/intake"
)

const (
	// Past maxUnsentData, responses wait in their calls, whose number is limited. The client is still
	// read from: Node's reads nothing while a write of its own is blocked, so both would wait for ever.
	maxUnsentData = 256 << 10
	// maxUnsent is how much may wait, with headers and acknowledgements, before it is no longer read from.
	// Far less may if refusing calls has not kept the server's memory down, as when many only send pings.
	maxUnsent = 4 * maxUnsentData
)

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func newBuffer() *bytes.Buffer { return buffers.Get().(*bytes.Buffer) }

func freeBuffer(b *bytes.Buffer) {
	if b != nil {
		b.Reset()
		buffers.Put(b)
	}
}

// output gathers frames for the writer, so that all the answers of one sync leave in one system call.
// The connection's lock guards it. Writing a frame to out cannot fail.
type output struct {
	out     *http2.Framer
	headers *hpack.Encoder
	block   bytes.Buffer // where headers writes
	indexed indexedFields

	outgoing int // So many bytes are unsent or being written,
	counted  int // and this is their part of the holding.
	places   int // So many calls are placed.

	held   intake.Holding
	unsent *bytes.Buffer
	full   atomic.Bool
	closed bool
	work   sync.Cond // the writer waits on it
	room   sync.Cond // whoever finds it full waits on it

	peerWindow     int64
	peerCallWindow int64     // what each call starts with
	starved        list.List // of calls that wait for allowance
}

func (o *output) initOutput(mu *sync.Mutex) {
	o.out, o.headers = http2.NewFramer(o, nil), hpack.NewEncoder(&o.block)
	o.work.L, o.room.L = mu, mu
	o.peerWindow, o.peerCallWindow = initialWindow, initialWindow
}

// Write takes a frame from out.
func (o *output) Write(frame []byte) (int, error) {
	if o.unsent == nil {
		o.unsent = newBuffer()
		o.work.Signal()
	}
	o.countOutgoing(len(frame))
	if size := o.unsent.Len() + len(frame); size > maxUnsent || size > intake.Grain && o.held.FarTooMuch() {
		o.full.Store(true)
	}
	return o.unsent.Write(frame)
}

// allowance is how many bytes of responses the connection takes now.
func (o *output) allowance() int64 {
	if o.unsent != nil && o.unsent.Len() >= maxUnsentData {
		return 0
	}
	return o.peerWindow
}

func (o *output) feedStarved() {
	for o.allowance() > 0 && o.starved.Len() > 0 {
		call := o.starved.Remove(o.starved.Front()).(*Call)
		call.starving = nil
		call.push()
	}
}

func (o *output) close() {
	o.closed = true
	o.held.Clear()
	o.work.Signal()
	o.room.Broadcast()
}

// writeHeaders takes names and values in turn.
func (o *output) writeHeaders(id uint32, last bool, fields ...string) {
	o.block.Reset()
	for i := 0; i < len(fields); i += 2 {
		o.writeField(fields[i], fields[i+1])
	}
	fragment := o.block.Next(frameBytes)
	_ = o.out.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: fragment, EndHeaders: o.block.Len() == 0, EndStream: last})
	for o.block.Len() > 0 {
		fragment = o.block.Next(frameBytes)
		_ = o.out.WriteContinuation(id, o.block.Len() == 0, fragment)
	}
}

// indexedFields has the last few fields that the encoder wrote as one byte, which is their place in its table. They are
// those of every answer, which spares the encoder its search for them. It must be emptied whenever the table may change.
type indexedFields struct {
	fields [4]struct {
		name, value string
		code        byte
	}
	next int
}

func (o *output) writeField(name, value string) {
	known := &o.indexed
	for i := range known.fields {
		if f := &known.fields[i]; f.code != 0 && f.name == name && f.value == value {
			o.block.WriteByte(f.code)
			return
		}
	}
	before := o.block.Len()
	_ = o.headers.WriteField(hpack.HeaderField{Name: name, Value: value})
	if o.block.Len() != before+1 { // Every other form of a field is longer: see RFC 7541, section 6.
		*known = indexedFields{}
		return
	}
	f := &known.fields[known.next]
	f.name, f.value, f.code, known.next = name, value, o.block.Bytes()[before], (known.next+1)%len(known.fields)
}

// awaitRoom reports false once the connection is closed.
func (c *conn) awaitRoom() bool {
	if !c.full.Load() {
		return true
	}
	c.finishGathering()
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.full.Load() && !c.closed {
		c.room.Wait()
	}
	return !c.closed
}

func (c *conn) write() {
	defer c.cancel()
	for lingering, written := false, 0; ; {
		c.mu.Lock()
		c.countOutgoing(-written)
		for c.unsent == nil && !c.closed {
			if c.draining && len(c.calls) == 0 && !lingering {
				lingering = true
				time.AfterFunc(linger, c.cancel)
			}
			c.work.Wait()
		}
		frames, closed := c.unsent, c.closed
		if c.unsent = nil; c.full.Swap(false) {
			c.room.Broadcast()
		}
		c.feedStarved()
		c.mu.Unlock()
		if closed {
			return
		}
		if _, err := c.socket.Write(frames.Bytes()); err != nil {
			return
		}
		written = frames.Len()
		freeBuffer(frames)
	}
}
