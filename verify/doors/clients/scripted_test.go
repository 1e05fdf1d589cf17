package clients

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/serve/message"
	"headroom/verify/doors/rig"
)

// These tests play an edge's part, to give the answers that a real one gives only after a freeze, a blackout or a race.

// scripted answers each Ensure with the next of some answers, and repeats the last. Each is a reason.Reason, or JSON.
type scripted struct {
	url     string
	mu      sync.Mutex
	answers []any
	calls   []string // Such as "Release 17", with the sequence.
}

func serve(t *testing.T, handler http.Handler) string {
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

// runScript starts a box with a ttl of an hour, and tunes it to the news.
func runScript(t *testing.T, l language, answers ...any) (*scripted, *box) {
	e, mux := &scripted{answers: answers}, http.NewServeMux()
	const ensure, release = v1.AdmissionService_Ensure_FullMethodName, v1.AdmissionService_Release_FullMethodName
	mux.Handle(ensure, connect.NewUnaryHandlerSimple(ensure, func(_ context.Context, r *v1.EnsureRequest) (*v1.EnsureResponse, error) {
		next, answer := e.note("Ensure", r.Sequence), new(v1.EnsureResponse)
		if why, failed := next.(reason.Reason); failed {
			return nil, message.ConnectError(why.New("so it is written"))
		}
		return answer, protojson.Unmarshal([]byte(next.(string)), answer)
	}))
	mux.Handle(release, connect.NewUnaryHandlerSimple(release, func(_ context.Context, r *v1.ReleaseRequest) (*v1.ReleaseResponse, error) {
		e.note("Release", r.Sequence)
		return new(v1.ReleaseResponse), nil
	}))
	e.url = serve(t, mux)
	b := startBox(t, l, settings{Addresses: []string{e.url}, ID: "box", TTLMs: time.Hour.Milliseconds()})
	b.tune("news", 8000)
	b.expect("trying")
	return e, b
}

func (e *scripted) note(method string, sequence uint64) (answer any) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.calls = append(e.calls, fmt.Sprint(method, " ", sequence))
	if answer = e.answers[0]; method == "Ensure" && len(e.answers) > 1 {
		e.answers = e.answers[1:]
	}
	return answer
}

func (e *scripted) heard() []string {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Clone(e.calls)
}

// shows is an answer with a reservation, as admitted or as standing. Its stated expiry is so many milliseconds past a fixed time.
func shows(as string, kbps, milliseconds int, left string) string {
	rejected := map[string]string{"standing": `"rejected":{"reason":"REASON_REJECTED_BEFORE"},`}[as]
	return fmt.Sprintf(`{%s%q:{"path":"iptv","group":"news","kbps":%d,"expiresAt":"2030-05-01T12:00:00.%03dZ"},"expiresIn":%q}`, rejected, as, kbps, milliseconds, left)
}

// A refused renewal leaves the expiry as it is, and a frozen edge renews by a clock that has stood still.
func TestASessionStopsByTheStatedExpiry(t *testing.T) {
	t.Parallel()
	inEachLanguage(t, func(t *testing.T, l language) {
		for _, renewal := range []any{reason.Unavailable, reason.BadToken, shows("standing", 8000, 0, "3s"), shows("admitted", 8000, 1, "3600s")} {
			e, b := runScript(t, l, shows("admitted", 8000, 0, "3s"), renewal)
			began, lost := b.expect("news@8000"), b.await()
			if played := lost.time().Sub(began.time()); lost.Error == "" || played > 3*time.Second || played < time.Second {
				t.Errorf("with %v, it reported %q after %v", renewal, lost, played)
			}
			if calls := slices.Compact(e.heard()); len(calls) > 1 {
				t.Errorf("with %v, it made the calls %q", renewal, calls)
			}
		}
	})
}

func TestASessionStopsAtOnceWhenItsIDHasOtherTerms(t *testing.T) {
	t.Parallel()
	inEachLanguage(t, func(t *testing.T, l language) {
		for renewal, why := range map[any]string{
			shows("standing", 500, 1, "60s"): "REASON_REJECTED_BEFORE", shows("admitted", 500, 1, "60s"): "NOT_HELD", `{"outdated":true,"sequence":"9999999999999"}`: "OUTDATED",
			reason.IDInUse: "ID_IN_USE", reason.IDEnded: "ID_ENDED", reason.MaybeLost: "MAYBE_LOST",
			`{"admitted":{"path":"iptv","group":"news","kbps":8000}}`: "NOT_HELD|stopped INTERNAL", // It makes no sense.
			`{"rejected":{"reason":"REASON_LINK_FULL"}}`:              full,                        // It was released over a minute ago, and another has its room.
		} {
			e, b := runScript(t, l, shows("admitted", 8000, 0, "3s"), renewal)
			b.expect("news@8000", "stopped "+why)
			calls := e.heard()
			if strings.Contains(fmt.Sprint(renewal), `"kbps":500`) { // It releases what it has renewed and cannot use.
				rig.Eventually(t, func() error {
					calls = e.heard()
					return rig.Unless(strings.HasPrefix(calls[len(calls)-1], "Release"), "it has not released the id")
				})
				calls = calls[:len(calls)-1]
			}
			if len(calls) != 2 || calls[0] != calls[1] {
				t.Errorf("with %v, it made the calls %q", renewal, calls)
			}
		}
	})
}

