package e2e

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	byteorder "encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding/gzip"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// These tests put programs that others wrote in front of an edge's port. .ci/run installs them.

// securedEdge is a lone edge that serves TLS on loopback, with a certificate for the name e0.example.
type securedEdge struct {
	address string
	dir     string // This is the cluster's folder.
}

func startSecuredEdge(t *testing.T, initFlags ...string) securedEdge {
	t.Helper()
	dir := t.TempDir()
	// The API's address is off loopback, which is what turns on TLS. Nothing connects to it.
	network := trusted + "\n" + oneLink(fmt.Sprintf("peer: %q, api: 'e0.example:7101'", spareAddresses(t, 1)[0].PeerAddr))
	succeeds(t, append([]string{"init", "--dir", dir, "--topology", writeFile(t, network)}, initFlags...)...)
	_, address := startEdge(t, filepath.Join(dir, "nodes", "e0"))
	return securedEdge{address, dir}
}

func (e securedEdge) file(t *testing.T, name string) []byte {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(e.dir, name))
	check(t, err)
	return text
}

func needProgram(t *testing.T, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		t.Skipf("this test needs %s on the PATH", name)
	}
	return path
}

// h2spec follows RFC 7540. The cases that fail are about priorities, which RFC 9113 dropped, and about frames
// that arrive after a response has ended, which it allows a server to ignore.
func TestThePortPassesH2spec(t *testing.T) {
	const leastPassed = 131
	h2spec := needProgram(t, "h2spec")
	t.Parallel()
	host, port, err := net.SplitHostPort(startSecuredEdge(t).address)
	check(t, err)
	// It exits with 1 if any case fails, so its summary is what counts.
	report, _ := exec.CommandContext(t.Context(), h2spec, "--host", host, "--port", port, "--tls", "--insecure", "--strict").CombinedOutput()
	summary := regexp.MustCompile(`\d+ tests, (\d+) passed.*`).FindSubmatch(report)
	if summary == nil {
		t.Fatalf("h2spec said:\n%s", report)
	}
	if passed, _ := strconv.Atoi(string(summary[1])); passed < leastPassed {
		t.Errorf("h2spec said:\n%s", report)
	}
	t.Logf("%s", summary[0])
}

// Each proxy takes plain HTTP/2 on the socket h2, and HTTP/1.1 on the socket h1. It checks the edge's certificate,
// has what docs/reference/api.md gives it, and is otherwise left at its defaults. Debian's nginx then offers no TLS above 1.2.
// HAProxy also shares its connections, so that it sends gRPC and JSON down the same ones.
// It gives a health check no longer than its interval to connect, and makes the first at once.
var proxies = map[string]struct {
	args   []string
	config string
}{
	"nginx": {[]string{"-e", "stderr", "-c"}, `
daemon off;
master_process off;
pid DIR/pid;
events {}
http {
  access_log off;
  client_body_temp_path DIR; proxy_temp_path DIR; fastcgi_temp_path DIR; uwsgi_temp_path DIR; scgi_temp_path DIR;
  server {
    listen unix:DIR/h2 http2;
    location / { grpc_pass grpcs://EDGE; client_max_body_size 0; grpc_ssl_verify on; grpc_ssl_trusted_certificate CA; grpc_ssl_name e0.example; }
  }
  server {
    listen unix:DIR/h1;
    location / { proxy_pass https://EDGE; proxy_ssl_verify on; proxy_ssl_trusted_certificate CA; proxy_ssl_name e0.example; }
  }
}
`},
	"haproxy": {[]string{"-db", "-f"}, `
global
  maxconn 100
  nbthread 1
  stats socket DIR/stats
defaults
  mode http
  timeout connect 1m
  timeout client 1m
  timeout server 1m
  http-reuse always
listen edge
  bind DIR/h2 proto h2
  bind DIR/h1
  option httpchk GET /healthz
  server e0 EDGE ssl verify required ca-file CA verifyhost e0.example alpn h2,http/1.1 check inter 1m fall 1
`},
}

