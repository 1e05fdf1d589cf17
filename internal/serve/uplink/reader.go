package uplink

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	maxHeadBytes = 32 << 10
	// maxResponseBytes is what the Go client takes. A large fleet's status comes nearest to it.
	maxResponseBytes = 64 << 20
	// maxGatheredBytes is for all of one server's together. A node works on two such answers at once.
	maxGatheredBytes = 2 * maxResponseBytes
)

var (
	errProtocol = errors.New("it does not keep to HTTP/2")
	errHungUp   = errors.New("it closed the connection")
	errStopping = errors.New("it is stopping")
	errTooLong  = errors.New("its response is too long")
)

// reader takes a connection's frames.
type reader struct {
	*Conn
	in       *http2.Framer
	received int // The connection's window has not been given these bytes back.

	// These are for the headers or trailers that are being read.
	decoder   *hpack.Decoder
	fields    Fields
	headBytes int
	endsCall  bool
}

func newReader(c *Conn, stream io.Reader) *reader {
	r := &reader{Conn: c, in: http2.NewFramer(nil, bufio.NewReaderSize(stream, 8<<10))}
	r.in.SetReuseFrames()
	r.in.SetMaxReadFrameSize(frameBytes)
	r.decoder = hpack.NewDecoder(tableBytes, func(f hpack.HeaderField) { r.fields, r.headBytes = append(r.fields, f), r.headBytes+int(f.Size()) })
	r.decoder.SetMaxStringLength(maxHeadBytes)
	return r
}

func (r *reader) run() error {
	for {
		frame, err := r.in.ReadFrame()
		if err == nil {
			err = r.take(frame)
		}
		switch {
		case errors.Is(err, io.EOF): // To a call, that would mean a whole response.
			return errHungUp
		case err != nil:
			return err
		}
	}
}

func (r *reader) take(frame http2.Frame) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.unsent) > maxUnsent {
		return errProtocol
	}
	if r.ready {
		r.watch.heard()
	}
	call := r.calls[frame.Header().StreamID] // Nil if it has been cancelled.
	switch f := frame.(type) {
	case *http2.HeadersFrame:
		r.fields, r.headBytes, r.endsCall = r.fields[:0], 0, f.StreamEnded()
		return r.head(call, f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.ContinuationFrame:
		return r.head(call, f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.DataFrame:
		return r.data(call, f)
	case *http2.SettingsFrame:
		return r.settings(f)
	case *http2.PingFrame:
		if !f.IsAck() {
			return r.out.WritePing(true, f.Data)
		}
	case *http2.WindowUpdateFrame:
		if f.StreamID == 0 {
			r.window += int64(f.Increment)
		} else if call != nil {
			call.credit += int64(f.Increment)
		}
		r.widened.Broadcast()
	case *http2.RSTStreamFrame:
		if call != nil {
			call.finish(fmt.Errorf("it reset the call with %s", f.ErrCode))
		}
	case *http2.GoAwayFrame:
		return r.goAway(f.LastStreamID)
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

func (r *reader) head(call *Call, fragment []byte, ended bool) error {
	if _, err := r.decoder.Write(fragment); err != nil || r.headBytes > maxHeadBytes {
		return errProtocol
	}
	if !ended {
		return nil
	}
	if err := r.decoder.Close(); err != nil || call == nil {
		return err
	}
	switch {
	case call.begun && r.endsCall:
		call.unread.Trailers = slices.Clone(r.fields)
	case call.begun, len(r.fields) == 0, r.fields[0].Name != ":status":
		return errProtocol
	case strings.HasPrefix(r.fields[0].Value, "1") && !r.endsCall: // The final response is yet to come.
		return nil
	default:
		call.begun, call.unread.Head = true, slices.Clone(r.fields)
	}
	call.arrived(r.endsCall)
	return nil
}

func (r *reader) data(call *Call, f *http2.DataFrame) error {
	if r.received += int(f.Length); r.received >= connWindow/4 {
		_ = r.out.WriteWindowUpdate(0, uint32(r.received))
		r.received = 0
	}
	switch {
	case call == nil:
		return nil
	case !call.begun, int(f.Length) > call.allowed:
		return errProtocol
	case len(call.unread.Body) > maxResponseBytes, !call.streamed && r.server.gathered.Load() > maxGatheredBytes:
		call.cancel(errTooLong)
		return nil
	case !call.streamed:
		r.server.gathered.Add(int64(len(f.Data())))
	}
	call.unread.Body, call.allowed = append(call.unread.Body, f.Data()...), call.allowed-int(f.Length)
	if !call.streamed && call.allowed < Window*3/4 {
		call.allow(connWindow)
	}
	call.arrived(f.StreamEnded())
	return nil
}

func (call *Call) arrived(last bool) {
	switch {
	case last && call.requested:
		call.finish(io.EOF)
	case last: // The server would go on waiting for the rest of the request.
		call.cancel(io.EOF)
	case call.streamed:
		call.wake()
	}
}

func (r *reader) settings(f *http2.SettingsFrame) error {
	if f.IsAck() {
		return nil
	}
	err := f.ForeachSetting(func(s http2.Setting) error {
		switch s.ID {
		case http2.SettingInitialWindowSize:
			r.callWindow = int64(s.Val)
		case http2.SettingMaxConcurrentStreams:
			r.maxCalls = int(s.Val)
		case http2.SettingHeaderTableSize:
			r.encoder.SetMaxDynamicTableSizeLimit(min(s.Val, tableBytes))
		}
		return s.Valid()
	})
	if err != nil {
		return err
	}
	if !r.ready {
		r.ready = true
		r.watch.heard()
		close(r.greeted)
	}
	r.widened.Broadcast()
	return r.out.WriteSettingsAck()
}

func (r *reader) goAway(lastTaken uint32) error {
	for id, call := range r.calls {
		if id > lastTaken {
			call.finish(errStopping)
		}
	}
	if r.spent = true; len(r.calls) == 0 {
		return errStopping
	}
	return nil
}
