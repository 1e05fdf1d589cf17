package client_test

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/client"
)

const sessionTTL = 90 * time.Second

// keeper is an edge with one reservation, which a test can put into trouble.
type keeper struct {
	v1.UnimplementedAdmissionServiceServer
	mu       sync.Mutex
	held     *v1.Reservation
	renewals int
	revision uint64
	skew     time.Duration // Its clock is this far ahead of the client's.

	lostDisk, silent bool
	failure          error
	rejection        v1.Reason
	horizon          time.Time // If it is set, the edge is cut off, and promises nothing later.
}

func (k *keeper) with(f func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	f()
}

func (k *keeper) next() uint64 {
	k.revision++
	return k.revision
}

func (k *keeper) Get(context.Context, *v1.GetRequest) (*v1.GetResponse, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return &v1.GetResponse{Reservation: proto.CloneOf(k.held)}, nil
}

func (k *keeper) expiry() (at time.Time) {
	k.with(func() { at = k.held.GetExpiresAt().AsTime().Add(-k.skew) })
	return at
}

func (k *keeper) Reserve(_ context.Context, r *v1.ReserveRequest) (*v1.ReserveResponse, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.rejection != 0 {
		return &v1.ReserveResponse{Result: &v1.ReserveResponse_Rejected{Rejected: rejection(k.rejection, time.Second)}}, nil
	}
	if k.held == nil || k.lostDisk {
		k.lostDisk = false
		k.held = &v1.Reservation{Id: r.Id, Path: r.Path, Links: []string{"l"}, Kbps: r.Kbps, Class: r.Class, Group: r.Group, Owner: r.Owner, Revision: k.next(),
			ExpiresAt: timestamppb.New(time.Now().Add(k.skew + r.Ttl.AsDuration()))}
	}
	left := durationpb.New(k.held.ExpiresAt.AsTime().Sub(time.Now().Add(k.skew)))
	return &v1.ReserveResponse{Result: &v1.ReserveResponse_Admitted{Admitted: proto.CloneOf(k.held)}, ExpiresIn: left}, nil
}

func (k *keeper) Extend(ctx context.Context, r *v1.ExtendRequest) (*v1.ExtendResponse, error) {
	var silent bool
	if k.with(func() { silent = k.silent }); silent {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	until := time.Now().Add(k.skew + r.GetTtl().AsDuration())
	switch {
	case k.failure != nil:
		return nil, k.failure
	case k.lostDisk:
		return nil, status.Error(codes.DataLoss, "lost")
	case k.held == nil || time.Now().Add(k.skew).After(k.held.ExpiresAt.AsTime()):
		return nil, status.Error(codes.NotFound, "gone")
	case !k.horizon.IsZero() && until.After(k.horizon):
		return &v1.ExtendResponse{Result: &v1.ExtendResponse_Rejected{Rejected: rejection(v1.Reason_REASON_CUT_OFF, time.Second)}}, nil
	}
	k.renewals++
	if until.After(k.held.ExpiresAt.AsTime()) {
		k.held.ExpiresAt = timestamppb.New(until)
	}
	return &v1.ExtendResponse{Result: &v1.ExtendResponse_Admitted{Admitted: proto.CloneOf(k.held)}}, nil
}

func (k *keeper) Modify(_ context.Context, r *v1.ModifyRequest) (*v1.ModifyResponse, error) {
	time.Sleep(r.GetWait().AsDuration())
	k.mu.Lock()
	defer k.mu.Unlock()
	switch {
	case k.lostDisk:
		return nil, status.Error(codes.DataLoss, "lost")
	case r.Id != k.held.Id:
		return nil, status.Error(codes.NotFound, "gone")
	case r.Revision != 0 && r.Revision != k.held.Revision:
		return nil, status.Error(codes.Aborted, "outdated")
	case k.rejection != 0:
		return &v1.ModifyResponse{Result: &v1.ModifyResponse_Rejected{Rejected: rejection(k.rejection, time.Second)}}, nil
	}
	k.held.Kbps, k.held.Revision = cmp.Or(r.GetKbps(), k.held.Kbps), k.next()
	if r.Group != nil {
		k.held.Group = *r.Group
	}
	if len(r.Links) > 0 {
		k.held.Links = r.Links
	}
	return &v1.ModifyResponse{Result: &v1.ModifyResponse_Admitted{Admitted: proto.CloneOf(k.held)}}, nil
}

func (k *keeper) Release(context.Context, *v1.ReleaseRequest) (*v1.ReleaseResponse, error) {
	k.with(func() { k.held = nil })
	return new(v1.ReleaseResponse), nil
}

// takesPings makes a server take any number of pings, as an edge does.
var takesPings = grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Nanosecond, PermitWithoutStream: true})

// connectInBubble uses no socket, so that a test's clock can jump whenever everything waits.
func connectInBubble(t *testing.T, e v1.AdmissionServiceServer) *client.Client {
	t.Helper()
	return connectInBubbleWith(t, e, client.Options{})
}

