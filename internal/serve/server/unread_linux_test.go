package server

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

// The second request lies in its socket while the first is served, as any does while the core is busy.
func TestTimeThatACallLiesUnreadCountsTowardsItsDuration(t *testing.T) {
	const body = `{"id":"r1"}`
	var shown string
	for range 20 { // Linux begins to stamp packets only a moment after the first socket asks for that.
		f := start(t, Config{})
		conn := f.dial()
		send := func() {
			must(fmt.Fprintf(conn, "POST /headroom.v1.AdmissionService/Release HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
				f.address(), len(body), body))
		}
		f.node.stall()
		send()
		f.node.await(1)
		send()
		time.Sleep(20 * time.Millisecond)
		f.node.resume()
		answers := bufio.NewReader(conn)
		for range 2 {
			answer, err := http.ReadResponse(answers, nil)
			if err != nil {
				t.Fatal(err)
			}
			must(io.Copy(io.Discard, answer.Body))
			_ = answer.Body.Close()
		}
		_, shown = f.do(http.MethodGet, "/metrics", "")
		if strings.Contains(shown, "call_duration_seconds_count 2\n") && strings.Contains(shown, `call_duration_seconds_bucket{le="0.005"} 0`) {
			return
		}
	}
	t.Errorf("one of two slow answers counts as fast:\n%s", shown)
}
