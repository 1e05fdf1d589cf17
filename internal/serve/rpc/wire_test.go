package rpc

import (
	"bytes"
	"context"
	"io"
	"math"
	"net"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

var hello = framed("hello")

func TestRequestsMayBeCutAnywhere(t *testing.T) {
	w := newFixture(t).wire()
	id := uint32(1)
	for _, path := range []string{"/t/Quick", "/t/Slow", "/t/Echo"} {
		for cut := range len(hello) + 1 {
			w.open(id, path, "padding", strings.Repeat("\xff", 18_000))
			_ = w.WriteDataPadded(id, false, hello[:cut], make([]byte, cut))
			_ = w.WriteData(id, true, hello[cut:])
			if how, data := w.outcome(); how != "status 0" || !bytes.Equal(data, hello) {
				t.Fatalf("%s cut at %d: %s with %q", path, cut, how, data)
			}
			id += 2
		}
	}
}

func TestARequestMayHaveALengthAndTrailers(t *testing.T) {
	w := newFixture(t).wire()
	for i, path := range []string{"/t/Quick", "/t/Slow", "/t/Echo", "/t/Nothing"} {
		id, want := uint32(2*i+1), "status 0"
		if path == "/t/Nothing" { // its trailers come after its end
			want = "status 12"
		}
		w.open(id, path, "content-length", "12", "te", "trailers")
		_ = w.WriteData(id, false, hello)
		w.headers(id, true, "checksum", "1")
		if how, _ := w.outcome(); how != want {
			t.Errorf("%s: %s", path, how)
		}
	}
	if how, _ := w.settle(); how != "pong" {
		t.Error(how)
	}
}

func TestBadCallsFailAlone(t *testing.T) {
	for name, test := range map[string]struct {
		data   []byte
		fields []string
		want   string
	}{
		"no message":          {nil, nil, "status 13"},
		"half a message":      {hello[:7], nil, "status 13"},
		"two messages":        {slices.Concat(hello, hello), nil, "status 13"},
		"not protobuf":        {append(prefixFor(1), 0xff), nil, "status 13"},
		"compressed":          {append([]byte{1}, hello[1:]...), nil, "status 13"},
		"a wrong length":      {hello, []string{"content-length", "13"}, "reset PROTOCOL_ERROR"},
		"too short a length":  {hello, []string{"content-length", "11"}, "reset PROTOCOL_ERROR"},
		"capitals":            {hello, []string{"Authorization", "x"}, "reset PROTOCOL_ERROR"},
		"a second path":       {hello, []string{":path", "/t/Fail"}, "reset PROTOCOL_ERROR"},
		"a header of HTTP/1":  {hello, []string{"transfer-encoding", "chunked"}, "reset PROTOCOL_ERROR"},
		"unknown compression": {hello, []string{"grpc-encoding", "snappy"}, "status 12"},
		"not gzip after all":  {append([]byte{1}, hello[1:]...), []string{"grpc-encoding", "gzip"}, "status 13"},
		"huge":                {prefixFor(math.MaxUint32), nil, "status 8"},
		"long headers":        {hello, []string{"a", strings.Repeat("\xff", testHeaderBytes)}, "status 8"},
		"GET":                 {hello, []string{":method", "GET"}, "status 13"},
	} {
		for _, path := range []string{"/t/Quick", "/t/Slow"} {
			w := newFixture(t).wire()
			w.call(1, path, test.data, test.fields...)
			if how, data := w.outcome(); how != test.want || data != nil {
				t.Errorf("%s to %s: %s with %q", name, path, how, data)
			}
			w.call(3, path, hello)
			if how, _ := w.outcome(); how != "status 0" {
				t.Errorf("after %s to %s: %s", name, path, how)
			}
		}
	}
}

func TestBrokenRules(t *testing.T) {
	for name, test := range map[string]struct {
		send func(w wire)
		want string
	}{
		"an even id":          {func(w wire) { w.open(2, "/t/Slow") }, "goaway PROTOCOL_ERROR"},
		"an id again":         {func(w wire) { w.open(3, "/t/Stall"); w.open(3, "/t/Slow") }, "goaway PROTOCOL_ERROR"},
		"a refused id again":  {func(w wire) { w.headers(3, false, ":method", "POST"); w.outcome(); w.open(3, "/t/Slow") }, "goaway PROTOCOL_ERROR"},
		"data before headers": {func(w wire) { _ = w.WriteData(1, true, hello) }, "goaway PROTOCOL_ERROR"},
		"too wide a window, by a setting": {func(w wire) {
			w.open(1, "/t/Stall")
			_ = w.WriteWindowUpdate(1, math.MaxInt32-initialWindow)
			_ = w.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: initialWindow + 1})
		}, "goaway FLOW_CONTROL_ERROR"},
		"a long frame": {func(w wire) { _ = w.WriteData(1, false, make([]byte, frameBytes+1)) }, "goaway FRAME_SIZE_ERROR"},
		"endless headers": {func(w wire) {
			w.open(1, "/t/Quick", slices.Repeat([]string{"a", "\xff\xff\xff\xff"}, testHeaderBytes)...)
		}, "goaway ENHANCE_YOUR_CALM"},
		"undecodable headers": {func(w wire) {
			_ = w.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0xfe}, EndHeaders: true})
		}, "goaway COMPRESSION_ERROR"},
		"too wide a window": {func(w wire) { _ = w.WriteWindowUpdate(0, math.MaxInt32) }, "goaway FLOW_CONTROL_ERROR"},
		"data after the end": {func(w wire) {
			w.call(1, "/t/Hold", hello)
			_ = w.WriteData(1, true, hello)
		}, "reset STREAM_CLOSED"},
		"data past the window": {func(w wire) {
			w.open(1, "/t/Stall")
			for range 2*testMessageBytes/frameBytes + 1 {
				_ = w.WriteData(1, false, make([]byte, frameBytes))
			}
		}, "reset FLOW_CONTROL_ERROR"},
		"too many streams": {func(w wire) {
			for i := range uint32(testCalls + 1) {
				w.open(2*i+1, "/t/Stall")
			}
		}, "reset REFUSED_STREAM"},
		"too many calls": {func(w wire) {
			for i := range uint32(testCalls + 1) {
				w.call(2*i+1, "/t/Hold", hello)
			}
		}, "reset REFUSED_STREAM"},
	} {
		w := newFixture(t).wire()
		test.send(w)
		if how, _ := w.settle(); how != test.want {
			t.Errorf("%s: %s", name, how)
		}
	}
}

