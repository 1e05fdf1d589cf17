package server

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
)

func TestEveryContentTypeIsServedOrGetsAdvice(t *testing.T) {
	for _, version := range []int{1, 2} {
		f := start(t, Config{}).speak(version)
		for contentType, want := range map[string]string{
			"Application/JSON;charset=UTF-8":       "admitted",
			"application/json; charset=ISO-8859-1": "admitted",
			"application/json; version=1":          "admitted",
			"application/json-patch+json":          "send the header",
			"application/protobuf":                 "send the header",
			"application/grpc+thrift":              "send the header",
			"text/plain; application/json":         "send the header",
			"":                                     "send the header",
		} {
			if _, body := f.post("Reserve", goodReserve, "Content-Type", contentType); !strings.Contains(body, want) {
				t.Errorf("%q over HTTP/%d got %q", contentType, version, body)
			}
		}
	}
}

func TestGRPCOverHTTP1IsRefusedBeforeItHasAnEffect(t *testing.T) {
	f := start(t, Config{}).speak(1)
	message := must(reserveOf("r1").MarshalVT())
	for _, method := range []string{v1.AdmissionService_Reserve_FullMethodName, v1.AdmissionService_WatchEvents_FullMethodName} {
		response, err := f.http.Post(f.url+method, "application/grpc", strings.NewReader(fmt.Sprintf("\x00\x00\x00\x00%c%s", len(message), message)))
		if err != nil {
			t.Fatal(err)
		}
		_ = response.Body.Close()
		if h := response.Header; h.Get("Grpc-Status") != "12" || !strings.Contains(h.Get("Grpc-Message"), "HTTP/2") || len(f.node.await(0)) > 0 {
			t.Errorf("%s got %v, and the edge saw %v", method, h, f.node.await(0))
		}
	}
}

// None of these bodies ends, so a server that read on would answer only when its patience ran out, with status 408.
func TestABodyPastTheLimitIsRefusedUnread(t *testing.T) {
	f := start(t, Config{})
	const chunk = 300_000
	for _, path := range []string{v1.AdmissionService_Get_FullMethodName, healthCheck} {
		for _, rest := range []string{
			"Content-Length: 9000000000\r\n\r\n" + strings.Repeat(" ", 10_000),
			fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n", chunk, strings.Repeat(" ", chunk)),
		} {
			conn := f.dial()
			fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n%s", path, rest)
			if got := statusOn(conn); got != http.StatusTooManyRequests {
				t.Errorf("%s with %.20q got status %d", path, rest, got)
			}
		}
	}
}
