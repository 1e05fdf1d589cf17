package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// suspendedFor starts a session, and lets some time pass for the edge that Go's clock and timers do not count.
func suspendedFor(t *testing.T, k *keeper, d time.Duration, failure error) *client.Session {
	t.Helper()
	c := connectInBubble(t, k)
	suspend := c.Suspendable()
	suspend(time.Hour) // An earlier suspension changes nothing.
	s, err := c.StartSession(t.Context(), &v1.ReserveRequest{Id: "r1", Path: "p", Kbps: 8000, Ttl: durationpb.New(sessionTTL)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Release(t.Context()) }) // It ends the session, whatever the edge says.
	time.Sleep(sessionTTL / 20)
	k.with(func() { k.skew, k.failure = d, failure })
	suspend(d)
	return s
}

func TestDoneClosesByTheExpiryThroughASuspension(t *testing.T) {
	for _, d := range []time.Duration{sessionTTL / 2, 3 * sessionTTL} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			s := suspendedFor(t, new(keeper), d, errGateway)
			woke := time.Since(began) + d
			<-s.Done()
			if closed := time.Since(began) + d; closed > max(sessionTTL, woke+100*time.Millisecond) || !errors.Is(s.Err(), client.ErrLost) {
				t.Errorf("after a suspension of %v, Done closed at %v with %v", d, closed, s.Err())
			}
		})
	}
}

func TestASessionRenewsAtOnceAfterASuspensionThatItCanOutlast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := new(keeper)
		s := suspendedFor(t, k, sessionTTL*8/10, nil)
		first := k.holds().ExpiresAt.AsTime()
		if time.Sleep(150 * time.Millisecond); !k.holds().ExpiresAt.AsTime().After(first) {
			t.Error("it has not renewed")
		}
		if time.Sleep(3 * sessionTTL); s.Err() != nil {
			t.Error(s.Err())
		}
	})
}

// overtaking rejects one renewal. Before it answers the next, the expiry passes while the client's timers stand still.
type overtaking struct {
	*keeper
	suspend  func(time.Duration)
	rejected atomic.Bool
}

func (o *overtaking) Extend(ctx context.Context, r *v1.ExtendRequest) (*v1.ExtendResponse, error) {
	if before := o.rejected.Swap(true); !before {
		return &v1.ExtendResponse{Result: &v1.ExtendResponse_Rejected{Rejected: rejection(v1.Reason_REASON_LINK_FULL, time.Second)}}, nil
	}
	o.with(func() {
		o.skew = sessionTTL
		o.suspend(sessionTTL)
	})
	return o.keeper.Extend(ctx, r)
}

func (o *overtaking) Batch(ctx context.Context, batch *v1.BatchRequest) (*v1.BatchResponse, error) {
	return applyBatch(ctx, o, batch), nil
}

func TestARefusedSessionTellsWhyThoughItsLastTryCameTooLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := &overtaking{keeper: new(keeper)}
		c := connectInBubble(t, o)
		o.with(func() { o.suspend = c.Suspendable() })
		s, err := c.StartSession(t.Context(), &v1.ReserveRequest{Id: "r1", Path: "p", Kbps: 8000, Ttl: durationpb.New(sessionTTL)})
		if err != nil {
			t.Fatal(err)
		}
		<-s.Done()
		if rejected, ok := errors.AsType[*client.RejectedError](s.Err()); !ok || rejected.Reason != v1.Reason_REASON_LINK_FULL {
			t.Errorf("it has ended with %v", s.Err())
		}
	})
}

// slewing is an edge whose clock keeps true time, while the client's is slewed.
type slewing struct {
	*keeper
	lost func() time.Duration
}

func (s *slewing) Batch(ctx context.Context, batch *v1.BatchRequest) (*v1.BatchResponse, error) {
	s.with(func() { s.skew = s.lost() })
	return s.keeper.Batch(ctx, batch)
}

func TestASlewedClockEndsASessionNeitherEarlyNorLate(t *testing.T) {
	for _, perSecond := range []time.Duration{100 * time.Millisecond, -100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			e := &slewing{keeper: new(keeper)}
			c := connectInBubble(t, e)
			e.with(func() { e.lost = c.Slew(perSecond) })
			s, err := c.StartSession(t.Context(), &v1.ReserveRequest{Id: "r1", Path: "p", Kbps: 8000, Ttl: durationpb.New(sessionTTL)})
			if err != nil {
				t.Fatal(err)
			}
			if time.Sleep(30 * sessionTTL); s.Err() != nil {
				t.Fatalf("losing %v a second: %v", perSecond, s.Err())
			}
			e.with(func() { e.failure = errGateway })
			<-s.Done()
			if left := time.Until(e.holds().ExpiresAt.AsTime()) - e.lost(); left < 0 || left > time.Second {
				t.Errorf("losing %v a second, Done closed with %v left", perSecond, left)
			}
		})
	}
}
