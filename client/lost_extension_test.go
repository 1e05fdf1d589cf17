package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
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

// lapsing loses the reservation at its expiry, while the answer to a Modify is on its way.
type lapsing struct {
	*keeper
	refusal v1.Reason // It rejects regains so, for a while after that answer.
}

func (k lapsing) Modify(ctx context.Context, r *v1.ModifyRequest) (*v1.ModifyResponse, error) {
	answer, err := k.keeper.Modify(ctx, r)
	time.Sleep(time.Until(k.expiry()) + time.Millisecond)
	k.with(func() { k.lostDisk, k.rejection = true, k.refusal })
	time.AfterFunc(5*time.Second, func() { k.with(func() { k.rejection = 0 }) })
	return answer, err
}

func TestAModifyThatBringsARestoredExpiryEndsNoSessionThatCanReserveAgain(t *testing.T) {
	for _, refusal := range []v1.Reason{0, v1.Reason_REASON_CATCHING_UP} {
		synctest.Test(t, func(t *testing.T) {
			k := lapsing{new(keeper), refusal}
			s := startSession(t, k)
			k.with(func() { k.held.ExpiresAt = timestamppb.New(time.Now().Add(time.Second)) })
			got, err := s.Modify(t.Context(), toRate(25000))
			if refusal == 0 && (got.GetKbps() != 25000 || time.Until(got.ExpiresAt.AsTime()) < sessionTTL/2) || client.MayHaveTakenEffect(err) != (refusal != 0) {
				t.Errorf("with %v, Modify gave %v and %v", refusal, got, err)
			}
			if time.Sleep(2 * sessionTTL); s.Err() != nil || !proto.Equal(s.Reservation(), k.holds()) {
				t.Errorf("with %v, the session has %v and %v", refusal, s.Reservation(), s.Err())
			}
		})
	}
}
