package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	v1 "headroom/api/headroomv1"
)

func TestDoneClosesByTheExpiryThatTheOwnersModifyStates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := new(keeper)
		s := startSession(t, k)
		restored := k.holds()
		time.Sleep(3 * sessionTTL / 4)
		k.with(func() { k.held, k.failure = restored, errGateway })
		mustModify(t, s.Modify, toRate(25000))
		<-s.Done()
		if left := time.Until(k.expiry()); left < 0 || left > time.Second {
			t.Errorf("Done closed with %v left", left)
		}
	})
}

// slowToModify answers a Modify a whole ttl after it has made the change. Its renewals take a moment too.
type slowToModify struct{ *keeper }

func (k slowToModify) Modify(ctx context.Context, r *v1.ModifyRequest) (*v1.ModifyResponse, error) {
	defer time.Sleep(sessionTTL)
	return k.keeper.Modify(ctx, r)
}

func (k slowToModify) Batch(ctx context.Context, r *v1.BatchRequest) (*v1.BatchResponse, error) {
	time.Sleep(time.Millisecond)
	return k.keeper.Batch(ctx, r)
}

func TestAModifyThatRenewalsOvertakeEndsNoSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSession(t, slowToModify{new(keeper)})
		ctx, cancel := context.WithTimeout(t.Context(), 2*sessionTTL)
		defer cancel()
		request := toRate(25000)
		request.Revision = s.Reservation().Revision
		_, err := s.Modify(ctx, request)
		if time.Sleep(2 * sessionTTL); err != nil || s.Err() != nil {
			t.Errorf("Modify gave %v, and the session has %v", err, s.Err())
		}
	})
}