func TestResponseWaitsForBothWindows(t *testing.T) {
	f := newFixture(t)
	w := f.wire(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	w.call(1, "/t/Hold", hello)
	long := strings.Repeat("x", 2*initialWindow)
	(<-f.held).Reply(wrapperspb.String(long))
	var got []byte
	expect := func(total int, want string) {
		t.Helper()
		how, data := w.settle()
		if got = append(got, data...); how != want || len(got) != total {
			t.Fatalf("%s after %d bytes; want %s after %d", how, len(got), want, total)
		}
	}
	expect(0, "pong")
	_ = w.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 10})
	expect(10, "pong")
	_ = w.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 4}) // the window is now -6
	_ = w.WriteWindowUpdate(1, 7)
	expect(11, "pong")
	_ = w.WriteWindowUpdate(1, 1<<20)
	expect(initialWindow, "pong")
	_ = w.WriteWindowUpdate(0, 1<<20)
	expect(len(framed(long)), "status 0")
	if !bytes.Equal(got, framed(long)) {
		t.Error("the response was altered")
	}
}

func TestReceiveGathersOnlyWhatHasArrived(t *testing.T) {
	f := newFixture(t)
	w := f.wire()
	w.open(1, "/t/Stall")
	_ = w.WriteData(1, false, slices.Concat(bytes.Repeat(hello, 5), hello[:3]))
	w.settle()
	stream := <-f.streams
	for _, want := range []struct{ gather, messages int }{{0, 1}, {3*len(hello) - 1, 2}, {1000, 2}} {
		got := 0
		if err := stream.Receive(want.gather, func([]byte) error { got++; return nil }); err != nil || got != want.messages {
			t.Errorf("got %d, %v; want %+v", got, err, want)
		}
	}
}

func TestShutdownFinishesOldCallsAndRefusesNewOnes(t *testing.T) {
	f := newFixture(t)
	w := f.wire()
	w.call(1, "/t/Hold", hello)
	held := <-f.held
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		f.server.Shutdown(t.Context())
	}()
	for _, step := range []struct {
		do   func()
		want string
	}{
		{func() {}, "goaway NO_ERROR"},
		{func() { w.call(3, "/t/Quick", hello) }, "reset REFUSED_STREAM"},
		{func() { held.Reply(new(text)) }, "status 0"},
		{func() { <-stopped }, "closed"},
	} {
		step.do()
		if how, _ := w.outcome(); how != step.want {
			t.Fatalf("got %s, want %s", how, step.want)
		}
	}
}

// recording is a client that has said everything, and hears nothing.
type recording struct {
	net.Conn
	io.Reader
}

func (r recording) Read(b []byte) (int, error) { return r.Reader.Read(b) }

// FuzzConn checks that no frames crash the server, hang it, or leave a call behind.
func FuzzConn(f *testing.F) {
	var seed bytes.Buffer
	w := greet(&seed, nil, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 3}, http2.Setting{ID: http2.SettingHeaderTableSize})
	for i, path := range []string{"/t/Quick", "/t/Slow", "/t/Echo", "/t/Fail"} {
		w.call(uint32(2*i+1), path, hello)
	}
	w.call(9, "/echo", hello, "content-type", "text/plain")
	w.call(11, "/short", hello, "content-type", "text/plain")
	w.call(13, "/short", hello[1:], "content-type", "text/plain")
	_ = w.WriteWindowUpdate(1, 100)
	_ = w.WriteRSTStream(3, http2.ErrCodeCancel)
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, frames []byte) {
		socket, _ := net.Pipe()
		c := newConn(context.Background(), newFixture(t).server, recording{socket, bytes.NewReader(frames)})
		c.serve()
		c.locked(func() {
			if len(c.calls) > 0 || c.starved.Len() > 0 {
				t.Errorf("%d calls are left, and %d wait for a window", len(c.calls), c.starved.Len())
			}
			if held := c.server.held(); held != 0 {
				t.Errorf("%d bytes are still counted", held)
			}
		})
	})
}
