package gateway

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/serve/message"
)

func TestCallsOfEveryProtocolAndSizePassWithTheirRouteAndToken(t *testing.T) {
	t.Parallel()
	edge := startEdge(t, admitting())
	f := start(t, 0, edge.URL, edge.URL)
	for name, w := range ways {
		for _, token := range []string{"", "good"} {
			for _, bytes := range []int{0, 1000, 3000, api.MaxMessageBytes - 100} {
				r, err := f.reserve(t.Context(), w, 1, token, bytes)
				if err != nil || r.Owner != fmt.Sprint(bytes) || r.Links[0] != "e1" || r.Links[1] != subscriberOf(1) || strings.TrimPrefix(r.Links[2], "Bearer ") != token {
					t.Errorf("%s, with %d bytes and the token %q: %v, %v", name, bytes, token, r, err)
				}
			}
		}
	}
	if _, err := f.reserve(t.Context(), ways["gRPC"], 1, "", api.MaxMessageBytes+1); connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Errorf("too long a message gave %v", err)
	}
	await(t, "nothing is held", func() bool { return f.gauge("held_bytes") == 0 })
}

func TestAnAnswerThatIsCutShortNeverLooksLikeARefusal(t *testing.T) {
	t.Parallel()
	for _, midway := range []bool{false, true} {
		var calls atomic.Int32
		f := start(t, 0, startEdge(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if calls.Add(1); midway {
				w.Header().Set("Content-Type", r.Header.Get("Content-Type"))
				_, _ = w.Write([]byte{0, 0, 0, 0, 9, 1})
				w.(http.Flusher).Flush()
			}
			panic(http.ErrAbortHandler)
		})).URL)
		for name, w := range ways {
			_, err := f.reserve(t.Context(), w, 0, "", 0)
			for _, err := range []error{err, f.watch(w, "")} {
				if connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "may have taken effect") {
					t.Errorf("%s gave %v", name, err)
				}
			}
		}
		if int(calls.Load()) != 2*len(ways) {
			t.Errorf("the edge got %d calls for %d", calls.Load(), 2*len(ways))
		}
	}
}

func TestAnEdgeWithAnotherTopologyIsUnavailableAndPromptsALookAtTheTopology(t *testing.T) {
	t.Parallel()
	const name = v1.AdmissionService_Reserve_FullMethodName
	f := start(t, 0, startEdge(t, connect.NewUnaryHandlerSimple(name, func(context.Context, *v1.ReserveRequest) (*v1.ReserveResponse, error) {
		return nil, message.ConnectError(api.WrongEdge("100%% not mine"))
	})).URL)
	for name, w := range ways {
		f.refreshes.Store(0)
		if _, err := f.reserve(t.Context(), w, 0, "", 0); connect.CodeOf(err) != connect.CodeUnavailable || f.refreshes.Load() == 0 {
			t.Errorf("%s gave %v, and %d looks", name, err, f.refreshes.Load())
		}
	}
}

func TestOnlyTokensThatAnEdgeHasAcceptedGetConnectionsOfTheirOwn(t *testing.T) {
	t.Parallel()
	f := start(t, 0, startEdge(t, admitting()).URL)
	for name, w := range ways {
		token := strings.ReplaceAll(name, " ", "-")
		for range 2 {
			_, err := f.reserve(t.Context(), w, 0, token, 0)
			if connect.CodeOf(err) != connect.CodeUnauthenticated || connect.CodeOf(f.watch(w, token)) != connect.CodeUnauthenticated {
				t.Errorf("%s gave %v", name, err)
			}
		}
	}
	if n := f.gauge("node_connections"); n != 2 { // One is for their calls, and one for vetting them.
		t.Errorf("made-up tokens have %d connections", n)
	}
	connectionOf := func(token string) string {
		must(f.reserve(t.Context(), ways["gRPC"], 0, token, 0))
		return must(f.reserve(t.Context(), ways["gRPC"], 0, token, 0)).Links[3]
	}
	if a, b := connectionOf("good-a"), connectionOf("good-b"); a == b || a != connectionOf("good-a") {
		t.Errorf("two tokens came by %s and %s", a, b)
	}
}