func connectInBubbleWith(t *testing.T, e v1.AdmissionServiceServer, o client.Options) *client.Client {
	t.Helper()
	l, s := bufconn.Listen(1<<16), grpc.NewServer(takesPings, grpc.MaxRecvMsgSize(api.MaxMessageBytes))
	v1.RegisterAdmissionServiceServer(s, e)
	go func() { _ = s.Serve(l) }()
	t.Cleanup(s.Stop)
	o.Dial = func(ctx context.Context, _ string) (net.Conn, error) { return l.DialContext(ctx) }
	c, err := client.New("localhost:1", o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

func startSession(t *testing.T, k v1.AdmissionServiceServer, edits ...func(*v1.ReserveRequest)) *client.Session {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel() // The session outlives it.
	request := &v1.ReserveRequest{Id: "r1", Path: "iptv", Kbps: 8000, Ttl: durationpb.New(sessionTTL), Class: "tv", Owner: "home-17"}
	for _, edit := range edits {
		edit(request)
	}
	s, err := connectInBubble(t, k).StartSession(ctx, request)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Release(context.WithoutCancel(t.Context())) })
	return s
}

func TestASessionRenewsUntilItIsReleased(t *testing.T) {
	for _, skew := range []time.Duration{0, time.Hour, -time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			k := &keeper{skew: skew}
			s := startSession(t, k)
			time.Sleep(100 * sessionTTL)
			var renewals int
			k.with(func() { renewals = k.renewals })
			if s.Err() != nil || time.Until(k.expiry()) < sessionTTL/2 || renewals < 300 || renewals > 400 {
				t.Fatalf("with a skew of %v: %d renewals, %v left, %v", skew, renewals, time.Until(k.expiry()), s.Err())
			}
			if err := s.Release(t.Context()); err != nil || !errors.Is(s.Err(), client.ErrReleased) || k.expiry().After(time.Now()) {
				t.Errorf("the release got %v, and the session %v", err, s.Err())
			}
		})
	}
}

func TestASessionReportsALossNoLaterThanTheExpiry(t *testing.T) {
	for name, c := range map[string]struct {
		trouble func(*keeper)
		early   bool // The loss is certain before the expiry.
	}{
		"an edge that is down":      {func(k *keeper) { k.failure = status.Error(codes.Unavailable, "down") }, false},
		"an edge that is silent":    {func(k *keeper) { k.silent = true }, false},
		"a frozen reservation":      {func(k *keeper) { k.failure = status.Error(codes.FailedPrecondition, "frozen") }, false},
		"a lost disk and no room":   {func(k *keeper) { k.lostDisk, k.rejection = true, v1.Reason_REASON_LINK_FULL }, false},
		"a release by someone else": {func(k *keeper) { k.failure = status.Error(codes.NotFound, "gone") }, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			k := new(keeper)
			s := startSession(t, k)
			time.Sleep(5 * sessionTTL)
			k.with(func() { c.trouble(k) })
			select {
			case <-s.Done():
			case <-time.After(2 * sessionTTL):
			}
			if left := time.Until(k.expiry()); !errors.Is(s.Err(), client.ErrLost) || left < 0 || left > time.Second != c.early {
				t.Errorf("%s: with %v left, %v", name, left, s.Err())
			}
		})
	}
}

func TestASessionOutlastsTroubleThatEndsBeforeTheExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := &keeper{silent: true}
		s := startSession(t, k)
		time.Sleep(sessionTTL - 10*time.Second)
		k.with(func() { k.silent = false })
		if time.Sleep(3 * sessionTTL); s.Err() != nil {
			t.Error(s.Err())
		}
	})
}

func TestASessionPutsBackAChangeThatWasLostOrElseReportsTheLoss(t *testing.T) {
	for _, rejection := range []v1.Reason{0, v1.Reason_REASON_LINK_FULL} {
		synctest.Test(t, func(t *testing.T) {
			k := new(keeper)
			s := startSession(t, k)
			if _, err := s.Modify(t.Context(), &v1.ModifyRequest{Kbps: new(uint32(25000)), Group: new("channel-7")}); err != nil {
				t.Fatal(err)
			}
			k.with(func() { k.held.Kbps, k.held.Group, k.held.Revision, k.rejection = 8000, "", 1, rejection })
			time.Sleep(sessionTTL + time.Second)
			var held *v1.Reservation
			k.with(func() { held = proto.CloneOf(k.held) })
			restored := held.Kbps == 25000 && held.Group == "channel-7"
			if restored != (rejection == 0) || errors.Is(s.Err(), client.ErrLost) == restored || s.Reservation().Kbps != held.Kbps {
				t.Errorf("with rejection %v the edge holds %v, and the session has %v and %v", rejection, held, s.Reservation(), s.Err())
			}
		})
	}
}

func TestASessionIsModifiedAfterDataLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := new(keeper)
		s := startSession(t, k)
		k.with(func() { k.lostDisk = true })
		if r, err := s.Modify(t.Context(), &v1.ModifyRequest{Kbps: new(uint32(25000))}); r.GetKbps() != 25000 || r.GetOwner() != "home-17" {
			t.Errorf("got %v and %v", r, err)
		}
	})
}

func TestASessionReservesItsLatestTermsAgainAfterDataLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := new(keeper)
		s := startSession(t, k)
		want, err := s.Modify(t.Context(), &v1.ModifyRequest{Kbps: new(uint32(25000)), Group: new("channel-7")})
		if err != nil {
			t.Fatal(err)
		}
		k.with(func() { k.lostDisk, k.held = true, nil })
		time.Sleep(3 * sessionTTL)
		got := proto.CloneOf(s.Reservation())
		if got.ExpiresAt, got.Revision = want.ExpiresAt, want.Revision; s.Err() != nil || !proto.Equal(got, want) || k.expiry().Before(time.Now()) {
			t.Errorf("it holds %v, and not %v: %v", got, want, s.Err())
		}
	})
}

func TestASessionTakesWhatACutOffEdgeCanPromise(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := &keeper{horizon: time.Now().Add(sessionTTL * 5 / 4)}
		<-startSession(t, k).Done()
		if short := time.Until(k.horizon); short > sessionTTL/16 || time.Now().After(k.expiry()) {
			t.Errorf("it was lost %v before the horizon, and %v before its expiry", short, time.Until(k.expiry()))
		}
	})
}

func TestASessionOnAnOldReservationRenewsInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := &keeper{held: &v1.Reservation{Id: "r1", ExpiresAt: timestamppb.New(time.Now().Add(time.Second))}}
		s := startSession(t, k)
		if time.Sleep(sessionTTL); s.Err() != nil {
			t.Error(s.Err())
		}
	})
}

// chronicle is an edge whose stream of events breaks after each one, and which has five.
type chronicle struct {
	v1.UnimplementedAdmissionServiceServer
}

func (chronicle) WatchEvents(r *v1.ListEventsRequest, stream v1.AdmissionService_WatchEventsServer) error {
	n, _ := strconv.Atoi(r.After)
	if n == 5 {
		return status.Error(codes.OutOfRange, "too old")
	}
	_ = stream.Send(&v1.ListEventsResponse{Next: strconv.Itoa(n + 1), Events: []*v1.Event{{Reservation: &v1.Reservation{Id: strconv.Itoa(n)}}}})
	return []error{nil, status.Error(codes.Unavailable, "restarting")}[n%2]
}

func TestWatchEventsGoesOnFromItsCursor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ids []string
		var last error
		for page, err := range connectInBubble(t, chronicle{}).WatchEvents(t.Context(), "1") {
			for _, e := range page.GetEvents() {
				ids = append(ids, e.Reservation.Id)
			}
			last = err
		}
		if !slices.Equal(ids, []string{"1", "2", "3", "4"}) || status.Code(last) != codes.OutOfRange {
			t.Errorf("got %v, then %v", ids, last)
		}
	})
}

func TestAModifyThatWaitsDoesNotHoldUpRenewals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSession(t, new(keeper))
		_, err := s.Modify(t.Context(), &v1.ModifyRequest{Kbps: new(uint32(25000)), Wait: durationpb.New(2 * sessionTTL)})
		if err != nil || s.Err() != nil || s.Reservation().Kbps != 25000 {
			t.Errorf("Modify gave %v, and the session has %v and %v", err, s.Reservation(), s.Err())
		}
	})
}

func TestASessionStatesItsTermsAgainWhenItSeesANewIncarnation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := new(keeper)
		s := startSession(t, k)
		// First an old Modify lands late on the restored reservation, and then somebody else makes a change.
		for _, want := range []uint32{8000, 500} {
			k.with(func() { k.held.Kbps, k.held.Revision, k.held.Incarnation = 500, k.next(), new(uint64(7)) })
			time.Sleep(sessionTTL)
			if got := s.Reservation().Kbps; got != want || s.Err() != nil {
				t.Errorf("it holds %d kbps, and not %d: %v", got, want, s.Err())
			}
		}
	})
}

// unsure cannot tell whether its reservation was released.
type unsure struct{ *keeper }

func (unsure) Batch(_ context.Context, r *v1.BatchRequest) (*v1.BatchResponse, error) {
	lost := &v1.Result{Result: &v1.Result_Error{Error: &v1.Error{Code: uint32(codes.DataLoss)}}}
	return &v1.BatchResponse{Results: slices.Repeat([]*v1.Result{lost}, len(r.Operations))}, nil
}

func TestASessionEndsAtOnceIfItCannotBeReservedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSession(t, unsure{new(keeper)})
		if time.Sleep(sessionTTL / 2); !errors.Is(s.Err(), client.ErrLost) {
			t.Errorf("its error is %v", s.Err())
		}
	})
}
