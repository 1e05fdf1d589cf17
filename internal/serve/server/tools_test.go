package server

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
)

func TestAProbeMayOfferHTTP2AndSpeakHTTP1(t *testing.T) {
	f := startTLS(t)
	config := f.tls.Clone()
	config.NextProtos, config.ServerName = []string{"h2"}, "127.0.0.1"
	for ready, want := range map[bool]int{true: http.StatusOK, false: http.StatusServiceUnavailable} {
		f.node.locked(func() { f.node.edge.Ready = ready })
		for _, probe := range []string{"GET /healthz", "HEAD /healthz", "OPTIONS /healthz", "OPTIONS /"} {
			conn := tls.Client(f.dial(), config)
			fmt.Fprintf(conn, "%s HTTP/1.0\r\n\r\n", probe)
			response, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: strings.Fields(probe)[0]})
			if err != nil || response.StatusCode != want {
				t.Fatalf("%s got %v and %v", probe, response, err)
			}
			_ = response.Body.Close()
		}
	}
}

func TestHealthIsWatchedWithoutATokenUpToALimit(t *testing.T) {
	f := startTLS(t)
	conn := must(grpc.NewClient("passthrough:///"+f.address(), grpc.WithTransportCredentials(credentials.NewTLS(f.tls)), grpc.WithNoProxy()))
	defer conn.Close()
	health := healthpb.NewHealthClient(conn)
	if all, err := health.List(t.Context(), &healthpb.HealthListRequest{}); all.GetStatuses()[""].GetStatus() != healthpb.HealthCheckResponse_SERVING {
		t.Errorf("List got %v and %v", all, err)
	}
	for i := range maxHealthWatchers + 1 {
		first, err := must(health.Watch(t.Context(), &healthpb.HealthCheckRequest{})).Recv()
		if i < maxHealthWatchers && first.GetStatus() != healthpb.HealthCheckResponse_SERVING || i == maxHealthWatchers && status.Code(err) != codes.ResourceExhausted {
			t.Fatalf("watcher %d got %v and %v", i, first, err)
		}
	}
}

func TestACallerThatExpects100IsToldToGoOn(t *testing.T) {
	for _, version := range []int{1, 2} {
		f := start(t, Config{}).speak(version)
		f.http.Transport.(*http.Transport).ExpectContinueTimeout = time.Minute
		for method, body := range map[string]string{v1.AdmissionService_Reserve_FullMethodName: goodReserve, v1.AdmissionService_List_FullMethodName: "{}"} {
			var told atomic.Bool
			ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got100Continue: func() { told.Store(true) }})
			r := must(http.NewRequestWithContext(ctx, http.MethodPost, f.url+method, strings.NewReader(body)))
			r.Header = http.Header{"Content-Type": {jsonType}, "Expect": {"100-continue"}}
			response, err := f.http.Do(r)
			if err != nil {
				t.Fatal(err)
			}
			_ = response.Body.Close()
			if !told.Load() || response.StatusCode != http.StatusOK {
				t.Errorf("HTTP/%d, %s: told is %v, and the status %s", version, method, told.Load(), response.Status)
			}
		}
	}
}
