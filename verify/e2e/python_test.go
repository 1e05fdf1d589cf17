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
func TestThePythonCallerRenewsChangesChannelAndReleases(t *testing.T) {
	t.Parallel()
	edge := startSecuredEdge(t)
	at := []string{"--api", "https://" + edge.address, "--dir", edge.dir}
	eventually(t, func() error {
		_, err := headroom(append([]string{"reserve", "--path", "p", "--rate", "1Mbps", "--ttl", "1s"}, at...)...)
		return err
	})
	runPython(t, "../../examples/renew.py", "https://"+edge.address, "tv1", "p", "--ttl", "3", "--channels", "news", "sport", "--seconds", "4", "--credential", filepath.Join(edge.dir, nodedir.ClientFile))
	events := succeeds(t, append([]string{"events", "--json"}, at...)...)
	if strings.Count(events, "KIND_CHANGED") < 4 || strings.Count(events, "KIND_ADMITTED") != 2 || !strings.Contains(events, "sport") || strings.Count(events, "KIND_RELEASED") != 1 {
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

func TestThePythonCallerReleasesNothingOfAnothers(t *testing.T) {
	t.Parallel()
	if calls := runPythonAgainst(t, `{"code":"already_exists"}`); len(calls) > 1 {
		t.Errorf("it made the calls %q", calls)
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
time.sleep = suspend`, pythonAnswer("admitted", 8000, 0, "3600s"))
	}
}

// A Release to an edge that has stopped answering would hold up the exit, which is what stops the traffic.
func TestThePythonCallerMakesNoCallOnceItsReservationIsLost(t *testing.T) {
	t.Parallel()
	calls := runPythonAgainst(t, pythonAnswer("admitted", 8000, 0, "2s"))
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

// pythonAnswer shows a reservation, as admitted or as standing.
func pythonAnswer(as string, kbps, nanos int, left string) string {
	return fmt.Sprintf(`{%q:{"path":"p","group":"","kbps":%d,"expiresAt":"2030-05-01T12:00:00.%09dZ"},"expiresIn":%q}`, as, kbps, nanos, left)
}

// A refused renewal leaves the expiry as it is, and a frozen edge renews by a clock that has stood still.
// Either way the example must stop long before its ttl of an hour.
func TestThePythonCallerStopsByTheStatedExpiry(t *testing.T) {
	t.Parallel()
	for _, renewal := range []string{`{"code":"unavailable"}`, pythonAnswer("standing", 8000, 0, "2s"), pythonAnswer("admitted", 8000, 1000, "3600s")} {
		runPythonAgainst(t, append([]string{pythonAnswer("admitted", 8000, 0, "2s")}, slices.Repeat([]string{renewal}, 1000)...)...)
	}
}

func TestThePythonCallerStopsAtOnceWhenItsIDHasOtherTerms(t *testing.T) {
	t.Parallel()
	for _, renewal := range []string{
		pythonAnswer("standing", 500, 1000, "60s"), pythonAnswer("admitted", 500, 1000, "60s"),
		`{"outdated":true,"sequence":"9999999999999"}`, `{"code":"already_exists"}`, `{"code":"failed_precondition"}`, `{"code":"data_loss"}`,
	} {
		if calls := runPythonAgainst(t, pythonAnswer("admitted", 8000, 0, "3s"), renewal); len(calls) != 2 || calls[0] != calls[1] {
			t.Errorf("with %s, it made the calls %q", renewal, calls)
		}
	}
}

func TestThePythonCallerBeginsAboveTheSequenceThatTheEdgeKnows(t *testing.T) {
	t.Parallel()
	calls := runPythonAgainst(t, `{"outdated":true,"sequence":"9999999999998"}`)
	if len(calls) != 2 || !strings.Contains(calls[1], `"sequence": "9999999999999"`) {
		t.Errorf("it made the calls %q", calls)
	}
}
