package http1

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/valyala/fasthttp/fasthttputil"

	"headroom/internal/serve/intake"
)

const testTimeout = time.Minute

var quiet = slog.New(slog.DiscardHandler)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func echo(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	w.Header().Set("Seen", fmt.Sprintf("%s %s %s %s %v", r.Method, r.Host, r.URL, r.Header["Extra"], err))
	_, _ = w.Write(body)
}

// peek is a shortcut that reads what it may, and takes nothing.
func peek(x *Exchange) bool {
	x.SmallBody()
	return false
}

type fakeSocket struct{ gone, crowded atomic.Bool }

func (s *fakeSocket) HungUp() bool  { return s.gone.Load() }
func (s *fakeSocket) Crowded() bool { return s.crowded.Load() }

const testMemory = 2 << 20

func testServer(h http.HandlerFunc, socket *fakeSocket) *Server {
	party := intake.NewParty(&intake.Pool{Limit: testMemory, Tenants: func() int { return 0 }}, quiet)
	return NewServer(Config{
		Handler: h, Shortcut: peek, MaxHeaderBytes: 1024, IdleTimeout: testTimeout, Patience: testTimeout / 4, Log: quiet,
		Memory:  func(context.Context) *intake.Memory { return &party.Memory },
		Streams: func(path string) bool { return path == "/stream" },
		Connect: func(ctx context.Context, _ net.Conn) (context.Context, Socket) { return ctx, socket },
	})
}

type talk struct {
	*net.TCPConn
	in     *bufio.Reader
	server *Server
	socket *fakeSocket
}

func start(t *testing.T, h http.HandlerFunc) talk {
	socket := new(fakeSocket)
	l, s := must(net.Listen("tcp", "127.0.0.1:0")), testServer(h, socket)
	go func() { _ = s.Serve(l) }()
	conn := must(net.Dial("tcp", l.Addr().String())).(*net.TCPConn)
	t.Cleanup(func() { _, _, _ = conn.Close(), l.Close(), s.Shutdown(t.Context()) })
	return talk{conn, bufio.NewReader(conn), s, socket}
}

func (k talk) say(format string, args ...any) { must(fmt.Fprintf(k, format, args...)) }

func (k talk) hear(method string) (http.Response, string) {
	response := must(http.ReadResponse(k.in, &http.Request{Method: method})) //nolint:bodyclose // the linter cannot see through must
	defer response.Body.Close()
	return *response, string(must(io.ReadAll(response.Body)))
}

func TestTheHandlerSeesAllThatAShortcutHasRead(t *testing.T) {
	k := start(t, echo)
	for _, size := range []int{1, smallBody - 1, smallBody, smallBody + 1, 100_000} {
		body := strings.Repeat("0123456", size)[:size]
		const head = "POST /a%%2Fb?c=d HTTP/1.1\r\nHost: h:1\r\nextra: x\r\nExtra: y\r\n"
		k.say(head+"Content-Length: %d\r\n\r\n%s", size, body)
		k.say(head+"Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", size, body)
		for range 2 {
			if r, got := k.hear("POST"); got != body || r.Header.Get("Seen") != "POST h:1 /a%2Fb?c=d [x y] <nil>" {
				t.Errorf("of %d bytes it saw %d, and %s", size, len(got), r.Header.Get("Seen"))
			}
		}
	}
}

func TestABodyCutShortIsAnError(t *testing.T) {
	for _, framing := range []string{"Content-Length: 20001\r\n\r\n", "Transfer-Encoding: chunked\r\n\r\n4e21\r\n"} {
		k := start(t, echo)
		k.say("POST / HTTP/1.1\r\nHost: h\r\n%s%s", framing, make([]byte, 20000))
		_ = k.CloseWrite()
		if r, _ := k.hear("POST"); !strings.HasSuffix(r.Header.Get("Seen"), "unexpected EOF") {
			t.Errorf("%q: it saw %s", framing, r.Header.Get("Seen"))
		}
	}
}

func TestARefusalDoesNotWaitForTheBody(t *testing.T) {
	k := start(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) })
	k.say("POST / HTTP/1.1\r\nHost: h\r\nContent-Type: multipart/form-data; boundary=b\r\nContent-Length: 1000000\r\n\r\n%s", make([]byte, 8<<10))
	if r, _ := k.hear("POST"); r.StatusCode != http.StatusUnauthorized || !r.Close {
		t.Errorf("got %+v", r)
	}
}

func TestConnectionsGiveUpTheirPlacesInACrowd(t *testing.T) {
	k := start(t, echo)
	for _, crowded := range []bool{false, true} {
		k.socket.crowded.Store(crowded)
		k.say("GET / HTTP/1.1\r\nHost: h\r\n\r\n")
		if r, _ := k.hear("GET"); r.StatusCode != http.StatusOK || r.Close != crowded {
			t.Errorf("crowded is %v, and got %+v", crowded, r)
		}
	}
}

