package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/client"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

func protocols(http2 bool) *http.Protocols {
	p := new(http.Protocols)
	p.SetHTTP1(!http2)
	p.SetUnencryptedHTTP2(http2)
	return p
}

// fakeEdge stands for any number of edges at one address.
type fakeEdge struct {
	*httptest.Server
	open atomic.Int64 // It has so many connections.
}

func startEdge(t *testing.T, handler http.Handler) *fakeEdge {
	e := &fakeEdge{Server: httptest.NewUnstartedServer(handler)}
	e.Config.Protocols, e.Config.HTTP2 = protocols(true), &http.HTTP2Config{MaxConcurrentStreams: 4096}
	e.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	e.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		e.open.Add(map[http.ConnState]int64{http.StateNew: 1, http.StateClosed: -1}[state])
	}
	e.Start()
	t.Cleanup(e.Close)
	return e
}

// admitting admits everything for a token that begins with "good", or for none. The answer's links show the call's headers
// and connection, and its owner how long the request's was.
func admitting() http.Handler {
	mux := http.NewServeMux()
	check := func(h http.Header) error {
		if token := h.Get("Authorization"); token != "" && !strings.HasPrefix(token, "Bearer good") {
			return connect.NewError(connect.CodeUnauthenticated, errors.New("unknown token"))
		}
		return nil
	}
	const reserve, list, watch = v1.AdmissionService_Reserve_FullMethodName, v1.AdmissionService_List_FullMethodName, v1.AdmissionService_WatchEvents_FullMethodName
	mux.Handle(reserve, connect.NewUnaryHandler(reserve, func(_ context.Context, r *connect.Request[v1.ReserveRequest]) (*connect.Response[v1.ReserveResponse], error) {
		h := r.Header()
		shown := &v1.Reservation{Owner: fmt.Sprint(len(r.Msg.Owner)), Links: []string{h.Get(api.EdgeHeader), h.Get(api.SubscriberHeader), h.Get("Authorization"), r.Peer().Addr}}
		return connect.NewResponse(&v1.ReserveResponse{Result: &v1.ReserveResponse_Admitted{Admitted: shown}}), check(h)
	}))
	mux.Handle(list, connect.NewUnaryHandler(list, func(_ context.Context, r *connect.Request[v1.ListRequest]) (*connect.Response[v1.ListResponse], error) {
		page := new(v1.ListResponse)
		if strings.HasSuffix(r.Header().Get(api.EdgeHeader), r.Msg.Owner) {
			page.Reservations = []*v1.Reservation{{Id: "found"}}
		}
		return connect.NewResponse(page), check(r.Header())
	}))
	mux.Handle(watch, connect.NewServerStreamHandler(watch, func(_ context.Context, r *connect.Request[v1.ListEventsRequest], _ *connect.ServerStream[v1.ListEventsResponse]) error {
		return check(r.Header())
	}))
	const directory = v1.DirectoryService_GetDirectory_FullMethodName
	mux.Handle(directory, connect.NewUnaryHandler(directory, func(_ context.Context, r *connect.Request[v1.GetDirectoryRequest]) (*connect.Response[v1.GetDirectoryResponse], error) {
		return connect.NewResponse(new(v1.GetDirectoryResponse)), check(r.Header())
	}))
	return mux
}

// fixture is a gateway. The edge eN is at the Nth URL, and serves the subscribers in 10.0.N.0/24.
type fixture struct {
	Topology  // It has no pairs, and so needs no Line.
	t         *testing.T
	url       string
	directory *client.Directory
	refreshes atomic.Int32
	metrics   *prometheus.Registry
	clients   map[bool]*http.Client // By whether they speak HTTP/2, which has one connection.
	stop      context.CancelFunc
}

func (f *fixture) Directory() *client.Directory { return f.directory }
func (f *fixture) Refresh()                     { f.refreshes.Add(1) }
func (f *fixture) Confirmed() time.Time         { return time.Time{} }

func start(t *testing.T, memory int64, urls ...string) *fixture {
	return startWith(t, Config{memory: memory}, urls...)
}

func startWith(t *testing.T, c Config, urls ...string) *fixture {
	d := &v1.Directory{ServesEnsure: true}
	for i, url := range urls {
		d.Nodes = append(d.Nodes, &v1.DirectoryNode{Id: fmt.Sprint("e", i), Url: url, Subscribers: []string{subscriberOf(i) + "/24"}})
	}
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	ctx, stop := context.WithCancel(t.Context())
	f := &fixture{t: t, url: "http://" + l.Addr().String(), directory: must(client.NewDirectory(d)), metrics: prometheus.NewRegistry(), stop: stop}
	f.clients = map[bool]*http.Client{
		false: {Transport: &http.Transport{Protocols: protocols(false)}},
		true:  {Transport: &http.Transport{Protocols: protocols(true), MaxConnsPerHost: 1}},
	}
	served := make(chan error)
	go func() {
		c.Topology, c.Metrics, c.Log = f, f.metrics, slog.New(slog.DiscardHandler)
		served <- Serve(ctx, l, c)
	}()
	t.Cleanup(func() {
		f.clients[true].CloseIdleConnections()
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	return f
}

func subscriberOf(edge int) string { return fmt.Sprintf("10.%d.%d.1", edge/256, edge%256) }

func (f *fixture) gauge(name string) int {
	for _, family := range must(f.metrics.Gather()) {
		if family.GetName() == "headroom_gateway_"+name {
			return int(family.Metric[0].Gauge.GetValue())
		}
	}
	panic("no metric " + name)
}

// way is a protocol, on a version of HTTP.
type way struct {
	http2   bool
	options []connect.ClientOption
}

var ways = map[string]way{
	"gRPC":                {true, []connect.ClientOption{connect.WithGRPC()}},
	"gRPC with gzip":      {true, []connect.ClientOption{connect.WithGRPC(), connect.WithSendGzip()}},
	"gRPC-Web":            {false, []connect.ClientOption{connect.WithGRPCWeb()}},
	"JSON over HTTP/1.1":  {false, []connect.ClientOption{connect.WithProtoJSON()}},
	"JSON over HTTP/2":    {true, []connect.ClientOption{connect.WithProtoJSON()}},
	"protobuf of Connect": {true, nil},
}

func requestFor[Q any](message *Q, edge int, token string) *connect.Request[Q] {
	r := connect.NewRequest(message)
	r.Header().Set(api.SubscriberHeader, subscriberOf(edge))
	if token != "" {
		r.Header().Set("Authorization", "Bearer "+token)
	}
	return r
}

func (f *fixture) reserve(ctx context.Context, w way, edge int, token string, bytes int) (*v1.Reservation, error) {
	method := connect.NewClient[v1.ReserveRequest, v1.ReserveResponse](f.clients[w.http2], f.url+v1.AdmissionService_Reserve_FullMethodName, w.options...)
	answer, err := method.CallUnary(ctx, requestFor(&v1.ReserveRequest{Owner: strings.Repeat("o", bytes)}, edge, token))
	if err != nil {
		return nil, err
	}
	return answer.Msg.GetAdmitted(), nil
}

// watch returns how a watch ends.
func (f *fixture) watch(w way, token string) error {
	method := connect.NewClient[v1.ListEventsRequest, v1.ListEventsResponse](f.clients[w.http2], f.url+v1.AdmissionService_WatchEvents_FullMethodName, w.options...)
	stream, err := method.CallServerStream(f.t.Context(), requestFor(&v1.ListEventsRequest{}, 0, token))
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		continue
	}
	return stream.Err()
}
