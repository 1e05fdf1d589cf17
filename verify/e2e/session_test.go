package e2e

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/workload"
)

// The backups are down when the reservation is made, so it is not restored after the disk is wiped.
func TestASessionReservesAgainAfterALostDisk(t *testing.T) {
	s := startSite(t, 3, untrusted)
	for _, backup := range s.backupsOf(victim) {
		s.do(workload.Kill, backup)
	}
	session, err := s.clients[victim].StartSession(t.Context(), &v1.ReserveRequest{Id: "kept", Path: "p", Kbps: viewerKbps, Ttl: durationpb.New(45 * time.Second), Owner: "home-17"})
	check(t, err)
	s.do(workload.Kill, victim)
	s.do(workload.Wipe, victim)
	s.restart(append(s.backupsOf(victim), victim)...)
	if _, code := s.read(viewer{victim, "kept"}); code != codes.DataLoss && code != codes.OK {
		t.Fatalf("the lost reservation reads as %v", code)
	}
	eventually(t, func() error {
		found, code := s.read(viewer{victim, "kept"})
		heard := found.GetRevision() == session.Reservation().Revision // A read can overtake the session's own answer.
		return unless(code == codes.OK && heard && !found.Unconfirmed && found.Owner == "home-17", "it reads as %v: %v, and the session says %v", code, found, session.Err())
	})
	check(t, session.Err())
	check(t, session.Release(t.Context()))
	// While a fence stands, only a call that names the reservation can be told that it has ended.
	if _, err := s.clients[victim].Extend(t.Context(), &v1.ExtendRequest{
		Id: "kept", Revision: session.Reservation().Revision, Until: &v1.ExtendRequest_Ttl{Ttl: durationpb.New(time.Minute)},
	}); status.Code(err) != codes.NotFound {
		t.Errorf("after the release it reads as %v", err)
	}
}
