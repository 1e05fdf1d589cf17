package gateway

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/client"
	"headroom/internal/serve/access"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/message"
	"headroom/internal/serve/rpc"
)

// This file has what the gateway answers itself, when a call names no edge.

const (
	healthPath  = access.Health
	metricsPath = access.Metrics

	maxOwnRequestBytes = 4 << 10 // It does not count them.
	searchesAtOnce     = 2       // For each token. Others wait.
	// A search leaves the connections that it opens for the next, while the gateway has no more than these.
	linksKeptBySearch = 1024
)

// serveAt adds a route, which package access must know.
func serveAt(mux *http.ServeMux, method, path string, h http.HandlerFunc) {
	if access.Declared(path); path == "/" {
		path += "{$}"
	}
	mux.Handle(method+" "+path, h)
}

func (g *gateway) ownRoutes() *http.ServeMux {
	mux := http.NewServeMux()
	healthy := func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") }
	serveAt(mux, http.MethodGet, healthPath, healthy)
	serveAt(mux, http.MethodOptions, healthPath, healthy) // HAProxy's default method, and with no path its default request.
	serveAt(mux, http.MethodOptions, "/", healthy)
	serveOwn(mux, healthpb.Health_Check_FullMethodName, checkHealth)
	serveAt(mux, http.MethodPost, healthpb.Health_Watch_FullMethodName, func(w http.ResponseWriter, r *http.Request) {
		// gRPC's clients take this to mean healthy for as long as they are connected.
		writeError(w, r, reason.NotSupported.New("a gateway is healthy for as long as it answers; call Check"))
	})
	serveOwn(mux, v1.AdmissionService_List_FullMethodName, searching(g, (*client.Directory).Search))
	serveOwn(mux, v1.AdmissionService_ListRejections_FullMethodName, searching(g, (*client.Directory).SearchRejections))
	serveAt(mux, http.MethodGet, metricsPath, g.forOperators(promhttp.HandlerFor(g.Metrics, promhttp.HandlerOpts{})))
	serveAt(mux, http.MethodGet, gatePath, (&gate{gateway: g}).ServeHTTP)
	serveAt(mux, http.MethodPost, alertsPath, g.serveAlerts)
	return mux
}

func serveOwn[Q, A any](mux *http.ServeMux, name string, method func(context.Context, *Q) (*A, error)) {
	serveAt(mux, http.MethodPost, name, message.WithReasons(connect.NewUnaryHandlerSimple(name, func(ctx context.Context, request *Q) (*A, error) {
		answer, err := method(ctx, request)
		return answer, message.ConnectError(err)
	}, codecs, rpc.ReadLimit(min(access.Declared(name).MaxBytes, maxOwnRequestBytes)))).ServeHTTP)
}

// checkHealth says nothing of the edges: a balancer that dropped gateways for a dead edge would drop them all.
func checkHealth(_ context.Context, r *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	if r.Service != "" && r.Service != v1.AdmissionService_ServiceDesc.ServiceName {
		return nil, reason.UnknownName.New("unknown service")
	}
	return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_SERVING}, nil
}

// nothingNew makes GetDirectory the cheapest call that every valid token may make.
var nothingNew = &v1.GetDirectoryRequest{Generation: math.MaxUint32, Version: math.MaxUint32}

// probe makes a call only to see how it ends.
func (g *gateway) probe(ctx context.Context, to route, method string, request proto.Message) error {
	t := &trip{route: to, g: g, brief: true}
	if err := t.begin(callBytes); err != nil {
		return err
	}
	defer t.end()
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return t.Invoke(ctx, method, request, new(emptypb.Empty))
}

// vet has a call's node judge a token that is new to the gateway. A valid one then has a share and connections of its own,
// whatever strangers hold, and however its calls end. The call itself reports any failure.
func (g *gateway) vet(ctx context.Context, to route) {
	if g.parties.mayProve(to.authorization) {
		_ = g.probe(ctx, route{node: to.node, toLeader: to.toLeader, authorization: to.authorization}, v1.DirectoryService_GetDirectory_FullMethodName, nothingNew)
		g.parties.claim(intake.FromContext(ctx), to.authorization)
	}
}

