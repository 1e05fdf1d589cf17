package uplink

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
)

var post = Fields{{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "https"}, {Name: ":authority", Value: "edge"}, {Name: ":path", Value: "/"}}

// dialServer connects to the standard library's server, which shares no code with an edge's.
func dialServer(t *testing.T, handler http.HandlerFunc) (*Conn, *httptest.Server) {
	t.Helper()
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2, server.Config.HTTP2 = true, &http.HTTP2Config{MaxReceiveBufferPerStream: 20_000}
	server.StartTLS()
	c := Dial(server.Listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig, new(Server))
	t.Cleanup(func() {
		c.Close()
		server.Close()
	})
	return c, server
}

func echo(w http.ResponseWriter, r *http.Request) {
	for buffer := make([]byte, 9000); ; w.(http.Flusher).Flush() {
		n, err := r.Body.Read(buffer)
		if _, _ = w.Write(buffer[:n]); err != nil {
			w.Header().Set(http.TrailerPrefix+"End", "here")
			return
		}
	}
}

type answerFunc func(Response, error)

func (f answerFunc) Answer(r Response, err error) { f(r, err) }

// waysToCall each return a whole response.
var waysToCall = []func(context.Context, *Conn, []byte) (Response, error){
	do,
	func(ctx context.Context, c *Conn, body []byte) (response Response, _ error) {
		done := make(chan error, 1)
		if !c.TryGo(post, body, answerFunc(func(r Response, err error) { response = r; done <- err })) {
			return do(ctx, c, body)
		}
		err := <-done
		return response, err
	},
	func(ctx context.Context, c *Conn, body []byte) (response Response, _ error) {
		call, err := c.Start(ctx, post)
		if err != nil {
			return response, err
		}
		defer call.Close()
		go call.Send(body, true)
		for err == nil {
			response, err = call.Receive(response.Body)
		}
		if errors.Is(err, io.EOF) {
			err = nil
		}
		return response, err
	},
}

func do(ctx context.Context, c *Conn, body []byte) (Response, error) {
	buffer := bytes.Clone(body)
	response, _, err := c.Do(ctx, post, buffer, buffer[:0])
	return response, err
}

func TestCallsOfAnySizeGetTheirOwnAnswersBesideCancelledOnes(t *testing.T) {
	t.Parallel()
	c, _ := dialServer(t, echo)
	var callers sync.WaitGroup
	for seed := range 8 {
		callers.Go(func() {
			source := rand.NewChaCha8([32]byte{byte(seed)})
			random := rand.New(source)
			for range 150 {
				body := make([]byte, random.IntN(1<<random.IntN(19)))
				_, _ = source.Read(body)
				timeout, hurried := time.Minute, random.IntN(5) == 0
				if hurried {
					timeout = time.Duration(random.IntN(500)) * time.Microsecond
				}
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				response, err := waysToCall[random.IntN(len(waysToCall))](ctx, c, body)
				cancel()
				switch {
				case hurried && errors.Is(err, context.DeadlineExceeded):
				case err != nil || !bytes.Equal(response.Body, body) || response.Trailers.Get("end") != "here":
					t.Errorf("%d bytes were answered with %d and %v: %v", len(body), len(response.Body), response.Trailers, err)
					return
				}
			}
		})
	}
	callers.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.calls) > 0 {
		t.Errorf("%d calls are left", len(c.calls))
	}
}

func TestAStreamThatIsNotReadHoldsOneWindowAndNoOtherCall(t *testing.T) {
	t.Parallel()
	var calls atomic.Int32
	c, _ := dialServer(t, func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1) > 1 {
			echo(w, r)
			return
		}
		_, _ = io.Copy(w, rand.NewChaCha8([32]byte{}))
	})
	call, err := c.Start(t.Context(), post)
	if err != nil {
		t.Fatal(err)
	}
	unread := func() int {
		c.mu.Lock()
		defer c.mu.Unlock()
		return len(call.unread.Body)
	}
	for unread() < Window {
		time.Sleep(time.Millisecond)
	}
	if response, err := do(t.Context(), c, make([]byte, 2*connWindow)); len(response.Body) != 2*connWindow || unread() != Window {
		t.Errorf("another call got %d bytes and %v, and the stream holds %d", len(response.Body), err, unread())
	}
}

func TestAServerThatStopsFinishesItsCalls(t *testing.T) {
	t.Parallel()
	begun, finish := make(chan struct{}), make(chan struct{})
	var calls atomic.Int32
	c, server := dialServer(t, func(http.ResponseWriter, *http.Request) {
		if calls.Add(1) == 1 {
			close(begun)
			<-finish
		}
	})
	go func() {
		defer close(finish)
		<-begun
		go func() { _ = server.Config.Shutdown(t.Context()) }()
		for err := error(nil); !errors.Is(err, ErrSpent); {
			_, err = do(t.Context(), c, nil)
		}
	}()
	if _, err := do(t.Context(), c, nil); err != nil {
		t.Error(err)
	}
	<-c.Context().Done()
}

func TestASilentServerGetsNoNewCallsUntilItSpeaksAndIsGivenUpInTheEnd(t *testing.T) {
	t.Parallel()
	c, server := dialScript(t)
	<-c.greeted
	var first sync.WaitGroup
	first.Go(func() {
		if _, sent, err := c.Do(t.Context(), post, nil, nil); !sent || !errors.Is(err, ErrSilent) {
			t.Errorf("the call that was under way gave %t, %v", sent, err)
		}
	})
	for !c.Silent() {
		time.Sleep(10 * time.Millisecond)
	}
	if _, sent, err := c.Do(t.Context(), post, nil, nil); sent || !errors.Is(err, ErrSilent) || c.TryGo(post, nil, nil) {
		t.Errorf("a later call gave %t, %v", sent, err)
	}
	if err := server.WritePing(true, [8]byte{}); err != nil {
		t.Fatal(err)
	}
	for c.Silent() {
		time.Sleep(time.Millisecond)
	}
	if !c.TryGo(post, nil, answerFunc(func(Response, error) {})) {
		t.Error("the server has spoken, and gets no call")
	}
	first.Wait()
}

func TestAServerThatBreaksTheProtocolAnswersNothing(t *testing.T) {
	t.Parallel()
	ok := http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x88}, EndHeaders: true} // :status 200
	for name, play := range map[string]func(*http2.Framer){
		"data before a head": func(f *http2.Framer) { _ = f.WriteData(1, true, []byte("x")) },
		"two heads":          func(f *http2.Framer) { _, _ = f.WriteHeaders(ok), f.WriteHeaders(ok) },
		"no status": func(f *http2.Framer) {
			_ = f.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, EndHeaders: true, EndStream: true})
		},
		"more than the window": func(f *http2.Framer) {
			for err := f.WriteHeaders(ok); err == nil; {
				err = f.WriteData(1, false, make([]byte, frameBytes))
			}
		},
	} {
		c, server := dialScript(t)
		if _, err := c.Start(t.Context(), post); err != nil {
			t.Fatal(err)
		}
		play(server.Framer)
		if <-c.Context().Done(); !errors.Is(context.Cause(c.Context()), errProtocol) {
			t.Errorf("%s gave %v", name, context.Cause(c.Context()))
		}
	}
}
