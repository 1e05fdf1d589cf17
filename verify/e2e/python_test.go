package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"headroom/internal/host/nodedir"
)

func runPython(t *testing.T, args ...string) {
	t.Helper()
	if said, err := exec.CommandContext(t.Context(), needProgram(t, "python3"), args...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
}

// The example exits with 1 if it loses its reservation, which it holds for longer than the ttl.
func TestThePythonCallerRenewsAndReleases(t *testing.T) {
	t.Parallel()
	edge := startSecuredEdge(t)
	at := []string{"--api", "https://" + edge.address, "--dir", edge.dir}
	eventually(t, func() error {
		_, err := headroom(append([]string{"reserve", "--path", "p", "--rate", "1Mbps", "--ttl", "1s"}, at...)...)
		return err
	})
	runPython(t, "../../examples/renew.py", "https://"+edge.address, "tv1", "p", "--ttl", "3", "--seconds", "5", "--credential", filepath.Join(edge.dir, nodedir.ClientFile))
	events := succeeds(t, append([]string{"events", "--json"}, at...)...)
	if strings.Count(events, "KIND_CHANGED") < 2 || strings.Count(events, "KIND_RELEASED") != 1 {
		t.Errorf("the edge recorded:\n%s", events)
	}
}

// runPythonAgainst runs the example against an edge that gives some answers in turn, and then says not_found.
// The example must give up, and its calls are returned.
func runPythonAgainst(t *testing.T, answers ...string) []string {
	t.Helper()
	return runPythonAfter(t, "", answers...)
}

// runPythonAfter is runPythonAgainst with some Python that runs first.
func runPythonAfter(t *testing.T, prelude string, answers ...string) []string {
	t.Helper()
	var mu sync.Mutex
	var calls []string
	edge := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		mu.Lock()
		defer mu.Unlock()
		calls = append(calls, path.Base(r.URL.Path)+" "+string(body))
		_, _ = io.WriteString(w, append(answers, `{"code":"not_found"}`)[min(len(calls)-1, len(answers))])
	}))
	program := prelude + "\nimport runpy; runpy.run_path('../../examples/renew.py')"
	said, err := exec.CommandContext(t.Context(), needProgram(t, "python3"), "-c", program, edge.URL, "tv1", "p", "--ttl", "3600", "--seconds", "60").CombinedOutput()
	if edge.Close(); err == nil || strings.Contains(string(said), "Traceback") {
		t.Errorf("it ended with %v: %s", err, said)
	}
	return calls
}

func TestThePythonCallerDatesItsReserveByTheEdgesClock(t *testing.T) {
	t.Parallel()
	calls := runPythonAgainst(t, `{"rejected":{"reason":"REASON_CATCHING_UP","edgeTime":"2030-05-01T12:59:00.5Z"}}`)
	if len(calls) != 2 || !strings.Contains(calls[1], `"madeAt": "2030-05-01T12:`) {
		t.Errorf("it made the calls %q", calls)
	}
}

func TestThePythonCallerReleasesNothingOfAnothers(t *testing.T) {
	t.Parallel()
	if calls := runPythonAgainst(t, `{"code":"already_exists"}`); len(calls) > 1 {
		t.Errorf("it made the calls %q", calls)
	}
}

// A Reserve that is a repeat does not renew, and a frozen edge renews by a clock that has stood still.
// Either way the example must stop long before its ttl of an hour.
func TestThePythonCallerStopsByTheStatedExpiry(t *testing.T) {
	t.Parallel()
	admitted := func(nanos int) string {
		return fmt.Sprintf(`{"admitted":{"revision":"7","expiresAt":"2030-05-01T12:00:00.%09dZ"},"expiresIn":"2s"}`, nanos)
	}
	for _, answers := range [][]string{{admitted(0)}, {admitted(0), admitted(1000)}} {
		calls := runPythonAgainst(t, append(answers, slices.Repeat([]string{`{"code":"unavailable"}`}, 1000)...)...)
		if len(calls) > 1 && slices.ContainsFunc(calls[1:], func(c string) bool { return !strings.Contains(c, `"revision": "7"`) }) {
			t.Errorf("some of these calls could reach another's reservation: %q", calls)
		}
	}
}

func TestThePythonCallerRegainsTheTermsThatItLastSaw(t *testing.T) {
	t.Parallel()
	calls := runPythonAgainst(t,
		`{"admitted":{"revision":"7","path":"p","kbps":8000,"expiresAt":"2030-05-01T12:00:00Z"},"expiresIn":"6s"}`,
		`{"admitted":{"revision":"8","path":"q","kbps":500,"group":"g","expiresAt":"2030-05-01T12:00:01Z"}}`,
		`{"code":"data_loss"}`)
	for _, term := range []string{`"revision": "8"`, `"path": "q"`, `"kbps": 500`, `"group": "g"`} {
		if len(calls) < 4 || !strings.Contains(calls[3], term) {
			t.Errorf("the regain lacks %s: %q", term, calls)
		}
	}
}

