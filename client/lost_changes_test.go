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

func TestASessionRegainsARemovedPathByItsLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := pathless{new(keeper)}
		s := startSession(t, k)
		k.with(func() { k.lostDisk = true })
		if time.Sleep(2 * sessionTTL); s.Err() != nil {
			t.Error(s.Err())
		}
	})
}
