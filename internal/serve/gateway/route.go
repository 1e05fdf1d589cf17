package gateway

import (
	"context"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/serve/intake"
)

// via in a host's name follows an edge's id, as in edge-001.via.gateway.example. That is for callers that cannot add a header.
const via = ".via."

var (
	errNoToken     = status.Error(codes.Unauthenticated, `this gateway needs a token, such as the client token, as "Authorization: Bearer TOKEN"`)
	errCrossOrigin = status.Error(codes.PermissionDenied, "web pages from other origins may not call this API")
	errForeignHost = status.Error(codes.PermissionDenied, "this gateway asks for no credentials, so it answers only to localhost or a loopback address")
	errNeedsHTTP2  = status.Error(codes.Unimplemented, "gRPC and BatchStream need HTTP/2; over HTTP/1.1, send JSON, and call Batch")
	errTwoRoutes   = status.Errorf(codes.InvalidArgument, "%s and %s may each be given only once", api.SubscriberHeader, api.EdgeHeader)
)

var (
	admissionPrefix = "/" + v1.AdmissionService_ServiceDesc.ServiceName + "/"
	adminPrefix     = "/" + v1.AdminService_ServiceDesc.ServiceName + "/"
)

// route is where a call goes, and on whose authority.
type route struct {
	node          *client.Node // Nil if the call names none.
	subscriber    netip.Addr   // If it is valid, the node checks it against its own topology.
	authorization string
}

func (g *gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	conn := intake.FromContext(r.Context())
	conn.BeginWork()
	defer conn.EndWork()
	if err := g.serve(w, r); err != nil {
		g.counts.failed(err)
		writeError(w, r, err)
	}
}

func (g *gateway) serve(w http.ResponseWriter, r *http.Request) error {
	if err := g.check(r); err != nil {
		return err
	}
	if r.URL.Path == gatePath {
		g.own.ServeHTTP(w, r)
		return nil
	}
	to, err := g.routeOf(r)
	switch {
	case err != nil:
		return err
	case to.node != nil:
		return g.forward(w, r, to)
	}
	if own, pattern := g.own.Handler(r); pattern != "" {
		own.ServeHTTP(w, r)
		return nil
	}
	if strings.HasPrefix(r.URL.Path, admissionPrefix) {
		return api.ErrNoRoute
	}
	if to, err = g.anySpeaker(r.Context(), to); err != nil {
		return err
	}
	return g.forward(w, r, to)
}

// check refuses what a node would, but cannot tell from the call that is passed on.
func (g *gateway) check(r *http.Request) error {
	grpc := isGRPC(r)
	switch {
	case g.TLS != nil && r.Header.Get("Authorization") == "" && !isOpen(r):
		return errNoToken
	case r.ProtoMajor < 2 && (grpc || streams[r.URL.Path] == twoWay):
		return errNeedsHTTP2
	case grpc: // Browsers cannot speak it.
		return nil
	case g.TLS == nil && !isLocalName(r.Host) && !isProbe(r): // A page that points its own name at 127.0.0.1 counts as the same origin.
		return errForeignHost
	case g.origins.Check(r) != nil:
		return errCrossOrigin
	}
	return nil
}

// isOpen reports whether a request needs no token. The live page's files do not, and a node refuses any other GET.
func isOpen(r *http.Request) bool {
	return isProbe(r) || r.Method == http.MethodGet && r.URL.Path != gatePath && r.URL.Path != metricsPath
}

func isLocalName(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	return host == "" || api.IsLoopback(name) || strings.HasSuffix(name, via+"localhost")
}

func (g *gateway) routeOf(r *http.Request) (to route, err error) {
	if len(r.Header[api.SubscriberHeader]) > 1 || len(r.Header[api.EdgeHeader]) > 1 {
		return to, errTwoRoutes
	}
	to.authorization = r.Header.Get("Authorization")
	if text := r.Header.Get(api.SubscriberHeader); text != "" {
		if to.subscriber, err = api.ParseSubscriber(text); err != nil {
			return to, err
		}
	}
	id := strings.TrimSpace(r.Header.Get(api.EdgeHeader))
	if inHost, _, found := strings.Cut(r.Host, via); found && id == "" {
		id = inHost
	}
	switch d := g.Topology.Directory(); {
	case to.subscriber.IsValid():
		to.node, err = d.EdgeOf(to.subscriber)
	case id != "":
		to.node, err = d.Node(id)
	}
	if err == nil && id != "" && id != to.node.ID {
		err = api.WrongEdge("%.64q does not serve the subscriber %s", id, to.subscriber)
	}
	if err != nil {
		g.Topology.Refresh()
	}
	return to, err
}

// anySpeaker routes a call that is about the whole cluster. It stays with one node for a while, since callers share
// what that has gathered, but not for long, since it may be cut off.
func (g *gateway) anySpeaker(ctx context.Context, to route) (_ route, err error) {
	const (
		stay       = 10 // seconds
		mostTried  = 16
		tryingEach = time.Second
	)
	speakers := g.Topology.Directory().Speakers()
	// A prime step reaches every node, and leaves a dark region at once.
	const step = 1_000_003
	turn := g.speaker.Load()
	for range min(mostTried, len(speakers)) {
		to.node = speakers[(int64(turn)+time.Now().Unix()/stay)*step%int64(len(speakers))]
		attempt, cancel := context.WithTimeout(ctx, tryingEach)
		err = g.reach(attempt, to)
		cancel()
		if err == nil || ctx.Err() != nil {
			break
		}
		turn++
		g.speaker.Store(turn)
	}
	return to, err
}

// reach returns once there is a connection along a route.
func (g *gateway) reach(ctx context.Context, to route) error {
	t, err := g.begin(to, callBytes)
	if err != nil {
		return err
	}
	defer t.end()
	if err := t.link.conn.Await(ctx); err != nil {
		return t.failure(err, false)
	}
	return nil
}
