package client_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"headroom/client"
)

// refusingProxy is set up before any test, because net/http reads the environment only once. Connections to
// loopback never go through a proxy, so the other tests do not meet it.
var refusingProxy = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }))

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
