package client_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// scriptedChanges answers Modifies from a script, and refuses every Reserve that names a revision if it has a refusal.
type scriptedChanges struct {
	*keeper
	script  []any
	refusal error
}

func (k *scriptedChanges) Modify(context.Context, *v1.ModifyRequest) (*v1.ModifyResponse, error) {
	var next any
	k.with(func() { next, k.script = k.script[0], k.script[min(1, len(k.script)-1):] })
	if err, fails := next.(error); fails {
		return nil, err
	}
	return next.(*v1.ModifyResponse), nil
}

func (k *scriptedChanges) Reserve(ctx context.Context, r *v1.ReserveRequest) (*v1.ReserveResponse, error) {
	if r.Revision != 0 && k.refusal != nil {
		return nil, k.refusal
	}
	return k.keeper.Reserve(ctx, r)
}

func (k *scriptedChanges) Batch(ctx context.Context, batch *v1.BatchRequest) (*v1.BatchResponse, error) {
	return applyBatch(ctx, k, batch), ctx.Err()
}

func TestAnUnansweredModifyStaysOpenThroughReservingAgain(t *testing.T) {
	lost, invalid := status.Error(codes.DataLoss, "lost"), status.Error(codes.InvalidArgument, "no")
	full := &v1.ModifyResponse{Result: &v1.ModifyResponse_Rejected{Rejected: rejection(v1.Reason_REASON_LINK_FULL, time.Second)}}
	for name, k := range map[string]*scriptedChanges{
		"another loss":     {script: []any{errGateway, lost, lost}},
		"a rejection":      {script: []any{errGateway, lost, full}},
		"a refused regain": {script: []any{errGateway, lost}, refusal: invalid},
	} {
		synctest.Test(t, func(t *testing.T) {
			k.keeper = new(keeper)
			if _, err := startSession(t, k).Modify(t.Context(), toRate(2000)); !client.MayHaveTakenEffect(err) {
				t.Errorf("after %s, Modify gave %v", name, err)
			}
		})
	}
}

func TestAModifyAtAnOutdatedRevisionIsNotConfirmedAfterAnUnansweredAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		anothers := &v1.ModifyResponse{Outdated: new(true), Result: &v1.ModifyResponse_Admitted{Admitted: &v1.Reservation{Id: "r1", Kbps: 2000, Revision: 2}}}
		request := toRate(2000)
		request.Revision = 1
		_, err := connectInBubble(t, &scriptedChanges{keeper: new(keeper), script: []any{errGateway, anothers}}).Modify(t.Context(), request)
		if status.Code(err) != codes.Aborted || !client.MayHaveTakenEffect(err) {
			t.Errorf("got %v", err)
		}
	})
}

func TestASessionEndsWhenReservingAgainIsRefusedForGood(t *testing.T) {
	for code, final := range map[codes.Code]bool{codes.InvalidArgument: true, codes.AlreadyExists: true, codes.PermissionDenied: true, codes.ResourceExhausted: false} {
		synctest.Test(t, func(t *testing.T) {
			k := &scriptedChanges{keeper: new(keeper), refusal: status.Error(code, "no")}
			s := startSession(t, k)
			k.with(func() { k.lostDisk = true })
			if time.Sleep(sessionTTL / 2); errors.Is(s.Err(), client.ErrLost) != final {
				t.Errorf("after %v, the session has %v", code, s.Err())
			}
		})
	}
}

// looking answers a Get in a batch too.
type looking struct{ *keeper }

func (k looking) Batch(ctx context.Context, batch *v1.BatchRequest) (*v1.BatchResponse, error) {
	if batch.Operations[0].GetGet() == nil {
		return k.keeper.Batch(ctx, batch)
	}
	return &v1.BatchResponse{Results: []*v1.Result{{Result: &v1.Result_Reservation{Reservation: k.holds()}}}}, nil
}

func TestDoneClosesByTheRestoredExpiryThatASessionShows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := looking{new(keeper)}
		s := startSession(t, k)
		restored := k.holds()
		mustModify(t, s.Modify, toRate(25000))
		time.Sleep(sessionTTL * 2 / 5)
		k.with(func() { k.held, k.horizon, k.rejection = restored, time.Now(), v1.Reason_REASON_CATCHING_UP })
		time.Sleep(sessionTTL / 2)
		if shown := s.Reservation(); shown.Revision != restored.Revision {
			t.Fatalf("the session shows %v", shown)
		}
		k.with(func() { k.failure = errGateway })
		<-s.Done()
		if late := time.Since(s.Reservation().ExpiresAt.AsTime()); late > 0 || late < -time.Second {
			t.Errorf("Done closed %v after the expiry", late)
		}
	})
}
