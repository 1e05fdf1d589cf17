package client

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"weak"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"headroom/api"
	v1 "headroom/api/headroomv1"
)

// route is what a session's calls need beside the client's options, to reach the edge and the tenant that its first call did.
// Only sessions of one route share batches, so it leaves out the context's subscriber.
type route struct {
	edge, authorization string
	tenant              tenant
}

// routeOf reads a Reserve that has been admitted, given its response's header.
func routeOf(ctx context.Context, request *v1.ReserveRequest, header metadata.MD, admitted *v1.Reservation) (r route) {
	sent, _ := metadata.FromOutgoingContext(ctx)
	r.authorization = cmp.Or(sent.Get("authorization")...)
	r.edge = cmp.Or(cmp.Or(header.Get(api.EdgeHeader)...), cmp.Or(sent.Get(api.EdgeHeader)...))
	if admitted.Tenant == "" { // The default tenant is shown so, and Options.Tenant would fill that in.
		r.tenant = tenant(request.Tenant)
	}
	return r
}

// routedLine makes its unary calls by one route.
type routedLine struct {
	line
	route
	named bool // The route or the client's options name the edge.
}

// noSubscriber is the key of a context whose calls leave Options.Subscriber out.
type noSubscriber struct{}

// Invoke implements grpc.ClientConnInterface. A reservation stays where it was made when its subscriber moves, so Options.Subscriber is
// named only while nothing else names the edge, for a proxy that routes by it.
func (l routedLine) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	own, _ := metadata.FromOutgoingContext(ctx)
	header, token := own.Copy(), cmp.Or(cmp.Or(own.Get("authorization")...), l.authorization)
	for name, value := range map[string]string{api.EdgeHeader: l.edge, api.SubscriberHeader: "", "authorization": token} {
		if header.Delete(name); value != "" {
			header.Set(name, value)
		}
	}
	ctx, request = metadata.NewOutgoingContext(ctx, header), l.tenant.namedIn(request)
	if !l.named {
		if err := l.line.Invoke(ctx, method, request, reply, options...); !api.IsWrongEdge(err) {
			return err
		}
	}
	return l.line.Invoke(context.WithValue(ctx, noSubscriber{}, true), method, request, reply, options...)
}

// routes has a client for each route that some session uses.
type routes struct {
	mu      sync.Mutex
	clients map[route]weak.Pointer[Client]
}

// by returns the client for a route's sessions. It has c's connection, and batches of its own.
func (c *Client) by(r route) *Client {
	if !c.options.Subscriber.IsValid() && (r == route{} || r == route{edge: c.options.Edge}) {
		return c
	}
	all := c.routes
	all.mu.Lock()
	defer all.mu.Unlock()
	routed := all.clients[r].Value()
	if routed == nil {
		routed = new(*c)
		routed.use(routedLine{c.conn, r, r.edge != "" || c.options.Edge != ""})
		all.clients[r] = weak.Make(routed)
		runtime.AddCleanup(routed, all.forget, r)
	}
	return routed
}

func (all *routes) forget(r route) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.clients[r].Value() == nil {
		delete(all.clients, r)
	}
}
