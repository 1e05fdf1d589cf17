package client_test

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// proxied is a keeper behind a line that a test can meddle with.
type proxied struct {
	*keeper
	lag    time.Duration // Every answer takes this long.
	meddle func(*v1.ModifyRequest) error
	named  []uint64 // Extends and releases named these revisions.
}

func (p *proxied) Reserve(ctx context.Context, r *v1.ReserveRequest) (*v1.ReserveResponse, error) {
	time.Sleep(p.lag)
	return p.keeper.Reserve(ctx, r)
}

func (p *proxied) Modify(ctx context.Context, r *v1.ModifyRequest) (*v1.ModifyResponse, error) {
	var meddle func(*v1.ModifyRequest) error
	if p.with(func() { meddle, p.meddle = p.meddle, nil }); meddle != nil {
		return nil, meddle(r)
	}
	defer time.Sleep(p.lag)
	return p.keeper.Modify(ctx, r)
}

func (p *proxied) Extend(ctx context.Context, r *v1.ExtendRequest) (*v1.ExtendResponse, error) {
	p.with(func() { p.named = append(p.named, r.Revision) })
	return p.keeper.Extend(ctx, r)
}

func (p *proxied) Release(ctx context.Context, r *v1.ReleaseRequest) (*v1.ReleaseResponse, error) {
	p.with(func() { p.named = append(p.named, r.Revision) })
	return p.keeper.Release(ctx, r)
}

func (p *proxied) Batch(ctx context.Context, batch *v1.BatchRequest) (*v1.BatchResponse, error) {
	return applyBatch(ctx, p, batch), ctx.Err()
}

func (k *keeper) holds() (r *v1.Reservation) {
	k.with(func() { r = proto.CloneOf(k.held) })
	return r
}

func toRate(kbps uint32) *v1.ModifyRequest { return &v1.ModifyRequest{Id: "r1", Kbps: &kbps} }

func mustModify(t *testing.T, modify func(context.Context, *v1.ModifyRequest) (*v1.Reservation, error), r *v1.ModifyRequest) {
	t.Helper()
	if _, err := modify(t.Context(), r); err != nil {
		t.Fatal(err)
	}
}

var errGateway = status.Error(codes.Unavailable, "504")

func heldFor(ttl time.Duration) *keeper {
	return &keeper{revision: 1, held: &v1.Reservation{Id: "r1", Kbps: 8000, Revision: 1, ExpiresAt: timestamppb.New(time.Now().Add(ttl))}}
}

func TestARetriedModifyCannotLandAfterTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		late := make(chan *v1.ModifyRequest, 1)
		p := &proxied{keeper: heldFor(time.Hour), meddle: func(r *v1.ModifyRequest) error { late <- r; return errGateway }}
		c := connectInBubble(t, p)
		mustModify(t, c.Modify, toRate(2000))
		mustModify(t, c.Modify, toRate(25000))
		if _, _ = p.Modify(t.Context(), <-late); p.holds().Kbps != 25000 {
			t.Errorf("the edge holds %v", p.holds())
		}
	})
}

func TestAModifyIsNotMadeAgainOverSomebodyElses(t *testing.T) {
	for _, landed := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			p := &proxied{keeper: heldFor(time.Hour)}
			p.meddle = func(r *v1.ModifyRequest) error {
				defer func() { _, _ = p.keeper.Modify(t.Context(), toRate(9000)) }()
				if !landed {
					return status.Error(codes.Aborted, "the other came first")
				}
				_, _ = p.keeper.Modify(t.Context(), r)
				return errGateway
			}
			_, err := connectInBubble(t, p).Modify(t.Context(), toRate(2000))
			if client.MayHaveTakenEffect(err) != landed || (p.holds().Kbps == 9000) != landed {
				t.Errorf("landed %v: the edge holds %v, and the caller has %v", landed, p.holds(), err)
			}
		})
	}
}

func TestARejectionDoesNotHideAnUnansweredAttempt(t *testing.T) {
	e := &edge{script: []any{errGateway, rejection(v1.Reason_REASON_LINK_FULL, time.Second)}}
	if _, err := connect(t, e, time.Hour).Reserve(t.Context(), &v1.ReserveRequest{Id: "r1"}); !client.MayHaveTakenEffect(err) {
		t.Errorf("got %v", err)
	}
}

func TestASessionGoesAlongWithRenamesAndOthersChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := heldFor(sessionTTL)
		k.held.Links = []string{"a"}
		s := startSession(t, k)
		k.with(func() { k.held.Links = []string{"b"} })
		time.Sleep(sessionTTL)
		_, _ = k.Modify(t.Context(), toRate(3000))
		time.Sleep(2 * sessionTTL)
		if r := k.holds(); s.Err() != nil || r.Links[0] != "b" || r.Kbps != 3000 || !proto.Equal(r, s.Reservation()) {
			t.Errorf("the edge holds %v, and the session has %v and %v", r, s.Reservation(), s.Err())
		}
	})
}

func TestASessionPutsBackALostRateWithItsOwnersNextChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := heldFor(sessionTTL)
		k.held.Links = []string{"a"}
		s, older := startSession(t, k), k.holds()
		mustModify(t, s.Modify, toRate(25000))
		older.Links = []string{"renamed"}
		k.with(func() { k.held = older })
		mustModify(t, s.Modify, &v1.ModifyRequest{Group: new("sport")})
		if r := k.holds(); r.Kbps != 25000 || r.Group != "sport" || r.Links[0] != "renamed" {
			t.Errorf("the edge holds %v", r)
		}
	})
}

