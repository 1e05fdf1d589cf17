package rpc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/metadata"

	"headroom/api/reason"
	"headroom/internal/serve/intake"
)

var (
	errCancelled  = reason.Cancelled.New("the call has ended")
	errCutOff     = reason.Unavailable.New("the call was cut off, and may have taken effect")
	errNoMetadata = reason.NotSupported.New("responses carry no metadata")
)

// Stream is a call that has a goroutine. It is also the grpc.ServerStream that generated code
// expects. One goroutine may receive while another sends.
type Stream struct {
	call   *Call
	ctx    context.Context
	served context.Context // This is the handler's, which may end sooner.
	cancel context.CancelFunc

	authorization string

	inbox    *bytes.Buffer
	arrivals arrivals
	arrived  sync.Cond
	sent     sync.Cond
}

func newStream(call *Call, authorization string) *Stream {
	s := &Stream{call: call, authorization: authorization}
	s.ctx, s.cancel = context.WithCancel(context.WithValue(call.ctx, streamKey{}, s))
	s.served = s.ctx
	s.arrived.L, s.sent.L = &call.conn.mu, &call.conn.mu
	return s
}

func (s *Stream) run(handler Handler) {
	call := s.call
	err := s.ctx.Err()
	if err == nil {
		err = handler(s)
	}
	if err != nil && call.conn.ctx.Err() != nil { // A caller that still listens did not cancel it.
		err = errCutOff
	}
	call.conn.locked(func() {
		call.running = false
		call.setPlaced(false)
		call.finish(err)
		call.recount()
	})
	<-call.conn.handlers
}

func (s *Stream) unread() []byte {
	if s.inbox == nil {
		return nil
	}
	return s.inbox.Bytes()
}

func (s *Stream) arrive(b []byte) {
	switch {
	case s.inbox != nil:
	case s.call.bulk:
		s.inbox = newBuffer()
	default: // Only its contents are counted, and one from the pool may be of any size.
		s.inbox = new(bytes.Buffer)
	}
	s.inbox.Write(b)
	s.arrivals.add(len(b), time.Now())
	s.arrived.Signal()
}

func (s *Stream) dropInbox() {
	if s.call.bulk {
		freeBuffer(s.inbox)
	}
	s.inbox = nil
}

func (s *Stream) end() {
	s.cancel()
	s.dropInbox()
	s.arrived.Broadcast()
	s.sent.Broadcast()
	s.call.conn.room.Broadcast()
}

// CutOff ends a call at once, even if its handler is waiting for the client. The client learns the status if nothing
// is in the way. A call over HTTP/1 has its connection to itself, and loses that.
func CutOff(ctx context.Context, outcome error) {
	s, ok := ctx.Value(streamKey{}).(*Stream)
	if !ok {
		_ = intake.FromContext(ctx).Close() // It fails only the second time.
		return
	}
	call := s.call
	call.conn.locked(func() {
		call.hurry()
		if call.finish(outcome); !call.gone {
			call.conn.reset(call.id, http2.ErrCodeCancel)
		}
	})
}

// Context ends with the call.
func (s *Stream) Context() context.Context { return s.served }

// Authorization is the request's header of that name.
func (s *Stream) Authorization() string { return s.authorization }

// Receive waits for a message, and hands it to take, followed by any that have arrived within the first
// gather bytes. They are valid only during take. It returns io.EOF after the last message, and
// stops at take's first error.
func (s *Stream) Receive(gather int, take func(message []byte) error) error {
	if s.call.zipped {
		gather = 0 // A few bytes could stand for any number of full batches.
	}
	messages, err := s.next(gather)
	if err != nil {
		return err
	}
	defer freeBuffer(messages)
	for b := messages.Bytes(); len(b) > 0 && err == nil; {
		message, _ := s.call.firstMessage(b) // next has checked it.
		b = b[len(message):]
		if message, err = s.call.unpack(message); err == nil {
			err = s.call.take(len(message))
		}
		if err == nil {
			err = take(message)
		}
	}
	return err
}

// next copies whole messages out, so that they can be decoded without the lock. It holds no buffer while it waits.
func (s *Stream) next(gather int) (messages *bytes.Buffer, _ error) {
	err := s.read(func(b []byte) (int, error) {
		n, err := s.call.wholeMessages(b, gather)
		if n > 0 {
			messages = newBuffer()
			messages.Write(b[:n])
		}
		return n, err
	})
	return messages, err
}

// read shows take what has arrived of the request, again and again until it takes some or fails.
func (s *Stream) read(take func(unread []byte) (int, error)) error {
	call := s.call
	call.conn.mu.Lock()
	defer call.conn.mu.Unlock()
	for ; !call.gone && !call.finished; s.arrived.Wait() {
		b := s.unread()
		switch n, err := take(b); {
		case n > 0:
			s.inbox.Next(n)
			s.arrivals.read(n)
			if call.consume(n); n == len(b) {
				s.dropInbox()
			} else if !call.bulk && s.inbox.Cap() > 4*s.inbox.Len()+handlerBytes { // One byte must not keep a large buffer.
				s.inbox = bytes.NewBuffer(bytes.Clone(s.inbox.Bytes()))
			}
			call.recount()
			return nil
		case err != nil:
			return err
		case call.requested && len(b) > 0:
			return errCutShort
		case call.requested:
			return io.EOF
		}
	}
	return errCancelled
}

// wholeMessages returns the length of the first message, and of any more that end within gather.
func (c *Call) wholeMessages(b []byte, gather int) (n int, err error) {
	for {
		message, err := c.firstMessage(b[n:])
		end := n + len(message)
		if message == nil || n > 0 && end > gather {
			return n, err
		}
		n = end
	}
}

// Send sends message(0) to message(count-1), as Call.Reply does. It waits only while the client is
// behind with earlier messages.
func (s *Stream) Send(count int, message func(int) any) error {
	messages := newBuffer()
	for i := range count {
		if err := encode(messages, message(i)); err != nil {
			return err
		}
	}
	if err := s.call.checkResponse(messages); err != nil {
		return err
	}
	return s.whenSent(func(call *Call) {
		call.queue(messages)
		call.push()
	})
}

// whenSent waits until earlier data has gone, and then runs f under the lock, unless the call has ended.
func (s *Stream) whenSent(f func(*Call)) error {
	call := s.call
	call.conn.mu.Lock()
	defer call.conn.mu.Unlock()
	for call.conn.full.Load() && !call.gone {
		call.conn.room.Wait()
	}
	for call.pending != nil {
		s.sent.Wait()
	}
	if call.gone || call.finished || s.ctx.Err() != nil {
		return errCancelled
	}
	f(call)
	return nil
}

func (s *Stream) RecvMsg(m any) error {
	return s.Receive(0, func(message []byte) error { return Decode(message, m) })
}

func (s *Stream) SendMsg(m any) error { return s.Send(1, func(int) any { return m }) }

func (*Stream) SetHeader(metadata.MD) error  { return errNoMetadata }
func (*Stream) SendHeader(metadata.MD) error { return errNoMetadata }
func (*Stream) SetTrailer(metadata.MD)       {}

// ReceiveOnly reads the request of a method that takes exactly one message.
func (s *Stream) ReceiveOnly(request any) error {
	if err := s.RecvMsg(request); errors.Is(err, io.EOF) {
		return errNotOne
	} else if err != nil {
		return err
	}
	if err := s.Receive(0, func([]byte) error { return errNotOne }); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}
