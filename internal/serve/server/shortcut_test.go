package server

import (
	"bytes"
	"compress/gzip"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"reflect"
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

func zipped(text string) string {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	must(io.WriteString(w, text))
	_ = w.Close() // a buffer cannot fail
	return b.String()
}

// A call that has a time-out is always left to Connect.
func TestShortcutsAnswerAsConnectDoes(t *testing.T) {
	bodies := []string{
		goodReserve, `{"id":"r1"}`, `{"id":"r1","ttl":"9s"}`, `{"id":"r1","kbps":1}`, `{"id":"<é\"\n>"}`, ``, `null`, `{"id":`,
		"\uFEFF" + goodReserve, strings.Repeat(" ", 3000) + goodReserve, zipped(goodReserve),
	}
	headers := [][]string{
		nil, {"Content-Type", "application/json; charset=utf-8"}, {"Content-Type", "application/jsonx"},
		{"Content-Encoding", "gzip"}, {"Connect-Protocol-Version", "1"}, {"Connect-Protocol-Version", "2"},
		{"Connect-Timeout-Ms", "soon"}, {"Authorization", "Bearer wrong"}, {"Host", "rebound.test"},
		{"Origin", "http://other.test"}, {"Sec-Fetch-Site", "cross-site"},
	}
	for _, pair := range [][2]*fixture{
		{start(t, Config{}).speak(1), start(t, Config{}).speak(1)}, {startTLS(t).speak(1), startTLS(t).speak(2)},
		{start(t, Config{}).speak(2), start(t, Config{}).speak(1)}, {startTLS(t).speak(2), startTLS(t).speak(2)},
	} {
		short, long := pair[0], pair[1]
		compare := func(verb, method, body string, headers ...string) {
			t.Helper()
			path := "/headroom.v1.AdmissionService/" + method
			code, text := short.do(verb, path, body, headers...)
			if wantCode, want := long.do(verb, path, body, append([]string{"Connect-Timeout-Ms", "600000"}, headers...)...); code != wantCode || text != want {
				t.Errorf("%s %.40q %q:\ngot  %d %s\nwant %d %s", method, body, headers, code, text, wantCode, want)
			}
		}
		for _, method := range []string{"Reserve", "Release", "Extend", "Modify", "Get"} {
			for _, body := range bodies {
				for _, h := range headers {
					compare(http.MethodPost, method, body, h...)
				}
			}
		}
		compare(http.MethodPut, "Reserve", goodReserve)
		compare(http.MethodPost, "Reserve?x", goodReserve)
		for outcome := call.Rejected; outcome <= call.OutOfRange; outcome++ {
			script := func(call.Request) call.Answer { return call.Answer{Outcome: outcome, Cause: "<why>"} }
			short.node.answerWith(script)
			long.node.answerWith(script)
			compare(http.MethodPost, "Reserve", goodReserve)
		}
		if got, want := short.node.await(0), long.node.await(0); len(got) < 20 || !reflect.DeepEqual(got, want) {
			t.Errorf("the edges were given %d and %d requests, which differ", len(got), len(want))
		}
	}
}

// With every place taken by a caller who has gone, not even a probe could connect.
func TestCallersWhoGiveUpOnAStalledDiskAreLetGo(t *testing.T) {
	for _, f := range []*fixture{start(t, Config{}), startTLS(t)} {
		f.node.stall()
		address := f.address()
		conn := f.dial().(halfCloser)
		socket := conn
		if f.tls != nil {
			f.tls.ServerName = "127.0.0.1"
			conn = tls.Client(conn, f.tls)
		}
		must(fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer client\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
			v1.AdmissionService_Reserve_FullMethodName, address, len(goodReserve), goodReserve))
		f.node.await(1)
		_, _ = conn.CloseWrite(), socket.CloseWrite()
		if said, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) || bytes.Contains(said, []byte("admitted")) { // it ends once the server has let go
			t.Errorf("got %s, %v", said, err)
		}
		_ = conn.Close()
	}
}

type halfCloser interface {
	net.Conn
	CloseWrite() error
}
