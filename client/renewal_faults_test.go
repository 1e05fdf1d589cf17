package client_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

func TestAModifyAtAnOutdatedRevisionOfTheCallersIsAborted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &lenient{proxied: &proxied{keeper: heldFor(time.Hour)}}
		own := toRate(2000)
		own.Revision = l.holds().Revision
		_, _ = l.Modify(t.Context(), toRate(2000))
		if got, err := connectInBubble(t, l).Modify(t.Context(), own); status.Code(err) != codes.Aborted {
			t.Errorf("the caller has %v, %v", got, err)
		}
	})
}

// narrow extends no reservation of over 2,000 kbps.
type narrow struct{ *keeper }

func (n narrow) Extend(ctx context.Context, r *v1.ExtendRequest) (*v1.ExtendResponse, error) {
	if n.holds().GetKbps() > 2000 {
		return &v1.ExtendResponse{Result: &v1.ExtendResponse_Rejected{Rejected: rejection(v1.Reason_REASON_LINK_FULL, time.Second)}}, nil
	}
	return n.keeper.Extend(ctx, r)
}

func (n narrow) Batch(ctx context.Context, batch *v1.BatchRequest) (*v1.BatchResponse, error) {
	if batch.Operations[0].GetGet() != nil {
		return &v1.BatchResponse{Results: []*v1.Result{{Result: &v1.Result_Reservation{Reservation: n.holds()}}}}, nil
	}
	return applyBatch(ctx, n, batch), nil
}

func TestASessionPutsBackALostChangeWhenTheOldTermsCannotBeRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := narrow{new(keeper)}
		s := startSession(t, n)
		old := n.holds()
		mustModify(t, s.Modify, toRate(2000))
		n.with(func() { n.held = old })
		if time.Sleep(3 * sessionTTL); s.Err() != nil || n.holds().Kbps != 2000 {
			t.Errorf("the edge holds %v, and the session has %v", n.holds(), s.Err())
		}
	})
}

func TestASessionOutlastsTheEndOfAVeryLongExtension(t *testing.T) {
	for _, far := range []time.Duration{500 * sessionTTL, 1500 * sessionTTL, 5000 * sessionTTL} {
		synctest.Test(t, func(t *testing.T) {
			k := new(keeper)
			s := startSession(t, k)
			k.with(func() { k.held.ExpiresAt = timestamppb.New(time.Now().Add(far)) })
			if time.Sleep(far + 20*sessionTTL); s.Err() != nil {
				t.Errorf("after an extension by %v: %v", far, s.Err())
			}
		})
	}
}

// outlastsAFreeze starts a session at an edge whose clock has stood for some time. The edge then hears the time and
// renews nothing. It returns by how much Done closes after the expiry.
func outlastsAFreeze(t *testing.T, k *keeper, c *client.Client, frozenFor time.Duration) time.Duration {
	t.Helper()
	k.with(func() { k.held, k.skew = nil, -frozenFor })
	s, err := c.StartSession(t.Context(), &v1.ReserveRequest{Id: "r2", Path: "p", Kbps: 8000, Ttl: durationpb.New(sessionTTL)})
	if err != nil {
		t.Fatal(err)
	}
	k.with(func() { k.skew, k.failure = 0, errGateway })
	if <-s.Done(); !errors.Is(s.Err(), client.ErrLost) {
		t.Fatal(s.Err())
	}
	return time.Since(k.expiry())
}

func TestANewSessionKnowsOfAFreezeFromItsClientsOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := new(keeper)
		c := connectInBubble(t, k)
		if _, err := c.StartSession(t.Context(), &v1.ReserveRequest{Id: "r1", Path: "p", Kbps: 8000, Ttl: durationpb.New(sessionTTL)}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * sessionTTL)
		if late := outlastsAFreeze(t, k, c, sessionTTL*4/5); late > 0 {
			t.Errorf("Done closed %v after the expiry", late)
		}
		time.Sleep(sessionTTL)
	})
}

