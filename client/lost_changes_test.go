package client_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

func TestAModifyAtTheRestoredRevisionPutsBackALostChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := mover{new(keeper)}
		s := startSession(t, m)
		restored := m.holds()
		mustModify(t, s.Modify, &v1.ModifyRequest{Path: "b", Kbps: new(uint32(25000))})
		m.with(func() { m.held = restored })
		mustModify(t, s.Modify, &v1.ModifyRequest{Group: new("sport"), Revision: restored.Revision})
		if time.Sleep(sessionTTL); m.holds().Kbps != 25000 || m.holds().Path != "b" || m.holds().Group != "sport" {
			t.Errorf("the edge holds %v", m.holds())
		}
	})
}

// reborn aborts a Modify that names another incarnation than the one that it shows.
type reborn struct{ *proxied }

func (k reborn) Modify(ctx context.Context, r *v1.ModifyRequest) (*v1.ModifyResponse, error) {
	if r.Incarnation != nil && r.GetIncarnation() != k.holds().GetIncarnation() {
		return nil, status.Error(codes.Aborted, "restored since")
	}
	return k.proxied.Modify(ctx, r)
}

func (k reborn) Batch(ctx context.Context, batch *v1.BatchRequest) (*v1.BatchResponse, error) {
	return applyBatch(ctx, k, batch), nil
}

func (k reborn) restore(r *v1.Reservation) {
	k.with(func() { r.Incarnation, k.held = new(k.held.GetIncarnation()+1), r })
}

func TestTheOwnersLateModifyHidesNoLostChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		late := make(chan *v1.ModifyRequest, 1)
		k := reborn{&proxied{keeper: new(keeper), meddle: func(r *v1.ModifyRequest) error { late <- r; return errGateway }}}
		s := startSession(t, k)
		restored := k.holds()
		mustModify(t, s.Modify, toRate(2000))
		mustModify(t, s.Modify, toRate(25000))
		k.restore(restored)
		_, _ = k.Modify(t.Context(), <-late)
		if time.Sleep(sessionTTL); k.holds().Kbps != 25000 || s.Err() != nil {
			t.Errorf("the edge holds %v, and the session has %v", k.holds(), s.Err())
		}
	})
}

func TestARestoreAbortsNoModifyThatTheOwnerIsStillWaitingFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := reborn{&proxied{keeper: new(keeper)}}
		s := startSession(t, k)
		k.restore(k.holds())
		mustModify(t, s.Modify, toRate(2000))
		k.restore(k.holds())
		mustModify(t, s.Modify, &v1.ModifyRequest{Kbps: new(uint32(25000)), Revision: s.Reservation().Revision})
	})
}

// pathless has had all of its paths removed since its first Reserve.
type pathless struct{ *keeper }

func (k pathless) Batch(ctx context.Context, batch *v1.BatchRequest) (*v1.BatchResponse, error) {
	if r := batch.Operations[0].GetReserve(); r != nil && !slices.Equal(r.PathLinks, k.holds().Links) {
		return nil, status.Error(codes.InvalidArgument, "no such path")
	}
	return k.keeper.Batch(ctx, batch)
}

func TestASessionReservesARemovedPathAgainByItsLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := pathless{new(keeper)}
		s := startSession(t, k)
		k.with(func() { k.lostDisk = true })
		if time.Sleep(2 * sessionTTL); s.Err() != nil {
			t.Error(s.Err())
		}
	})
}

// guarded has its reservation in a tenant, and finds it only for a caller that names that.
type guarded struct{ *keeper }

func (k guarded) Reserve(ctx context.Context, r *v1.ReserveRequest) (*v1.ReserveResponse, error) {
	answer, err := k.keeper.Reserve(ctx, r)
	k.with(func() { k.held.Tenant, answer.GetAdmitted().Tenant = r.Tenant, r.Tenant })
	return answer, err
}

func (k guarded) Batch(ctx context.Context, batch *v1.BatchRequest) (*v1.BatchResponse, error) {
	if batch.Operations[0].GetExtend().GetTenant() != k.holds().Tenant {
		return nil, status.Error(codes.NotFound, "not in this tenant")
	}
	return k.keeper.Batch(ctx, batch)
}

func TestASessionRenewsInTheTenantThatItsReserveNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSession(t, guarded{new(keeper)}, func(r *v1.ReserveRequest) { r.Tenant = "isp-b" })
		if time.Sleep(2 * sessionTTL); s.Err() != nil {
			t.Error(s.Err())
		}
	})
}

// forgetful runs a fault before or after it makes the owner's Modify, and may be slow to answer the session's mends.
type forgetful struct {
	*keeper
	before, after func()
	mendTakes     time.Duration
}

func (k *forgetful) Modify(ctx context.Context, r *v1.ModifyRequest) (*v1.ModifyResponse, error) {
	var before, after func()
	if k.with(func() { before, after = k.before, k.after }); before != nil {
		before()
	}
	if after != nil {
		defer after()
	}
	return k.keeper.Modify(ctx, r)
}

func (k *forgetful) Batch(ctx context.Context, batch *v1.BatchRequest) (*v1.BatchResponse, error) {
	if batch.Operations[0].GetExtend() == nil {
		defer time.Sleep(k.mendTakes)
	}
	return k.keeper.Batch(ctx, batch)
}

// awaitMend returns half a second after the session has next moved the revision.
func (k *forgetful) awaitMend() {
	for from := k.holds().Revision; k.holds().Revision == from; {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(time.Second / 2)
}

func TestNoModifyIsConfirmedThatTheSessionsOwnMendHasUndone(t *testing.T) {
	for _, mend := range []string{"regain", "put-back"} {
		for _, takes := range []time.Duration{0, time.Second} {
			story := func(t *testing.T) {
				k := &forgetful{keeper: new(keeper), mendTakes: takes}
				s := startSession(t, k)
				restored := k.holds()
				mustModify(t, s.Modify, toRate(2000))
				k.with(func() {
					k.after = func() {
						k.with(func() { k.held, k.lostDisk = restored, mend == "regain" })
						k.awaitMend()
					}
				})
				ctx, cancel := context.WithTimeout(t.Context(), sessionTTL)
				defer cancel()
				request := toRate(25000)
				request.Revision = s.Reservation().Revision
				_, err := s.Modify(ctx, request)
				time.Sleep(sessionTTL)
				if held := k.holds().Kbps; held != 25000 && !client.MayHaveTakenEffect(err) || s.Err() != nil || s.Reservation().Kbps != held {
					t.Errorf("Modify gave %v, the edge holds %d, and the session has %v", err, held, s.Err())
				}
			}
			t.Run(mend+" in "+takes.String(), func(t *testing.T) { synctest.Test(t, story) })
		}
	}
}

func TestAModifyThatLandsAfterTheSessionsOwnReserveIsConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := &forgetful{keeper: new(keeper)}
		s := startSession(t, k)
		k.with(func() {
			k.lostDisk = true
			k.before = func() { k.with(func() { k.before = nil }); k.awaitMend() }
		})
		ctx, cancel := context.WithTimeout(t.Context(), sessionTTL)
		defer cancel()
		_, err := s.Modify(ctx, toRate(25000))
		if time.Sleep(sessionTTL); err != nil || k.holds().Kbps != 25000 || s.Reservation().Kbps != 25000 {
			t.Errorf("Modify gave %v, and the edge holds %v", err, k.holds())
		}
	})
}
