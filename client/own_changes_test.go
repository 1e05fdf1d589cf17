package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// mover also takes a Modify's route. The key of its links is the first one's name.
type mover struct{ *keeper }

func (m mover) Modify(ctx context.Context, r *v1.ModifyRequest) (*v1.ModifyResponse, error) {
	if _, err := m.keeper.Modify(ctx, r); err != nil {
		return nil, err
	}
	m.with(func() {
		if r.Path != "" {
			m.held.Path, m.held.LinksKey = r.Path, nil
		} else if len(r.Links) > 0 {
			m.held.Path, m.held.LinksKey = "", &r.Links[0]
		}
	})
	return &v1.ModifyResponse{Result: &v1.ModifyResponse_Admitted{Admitted: m.holds()}}, nil
}

func (m mover) Batch(ctx context.Context, batch *v1.BatchRequest) (*v1.BatchResponse, error) {
	return applyBatch(ctx, m, batch), nil
}

func TestASessionPutsBackItsRouteOverOneThatItNeverSaw(t *testing.T) {
	for name, c := range map[string]struct{ own, others *v1.ModifyRequest }{
		"paths":             {&v1.ModifyRequest{Path: "a"}, &v1.ModifyRequest{Id: "r1", Path: "b"}},
		"links":             {&v1.ModifyRequest{Links: []string{"a"}}, &v1.ModifyRequest{Id: "r1", Links: []string{"b"}}},
		"links over a path": {&v1.ModifyRequest{Links: []string{"a"}}, &v1.ModifyRequest{Id: "r1", Path: "b"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := mover{new(keeper)}
			s := startSession(t, m)
			mustModify(t, s.Modify, c.own)
			_, _ = m.Modify(t.Context(), c.others)
			restored := m.holds()
			mustModify(t, s.Modify, c.own)
			want := m.holds()
			m.with(func() { m.held = restored })
			time.Sleep(sessionTTL / 2)
			if got := m.holds(); s.Err() != nil || got.Path != want.Path || got.GetLinksKey() != want.GetLinksKey() {
				t.Errorf("%s: the edge holds %v, and the session has %v", name, got, s.Err())
			}
		})
	}
}

// paused holds back each answer to a renewal or a Modify while its gate is shut.
type paused struct {
	*keeper
	gate     chan struct{}
	renewing chan struct{}
}

func (p paused) Modify(ctx context.Context, r *v1.ModifyRequest) (*v1.ModifyResponse, error) {
	defer func() { <-p.gate }()
	return p.keeper.Modify(ctx, r)
}

func (p paused) Batch(ctx context.Context, batch *v1.BatchRequest) (*v1.BatchResponse, error) {
	answer := applyBatch(ctx, p, batch)
	select {
	case p.renewing <- struct{}{}:
	case <-p.gate:
	}
	<-p.gate
	return answer, nil
}

func TestARenewalFromBeforeAnUnansweredModifyIsRepeatedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := paused{new(keeper), make(chan struct{}), make(chan struct{})}
		s := startSession(t, p)
		<-p.renewing
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := s.Modify(ctx, toRate(25000)); !client.MayHaveTakenEffect(err) {
			t.Errorf("Modify gave %v", err)
		}
		close(p.gate)
		if time.Sleep(time.Second); !proto.Equal(s.Reservation(), p.holds()) || p.holds().Kbps != 25000 {
			t.Errorf("the session shows %v, and the edge holds %v", s.Reservation(), p.holds())
		}
	})
}

func TestAnUnansweredModifyCannotLandAfterTheSessionHasShownItsOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := new(keeper)
		s := startSession(t, k)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		slow := toRate(25000)
		slow.Wait = durationpb.New(2 * time.Second)
		if _, err := s.Modify(ctx, slow); !client.MayHaveTakenEffect(err) {
			t.Errorf("Modify gave %v", err)
		}
		if time.Sleep(3 * time.Second); !proto.Equal(s.Reservation(), k.holds()) {
			t.Errorf("the session shows %v, and the edge holds %v", s.Reservation(), k.holds())
		}
	})
}

// deafToModify renews, and can never take a Modify.
type deafToModify struct{ *keeper }

func (deafToModify) Modify(context.Context, *v1.ModifyRequest) (*v1.ModifyResponse, error) {
	return nil, errGateway
}

func (d deafToModify) Batch(ctx context.Context, batch *v1.BatchRequest) (*v1.BatchResponse, error) {
	if batch.Operations[0].GetModify() != nil {
		return nil, errGateway
	}
	return applyBatch(ctx, d, batch), nil
}

func TestShuttingOutAModifyHoldsUpNoRenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := deafToModify{new(keeper)}
		s := startSession(t, d)
		_, _ = s.Modify(t.Context(), toRate(25000))
		time.Sleep(3 * sessionTTL)
		d.with(func() {
			if s.Err() != nil || d.renewals > 20 {
				t.Errorf("after %d renewals the session has %v", d.renewals, s.Err())
			}
		})
	})
}

// holdsBack keeps the first Modify on its way, as a proxy can, and fails each for which fault gives an error.
type holdsBack struct {
	*keeper
	first atomic.Pointer[v1.ModifyRequest]
	fault func(*v1.ModifyRequest) error
}

func (h *holdsBack) Modify(ctx context.Context, r *v1.ModifyRequest) (*v1.ModifyResponse, error) {
	h.first.CompareAndSwap(nil, r)
	if err := h.fault(r); err != nil {
		return nil, err
	}
	return h.keeper.Modify(ctx, r)
}

