package client_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// feeder sends one page on each stream, whose cursor is one letter longer, and then ends as told.
type feeder struct {
	v1.UnimplementedAdmissionServiceServer
	end func(context.Context) error
}

func (f feeder) WatchEvents(r *v1.ListEventsRequest, s v1.AdmissionService_WatchEventsServer) error {
	if err := s.Send(&v1.ListEventsResponse{Next: r.After + "x"}); err != nil {
		return err
	}
	return f.end(s.Context())
}

// watchFor returns the cursor and the error that a watch has after three pages, or after an hour.
func watchFor(t *testing.T, c *client.Client, each func()) (cursor string, _ error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	for page, err := range c.WatchEvents(ctx, "") {
		if err != nil {
			return cursor, err
		}
		if cursor = page.Next; len(cursor) == 3 {
			break
		}
		each()
	}
	return cursor, nil
}

func TestAWatchEndsOnlyAtWhatWaitingCannotCure(t *testing.T) {
	for code, want := range map[codes.Code]string{
		codes.OK: "xxx", codes.Unavailable: "xxx", codes.Internal: "xxx", codes.DeadlineExceeded: "xxx", codes.Canceled: "xxx", codes.Unknown: "xxx",
		codes.OutOfRange: "x", codes.Unauthenticated: "x",
	} {
		synctest.Test(t, func(t *testing.T) {
			c := connectInBubble(t, feeder{end: func(context.Context) error { return status.Error(code, "") }})
			if cursor, err := watchFor(t, c, func() {}); cursor != want || want == "x" && status.Code(err) != code {
				t.Errorf("after %v: cursor %q and %v", code, cursor, err)
			}
		})
	}
}

// severed is a connection whose writes are lost once its machine has lost power.
type severed struct {
	net.Conn
	lost func() bool
}

func (s severed) Write(b []byte) (int, error) {
	if s.lost() {
		return len(b), nil
	}
	return s.Conn.Write(b)
}

func TestAWatchOutlivesAMachineThatLosesPower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, s := bufconn.Listen(1<<16), grpc.NewServer(takesPings)
		v1.RegisterAdmissionServiceServer(s, feeder{end: func(ctx context.Context) error { <-ctx.Done(); return nil }})
		go func() { _ = s.Serve(l) }()
		defer s.Stop()
		var boots atomic.Int32
		c, err := client.New("localhost:1", client.Options{Dial: func(ctx context.Context, _ string) (net.Conn, error) {
			conn, err := l.DialContext(ctx)
			boot := boots.Load()
			return severed{conn, func() bool { return boots.Load() != boot }}, err
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		began := time.Now()
		if cursor, err := watchFor(t, c, func() { boots.Add(1) }); cursor != "xxx" || time.Since(began) > time.Minute {
			t.Errorf("cursor %q and %v after %v", cursor, err, time.Since(began))
		}
	})
}

// WatchEvents gives one page, whose cursor is the node's URL.
func (n *fleetNode) WatchEvents(_ *v1.ListEventsRequest, s v1.AdmissionService_WatchEventsServer) error {
	err := s.Send(&v1.ListEventsResponse{Next: n.url})
	<-s.Context().Done()
	return err
}

func TestAWatchFollowsItsEdgeUntilThatRetires(t *testing.T) {
	t.Parallel()
	seed, old, moved := startNode(t, "seed"), startNode(t, "e"), startNode(t, "e")
	publish(directoryOf(1, seed, old), seed, old)
	edge, _ := openFleet(t, client.FleetOptions{}, seed.url).Edge("e")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for page, err := range edge.WatchEvents(ctx, "") {
		switch {
		case page.GetNext() == old.url:
			publish(directoryOf(2, seed, moved), seed, old, moved)
		case page.GetNext() == moved.url:
			publish(directoryOf(3, seed), seed)
			moved.server.Stop()
		case !errors.Is(err, client.ErrNoEdge):
			t.Error(err)
		}
	}
}