// An edge that has lost its disk shows no reservation, but keeps the room.
func TestASessionGoesOnWhileItsReservationMayBeLive(t *testing.T) {
	t.Parallel()
	inEachLanguage(t, func(t *testing.T, l language) {
		e, b := runScript(t, l, shows("admitted", 8000, 0, "3s"), `{"rejected":{"reason":"REASON_LINK_FULL","earlierMayBeLive":true}}`)
		b.expect("news@8000", "stopped "+full)
		if calls := e.heard(); len(calls) < 3 || len(slices.Compact(calls)) > 1 {
			t.Errorf("it made the calls %q", calls)
		}
	})
}

// A proxy's own errors may be JSON too.
func TestASessionAsksAgainAfterAProxysError(t *testing.T) {
	t.Parallel()
	inEachLanguage(t, func(t *testing.T, l language) {
		if l.name == "go" {
			t.Skip("gRPC reads no body of such an error")
		}
		var calls atomic.Int32
		bodies := []string{`{"code":503,"message":"no upstream"}`, `{"code":"BadGateway"}`, `{"code":"unavailable","details":{"retry":true}}`, `{"code":"unavailable","details":[null,"later"]}`}
		proxy := serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			body := shows("admitted", 8000, 0, "3600s")
			if n := int(calls.Add(1)); n <= len(bodies) {
				w.WriteHeader(http.StatusServiceUnavailable)
				body = bodies[n-1]
			}
			_, _ = io.WriteString(w, body) // The box shows whether it came.
		}))
		b := startBox(t, l, settings{Addresses: []string{proxy}, ID: "box", TTLMs: 6000})
		b.tune("news", 8000)
		b.expect("trying", "news@8000")
	})
}

// Quick changes leave several idle connections. A router then forgets them all, as while the box sleeps, and drops what is sent on them.
func TestOneDeadConnectionCostsOnlyOneTimeOut(t *testing.T) {
	t.Parallel()
	inEachLanguage(t, func(t *testing.T, l language) {
		if l.name == "go" {
			t.Skip("it has only one")
		}
		const connections = 6
		var forgotten sync.Map
		arrived, answer := make(chan struct{}, 100), make(chan struct{})
		edge := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if _, dead := forgotten.LoadOrStore(r.RemoteAddr, true); dead {
				<-t.Context().Done()
			}
			arrived <- struct{}{}
			<-answer
			_, _ = io.WriteString(w, shows("admitted", 8000, 0, "3600s")) // The box shows whether it came.
		}))
		b := startBox(t, l, settings{Addresses: []string{edge}, ID: "box", TTLMs: time.Hour.Milliseconds()})
		for range connections {
			b.tune("news", 8000)
			b.expect("trying")
			<-arrived
		}
		close(answer)
		b.expect("news@8000")
		b.expectNothing(300 * time.Millisecond)
		b.tune("news", 8000)
		b.expect("trying", "news@8000")
	})
}

// The sequence is past what a JavaScript number can count.
func TestASessionTakesItsRoomBackAfterABlackout(t *testing.T) {
	t.Parallel()
	inEachLanguage(t, func(t *testing.T, l language) {
		e, b := runScript(t, l, `{"outdated":true,"sequence":"9007199254740993"}`, reason.Overdue, shows("admitted", 8000, 0, "3600s"))
		b.expect("news@8000")
		if calls := e.heard()[1:]; !slices.Equal(calls, []string{"Ensure 9007203549708289", "Release 9007203549708289", "Ensure 9007203549708290"}) {
			t.Errorf("it made the calls %q", calls)
		}
	})
}

func TestNoClientFollowsARedirect(t *testing.T) {
	t.Parallel()
	inEachLanguage(t, func(t *testing.T, l language) {
		elsewhere := serve(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("it sent its headers on to another address") }))
		for _, code := range []int{http.StatusFound, http.StatusTemporaryRedirect} {
			b := startBox(t, l, settings{Addresses: []string{serve(t, http.RedirectHandler(elsewhere, code))}, ID: "box", TTLMs: 1000})
			if got := b.call("get", `{"id":"a"}`); got != `{"failed":"UNKNOWN"}` {
				t.Errorf("it got %s", got)
			}
		}
	})
}