func TestStuckEdgesNeitherFillTheMemoryNorHoldUpCallsOnTheSameConnection(t *testing.T) {
	t.Parallel()
	const memory, stuck, flood = 64 << 20, 8, 1500
	deaf := must(net.Listen("tcp", "127.0.0.1:0")) // It takes connections, as a paused edge does.
	defer deaf.Close()
	slow := startEdge(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })) // It answers only pings.
	urls := slices.Repeat([]string{"http://" + deaf.Addr().String(), slow.URL}, stuck/2)
	f := start(t, memory, append(urls, startEdge(t, admitting()).URL)...)
	grpc := ways["gRPC"]
	must(f.reserve(t.Context(), grpc, stuck, "", 0))

	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	var ended atomic.Int32
	for i := range flood {
		calls.Go(func() {
			defer ended.Add(1)
			_, err := f.reserve(ctx, grpc, i%stuck, "", []int{10, 5000, 200_000}[i%3])
			if code := connect.CodeOf(err); code != connect.CodeResourceExhausted && code != connect.CodeUnavailable && ctx.Err() == nil {
				t.Errorf("a call to a stuck edge gave %v", err)
			}
		})
	}
	for after := 0; after < 100; {
		if _, err := f.reserve(t.Context(), grpc, stuck, "", 5000); err != nil || f.gauge("held_bytes") > memory/4 {
			t.Errorf("a call to the sound edge gave %v, with %d bytes held", err, f.gauge("held_bytes"))
			break
		}
		if ended.Load() > flood/2 {
			after++
		}
	}
	if ended.Load() == flood {
		t.Error("no call was left waiting, so this shows nothing")
	}
	cancel()
	calls.Wait()
	slow.CloseClientConnections()
	await(t, "nothing is held", func() bool { return f.gauge("held_bytes") == 0 })
}

func TestASearchOfTenThousandEdgesLeavesFewConnections(t *testing.T) {
	t.Parallel()
	edge := startEdge(t, admitting())
	f := start(t, 0, slices.Repeat([]string{edge.URL}, 10_000)...)
	if edge.open.Load() != 0 {
		t.Error("the gateway has connected to an edge that nobody called")
	}
	c := must(client.New(f.url, client.Options{}))
	defer c.Close()
	page, err := c.Admission.List(t.Context(), &v1.ListRequest{Owner: "777"})
	if err != nil || len(page.Reservations) != 10 || page.Reservations[0].GetEdge() != "e1777" || page.Incomplete {
		t.Fatalf("the search gave %.500v, %v", page, err)
	}
	await(t, "the connections are closed", func() bool { return edge.open.Load() <= linksKeptBySearch })
}

func TestLinksMakeWayForOthersAtTheirLimit(t *testing.T) {
	t.Parallel()
	const memory, limit = ampleMemory / 256, maxLinks / 256
	edge := startEdge(t, admitting())
	f := start(t, memory, slices.Repeat([]string{edge.URL}, 4*limit)...)
	for i := range 4 * limit {
		if _, err := f.reserve(t.Context(), ways["gRPC"], i, "", 0); err != nil {
			t.Fatal(err)
		}
	}
	if n := f.gauge("node_connections"); n != limit {
		t.Errorf("the gateway has %d connections", n)
	}
	await(t, "the others are closed", func() bool { return edge.open.Load() == limit })
}

func TestAStopEndsStreamsAndAnswersTheCallsUnderWay(t *testing.T) {
	t.Parallel()
	arrived, finish := make(chan struct{}), make(chan struct{})
	f := start(t, 0, startEdge(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		arrived <- struct{}{}
		<-finish
		admitting().ServeHTTP(w, r)
	})).URL)
	var calls, watches sync.WaitGroup
	for name, w := range ways {
		calls.Go(func() {
			if _, err := f.reserve(t.Context(), w, 0, "", 0); err != nil {
				t.Errorf("a call in %s gave %v", name, err)
			}
		})
		watches.Go(func() {
			if err := f.watch(w, ""); connect.CodeOf(err) != connect.CodeUnavailable {
				t.Errorf("a watch in %s gave %v", name, err)
			}
		})
		<-arrived
		<-arrived
	}
	f.stop()
	watches.Wait()
	close(finish)
	calls.Wait()
}