func TestASessionTakesUpAModifyThatLandedUnanswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &proxied{keeper: new(keeper)}
		p.meddle = func(r *v1.ModifyRequest) error {
			_, _ = p.keeper.Modify(t.Context(), r)
			p.with(func() { p.rejection = v1.Reason_REASON_LINK_FULL })
			time.Sleep(2 * time.Second)
			return errGateway
		}
		s := startSession(t, p)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := s.Modify(ctx, toRate(2000))
		time.Sleep(time.Second)
		shown := s.Reservation().Kbps
		if time.Sleep(2 * sessionTTL); err == nil || shown != 2000 || s.Err() != nil {
			t.Errorf("Modify gave %v, then the session showed %d kbps, and now has %v", err, shown, s.Err())
		}
	})
}

func TestASessionNamesItsOwnReservation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &proxied{keeper: new(keeper)}
		s := startSession(t, p)
		time.Sleep(sessionTTL / 2)
		if err := s.Release(t.Context()); err != nil || !slices.Equal(p.named, []uint64{1, 1}) {
			t.Errorf("a renewal and a release named %v: %v", p.named, err)
		}
	})
}

func TestAnOwnersModifiesDoNotStarveRenewals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSession(t, &proxied{keeper: new(keeper), lag: 137 * time.Millisecond})
		for kbps, end := uint32(1), time.Now().Add(2*sessionTTL); time.Now().Before(end); kbps++ {
			mustModify(t, s.Modify, toRate(kbps))
		}
		if s.Err() != nil {
			t.Error(s.Err())
		}
	})
}

func TestASessionThatWasSlowToStartIsRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSession(t, &proxied{keeper: new(keeper), lag: sessionTTL + time.Second})
		if time.Sleep(2 * sessionTTL); s.Err() != nil {
			t.Error(s.Err())
		}
	})
}

func TestDoneClosesByTheExpiryOfAnOldReservationWhateverTheWallClockSays(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			k := heldFor(skew + 3*time.Second)
			k.skew, k.failure = skew, errGateway
			<-startSession(t, k).Done()
			if left := time.Until(k.expiry()); left < 0 || left > time.Second {
				t.Errorf("with a skew of %v, Done closed with %v left", skew, left)
			}
		})
	}
}

func TestDoneClosesByTheExpiryThatAFrozenEdgeStates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := new(keeper)
		s := startSession(t, k)
		time.Sleep(10 * sessionTTL)
		k.with(func() { k.skew = -sessionTTL / 5 })
		time.Sleep(sessionTTL)
		k.with(func() { k.skew, k.failure = 0, errGateway })
		if <-s.Done(); time.Now().After(k.expiry()) {
			t.Errorf("Done closed %v after the expiry", time.Since(k.expiry()))
		}
	})
}

func TestASessionOutlastsDriftAndSomebodyElsesExtension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := new(keeper)
		s := startSession(t, k)
		k.with(func() { k.held.ExpiresAt = timestamppb.New(time.Now().Add(time.Hour)) })
		for range 3000 {
			time.Sleep(sessionTTL)
			k.with(func() { k.skew -= sessionTTL / 2000 })
		}
		if s.Err() != nil {
			t.Error(s.Err())
		}
	})
}

func TestRefusedSessionsDoNotStarveOneThatTheEdgeWouldRenew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := &crowded{expiries: map[string]time.Time{}}
		edge := connectInBubble(t, e)
		start := func(id string, ttl time.Duration) *client.Session {
			s, err := edge.StartSession(t.Context(), &v1.ReserveRequest{Id: id, Path: "p", Ttl: durationpb.New(ttl)})
			if err != nil {
				t.Fatal(err)
			}
			return s
		}
		var starts sync.WaitGroup
		for i := range 6000 {
			starts.Go(func() { time.Sleep(time.Duration(i) * time.Millisecond / 2); start(strconv.Itoa(i), 18*time.Second) })
		}
		starts.Wait()
		e.with(func() { e.starting = true })
		time.Sleep(13 * time.Second)
		newcomer := start("newcomer", 2*time.Second)
		if time.Sleep(time.Minute); errors.Is(newcomer.Err(), client.ErrLost) {
			t.Error(newcomer.Err())
		}
		_ = edge.Close()
		time.Sleep(time.Minute) // All sessions end.
	})
}

func (e *edge) Release(ctx context.Context, r *v1.ReleaseRequest) (*v1.ReleaseResponse, error) {
	_, err := e.Reserve(ctx, &v1.ReserveRequest{Id: r.Id})
	return new(v1.ReleaseResponse), err
}

func TestALaterErrorDoesNotHideAnUnansweredAttempt(t *testing.T) {
	for _, code := range []codes.Code{codes.Unauthenticated, codes.PermissionDenied, codes.InvalidArgument, codes.FailedPrecondition, codes.DataLoss, codes.AlreadyExists} {
		last := status.Error(code, "no")
		c := connect(t, &edge{script: []any{errGateway, last, errGateway, last, last}}, time.Hour)
		_, reserved := c.Reserve(t.Context(), &v1.ReserveRequest{Id: "r1"})
		for _, err := range []error{reserved, c.Release(t.Context(), "r1")} {
			if status.Code(err) != code || client.MayHaveTakenEffect(err) != (code != codes.AlreadyExists) {
				t.Errorf("%v after an unanswered attempt: got %v", code, err)
			}
		}
		if _, err := c.Reserve(t.Context(), &v1.ReserveRequest{Id: "r1"}); client.MayHaveTakenEffect(err) {
			t.Errorf("%v alone: got %v", code, err)
		}
	}
}
