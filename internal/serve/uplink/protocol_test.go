package uplink

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/http2"
)

// These tests hold the client to the parts of RFC 9113 that an edge seldom or never uses.

// script is a server that does only what a test does for it.
type script struct {
	*http2.Framer
	t *testing.T
}

func (s script) check(errs ...error) {
	s.t.Helper()
	if err := errors.Join(errs...); err != nil {
		s.t.Fatal(err)
	}
}

// dialScript connects to a script, which has greeted.
func dialScript(t *testing.T, settings ...http2.Setting) (*Conn, script) {
	t.Helper()
	return dialScriptOf(t, new(Server), settings...)
}

func dialScriptOf(t *testing.T, shared *Server, settings ...http2.Setting) (*Conn, script) {
	t.Helper()
	s := script{t: t}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	s.check(err)
	defer l.Close()
	c := Dial(l.Addr().String(), nil, shared)
	server, err := l.Accept()
	s.check(err)
	t.Cleanup(func() { _ = server.Close() })
	s.Framer = http2.NewFramer(server, server)
	_, err = io.CopyN(io.Discard, server, int64(len(http2.ClientPreface)))
	s.check(err, s.WriteSettings(settings...))
	return c, s
}

func (s script) start(c *Conn) *Call {
	call, err := c.Start(s.t.Context(), post)
	s.check(err)
	return call
}

// head sends a status, as a literal with the static table's eighth name.
func (s script) head(id uint32, status string, last bool) error {
	return s.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: append([]byte{8, 3}, status...), EndHeaders: true, EndStream: last})
}

// expectData reads so many bytes of data, and wants no more before the answer to a ping.
func (s script) expectData(bytes int) {
	s.t.Helper()
	for pinged := false; ; {
		if bytes == 0 && !pinged {
			pinged = true
			s.check(s.WritePing(false, [8]byte{}))
		}
		frame, err := s.ReadFrame()
		s.check(err)
		switch f := frame.(type) {
		case *http2.DataFrame:
			if bytes -= len(f.Data()); bytes < 0 {
				s.t.Fatalf("%d bytes too many have come", -bytes)
			}
		case *http2.PingFrame:
			if f.IsAck() {
				return
			}
		}
	}
}

// endOf returns a streamed call's status and outcome.
func endOf(call *Call) (status string, outcome error) {
	for outcome == nil {
		var part Response
		part, outcome = call.Receive(nil)
		status += part.Head.Get(":status")
	}
	return status, outcome
}

func TestNewSettingsMoveTheWindowOfACallUnderWayEvenBelowZero(t *testing.T) {
	t.Parallel()
	window := func(bytes uint32) http2.Setting { return http2.Setting{ID: http2.SettingInitialWindowSize, Val: bytes} }
	c, s := dialScript(t, window(100))
	go s.start(c).Send(make([]byte, Window+7), true)
	s.expectData(100)
	s.check(s.WriteSettings(window(10)), s.WriteWindowUpdate(1, 95))
	s.expectData(5)
	s.check(s.WriteSettings(window(1 << 20)))
	s.expectData(Window - 105) // The connection's window does not follow the settings.
	s.check(s.WriteWindowUpdate(0, 7))
	s.expectData(7)
}

func TestResetsAndGoAwayEndOnlyTheCallsThatTheyName(t *testing.T) {
	t.Parallel()
	c, s := dialScript(t, http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: 4})
	answered, reset, taken, untaken := s.start(c), s.start(c), s.start(c), s.start(c)
	if _, err := c.Start(t.Context(), post); !errors.Is(err, ErrFull) {
		t.Errorf("a fifth call gave %v", err)
	}
	s.check(s.head(1, "200", true), s.WriteRSTStream(1, http2.ErrCodeNo), s.head(3, "200", false), s.WriteRSTStream(3, http2.ErrCodeNo),
		s.WriteGoAway(lastID, http2.ErrCodeNo, nil), s.WriteGoAway(5, http2.ErrCodeNo, nil), s.WriteRawFrame(0xee, 0, 5, nil), s.head(5, "200", true))
	for call, whole := range map[*Call]bool{answered: true, reset: false, taken: true, untaken: false} {
		if _, err := endOf(call); errors.Is(err, io.EOF) != whole {
			t.Errorf("call %d gave %v", call.id, err)
		}
	}
	<-c.Context().Done()
}

func TestAnInterimResponseIsPassedOver(t *testing.T) {
	t.Parallel()
	c, s := dialScript(t)
	call := s.start(c)
	s.check(s.head(1, "103", false), s.head(1, "200", true))
	if status, err := endOf(call); status != "200" || !errors.Is(err, io.EOF) {
		t.Errorf("the call gave %s, %v", status, err)
	}
}

func TestHeadersThatTakeSeveralFramesPassBothWays(t *testing.T) {
	t.Parallel()
	c, _ := dialServer(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Long", r.Header.Get("Long"))
		w.(http.Flusher).Flush()
		w.Header().Set(http.TrailerPrefix+"Late", r.Header.Get("Long"))
	})
	long := strings.Repeat("~", frameBytes+100)
	response, _, err := c.Do(t.Context(), slices.Concat(post, Fields{{Name: "long", Value: long}}), nil, nil)
	if err != nil || response.Head.Get("long") != long || response.Trailers.Get("late") != long {
		t.Errorf("the call gave %.50v, %v", response, err)
	}
}

func TestAConnectionEndsWithTheCallThatHasItsLastID(t *testing.T) {
	t.Parallel()
	c, _ := dialServer(t, echo)
	c.mu.Lock()
	c.nextID = lastID
	c.mu.Unlock()
	last := script{t: t}.start(c)
	if _, sent, err := c.Do(t.Context(), post, nil, nil); sent || !errors.Is(err, ErrSpent) {
		t.Errorf("a further call gave %t, %v", sent, err)
	}
	last.Send(nil, true)
	if status, err := endOf(last); status != "200" || !errors.Is(err, io.EOF) || !errors.Is(context.Cause(c.Context()), ErrSpent) {
		t.Errorf("the last call gave %s and %v, and its connection %v", status, err, context.Cause(c.Context()))
	}
}
