package gateway

import (
	"context"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"

	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/client"
	"headroom/internal/core/plan"
	"headroom/internal/serve/access"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/message"
	"headroom/internal/serve/uplink"
)

// via in a host's name follows an edge's id, as in edge-001.via.gateway.example. That is for callers that cannot add a header.
const via = ".via."

var (
	errNoToken     = reason.BadToken.New(`this gateway needs a token, such as the client token, as "Authorization: Bearer TOKEN"`)
	errCrossOrigin = reason.NotAllowed.New("web pages from other origins may not call this API")
	errForeignHost = reason.NotAllowed.New("this gateway asks for no credentials, so it answers only to localhost or a loopback address")
	errNeedsHTTP2  = reason.NotSupported.New("gRPC and BatchStream need HTTP/2; over HTTP/1.1, send JSON, and call Batch")
)

var admissionPrefix = "/" + v1.AdmissionService_ServiceDesc.ServiceName + "/"

// route is where a call goes, and on whose authority.
type route struct {
	node          *client.Node // Nil if the call names none.
	toLeader      bool         // If the node has a standby, the call goes to the half that leads.
	subscriber    netip.Addr   // If it is valid, the node checks it against its own topology.
	authorization string
}

// appendRoute always names the node, so that another at its address does nothing.
func (to *route) appendRoute(fields uplink.Fields) uplink.Fields {
	if to.subscriber.IsValid() { // A value that seldom repeats would push the others out of the compression table.
		fields = append(fields, uplink.Field{Name: "headroom-subscriber", Value: to.subscriber.String(), Sensitive: true})
	}
	return append(fields, uplink.Field{Name: "headroom-edge", Value: to.node.ID})
}

func (g *gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	conn := intake.FromContext(r.Context())
	g.parties.claim(conn, r.Header.Get("Authorization"))
	defer g.parties.claim(conn, r.Header.Get("Authorization")) // The call itself may prove the token.
	if err := g.serve(w, r); err != nil {
		g.counts.failed(err)
		writeError(w, r, err)
	}
}

func (g *gateway) serve(w http.ResponseWriter, r *http.Request) error {
	restoreHeaders(r)
	if g.isAnotherAccounts(r.Context(), r.Header.Get("Authorization")) {
		r.Header.Set("Authorization", intake.AnotherAccount)
	}
	call := requestOf(r)
	if err := g.check(call); err != nil {
		return err
	}
	judged := r
	// The library passes every GET, but the gate's books. A web server may pass on its viewer's origin, beside headers that no foreign page can add.
	if r.URL.Path == gatePath && call.header(api.SubscriberHeader)+call.header(api.EdgeHeader)+intake.BearerToken(call.header("Authorization")) == "" {
		judged = &http.Request{Method: http.MethodPost, URL: r.URL, Host: r.Host, Header: r.Header}
	}
	if g.origins.Check(judged) != nil {
		return errCrossOrigin
	}
	if r.URL.Path == gatePath {
		g.own.ServeHTTP(w, r)
		return nil
	}
	to, err := g.routeOf(call.path, call.header)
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
		return g.noRoute(r.Header)
	}
	if to, err = g.anySpeaker(r.Context(), to); err != nil {
		return err
	}
	return g.forward(w, r, to)
}

func (g *gateway) noRoute(request http.Header) error {
	if isGRPC(request.Get("Content-Type")) && !g.Topology.Directory().ServesEnsure() {
		return message.AsReleased(api.ErrNoRoute)
	}
	return api.ErrNoRoute
}

// isAnotherAccounts reports whether a call must not pass at its node for one that the gateway's own account has made without a token.
func (g *gateway) isAnotherAccounts(ctx context.Context, authorization string) bool {
	return g.TLS == nil && strings.TrimSpace(authorization) == "" && !intake.FromContext(ctx).IsOwnAccounts()
}

// request is what both ServeHTTP and a shortcut know of a call.
type request struct {
	method, path string
	http2        bool
	header       func(name string) string // It knows the Host too.
}

func requestOf(r *http.Request) request {
	return request{r.Method, r.URL.Path, r.ProtoMajor == 2, func(name string) string {
		if name == "Host" {
			return r.Host
		}
		if values := r.Header[name]; len(values) > 0 {
			return values[0]
		}
		return ""
	}}
}

// check refuses what a node would, but cannot tell from the call that is passed on.
func (g *gateway) check(r request) error {
	grpc := isGRPC(r.header("Content-Type"))
	switch {
	case g.TLS != nil && r.header("Authorization") == "" && !r.isOpen():
		return errNoToken
	case !r.http2 && (grpc || ruleOf(r.path).Shape == access.TwoWay):
		return errNeedsHTTP2
	case grpc: // Browsers cannot speak it.
		return nil
	case g.TLS == nil && !isLocalName(r.header("Host")) && !r.isProbe(): // A page that points its own name at 127.0.0.1 counts as the same origin.
		return errForeignHost
	}
	return nil
}

// fromBrowser reports whether a request has one of the headers by which its origin is judged.
func fromBrowser(header func(string) string) bool {
	return header("Origin") != "" || header("Sec-Fetch-Site") != ""
}

func (r request) isProbe() bool {
	return r.path == healthPath || r.path == "/" && r.method == http.MethodOptions || strings.HasPrefix(r.path, "/grpc.health.")
}

// isOpen reports whether a request needs no token. A newer node's live page may have other files, and that refuses any other GET.
func (r request) isOpen() bool {
	rule, known := access.Of(r.path)
	return rule.Role == plan.RoleNone || !known && r.method == http.MethodGet
}

func isLocalName(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	return host == "" || api.IsLoopback(name) || strings.HasSuffix(name, via+"localhost")
}

func (g *gateway) routeOf(path string, header func(string) string) (to route, err error) {
	to.authorization = header("Authorization")
	if text := header(api.SubscriberHeader); text != "" {
		if to.subscriber, err = api.ParseSubscriber(text); err != nil {
			return to, err
		}
	}
	id := strings.TrimSpace(header(api.EdgeHeader))
	if inHost, _, found := strings.Cut(header("Host"), via); found && id == "" {
		id = inHost
	}
	switch d := g.Topology.Directory(); {
	case to.subscriber.IsValid():
		to.node, err = d.EdgeOf(to.subscriber)
	case id != "":
		to.node, err = d.Node(id)
	}
	switch to.toLeader = needsLeader(path) || id == ""; {
	case err != nil, id == "", id == to.node.ID:
	case to.node.Standby == nil || id != to.node.Standby.ID:
		err = api.WrongEdge("%.64q does not serve the subscriber %s", id, to.subscriber)
	case !to.toLeader:
		to.node = to.node.Standby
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
		stay      = 10 // seconds
		mostTried = 16
	)
	speakers := g.Topology.Directory().Speakers()
	to.toLeader = false
	// A prime step reaches every node, and leaves a dark region at once.
	const step = 1_000_003
	turn := g.speaker.Load()
	for range min(mostTried, len(speakers)) {
		to.node = speakers[(int64(turn)+time.Now().Unix()/stay)*step%int64(len(speakers))]
		// The call itself may be an order, which cannot be tried at several nodes.
		err = g.probe(ctx, to, healthpb.Health_Check_FullMethodName, &healthpb.HealthCheckRequest{})
		if err == nil || ctx.Err() != nil {
			break
		}
		turn++
		g.speaker.Store(turn)
	}
	return to, err
}
