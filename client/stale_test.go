package client_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// lenient answers as an edge does to a Modify from an earlier revision whose rate is met.
type lenient struct {
	*proxied
	reserved []uint64 // Its Reserves named these revisions.
}

func (l *lenient) Modify(ctx context.Context, r *v1.ModifyRequest) (*v1.ModifyResponse, error) {
	if held := l.holds(); r.Revision != 0 && r.Revision < held.Revision && r.GetKbps() == held.Kbps {
		return &v1.ModifyResponse{Result: &v1.ModifyResponse_Admitted{Admitted: held}, Outdated: new(true)}, nil
	}
	return l.proxied.Modify(ctx, r)
}

func (l *lenient) Reserve(ctx context.Context, r *v1.ReserveRequest) (*v1.ReserveResponse, error) {
	l.with(func() { l.reserved = append(l.reserved, r.Revision) })
	return l.proxied.Reserve(ctx, r)
}

func (l *lenient) session(t *testing.T) *client.Session {
	t.Helper()
	s, err := connectInBubble(t, l).StartSession(t.Context(), &v1.ReserveRequest{Id: "r1", Path: "p", Kbps: 8000, Ttl: durationpb.New(sessionTTL)})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestSomebodyElsesChangeDoesNotPassForASessionsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &lenient{proxied: &proxied{keeper: new(keeper)}}
		s := l.session(t)
		_, _ = l.Modify(t.Context(), toRate(25000))
		late := toRate(2000)
		late.Revision = l.holds().Revision
		mustModify(t, s.Modify, toRate(25000))
		if _, _ = l.Modify(t.Context(), late); l.holds().Kbps != 25000 {
			t.Errorf("the edge holds %v", l.holds())
		}
	})
}

func TestAModifyWhoseAnswerWasLostIsMadeOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &lenient{proxied: &proxied{keeper: heldFor(time.Hour)}}
		var first *v1.ModifyResponse
		l.meddle = func(r *v1.ModifyRequest) error {
			first, _ = l.keeper.Modify(t.Context(), r)
			return errGateway
		}
		mustModify(t, connectInBubble(t, l).Modify, toRate(2000))
		if l.holds().Revision != first.GetAdmitted().Revision {
			t.Errorf("the edge holds %v after %v", l.holds(), first)
		}
	})
}

func TestASessionReservesALostReservationAgainByItsRevision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &lenient{proxied: &proxied{keeper: new(keeper)}}
		s := l.session(t)
		want := []uint64{0, s.Reservation().Revision}
		l.with(func() { l.lostDisk = true })
		mustModify(t, s.Modify, toRate(2000))
		if !slices.Equal(l.reserved, want) {
			t.Errorf("its Reserves named %v, and not %v", l.reserved, want)
		}
	})
}

// choosy takes a Modify's first option, and answers one from an earlier revision as an edge does if the same request came last.
type choosy struct{ *proxied }

func (c choosy) Modify(ctx context.Context, r *v1.ModifyRequest) (*v1.ModifyResponse, error) {
	if held := c.holds(); r.Revision < held.Revision {
		return &v1.ModifyResponse{Result: &v1.ModifyResponse_Admitted{Admitted: held}, Outdated: new(true)}, nil
	}
	return c.proxied.Modify(ctx, &v1.ModifyRequest{Id: r.Id, Revision: r.Revision, Kbps: &r.Options[0].Kbps})
}

func TestAModifyThatWentUnansweredStillTriesItsBetterOptions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := choosy{&proxied{keeper: heldFor(time.Hour)}}
		c.meddle = func(*v1.ModifyRequest) error {
			_, _ = c.keeper.Modify(t.Context(), toRate(2000))
			return errGateway
		}
		got, err := connectInBubble(t, c).Modify(t.Context(), &v1.ModifyRequest{Id: "r1", Options: []*v1.Option{{Kbps: 25000}, {Kbps: 2000}}})
		if got.GetKbps() != 25000 {
			t.Errorf("the caller has %v, %v", got, err)
		}
	})
}

// heldUp keeps the first Modify that is at the right revision on its way, and then takes no calls for a while.
type heldUp struct {
	*lenient
	late *v1.ModifyRequest
	back time.Time
}

func (h *heldUp) Modify(ctx context.Context, r *v1.ModifyRequest) (_ *v1.ModifyResponse, err error) {
	h.with(func() {
		if h.late == nil && r.Revision == h.held.Revision {
			h.late, h.back = r, time.Now().Add(1500*time.Millisecond)
		}
		if time.Now().Before(h.back) {
			err = errGateway
		}
	})
	if err != nil {
		return nil, err
	}
	return h.lenient.Modify(ctx, r)
}

func (*heldUp) Batch(context.Context, *v1.BatchRequest) (*v1.BatchResponse, error) {
	return nil, errGateway
}

func TestAHeldModifyDoesNotLandAfterALaterOneForTheTermsThatStand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &heldUp{lenient: &lenient{proxied: &proxied{keeper: new(keeper)}}}
		s := startSession(t, h)
		_, _ = h.keeper.Modify(t.Context(), toRate(2000))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _ = s.Modify(ctx, toRate(25000))
		mustModify(t, s.Modify, toRate(2000))
		if _, err := h.keeper.Modify(t.Context(), h.late); status.Code(err) != codes.Aborted {
			t.Errorf("the late Modify gave %v", err)
		}
	})
}

func TestASessionModifiesNoLaterHolderWhoseRevisionItIsGiven(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := new(keeper)
		s, request := startSession(t, k), toRate(2000)
		request.Revision = 1 << 50
		k.with(func() { k.held.Revision = request.Revision })
		if _, err := s.Modify(t.Context(), request); status.Code(err) != codes.NotFound || k.holds().Kbps == 2000 {
			t.Errorf("Modify gave %v, and the edge holds %v", err, k.holds())
		}
	})
}

func TestAHeldModifyDoesNotLandAfterALaterOneWhenTheOwnerNamesRevisions(t *testing.T) {
	for name, named := range map[string]struct{ first, second bool }{"the first": {true, false}, "the second": {false, true}, "both": {true, true}} {
		synctest.Test(t, func(t *testing.T) {
			h := &heldUp{lenient: &lenient{proxied: &proxied{keeper: new(keeper)}}}
			s := startSession(t, h)
			_, _ = h.keeper.Modify(t.Context(), toRate(2000))
			first, second := toRate(25000), toRate(2000)
			if named.first {
				first.Revision = h.holds().Revision
			}
			if named.second {
				second.Revision = s.Reservation().Revision
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, _ = s.Modify(ctx, first)
			if named.second {
				if _, err := s.Modify(t.Context(), second); status.Code(err) != codes.Aborted {
					t.Errorf("with a revision in %s, a Modify from before somebody else's gave %v", name, err)
				}
				second.Revision = h.holds().Revision
			}
			mustModify(t, s.Modify, second)
			if _, err := h.keeper.Modify(t.Context(), h.late); status.Code(err) != codes.Aborted {
				t.Errorf("with a revision in %s, the late Modify gave %v", name, err)
			}
		})
	}
}