func TestCallsPassThroughRealProxies(t *testing.T) {
	t.Parallel()
	edge := startSecuredEdge(t)
	token := string(edge.file(t, "client.token"))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(edge.file(t, "ca.crt"))
	direct := connect(t, "https://"+edge.address, client.Options{TLS: &tls.Config{RootCAs: roots, ServerName: "e0.example"}, Token: token})
	_, err := direct.Reserve(t.Context(), request("direct", "p"))
	check(t, err)

	for name := range proxies {
		t.Run(name, func(t *testing.T) {
			dial := startProxy(t, name, edge)
			if name == "haproxy" {
				eventually(t, func() error { return passedHealthCheck(t.Context(), dial) })
			}
			c := connect(t, "http://localhost:1", client.Options{Token: token, Dial: func(ctx context.Context, _ string) (net.Conn, error) { return dial(ctx, "h2") }})
			web := &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return dial(ctx, "h1") }}}
			defer web.CloseIdleConnections()
			ctx, cancel := context.WithTimeout(t.Context(), hung)
			defer cancel()

			_, err := c.Reserve(ctx, request(name, "p"))
			check(t, err)
			_, err = c.Admission.Get(ctx, &v1.GetRequest{Id: name}, grpc.UseCompressor(gzip.Name))
			check(t, err)
			get, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://localhost"+v1.AdmissionService_Get_FullMethodName, strings.NewReader(`{"id":"`+name+`"}`))
			check(t, err)
			get.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + strings.TrimSpace(token)}}
			response, err := web.Do(get)
			check(t, err)
			defer response.Body.Close()
			if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK || !strings.Contains(string(body), name) {
				t.Errorf("JSON got %s: %s", response.Status, body)
			}
			firstPageComes(ctx, t, web, token)
			releaseIsWatched(ctx, t, c, name)
			longStreamPasses(ctx, t, c)
		})
	}
}

// passedHealthCheck asks HAProxy whether the edge has answered its check with success.
func passedHealthCheck(ctx context.Context, dial func(ctx context.Context, socket string) (net.Conn, error)) error {
	conn, err := dial(ctx, "stats")
	if err != nil {
		return err
	}
	defer conn.Close()
	if _, err := io.WriteString(conn, "show stat\n"); err != nil {
		return err
	}
	table, err := io.ReadAll(conn)
	return unless(strings.Contains(string(table), ",L7OK,200,"), "HAProxy has %s, %v", table, err)
}

// firstPageComes fails if a proxy holds back the pages of a Connect stream.
func firstPageComes(ctx context.Context, t *testing.T, web *http.Client, token string) {
	t.Helper()
	watch, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://localhost"+v1.AdmissionService_WatchEvents_FullMethodName, strings.NewReader("\x00\x00\x00\x00\x02{}"))
	check(t, err)
	watch.Header = http.Header{"Content-Type": {"application/connect+json"}, "Authorization": {"Bearer " + strings.TrimSpace(token)}}
	response, err := web.Do(watch)
	check(t, err)
	defer response.Body.Close()
	var frame struct {
		Flags  uint8
		Length uint32
	}
	check(t, byteorder.Read(response.Body, byteorder.BigEndian, &frame))
	page, err := io.ReadAll(io.LimitReader(response.Body, int64(frame.Length)))
	if frame.Flags != 0 || len(page) != int(frame.Length) || !strings.Contains(string(page), "KIND_ADMITTED") {
		t.Errorf("the watch got %s: %+v, %q, %v", response.Status, frame, page, err)
	}
}

// releaseIsWatched releases an id on one stream, and waits for its event on another.
func releaseIsWatched(ctx context.Context, t *testing.T, c *client.Client, id string) {
	t.Helper()
	stream, err := c.Stream(ctx)
	check(t, err)
	check(t, stream.Submit(&v1.Operation{Call: &v1.Operation_Release{Release: &v1.ReleaseRequest{Id: id}}}, func(*v1.Result, error) {}))
	for page, err := range c.WatchEvents(ctx, "") {
		check(t, err)
		for _, e := range page.Events {
			if e.Kind == v1.Kind_KIND_RELEASED && e.Reservation.Id == id {
				check(t, stream.Close())
				return
			}
		}
	}
}

// longStreamPasses sends twice the 1 MiB that nginx allows a body by default. It counts a whole stream as one.
func longStreamPasses(ctx context.Context, t *testing.T, c *client.Client) {
	t.Helper()
	stream, err := c.Stream(ctx)
	check(t, err)
	get := &v1.Operation{Call: &v1.Operation_Get{Get: &v1.GetRequest{Id: strings.Repeat("x", 128)}}}
	for range 2 << 20 / 128 {
		check(t, stream.Submit(get, func(*v1.Result, error) {}))
	}
	check(t, stream.Close())
}

// startProxy returns a function that connects to one of the proxy's sockets.
func startProxy(t *testing.T, name string, edge securedEdge) func(ctx context.Context, socket string) (net.Conn, error) {
	t.Helper()
	program, dir := needProgram(t, name), t.TempDir()
	config := strings.NewReplacer("DIR", dir, "EDGE", edge.address, " CA", " "+filepath.Join(edge.dir, "ca.crt")).Replace(proxies[name].config)
	proxy := exec.CommandContext(t.Context(), program, append(proxies[name].args, writeFile(t, config))...)
	proxy.Stderr = t.Output()
	check(t, proxy.Start())
	t.Cleanup(func() { _ = proxy.Wait() }) // The end of the test has killed it.
	dial := func(ctx context.Context, socket string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", filepath.Join(dir, socket))
	}
	eventually(t, func() error {
		conn, err := dial(t.Context(), "h1")
		if err == nil {
			err = conn.Close()
		}
		return err
	})
	return dial
}