func TestALongSessionBarsNoShortOnesAfterAFreezeOfTheWholeCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := new(keeper)
		c := connectInBubble(t, k)
		start := func(id string, ttl time.Duration) (*client.Session, error) {
			return c.StartSession(t.Context(), &v1.ReserveRequest{Id: id, Path: "p", Kbps: 8000, Ttl: durationpb.New(ttl)})
		}
		long, err := start("long", 1000*sessionTTL)
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = long.Release(t.Context()) }()
		k.with(func() { k.held, k.skew = nil, -2*sessionTTL })
		if _, err := start("first", sessionTTL); !errors.Is(err, client.ErrLost) {
			t.Fatalf("while the edge may be about to leap past its expiry, a session gives %v", err)
		}
		time.Sleep(3 * time.Second)
		k.with(func() { k.held = nil })
		short, err := start("short", sessionTTL)
		if err != nil {
			t.Fatal(err)
		}
		if time.Sleep(3 * sessionTTL); short.Err() != nil {
			t.Error(short.Err())
		}
		_ = short.Release(t.Context())
	})
}

func TestAClientsOnlySessionEndsByItsExpiryAfterAFreeze(t *testing.T) {
	for _, frozenFor := range []time.Duration{sessionTTL / 4, sessionTTL / 2, sessionTTL * 3 / 4} {
		synctest.Test(t, func(t *testing.T) {
			k := new(keeper)
			if late := outlastsAFreeze(t, k, connectInBubble(t, k), frozenFor); late > 0 {
				t.Errorf("after a freeze of %v, Done closed %v after the expiry", frozenFor, late)
			}
		})
	}
}

func TestAFastWallClockShortensOnlyASessionsFirstTerms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := &keeper{skew: -sessionTTL * 3 / 4}
		s := startSession(t, k)
		if time.Sleep(10 * sessionTTL); s.Err() != nil {
			t.Fatal(s.Err())
		}
		k.with(func() { k.failure = errGateway })
		<-s.Done()
		if left := time.Until(k.expiry()); left < 0 || left > sessionTTL/100 {
			t.Errorf("Done closed with %v left", left)
		}
	})
}

// This is expected to fail: a frozen edge looks to a new client just as a sound one does to a client whose wall clock is fast.
func TestKnownIssueAClientsOnlySessionOutlastsItsExpiryAfterALongFreeze(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := new(keeper)
		late := outlastsAFreeze(t, k, connectInBubble(t, k), sessionTTL*4/5)
		if late <= 0 {
			t.Fatal("this is no longer a known issue")
		}
		t.Logf("expected to fail: Done closed %v after the expiry", late)
	})
}

// keyed shows a reservation as made with links, and notes the keys that Reserves give.
type keyed struct {
	*keeper
	keys []string
}

func (k *keyed) Reserve(ctx context.Context, r *v1.ReserveRequest) (*v1.ReserveResponse, error) {
	answer, err := k.keeper.Reserve(ctx, r)
	k.with(func() {
		k.keys, k.held.Path, k.held.LinksKey = append(k.keys, r.LinksKey), "", new("7")
	})
	answer.Result = &v1.ReserveResponse_Admitted{Admitted: k.holds()}
	return answer, err
}

func (k *keyed) Batch(ctx context.Context, batch *v1.BatchRequest) (*v1.BatchResponse, error) {
	return applyBatch(ctx, k, batch), nil
}

func TestASessionReservesItsLinksAgainByTheirKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := &keyed{keeper: new(keeper)}
		startSession(t, k)
		k.with(func() { k.lostDisk = true })
		time.Sleep(sessionTTL)
		k.with(func() {
			if len(k.keys) != 2 || k.keys[1] != "7" {
				t.Errorf("its Reserves gave the keys %q", k.keys)
			}
		})
	})
}
