package rpc

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
)

// web is the fixture's handler for the requests that are not gRPC.
func web(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/panic":
		panic("on purpose")
	case "/lines":
		for lines := bufio.NewScanner(r.Body); lines.Scan(); w.(http.Flusher).Flush() {
			fmt.Fprintln(w, lines.Text())
		}
		w.Header().Set(http.TrailerPrefix+"Ended", "well")
	case "/long":
		w.Header().Set("Long", strings.Repeat("~", 3*frameBytes))
	default:
		body, err := io.ReadAll(r.Body)
		w.Header().Set("Seen", fmt.Sprintf("%s %s %s %s %v", r.Method, r.Host, r.URL, r.Header["Extra"], err))
		_, _ = w.Write(body)
	}
}

// offerShortcut echoes the bodies of an even length at /short, and declines the rest.
func offerShortcut(ctx context.Context, path string, header func(string) string) (context.Context, Shortcut) {
	if path != "/short" || header("Extra") != "" {
		return ctx, nil
	}
	return ctx, func(c *Call, body []byte) bool {
		if len(body)%2 == 0 {
			c.Respond(func(w http.ResponseWriter) {
				w.Header().Set("Seen", "shortcut")
				_, _ = w.Write(body)
			})
		}
		return len(body)%2 == 0
	}
}

func TestTheHandlerGetsAllOfWhatAShortcutLeaves(t *testing.T) {
	c := newFixture(t).webClient()
	for _, size := range []int{0, 1, 2, maxShortcutBytes - 1, maxShortcutBytes, maxShortcutBytes + 2, 5 * testMessageBytes} {
		want, wantSeen := strings.Repeat("0123456", size)[:size], "POST localhost /short [] <nil>"
		if size%2 == 0 && size <= maxShortcutBytes {
			wantSeen = "shortcut"
		}
		// The length is not given, and the first bytes come in frames of their own.
		cut := min(size, 3)
		response := must(c.Post("http://localhost/short", "text/plain", io.MultiReader(iotest.OneByteReader(strings.NewReader(want[:cut])), strings.NewReader(want[cut:])))) //nolint:bodyclose // The linter cannot see through must.
		got := must(io.ReadAll(response.Body))
		if _ = response.Body.Close(); string(got) != want || response.Header.Get("Seen") != wantSeen {
			t.Errorf("%d bytes came back as %d, from %s", size, len(got), response.Header.Get("Seen"))
		}
	}
}

// webClient is net/http's, on one connection and with its smallest windows.
func (f *fixture) webClient() *http.Client {
	conn := f.connect()
	transport := &http.Transport{
		Protocols:       new(http.Protocols),
		DialContext:     func(context.Context, string, string) (net.Conn, error) { return conn, nil },
		HTTP2:           &http.HTTP2Config{MaxReceiveBufferPerStream: initialWindow},
		MaxConnsPerHost: 1,
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: transport}
}

func fetch(c *http.Client, verb, path, body string, headers http.Header) (http.Response, string) {
	r := must(http.NewRequest(verb, "http://localhost"+path, strings.NewReader(body)))
	r.Header = headers
	response := must(c.Do(r)) //nolint:bodyclose // The linter cannot see through must.
	defer response.Body.Close()
	return *response, string(must(io.ReadAll(response.Body)))
}

func TestWebRequestsOfEverySizeShareAConnection(t *testing.T) {
	c := newFixture(t).webClient()
	var callers sync.WaitGroup
	for seed := range uint64(testCalls / 2) {
		callers.Go(func() {
			for _, want := range texts(seed, 20) {
				want = strings.Repeat(want, 3) // The largest is more than a call's window.
				r, got := fetch(c, http.MethodPost, "/a%2Fb?c=d", want, http.Header{"Extra": {"x", "y"}})
				if seen := r.Header.Get("Seen"); got != want || seen != "POST localhost /a%2Fb?c=d [x y] <nil>" {
					t.Errorf("%d bytes came back as %d, and it saw %s", len(want), len(got), seen)
				}
			}
		})
	}
	callers.Wait()
}

func TestOddWebRequestsFailAlone(t *testing.T) {
	c := newFixture(t).webClient()
	if r, body := fetch(c, http.MethodGet, "/panic", "", nil); r.StatusCode != http.StatusInternalServerError || !strings.Contains(body, `"internal"`) {
		t.Errorf("a panic gave %d %s", r.StatusCode, body)
	}
	if r, _ := fetch(c, http.MethodGet, "/long", "", nil); len(r.Header.Get("Long")) != 3*frameBytes {
		t.Errorf("a long header came back with %d bytes", len(r.Header.Get("Long")))
	}
	if r, body := fetch(c, http.MethodHead, "/", "text", nil); r.StatusCode != http.StatusOK || body != "" {
		t.Errorf("HEAD gave %d %q", r.StatusCode, body)
	}
}

func TestAWebRequestCanStreamBothWays(t *testing.T) {
	in, out := io.Pipe()
	go fmt.Fprintln(out, "line 0")
	response := must(newFixture(t).webClient().Post("http://localhost/lines", "text/plain", in)) //nolint:bodyclose // The linter cannot see through must.
	defer response.Body.Close()
	lines := bufio.NewReader(response.Body)
	for i := range 3 {
		if line := must(lines.ReadString('\n')); line != fmt.Sprintln("line", i) {
			t.Fatalf("got %q", line)
		}
		fmt.Fprintln(out, "line", i+1)
	}
	_ = out.Close()
	if rest := must(io.ReadAll(lines)); string(rest) != "line 3\n" || response.Trailer.Get("Ended") != "well" {
		t.Errorf("it ended with %q and %v", rest, response.Trailer)
	}
}