func (h *holdsBack) Batch(ctx context.Context, batch *v1.BatchRequest) (*v1.BatchResponse, error) {
	return applyBatch(ctx, h, batch), nil
}

func TestAShutOutThatFailsIsRepeatedSoon(t *testing.T) {
	for _, failure := range []error{errGateway, status.Error(codes.ResourceExhausted, "busy")} {
		synctest.Test(t, func(t *testing.T) {
			var failed atomic.Bool
			h := &holdsBack{keeper: new(keeper), fault: func(r *v1.ModifyRequest) error {
				switch {
				case r.GetKbps() == 25000:
					return errGateway
				case !failed.Swap(true):
					return failure
				}
				return nil
			}}
			_, _ = startSession(t, h).Modify(t.Context(), toRate(25000))
			time.Sleep(time.Second)
			if _, err := h.keeper.Modify(t.Context(), h.first.Load()); status.Code(err) != codes.Aborted {
				t.Errorf("after %v, the late Modify gave %v", failure, err)
			}
		})
	}
}

func TestAShutOutThatIsNeedlessHidesNoLostChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mended atomic.Bool
		h := &holdsBack{keeper: new(keeper), fault: func(*v1.ModifyRequest) error {
			if mended.Load() {
				return nil
			}
			return errGateway
		}}
		s := startSession(t, h)
		restored := h.holds()
		_, _ = s.Modify(t.Context(), toRate(25000))
		_, _ = h.keeper.Modify(t.Context(), h.first.Load())
		if time.Sleep(sessionTTL / 2); s.Reservation().Kbps != 25000 {
			t.Fatalf("the session shows %v", s.Reservation())
		}
		h.with(func() { h.held = restored })
		mended.Store(true)
		if time.Sleep(sessionTTL / 2); h.holds().Kbps != 25000 {
			t.Errorf("the edge holds %v, and the session has %v", h.holds(), s.Err())
		}
	})
}

// backForBatches comes back from an outage, and a renewal gets through before the owner's next attempt does.
type backForBatches struct {
	*keeper
	at time.Time
}

func (b backForBatches) Modify(ctx context.Context, r *v1.ModifyRequest) (*v1.ModifyResponse, error) {
	if time.Since(b.at) < time.Second {
		return nil, errGateway
	}
	return b.keeper.Modify(ctx, r)
}

func (b backForBatches) Batch(ctx context.Context, batch *v1.BatchRequest) (*v1.BatchResponse, error) {
	if time.Now().Before(b.at) {
		return nil, errGateway
	}
	return applyBatch(ctx, b.keeper, batch), nil
}

func TestAShutOutDoesNotAbortTheOwnersNextModify(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSession(t, backForBatches{new(keeper), time.Now().Add(1200 * time.Millisecond)})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := s.Modify(ctx, toRate(25000)); !client.MayHaveTakenEffect(err) {
			t.Errorf("Modify gave %v", err)
		}
		mustModify(t, s.Modify, toRate(25000))
	})
}

func TestARepeatFromAnOlderRevisionLeavesTheOpenModifyToBeShutOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var held atomic.Pointer[v1.ModifyRequest]
		k := new(keeper)
		s := startSession(t, &holdsBack{keeper: k, fault: func(r *v1.ModifyRequest) (err error) {
			k.with(func() {
				if r.Revision == k.held.Revision && held.CompareAndSwap(nil, r) {
					k.failure = errGateway
				}
				err = k.failure
			})
			return err
		}})
		_, _ = k.Modify(t.Context(), &v1.ModifyRequest{Id: "r1"})
		for range 2 {
			_, _ = s.Modify(t.Context(), toRate(25000))
		}
		k.with(func() { k.failure = nil })
		time.Sleep(2 * time.Second)
		if _, err := k.Modify(t.Context(), held.Load()); status.Code(err) != codes.Aborted {
			t.Errorf("the late Modify gave %v", err)
		}
	})
}

func TestAnUnansweredModifyFromAnUnseenRevisionIsShutOut(t *testing.T) {
	for name, offsets := range map[string][]uint64{"alone": {0}, "before one from no revision": {0, 1000}, "after one": {1000, 0}} {
		synctest.Test(t, func(t *testing.T) {
			k := new(keeper)
			s := startSession(t, &holdsBack{keeper: k, fault: func(r *v1.ModifyRequest) error {
				if r.GetKbps() == 25000 {
					return errGateway
				}
				return nil
			}})
			_, _ = k.Modify(t.Context(), &v1.ModifyRequest{Id: "r1", Kbps: new(uint32(12000))})
			from := func(revision uint64) *v1.ModifyRequest {
				return &v1.ModifyRequest{Id: "r1", Kbps: new(uint32(25000)), Revision: revision}
			}
			unseen := k.holds().Revision
			for _, offset := range offsets {
				_, _ = s.Modify(t.Context(), from(unseen+offset))
			}
			time.Sleep(time.Second)
			if _, err := k.Modify(t.Context(), from(unseen)); status.Code(err) != codes.Aborted {
				t.Errorf("%s: the late Modify gave %v", name, err)
			}
			if !proto.Equal(s.Reservation(), k.holds()) || k.holds().Kbps != 12000 {
				t.Errorf("%s: the session shows %v, and the edge holds %v", name, s.Reservation(), k.holds())
			}
		})
	}
}
