package client

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/resolver"

	"headroom/internal/host/names"
)

// reach returns the options that say how to get to host:port.
func reach(hostPort string, o Options) []grpc.DialOption {
	if o.Dial != nil {
		return []grpc.DialOption{grpc.WithContextDialer(o.Dial)}
	}
	if note := ProxyNote(hostPort); note != "" {
		return nameProxy(note) // The proxy looks the name up.
	}
	return []grpc.DialOption{grpc.WithContextDialer(names.Dial), grpc.WithResolvers(afterLookup{})}
}

// afterLookup is gRPC's passthrough resolver, but lets the first connection begin only once the name has been looked up.
// A slow lookup then counts against the call's own deadline, and not against the few seconds that connecting may take.
type afterLookup struct{}

func (afterLookup) Scheme() string { return "passthrough" }

func (afterLookup) Build(target resolver.Target, conn resolver.ClientConn, _ resolver.BuildOptions) (resolver.Resolver, error) {
	go func() {
		names.Await(context.Background(), target.Endpoint())
		_ = conn.UpdateState(resolver.State{Addresses: []resolver.Address{{Addr: target.Endpoint()}}}) // Only an empty list is refused.
	}()
	return afterLookup{}, nil
}

func (afterLookup) ResolveNow(resolver.ResolveNowOptions) {}

func (afterLookup) Close() {}