func TestOddRequests(t *testing.T) {
	for request, want := range map[string]int{
		"HEAD / HTTP/1.1\r\nHost: h\r\n\r\n":                                             http.StatusOK,
		"GET / HTTP/1.0\r\n\r\n":                                                         http.StatusOK,
		"GET /panic HTTP/1.1\r\nHost: h\r\n\r\n":                                         http.StatusInternalServerError,
		"GET /%zz HTTP/1.1\r\nHost: h\r\n\r\n":                                           http.StatusBadRequest,
		"GET / HTTP/1.1\r\nHost: " + strings.Repeat("h", 1024-22):                        http.StatusRequestHeaderFieldsTooLarge,
		"POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nab": http.StatusBadRequest,
	} {
		k := start(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/panic" {
				panic("on purpose")
			}
			_, _ = io.WriteString(w, "ok")
		})
		k.say("%s", request)
		if r, _ := k.hear(strings.Fields(request)[0]); r.StatusCode != want || k.in.Buffered() > 0 {
			t.Errorf("%.40q: status %d, and %d more bytes", request, r.StatusCode, k.in.Buffered())
		}
	}
}

func TestShutdownCutsOffARequestThatWaits(t *testing.T) {
	began := make(chan context.Context)
	k := start(t, func(_ http.ResponseWriter, r *http.Request) {
		began <- r.Context()
		<-r.Context().Done()
	})
	k.say("GET / HTTP/1.1\r\nHost: h\r\n\r\n")
	request := <-began
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := k.server.Shutdown(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
	<-request.Done()
	_, _ = io.Copy(io.Discard, k) // it ends once the connection is closed
}

func TestOnlyARequestThatWaitsIsEndedByAHangUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var socket fakeSocket
		_, far := net.Pipe()
		c := newConn(testServer(nil, &socket), far)
		defer c.Close()
		c.begin(time.Now())
		time.Sleep(10*lookEvery + lookEvery/2)
		socket.gone.Store(true) // some clients close their side as soon as they have sent
		c.end()
		c.begin(time.Now())
		time.Sleep(lookEvery - 1)
		c.end()
		if time.Sleep(10 * lookEvery); c.ctx.Err() != nil {
			t.Fatal("the connection was ended")
		}
		c.begin(time.Now())
		if time.Sleep(2 * lookEvery); c.ctx.Err() == nil {
			t.Error("the request still waits")
		}
	})
}

func TestRequestsPutOffTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, far := net.Pipe()
		c := newConn(testServer(nil, new(fakeSocket)), far)
		defer c.Close()
		for range 1000 {
			time.Sleep(testTimeout / 100)
			c.begin(time.Now())
			c.end()
		}
		last := time.Now()
		_, err := c.Read(make([]byte, 1))
		if idle := time.Since(last); err == nil || idle != testTimeout {
			t.Errorf("after %v: %v", idle, err)
		}
	})
}

// pipeTo serves one connection that has no buffers, so that a response goes only as it is read.
func pipeTo(t *testing.T, s *Server) net.Conn {
	near, far := net.Pipe()
	t.Cleanup(func() { _ = near.Close() })
	go func() { _ = s.inner.ServeConn(newConn(s, far)) }()
	return near
}

func TestUnreadResponsesAreBoundedAndLetGo(t *testing.T) {
	const size, clients = 300_000, 20
	s := testServer(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, size)) }, new(fakeSocket))
	memory := s.config.Memory(t.Context())
	var served []net.Conn
	var in []*bufio.Reader
	for range clients {
		conn := pipeTo(t, s)
		must(io.WriteString(conn, "GET / HTTP/1.1\r\nHost: h\r\n\r\n"))
		reader := bufio.NewReader(conn)
		if _, err := reader.Peek(1); err == nil {
			served, in = append(served, conn), append(in, reader)
		}
	}
	if held := memory.Held(); len(served) < 2 || held > testMemory || int(held) < len(served)*(size-intake.Grain) {
		t.Fatalf("%d responses are on their way, and %d bytes are counted", len(served), held)
	}
	for i, conn := range served {
		if _, body := (talk{in: in[i]}).hear("GET"); len(body) != size {
			t.Errorf("a response has %d bytes", len(body))
		}
		must(io.WriteString(conn, "G")) // This returns once the server has turned to the next request.
	}
	if held := memory.Held(); held != 0 {
		t.Errorf("%d bytes are still counted", held)
	}
}

func TestBareNewlinesAreMendedInTheHeadersOnly(t *testing.T) {
	k := start(t, echo)
	k.say("POST / HTTP/1.1\nHost: h\r\nContent-Length: 4\n\na\n\nb")
	if _, body := k.hear("POST"); body != "a\n\nb" {
		t.Errorf("the body became %q", body)
	}
}

func TestAShutdownLetsAStreamSayWhyItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, s := fasthttputil.NewInmemoryListener(), testServer(func(w http.ResponseWriter, _ *http.Request) {
			time.Sleep(lastWords / 2)
			fmt.Fprint(w, "stopping")
		}, new(fakeSocket))
		go func() { _ = s.Serve(l) }()
		conn := must(l.Dial())
		fmt.Fprint(conn, "POST /stream HTTP/1.1\r\nHost: h\r\nContent-Length: 0\r\n\r\n")
		synctest.Wait()
		err := s.Shutdown(t.Context())
		if heard, _ := io.ReadAll(conn); err != nil || !strings.HasSuffix(string(heard), "stopping") {
			t.Errorf("heard %q, and the shutdown gave %v", heard, err)
		}
		time.Sleep(testTimeout) // fasthttp's workers end.
	})
}
