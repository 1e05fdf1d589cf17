package rpc

import (
	"strconv"
	"testing"

	"golang.org/x/net/http2"
)

// openRefused begins a web call that the server refuses on seeing its headers.
func (w wire) openRefused(more ...string) {
	w.headers(1, false, append([]string{":method", "POST", ":scheme", "http", ":path", "no-slash"}, more...)...)
}

// answerSoFar names the frames of call 1 that come before the server has read everything.
func (w wire) answerSoFar() (frames string) {
	for _ = w.WritePing(false, [8]byte{}); ; {
		frame := must(w.ReadFrame())
		if frame.Header().Type == http2.FramePing {
			return frames
		} else if frame.Header().StreamID == 1 {
			frames += frame.Header().Type.String() + " "
		}
	}
}

const wholeAnswer, cutShort = "HEADERS DATA ", "HEADERS DATA RST_STREAM "

func TestAnEarlyAnswerWaitsForARequestThatIsAboutToEnd(t *testing.T) {
	w := newFixture(t).wire()
	w.openRefused("content-length", "2")
	_ = w.WriteData(1, false, []byte("{"))
	if got := w.answerSoFar(); got != "" {
		t.Fatalf("before the request has ended, the server sends %s", got)
	}
	_ = w.WriteData(1, true, []byte("}"))
	if got := w.answerSoFar(); got != wholeAnswer {
		t.Errorf("once the request has ended, the server sends %s", got)
	}
}

func TestAnEarlyAnswerWaitsForNoOtherRequest(t *testing.T) {
	for name, c := range map[string]struct {
		fields []string
		want   string
	}{
		"has no length":     {nil, cutShort},
		"passes its window": {[]string{"content-length", strconv.Itoa(2*testMessageBytes + 1)}, cutShort},
		"is gRPC":           {[]string{"content-length", "2", "content-type", contentType}, "HEADERS RST_STREAM "},
	} {
		w := newFixture(t).wire()
		w.openRefused(c.fields...)
		if got := w.answerSoFar(); got != c.want {
			t.Errorf("to a request that %s, the server sends %q", name, got)
		}
	}
}

func TestAnEarlyAnswerGoesIfItsRequestStalls(t *testing.T) {
	f := newFixture(t)
	f.server.config.Patience = testPatience / 100
	w := f.wire()
	w.openRefused("content-length", "2")
	for {
		if frame, ok := must(w.ReadFrame()).(*http2.MetaHeadersFrame); ok {
			if got := frame.PseudoValue("status"); got != "400" || w.answerSoFar() != "DATA RST_STREAM " {
				t.Errorf("the answer has the status %s, or does not end the call", got)
			}
			return
		}
	}
}
