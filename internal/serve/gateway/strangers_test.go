package gateway

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	v1 "headroom/api/headroomv1"
)

func TestStrangersWhoHaveFilledTheirShareKeepNoTokenOut(t *testing.T) {
	mux := http.NewServeMux()
	mux.Handle("/", admitting())
	mux.Handle(healthpb.Health_Watch_FullMethodName, connect.NewServerStreamHandler(healthpb.Health_Watch_FullMethodName,
		func(ctx context.Context, _ *connect.Request[healthpb.HealthCheckRequest], s *connect.ServerStream[healthpb.HealthCheckResponse]) error {
			defer func() { <-ctx.Done() }()
			return s.Send(new(healthpb.HealthCheckResponse))
		}))
	f := start(t, 64<<20, startEdge(t, mux).URL)
	watch := connect.NewClient[healthpb.HealthCheckRequest, healthpb.HealthCheckResponse](f.clients[true], f.url+healthpb.Health_Watch_FullMethodName, connect.WithGRPC())
	for must(watch.CallServerStream(t.Context(), requestFor(new(healthpb.HealthCheckRequest), 0, "made-up"))).Receive() {
		continue
	}
	for name, w := range ways {
		if _, err := f.reserve(t.Context(), w, 0, "good for "+name, 0); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTokensWhoseCallsAllFailShareNoConnection(t *testing.T) {
	const reserve = v1.AdmissionService_Reserve_FullMethodName
	mux := http.NewServeMux()
	mux.Handle("/", admitting())
	mux.Handle(reserve, connect.NewUnaryHandler(reserve, func(_ context.Context, r *connect.Request[v1.ReserveRequest]) (*connect.Response[v1.ReserveResponse], error) {
		return nil, connect.NewError(connect.CodeNotFound, errors.New(r.Peer().Addr))
	}))
	f := start(t, 0, startEdge(t, mux).URL)
	_, first := f.reserve(t.Context(), ways["gRPC"], 0, "good-a", 0)
	_, second := f.reserve(t.Context(), ways["gRPC"], 0, "good-b", 0)
	if connect.CodeOf(first) != connect.CodeNotFound || first.Error() == second.Error() {
		t.Errorf("the two calls gave %v and %v", first, second)
	}
}

func TestWhatAGatewayMustRefuseReachesNoEdge(t *testing.T) {
	var reached atomic.Int32
	f := start(t, 0, startEdge(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { reached.Add(1) })).URL)
	const gate = "/gate?id=a&path=p&kbps=1"
	for _, c := range []struct {
		target, header string
		want           int
	}{
		{"/" + strings.Repeat("{", 12_000), "Accept: */*", http.StatusTooManyRequests},
		{gate, "Sec-Fetch-Site: cross-site", http.StatusForbidden},
		{gate, "Origin: http://elsewhere.test", http.StatusForbidden},
	} {
		conn := must(net.Dial("tcp", strings.TrimPrefix(f.url, "http://")))
		fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: e0.via.localhost\r\n%s\r\n\r\n", c.target, c.header)
		response := must(http.ReadResponse(bufio.NewReader(conn), nil)) //nolint:bodyclose // It is closed below.
		if calls := reached.Swap(0); response.StatusCode != c.want || calls > 0 {
			t.Errorf("%.30s with %s got %d, after %d calls to the edge", c.target, c.header, response.StatusCode, calls)
		}
		must(0, errors.Join(response.Body.Close(), conn.Close()))
	}
}
