package server

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// testTLS borrows httptest's certificate for 127.0.0.1.
func testTLS() (server, client *tls.Config) {
	s := httptest.NewTLSServer(nil)
	defer s.Close()
	return s.TLS, s.Client().Transport.(*http.Transport).TLSClientConfig
}

// publicListener is on loopback, but says that it is not.
type publicListener struct{ net.Listener }

func (publicListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero, Port: 7101} }

func TestOffLoopbackNeedsTLSAndCredentials(t *testing.T) {
	serverTLS, _ := testTLS()
	for _, c := range []Config{{}, {TLS: serverTLS}, {IsClient: is("client")}} {
		s, _ := newServer(t, c)
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		if err := s.Serve(publicListener{l}); err == nil || !strings.Contains(err.Error(), "without TLS and client credentials") {
			t.Errorf("got %v", err)
		}
	}
}

func TestTokensOverTLS(t *testing.T) {
	serverTLS, clientTLS := testTLS()
	f := start(t, Config{TLS: serverTLS, IsClient: is("client")})
	if code, body := f.post("Reserve", goodReserve); code != http.StatusBadRequest || !strings.Contains(body, "use https") {
		t.Errorf("plain text got %d %s", code, body)
	}
	f.url = strings.Replace(f.url, "http", "https", 1)
	f.http.Transport = &http.Transport{TLSClientConfig: clientTLS.Clone(), ForceAttemptHTTP2: true} // offers h2, as curl does

	for token, allowed := range map[string]bool{"": false, "wrong": false, "client": true, "admin": true} {
		wantHTTP, wantGRPC := http.StatusUnauthorized, codes.Unauthenticated
		if allowed {
			wantHTTP, wantGRPC = http.StatusOK, codes.OK
		}
		for _, route := range [][3]string{
			{http.MethodPost, v1.AdmissionService_Reserve_FullMethodName, goodReserve},
			{http.MethodPost, v1.StatusService_GetCluster_FullMethodName, "{}"},
			{http.MethodGet, "/metrics"},
		} {
			if code, _ := f.do(route[0], route[1], route[2], "Authorization", "Bearer "+token); code != wantHTTP {
				t.Errorf("token %q at %s: status %d", token, route[1], code)
			}
		}
		c := f.client(client.Options{TLS: clientTLS, Token: token})
		if _, err := c.Reserve(t.Context(), reserveOf("r1")); status.Code(err) != wantGRPC {
			t.Errorf("token %q, unary: %v", token, err)
		}
		stream, err := c.Admission.BatchStream(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		_ = stream.Send(&v1.BatchRequest{}) // Recv reports a refusal
		if _, err := stream.Recv(); status.Code(err) != wantGRPC {
			t.Errorf("token %q, stream: %v", token, err)
		}
	}
	if code, _ := f.do(http.MethodGet, "/healthz", ""); code != http.StatusOK {
		t.Errorf("the health check wants a token: status %d", code)
	}
}

func TestAdminCallsAlwaysNeedTheAdminToken(t *testing.T) {
	for _, config := range []Config{{}, {IsClient: is("client")}} {
		f := start(t, config)
		for _, method := range v1.AdminService_ServiceDesc.Methods {
			for _, token := range []string{"", "client", "admin"} {
				code, body := f.do(http.MethodPost, "/headroom.v1.AdminService/"+method.MethodName, "{}", "Authorization", "Bearer "+token)
				if (code == http.StatusUnauthorized) != (token != "admin") {
					t.Errorf("%s with token %q: %d %s", method.MethodName, token, code, body)
				}
			}
		}
	}
}

func TestWebPagesCannotDriveTheLoopbackAPI(t *testing.T) {
	f := start(t, Config{})
	for _, c := range []struct {
		headers []string
		want    int
	}{
		{[]string{"Content-Type", "text/plain"}, http.StatusUnsupportedMediaType},
		{[]string{"Content-Type", "application/x-www-form-urlencoded"}, http.StatusUnsupportedMediaType},
		{[]string{"Content-Type", ""}, http.StatusUnsupportedMediaType},
		{[]string{"Origin", "http://other.test"}, http.StatusForbidden},
		{[]string{"Origin", "null"}, http.StatusForbidden},
		{[]string{"Sec-Fetch-Site", "cross-site"}, http.StatusForbidden},
		{[]string{"Sec-Fetch-Site", "same-site"}, http.StatusForbidden},
		{[]string{"Host", "rebound.test:7101", "Origin", "http://rebound.test:7101", "Sec-Fetch-Site", "same-origin"}, http.StatusForbidden},
		{[]string{"Host", "127.0.0.1.rebound.test"}, http.StatusForbidden},
	} {
		if code, body := f.post("Reserve", goodReserve, c.headers...); code != c.want || !strings.Contains(body, "message") {
			t.Errorf("%q: got %d %s", c.headers, code, body)
		}
	}
	if code, _ := f.do(http.MethodGet, "/metrics", "", "Host", "rebound.test"); code != http.StatusForbidden {
		t.Errorf("a rebound name reads the metrics: status %d", code)
	}
	if seen := f.node.await(0); len(seen) > 0 {
		t.Errorf("the edge was given %+v", seen)
	}
	for _, host := range []string{"localhost:7101", "[::1]:7101", "127.0.0.1"} {
		if code, body := f.post("Reserve", goodReserve, "Host", host, "Sec-Fetch-Site", "same-origin"); code != http.StatusOK {
			t.Errorf("%s: %s", host, body)
		}
	}
}
