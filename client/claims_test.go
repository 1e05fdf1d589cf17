package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// revoker leads, and ends the questions that it holds for the token "old" when that is revoked.
type revoker struct {
	v1.UnimplementedDirectoryServiceServer
	revoked context.Context
	refused atomic.Int32
}

func (r *revoker) GetLead(ctx context.Context, request *v1.GetLeadRequest) (*v1.GetLeadResponse, error) {
	isOld := metadata.ValueFromIncomingContext(ctx, "authorization")[0] == "Bearer old"
	if isOld {
		ctx = r.revoked
	}
	if request.Known != nil {
		<-ctx.Done()
	}
	if isOld && ctx.Err() != nil {
		r.refused.Add(1)
		return nil, status.Error(codes.Unauthenticated, "revoked")
	}
	return &v1.GetLeadResponse{Lead: 1, Node: &v1.DirectoryNode{Id: "a"}, Partner: &v1.DirectoryNode{Id: "b"}}, nil
}

func TestALineAsksAgainAtOnceWithItsLatestToken(t *testing.T) {
	for _, next := range []string{"new", "old"} {
		synctest.Test(t, func(t *testing.T) {
			revoked, revoke := context.WithCancel(t.Context())
			halves := &revoker{revoked: revoked}
			l, s := bufconn.Listen(1<<16), grpc.NewServer(takesPings)
			v1.RegisterDirectoryServiceServer(s, halves)
			go func() { _ = s.Serve(l) }()
			defer s.Stop()
			var token atomic.Value
			token.Store("old")
			line, err := client.NewLine("localhost:1", client.Options{
				Standby: "localhost:2", Token: "old", LatestToken: func() string { return token.Load().(string) },
				Dial: func(ctx context.Context, _ string) (net.Conn, error) { return l.DialContext(ctx) },
			})
			if err != nil {
				t.Fatal(err)
			}
			defer line.Close()
			defer line.Hold()()
			time.Sleep(time.Second)
			token.Store(next)
			revoke()
			time.Sleep(time.Second)
			if leads, refused := line.Lead().Confirmed(), halves.refused.Load(); leads != (next == "new") || refused > 4 {
				t.Errorf("with the token %q, it has been refused %d times, and knows the leader: %v", next, refused, leads)
			}
		})
	}
}
