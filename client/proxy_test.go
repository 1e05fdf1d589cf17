package client_test

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// refusingProxy is set up before any test, because net/http reads the environment only once. Connections to
// loopback never go through a proxy, so the other tests do not meet it. It hands those for one address to tunnels.
var refusingProxy = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
	if r.Host != tunnelled {
		w.WriteHeader(http.StatusForbidden)
		return
	}
	if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
		_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\n")
		tunnels <- conn
	}
}))

const tunnelled = "tunnelled.invalid:7101"

var tunnels = make(chan net.Conn)

// tunnelListener accepts the proxy's tunnels.
type tunnelListener struct{ closed chan struct{} }

func (l tunnelListener) Accept() (net.Conn, error) {
	select {
	case conn := <-tunnels:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l tunnelListener) Close() error   { close(l.closed); return nil }
func (l tunnelListener) Addr() net.Addr { return refusingProxy.Listener.Addr() }

func TestACallThatAGoAwayNeverTookIsSentAgainThroughAProxy(t *testing.T) {
	s := grpc.NewServer(takesPings)
	v1.RegisterAdmissionServiceServer(s, fullEdge{})
	defer s.Stop()
	go func() {
		go turnAway(<-tunnels)
		_ = s.Serve(tunnelListener{make(chan struct{})})
	}()
	c, err := client.New("http://"+tunnelled, client.Options{Patience: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	_, err = c.Reserve(t.Context(), &v1.ReserveRequest{Id: "r1"})
	if _, rejected := errors.AsType[*client.RejectedError](err); !rejected {
		t.Errorf("it gave %v", err)
	}
}

func TestMain(m *testing.M) {
	defer refusingProxy.Close()
	for name, value := range map[string]string{"HTTPS_PROXY": refusingProxy.URL, "NO_PROXY": "direct.invalid"} {
		if err := os.Setenv(name, value); err != nil {
			panic(err)
		}
	}
	m.Run()
}

func TestErrorsNameAProxyInTheWay(t *testing.T) {
	c, err := client.New("edge.invalid:7101", client.Options{Patience: -1})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	_, unary := c.Get(t.Context(), "r1")
	_, stream := c.Stream(t.Context())
	for _, err := range []error{unary, stream} {
		if err == nil || !strings.Contains(err.Error(), "the proxy "+refusingProxy.Listener.Addr().String()) || !strings.Contains(err.Error(), "edge.invalid to NO_PROXY") {
			t.Errorf("got %v", err)
		}
	}
	if note := client.ProxyNote("direct.invalid:7101") + client.ProxyNote("127.0.0.1:7101"); note != "" {
		t.Errorf("a direct connection has the note %q", note)
	}
}

func TestTokensAreReadAsFilesHoldThem(t *testing.T) {
	for text, want := range map[string]string{"abc": "abc", "abc\n": "abc", "\uFEFFabc\r\n": "abc", "Bearer abc": "", "abc\ndef\n": "", "a\x00b\x00": ""} {
		if got, err := client.ParseToken(text); got != want || (err == nil) != (want != "") {
			t.Errorf("%q: got %q, %v", text, got, err)
		}
	}
}

func TestAProxysNoteDoesNotHideTheEdgesError(t *testing.T) {
	s := grpc.NewServer()
	v1.RegisterAdmissionServiceServer(s, &edge{script: []any{api.ErrJustStarted}})
	defer s.Stop()
	go func() { _ = s.Serve(tunnelListener{make(chan struct{})}) }()
	c, err := client.New("http://"+tunnelled, client.Options{Patience: -1})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err = c.Reserve(t.Context(), &v1.ReserveRequest{Id: "r1"}); !errors.Is(err, api.ErrJustStarted) {
		t.Errorf("it gave %v", err)
	}
}