// From the first sleep on, one clock is two hours ahead of the monotonic one: that which counts a suspension, or that which nothing slews.
func TestThePythonCallerCountsASuspensionAndASlew(t *testing.T) {
	t.Parallel()
	for _, clock := range []string{"CLOCK_BOOTTIME", "CLOCK_MONOTONIC_RAW"} {
		runPythonAfter(t, `
import time
read = time.clock_gettime
def suspend(_): time.clock_gettime = lambda clock: read(clock) + 7200 * (clock == time.`+clock+`)
time.sleep = suspend`, `{"admitted":{"revision":"7","expiresAt":"2030-05-01T12:00:00Z"},"expiresIn":"3600s"}`)
	}
}

// A Release to an edge that has stopped answering would hold up the exit, which is what stops the traffic.
func TestThePythonCallerMakesNoCallOnceItsReservationIsLost(t *testing.T) {
	t.Parallel()
	calls := runPythonAgainst(t, `{"admitted":{"revision":"7","expiresAt":"2030-05-01T12:00:00Z"},"expiresIn":"2s"}`)
	if slices.ContainsFunc(calls, func(c string) bool { return strings.HasPrefix(c, "Release") }) {
		t.Errorf("it made the calls %q", calls)
	}
}

// The example may open no connection here, so nothing is sent even if it is wrong.
func TestThePythonCallerSendsNoTokenInTheClearOffLoopback(t *testing.T) {
	t.Parallel()
	credential := filepath.Join(t.TempDir(), nodedir.ClientFile)
	if err := os.WriteFile(credential, []byte(`{"token":"secret","ca":null}`), 0o600); err != nil {
		t.Fatal(err)
	}
	const program = `
import runpy, socket
def refuse(*_): raise OSError("it would connect")
socket.create_connection = refuse
runpy.run_path('../../examples/renew.py')`
	for edge, allowed := range map[string]bool{
		"http://192.0.2.1:7101": false, "HTTP://edge.invalid:7101": false, "http://127.0.0.1.invalid:7101": false,
		"https://192.0.2.1:7101": true, "http://127.0.0.1:7101": true, "http://[::1]:7101": true, "http://Localhost:7101": true,
	} {
		said, _ := exec.CommandContext(t.Context(), needProgram(t, "python3"), "-c", program, edge, "tv1", "p", "--ttl", "60", "--credential", credential).CombinedOutput()
		if strings.Contains(string(said), "without TLS") == allowed || !allowed && strings.Contains(string(said), "it would connect") {
			t.Errorf("%s: it said %s", edge, said)
		}
	}
}

func TestThePythonCallerFollowsNoRedirect(t *testing.T) {
	t.Parallel()
	elsewhere := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		t.Error("it sent its headers on to another address")
	}))
	defer elsewhere.Close()
	front := httptest.NewServer(http.RedirectHandler(elsewhere.URL, http.StatusFound))
	defer front.Close()
	said, _ := exec.CommandContext(t.Context(), needProgram(t, "python3"), "../../examples/renew.py", front.URL, "tv1", "p").CombinedOutput()
	if !strings.Contains(string(said), "not admitted") {
		t.Errorf("it said %s", said)
	}
}

func TestThePythonCallerStopsWhenReservingAgainIsRefusedForGood(t *testing.T) {
	t.Parallel()
	for _, code := range []string{"data_loss", "already_exists", "invalid_argument"} {
		calls := runPythonAgainst(t,
			`{"admitted":{"revision":"7","path":"p","links":["a"],"kbps":8000,"expiresAt":"2030-05-01T12:00:00Z"},"expiresIn":"6s"}`,
			`{"code":"data_loss"}`, `{"code":"`+code+`"}`)
		if len(calls) != 3 || !strings.Contains(calls[2], `"pathLinks": ["a"]`) {
			t.Errorf("with %s, it made the calls %q", code, calls)
		}
	}
}

func TestThePythonCallerStopsWhenTheEdgeHasLostAChange(t *testing.T) {
	t.Parallel()
	calls := runPythonAgainst(t,
		`{"admitted":{"revision":"8","path":"p","kbps":8000,"expiresAt":"2030-05-01T12:00:00Z"},"expiresIn":"6s"}`,
		`{"admitted":{"revision":"7","path":"p","kbps":500,"expiresAt":"2030-05-01T12:00:01Z"}}`)
	if len(calls) != 2 {
		t.Errorf("it made the calls %q", calls)
	}
}