// These two connect only for a call, and are given none. The Go client has such a test of its own.
func TestNoTokenIsSentInTheClearOffLoopback(t *testing.T) {
	t.Parallel()
	credential := rig.WriteFile(t, "client.json", "\uFEFF"+`{"token":"secret","ca":null}`)
	for _, l := range languages[1:] {
		for edge, allowed := range map[string]bool{
			"http://192.0.2.1:7101": false, "HTTP://edge.invalid:7101": false, "http://127.0.0.1.invalid:7101": false,
			"https://192.0.2.1:7101": true, "http://127.0.0.1:7101": true, "http://[::1]:7101": true, "http://Localhost:7101": true,
		} {
			command := append(slices.Clone(l.command(t)), fmt.Sprintf(`{"addresses":[%q],"credential":%q,"subscriber":"","id":"box","ttlMs":1000}`, edge, credential))
			if said, err := exec.Command(command[0], command[1:]...).CombinedOutput(); strings.Contains(string(said), "without TLS") == allowed || (err == nil) != allowed {
				t.Errorf("%s, with %s: %v: %s", l.name, edge, err, said)
			}
		}
	}
}

// Three seconds after its start, one of the box's clocks leaps two hours ahead of the monotonic one: that which counts a suspension, or that which nothing slews.
func TestASessionCountsASuspensionAndASlew(t *testing.T) {
	t.Parallel()
	python := func(clock string) []string {
		return []string{"-I", "-c", `
import runpy, sys, time
read, began = time.clock_gettime, time.monotonic()
time.clock_gettime = lambda clock: read(clock) + 7200 * (clock == time.` + clock + ` and time.monotonic() > began + 3)
runpy.run_path(sys.argv.pop(1))`}
	}
	node := []string{"--import", `data:text/javascript,import os from "os"; import module from "module"; const read = os.uptime;
os.uptime = () => read() + 7200 * (performance.now() > 3000); module.syncBuiltinESMExports();`}
	for i, flags := range [][]string{python("CLOCK_BOOTTIME"), python("CLOCK_MONOTONIC_RAW"), node} {
		l := languages[1+i/2]
		command := l.command(t)
		l.install = func() ([]string, error) { return slices.Concat(command[:1], flags, command[len(command)-1:]), nil }
		_, b := runScript(t, l, shows("admitted", 8000, 0, "3600s"))
		b.expect("news@8000", "stopped TIMED_OUT")
	}
}

func TestAnAnswerThatTricklesCostsOnlyOneTimeOut(t *testing.T) {
	t.Parallel()
	inEachLanguage(t, func(t *testing.T, l language) {
		if l.name == "go" {
			t.Skip("gRPC keeps the deadline")
		}
		var calls atomic.Int32
		edge := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			for first := calls.Add(1) == 1; first && r.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
				_, _ = io.WriteString(w, " ") // The box shows what came.
				w.(http.Flusher).Flush()
			}
			_, _ = io.WriteString(w, shows("admitted", 8000, 0, "3600s"))
		}))
		b := startBox(t, l, settings{Addresses: []string{edge}, ID: "box", TTLMs: 6000})
		b.tune("news", 8000)
		b.expect("trying", "news@8000")
	})
}

// The Go client has such a test of its own.
func TestNoErrorShowsAToken(t *testing.T) {
	t.Parallel()
	edge := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") == "Bearer s3cret" {
			_, _ = io.WriteString(w, `{"reservation":{"id":"served"}}`) // The box shows whether it came.
		}
	}))
	for _, l := range languages[1:] {
		for credential, want := range map[string]string{
			`{"token":"\ufeffs3cret\r\n"}`: "served", `{"token":"s3cret\nmore"}`: "not one word", `{"token":"s3cret€"}`: "not one word", `s3cret`: "JSON",
		} {
			command := append(slices.Clone(l.command(t)), fmt.Sprintf(`{"addresses":[%q],"credential":%q,"subscriber":"","id":"box","ttlMs":1000}`, edge, rig.WriteFile(t, "client.json", credential)))
			box := exec.Command(command[0], command[1:]...)
			box.Stdin = strings.NewReader(`{"do":"get","request":{"id":"a"}}` + "\n")
			if said, _ := box.CombinedOutput(); strings.Contains(string(said), "s3cret") || !strings.Contains(string(said), want) {
				t.Errorf("%s, with %s: %s", l.name, credential, said)
			}
		}
	}
}