// beginWork keeps a connection from being closed to make room, until its EndWork. The request must have arrived.
func (g *gateway) beginWork(conn *intake.Conn) {
	if g.TLS == nil && conn.Party() == g.parties.strangers.callers {
		conn.Join(g.parties.local)
	}
	conn.BeginWork()
}

// working is beginWork for a call that has a goroutine.
func (g *gateway) working(ctx context.Context) (end func()) {
	conn := intake.FromContext(ctx)
	g.beginWork(conn)
	return conn.EndWork
}

// tryToken asks a few edges what they make of a token, with a call that changes nothing. One alone may be
// away, or have yet to hear of the token. Neither result is set if none answers.
func (g *gateway) tryToken(ctx context.Context, authorization, method string, request proto.Message) (accepted bool, refusal error) {
	const mostAsked = 3
	edges := g.Topology.Directory().Edges()
	asked, first := min(mostAsked, len(edges)), int(rand.Int32())
	for n := range asked {
		i := (first + n*len(edges)/asked) % len(edges)
		switch err := g.probe(ctx, route{node: edges[i], toLeader: true, authorization: authorization}, method, request); status.Code(err) {
		case codes.OK:
			return true, nil
		case codes.Unauthenticated, codes.PermissionDenied:
			refusal = err
		}
	}
	return false, refusal
}

// forOperators serves only callers who may read an edge's status, and on loopback the gateway's own account. While no edge answers, the last verdict holds.
func (g *gateway) forOperators(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		authorization := r.Header.Get("Authorization")
		if g.TLS == nil && strings.TrimSpace(authorization) == "" { // Any other account's call has been given a header.
			next.ServeHTTP(w, r)
			return
		}
		accepted, refusal := g.tryToken(r.Context(), authorization, v1.StatusService_GetEdge_FullMethodName, &v1.GetEdgeRequest{})
		p := g.parties.of(authorization)
		if (p != g.parties.strangers || g.TLS == nil) && (accepted || refusal != nil) { // On loopback, edges take all without a valid token alike.
			p.seesStatus.Store(accepted)
		}
		if !accepted && !p.seesStatus.Load() {
			writeError(w, r, cmp.Or(refusal, reason.Unavailable.New("no edge has answered, so the gateway cannot check the token")))
			return
		}
		next.ServeHTTP(w, r)
	}
}

// searching makes a method of a search of the fleet.
func searching[Q interface{ GetOwner() string }, A any](g *gateway, search func(*client.Directory, context.Context, Q, client.Opener) (*A, error)) func(context.Context, Q) (*A, error) {
	return func(ctx context.Context, request Q) (*A, error) {
		info, _ := connect.CallInfoForHandlerContext(ctx)
		if listing, _ := any(request).(*v1.ListRequest); request.GetOwner() == "" && !listing.GetStranded() {
			return nil, g.noRoute(info.RequestHeader())
		}
		defer g.working(ctx)()
		authorization := info.RequestHeader().Get("Authorization")
		if g.TLS != nil && g.parties.of(authorization) == g.parties.strangers { // A made-up token must not reach every edge.
			if _, refusal := g.tryToken(ctx, authorization, v1.DirectoryService_GetDirectory_FullMethodName, nothingNew); refusal != nil {
				return nil, refusal
			}
		}
		places := g.parties.of(authorization).searching
		select {
		case places <- struct{}{}:
			defer func() { <-places }()
		case <-time.After(patience):
			return nil, errBusy
		case <-ctx.Done():
			return nil, status.FromContextError(ctx.Err()).Err()
		}
		g.counts.searches.Inc()
		return search(g.Topology.Directory(), ctx, request, func(n *client.Node) (client.Invoker, error) {
			t, err := g.begin(nil, route{node: n, toLeader: true, authorization: authorization}, callBytes)
			return searchTrip{t}, err
		})
	}
}

type searchTrip struct{ *trip }

func (t searchTrip) Close() error {
	t.end()
	if t.dialed && t.g.links.count() > min(linksKeptBySearch, t.g.links.limit/2) {
		t.g.links.forget(t.link)
		t.link.conn.Spend()
	}
	return nil
}
