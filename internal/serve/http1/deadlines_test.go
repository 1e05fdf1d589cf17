package http1

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/valyala/fasthttp"
)

// inBubble first makes fasthttp start its one goroutine for the Date header, which never ends.
func inBubble(t *testing.T, test func(*testing.T)) {
	new(fasthttp.ResponseHeader).Header()
	synctest.Test(t, test)
}

func TestARequestsTimeCountsFromItsFirstByte(t *testing.T) {
	const whole = "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\n\r\nab"
	for _, sent := range []int{1, len(whole) - 1} {
		inBubble(t, func(t *testing.T) {
			s := testServer(func(http.ResponseWriter, *http.Request) {}, new(fakeSocket))
			s.config.Shortcut = func(x *Exchange) bool {
				if _, ok := x.SmallBody(); ok {
					t.Errorf("a request that stalled after %d bytes was served", sent)
				}
				return false
			}
			conn := pipeTo(t, s)
			go func() { _, _ = io.Copy(io.Discard, conn) }()
			time.Sleep(testTimeout / 2)
			must(io.WriteString(conn, whole[:sent]))
			time.Sleep(s.config.Patience + time.Second)
			_, _ = io.WriteString(conn, whole[sent:]) // The connection should be closed by now.
			time.Sleep(2 * testTimeout)
		})
	}
}

func TestAConnectionIsClosedOnceIdleAfterAResponse(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		conn := pipeTo(t, testServer(echo, new(fakeSocket)))
		must(io.WriteString(conn, "GET / HTTP/1.1\r\nHost: h\r\n\r\n"))
		began := time.Now()
		must(io.Copy(io.Discard, conn))
		if idle := time.Since(began); idle != testTimeout {
			t.Errorf("it was closed after %v", idle)
		}
	})
}

func TestAnAnswerDoesNotWaitForTheRequestBehindIt(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		conn := pipeTo(t, testServer(func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/wait" {
				time.Sleep(time.Second)
			}
		}, new(fakeSocket)))
		began := time.Now()
		must(io.WriteString(conn, "GET / HTTP/1.1\r\nHost: h\r\n\r\nGET /wait HTTP/1.1\r\nHost: h\r\n\r\n"))
		in := bufio.NewReader(conn)
		if must(in.Peek(1)); time.Since(began) > 0 {
			t.Errorf("the first answer took %v", time.Since(began))
		}
		must(io.Copy(io.Discard, in))
	})
}

// fasthttp reads a small body before the handler runs. See journal/bugs/a-call-is-served-after-its-timeout.md.
func TestACallersTimeoutCountsFromItsRequestsFirstByte(t *testing.T) {
	for header, want := range map[string]error{
		"Connect-Timeout-Ms: 999": context.DeadlineExceeded, "grpc-timeout: 999m": context.DeadlineExceeded,
		"Connect-Timeout-Ms: 1001": nil, "grpc-timeout: 2S": nil, "Connect-Timeout-Ms: soon": nil, "Extra: 1": nil,
	} {
		inBubble(t, func(t *testing.T) {
			ended := make(chan error, 1)
			conn := pipeTo(t, testServer(func(_ http.ResponseWriter, r *http.Request) { ended <- r.Context().Err() }, new(fakeSocket)))
			go func() { _, _ = io.Copy(io.Discard, conn) }()
			for range 2 { // Neither idle time nor an earlier request counts.
				time.Sleep(testTimeout / 2)
				must(io.WriteString(conn, "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\n"+header+"\r\n\r\n"))
				time.Sleep(time.Second)
				must(io.WriteString(conn, "ab"))
				if err := <-ended; !errors.Is(err, want) {
					t.Errorf("with %q the handler's context has %v; want %v", header, err, want)
				}
			}
			time.Sleep(2 * testTimeout)
		})
	}
}

// RFC 9112 has a server ignore an empty line before a request.
func TestABlankLineStartsNoTimeout(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		ended := make(chan error, 1)
		conn := pipeTo(t, testServer(func(_ http.ResponseWriter, r *http.Request) { ended <- r.Context().Err() }, new(fakeSocket)))
		go func() { _, _ = io.Copy(io.Discard, conn) }()
		for range 2 {
			must(io.WriteString(conn, "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\nConnect-Timeout-Ms: 999\r\n\r\nab"))
			if err := <-ended; err != nil {
				t.Errorf("the handler's context has %v", err)
			}
			must(io.WriteString(conn, "\r\n"))
			time.Sleep(time.Second)
		}
		time.Sleep(2 * testTimeout)
	})
}

func TestAPipelinedRequestThatEndsInALateLineEndHasItsOwnTimeout(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		ended := make(chan error, 2)
		conn := pipeTo(t, testServer(func(_ http.ResponseWriter, r *http.Request) {
			if ended <- r.Context().Err(); r.URL.Path == "/slow" {
				time.Sleep(time.Second)
			}
		}, new(fakeSocket)))
		go func() { _, _ = io.Copy(io.Discard, conn) }()
		must(io.WriteString(conn, "GET /slow HTTP/1.1\r\nHost: h\r\n\r\nPOST / HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\nConnect-Timeout-Ms: 999\r\n\r\na"))
		must(io.WriteString(conn, "\n"))
		if err := errors.Join(<-ended, <-ended); err != nil {
			t.Errorf("a handler's context has %v", err)
		}
		time.Sleep(2 * testTimeout)
	})
}
