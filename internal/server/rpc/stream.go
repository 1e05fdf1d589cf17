package rpc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

var (
	errCancelled  = status.Error(codes.Canceled, "the call has ended")
	errNoMetadata = status.Error(codes.Unimplemented, "responses carry no metadata")
)

// stream is a call that has a goroutine, as the grpc.ServerStream that generated code expects.
type stream struct {
	call   *Call
	ctx    context.Context
	cancel context.CancelFunc

	inbox   *bytes.Buffer
	arrived sync.Cond
	sent    sync.Cond
}

type streamKey struct{}

func newStream(call *Call) *stream {
	s := &stream{call: call}
	s.ctx, s.cancel = context.WithCancel(context.WithValue(call.conn.ctx, streamKey{}, s))
	s.arrived.L, s.sent.L = &call.conn.mu, &call.conn.mu
	return s
}

// Unread is how many bytes have arrived for the call that ctx belongs to, and wait to be received.
func Unread(ctx context.Context) int {
	s, ok := ctx.Value(streamKey{}).(*stream)
	if !ok {
		return 0
	}
	s.call.conn.mu.Lock()
	defer s.call.conn.mu.Unlock()
	return len(s.unread())
}

func (s *stream) run(handler func(grpc.ServerStream) error) {
	defer func() { <-s.call.conn.handlers }()
	if s.ctx.Err() == nil {
		s.call.Fail(handler(s))
	}
}

func (s *stream) unread() []byte {
	if s.inbox == nil {
		return nil
	}
	return s.inbox.Bytes()
}

func (s *stream) arrive(b []byte) {
	if s.inbox == nil {
		s.inbox = newBuffer()
	}
	s.inbox.Write(b)
	s.arrived.Signal()
}

func (s *stream) end() {
	s.cancel()
	freeBuffer(s.inbox)
	s.inbox = nil
	s.arrived.Broadcast()
	s.sent.Broadcast()
}

func (s *stream) Context() context.Context { return s.ctx }

func (s *stream) RecvMsg(m any) error {
	message := newBuffer()
	defer freeBuffer(message)
	if err := s.next(message); err != nil {
		return err
	}
	return Malformed(s.call.conn.server.config.Codec.Unmarshal(mem.BufferSlice{mem.SliceBuffer(message.Bytes())}, m))
}

// Malformed turns a decoder's error, if there is one, into the status that gRPC gives it.
func Malformed(err error) error {
	if err == nil {
		return nil
	}
	return status.Errorf(codes.Internal, "the message cannot be decoded: %v", err)
}

// next copies the message out, so that it can be decoded without the lock.
func (s *stream) next(into *bytes.Buffer) error {
	call := s.call
	call.conn.mu.Lock()
	defer call.conn.mu.Unlock()
	for ; !call.gone; s.arrived.Wait() {
		message, err := call.conn.firstMessage(s.unread())
		switch {
		case err != nil:
			return err
		case message != nil:
			into.Write(message)
			call.consume(len(s.inbox.Next(prefixBytes + len(message))))
			if s.inbox.Len() == 0 {
				freeBuffer(s.inbox)
				s.inbox = nil
			}
			return nil
		case call.requested && len(s.unread()) > 0:
			return errCutShort
		case call.requested:
			return io.EOF
		}
	}
	return errCancelled
}

// receiveOnly reads a unary call's request.
func receiveOnly(s grpc.ServerStream, request any) error {
	err := s.RecvMsg(request)
	if errors.Is(err, io.EOF) {
		return errNotOne
	} else if err != nil {
		return err
	}
	if err = s.RecvMsg(request); errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return err
	}
	return errNotOne
}

// SendMsg waits only while the client is behind with earlier messages.
func (s *stream) SendMsg(m any) error {
	call := s.call
	message, err := call.conn.server.config.Codec.Marshal(m)
	defer message.Free()
	if err != nil {
		return status.Errorf(codes.Internal, "the response cannot be encoded: %v", err)
	}
	call.conn.awaitRoom()
	call.conn.mu.Lock()
	defer call.conn.mu.Unlock()
	for call.pending != nil {
		s.sent.Wait()
	}
	if call.gone {
		return errCancelled
	}
	call.queue(message)
	call.push()
	return nil
}

func (*stream) SetHeader(metadata.MD) error  { return errNoMetadata }
func (*stream) SendHeader(metadata.MD) error { return errNoMetadata }
func (*stream) SetTrailer(metadata.MD)       {}
