package client_test

import (
	"cmp"
	"context"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// addressed is a keeper whose reservation, once it is admitted, only some calls reach.
type addressed struct {
	*keeper
	answersAs string // It is behind a gateway, which names it so.
	reached   func(header func(string) string, tenant string) bool
}

func (c addressed) check(ctx context.Context, tenant string) error {
	if c.reached(func(name string) string { return cmp.Or(metadata.ValueFromIncomingContext(ctx, name)...) }, tenant) {
		return nil
	}
	return api.WrongEdge("the call has gone astray")
}

func (c addressed) Reserve(ctx context.Context, r *v1.ReserveRequest) (*v1.ReserveResponse, error) {
	if c.answersAs != "" {
		_ = grpc.SetHeader(ctx, metadata.Pairs(api.EdgeHeader, c.answersAs))
	}
	return c.keeper.Reserve(ctx, r)
}

func (c addressed) Batch(ctx context.Context, batch *v1.BatchRequest) (*v1.BatchResponse, error) {
	if err := c.check(ctx, batch.Operations[0].GetExtend().GetTenant()); err != nil {
		return nil, err
	}
	return c.keeper.Batch(ctx, batch)
}

func (c addressed) Release(ctx context.Context, r *v1.ReleaseRequest) (*v1.ReleaseResponse, error) {
	if err := c.check(ctx, r.Tenant); err != nil {
		return nil, err
	}
	return c.keeper.Release(ctx, r)
}

func TestASessionKeepsItsEdgeTenantAndToken(t *testing.T) {
	type header = func(string) string
	subscriber := netip.MustParseAddr("10.1.0.7")
	onlyTheEdge := func(h header, _ string) bool { return h(api.EdgeHeader) == "e1" && h(api.SubscriberHeader) == "" }
	for name, c := range map[string]struct {
		options           client.Options
		metadata          []string
		tenant, answersAs string
		reached           func(header, string) bool
	}{
		"the context's edge":       {metadata: []string{api.EdgeHeader, "e1"}, reached: onlyTheEdge},
		"the context's subscriber": {metadata: []string{api.SubscriberHeader, "10.1.0.7"}, answersAs: "e1", reached: onlyTheEdge},
		"the context's token":      {metadata: []string{"authorization", "Bearer x"}, reached: func(h header, _ string) bool { return h("authorization") == "Bearer x" }},
		"a move behind a gateway":  {options: client.Options{Subscriber: subscriber}, answersAs: "e1", reached: onlyTheEdge},
		"a move with no gateway":   {options: client.Options{Subscriber: subscriber}, reached: func(h header, _ string) bool { return h(api.SubscriberHeader) == "" }},
		"the default tenant":       {options: client.Options{Tenant: "isp"}, tenant: "default", reached: func(_ header, tenant string) bool { return tenant == "default" }},
	} {
		synctest.Test(t, func(t *testing.T) {
			edge := connectInBubbleWith(t, addressed{new(keeper), c.answersAs, c.reached}, c.options)
			s, err := edge.StartSession(metadata.AppendToOutgoingContext(t.Context(), c.metadata...), &v1.ReserveRequest{Id: "r1", Tenant: c.tenant, Ttl: durationpb.New(sessionTTL)})
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(3 * sessionTTL)
			if err := cmp.Or(s.Err(), s.Release(t.Context())); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

func TestSessionsThatNameTheirOwnSubscribersRenewTogether(t *testing.T) {
	withCrowd(t, "with no gateway", func(c *crowd) {
		const sessions = 1000
		subscriber := netip.MustParseAddr("10.1.0.0")
		for range sessions {
			subscriber = subscriber.Next()
			ctx := metadata.AppendToOutgoingContext(c.t.Context(), api.SubscriberHeader, subscriber.String())
			s, err := c.edge.StartSession(ctx, &v1.ReserveRequest{Id: subscriber.String(), Ttl: durationpb.New(6 * time.Second)})
			if err != nil {
				c.t.Fatal(err)
			}
			c.sessions["a"] = append(c.sessions["a"], s)
		}
		time.Sleep(7 * time.Second)
		c.expectHeld("a")
		c.with(func() {
			if c.calls >= sessions {
				c.t.Errorf("they renewed in %d calls", c.calls)
			}
		})
	})
}

func TestAWatchGoesOnWithANewToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var revoked atomic.Int32
		c := connectInBubbleWith(t, feeder{end: func(context.Context) error {
			revoked.Add(1)
			return status.Error(codes.Unauthenticated, "revoked")
		}}, client.Options{Token: "t", LatestToken: func() string { return "t" + strings.Repeat("t", int(revoked.Load())) }})
		if cursor, err := watchFor(t, c, func() {}); cursor != "xxx" {
			t.Errorf("cursor %q and %v", cursor, err)
		}
	})
}

func TestAStreamLeavesRoomForItsClientsTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, err := connectInBubbleWith(t, new(edge), client.Options{Tenant: strings.Repeat("t", 60)}).Stream(t.Context())
		for range 2000 {
			if err == nil {
				err = s.Submit(&v1.Operation{Call: &v1.Operation_Get{Get: &v1.GetRequest{Id: strings.Repeat("x", 1100)}}}, func(*v1.Result, error) {})
			}
		}
		if err = cmp.Or(err, s.Close()); err != nil {
			t.Error(err)
		}
	})
}