func TestBadRequestsGetAClearErrorAndReachNoEdge(t *testing.T) {
	t.Parallel()
	f := start(t, 0, startEdge(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("the edge got %s", r.URL) })).URL, "http://127.0.0.1:1")
	const reserve, gate, known = "POST " + v1.AdmissionService_Reserve_FullMethodName, "GET /gate?id=a&path=p", "Headroom-Subscriber=10.0.0.1"
	for _, c := range []struct{ request, headers, want string }{
		{reserve, "", "400 needs the header"},
		{"POST " + v1.AdmissionService_List_FullMethodName, "", "400 needs the header"},
		{reserve, "Headroom-Subscriber=10.0.0.1:80", "400 must be one IP address"},
		{reserve, "Headroom-Subscriber=11.0.0.1", "400 no edge for the subscriber 11.0.0.1"},
		{reserve, "Headroom-Edge=e9", "400 has no edge"},
		{reserve, known + " Headroom-Edge=e1", "400 does not serve"},
		{reserve, known + " Origin=http://elsewhere.example", "403 other origins"},
		{reserve, known + " Host=elsewhere.example", "403 only to localhost"},
		{gate + "&kbps=1", known + " Host=elsewhere.example", "403 only to localhost"},
		{gate + "&kbps=1", "", "400 needs the header"},
		{gate + "&kbps=1", "Headroom-Subscriber=11.0.0.1", "403 no edge"},
		{gate + "&kbps=1", known + " " + known, "400 twice"},
		{gate, known, "400 kbps must be"},
		{gate + "&kbps=4294967296", known, "400 kbps must be"},
		{gate + "&kbps=1&kbps=9000", known, "400 kbps is given twice"},
		{gate + "&kbps=1&ttl=30", known, "400 with its unit"},
		{gate + "&kbps=1&ttl=1ms", known, "400 at least 1s"},
		{gate + "&kbps=1&rate=1", known, `400 no parameter "rate"`},
		{"GET /gate?kbps=1", known, "400 is missing"},
	} {
		for _, web := range f.clients {
			method, target, _ := strings.Cut(c.request, " ")
			r := must(http.NewRequestWithContext(t.Context(), method, f.url+target, strings.NewReader("{}")))
			r.Header.Set("Content-Type", "application/json")
			for header := range strings.FieldsSeq(c.headers) {
				name, value, _ := strings.Cut(header, "=")
				r.Header.Add(name, value)
			}
			r.Host = r.Header.Get("Host")
			answer, err := web.Do(r)
			if err != nil {
				t.Fatal(err)
			}
			body := string(must(io.ReadAll(answer.Body)))
			_ = answer.Body.Close()
			if code, text, _ := strings.Cut(c.want, " "); fmt.Sprint(answer.StatusCode) != code || !strings.Contains(body, text) {
				t.Errorf("%s with %q over %s gave %d %s; want %s", c.request, c.headers, answer.Proto, answer.StatusCode, body, c.want)
			}
		}
	}
}

func TestATokenThatOpensManyConnectionsLosesOnlyItsOwn(t *testing.T) {
	t.Parallel()
	const memory, places = ampleMemory / 256, maxConnections / 256
	f := start(t, memory, startEdge(t, admitting()).URL)
	quiet, grpc := f.clients[true], ways["gRPC"]
	must(f.reserve(t.Context(), grpc, 0, "good-quiet", 0))
	for range 3 * places {
		f.clients[true] = &http.Client{Transport: &http.Transport{Protocols: protocols(true)}}
		must(f.reserve(t.Context(), grpc, 0, "good-flood", 0))
	}
	f.clients[true] = quiet
	trace := &httptrace.ClientTrace{ConnectStart: func(string, string) { t.Error("the quiet caller has lost its connection") }}
	must(f.reserve(httptrace.WithClientTrace(t.Context(), trace), grpc, 0, "good-quiet", 0))
}
