package trial

import (
	"errors"
	"strings"
	"testing"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

const ttl = 4 * time.Second

func (n *network) session(id string, kbps uint32) *client.Session {
	n.t.Helper()
	s, err := n.edge.StartSession(n.t.Context(), request(id, kbps, ttl))
	rig.Check(n.t, err)
	return s
}

func (n *network) goOn(sessions ...*client.Session) {
	n.t.Helper()
	time.Sleep(ttl * 3 / 2)
	for _, s := range sessions {
		rig.Check(n.t, s.Err())
	}
}

func (n *network) isBooked(s *client.Session) {
	n.t.Helper()
	rig.Eventually(n.t, func() error { return rig.Unless(s.Advice() == nil, "the session has the advice %v", s.Advice()) })
	rig.Check(n.t, s.Err())
}

func (n *network) loses(s *client.Session) error {
	n.t.Helper()
	rig.Eventually(n.t, func() error { return rig.Unless(errors.Is(s.Err(), client.ErrLost), "the session has %v", s.Err()) })
	return s.Err()
}

func (n *network) modify(s *client.Session, kbps uint32) {
	n.t.Helper()
	r, err := s.Modify(n.t.Context(), &v1.ModifyRequest{Kbps: &kbps})
	rig.Check(n.t, errors.Join(err, rig.Unless(r.GetKbps() == kbps, "the change gives %v", r)))
}

func TestSessionsGoOnUnbookedAndAreBookedWhenThereIsRoom(t *testing.T) {
	n := start(t, onTrial)
	n.fill(9000)
	raised, waiting, lowered, released := n.session("raised", 500), n.session("waiting", 3000), n.session("lowered", 4000), n.session("released", 2000)
	n.modify(raised, 2500)
	n.goOn(raised, waiting, lowered, released)
	if a := waiting.Advice(); a == nil || a.Link != "outward" || raised.Advice() == nil || waiting.Reservation().Kbps != 3000 {
		t.Errorf("the sessions have the advice %v and %v, and show %v", a, raised.Advice(), waiting.Reservation())
	}
	n.holds(500, 9000)
	rig.Check(t, released.Release(t.Context()))
	n.modify(lowered, 100)
	n.holds(100, 500, 9000)
	rig.Check(t, n.edge.Release(t.Context(), "filler"))
	n.holds(100, 2500, 3000)
	n.apply(enforced)
	n.goOn(raised, waiting, lowered)
	for _, s := range []*client.Session{raised, waiting, lowered} {
		n.isBooked(s)
		rig.Check(t, s.Release(t.Context()))
	}
	n.holds()
}

func TestEnforcementEndsTheSessionsThatDoNotFit(t *testing.T) {
	n := start(t, onTrial)
	n.fill(9000)
	booked, raised, waiting := n.session("booked", 200), n.session("raised", 500), n.session("waiting", 3000)
	n.modify(raised, 2500)
	n.apply(enforced)
	for _, s := range []*client.Session{raised, waiting} {
		if rejected, ok := errors.AsType[*client.RejectedError](n.loses(s)); !ok || rejected.Advisory {
			t.Errorf("a session ended with %v", s.Err())
		}
	}
	n.goOn(booked)
}

func TestASessionOutlivesItsBookingOnACutLinkAndWhenItGivesWay(t *testing.T) {
	n := start(t, onTrial)
	cut, err := n.edge.StartSession(t.Context(), &v1.ReserveRequest{Id: "cut", Path: "up", Kbps: 100, Ttl: request("", 0, ttl).Ttl})
	rig.Check(t, err)
	large := n.session("large", 8000)
	n.Headroom("link-down", "inward")
	n.apply(strings.Replace(onTrial, "outward, capacity: 10Mbps", "outward, capacity: 5Mbps", 1))
	n.holds()
	n.goOn(cut, large)
	if cut.Advice() == nil || large.Advice() == nil || large.Reservation().Revision != 0 {
		t.Errorf("the sessions have the advice %v and %v, and show %v", cut.Advice(), large.Advice(), large.Reservation())
	}
	n.Do(workload.Kill, "e1")
	_, _ = n.loses(cut), n.loses(large) // Only advice keeps them going, and not silence.
}

func TestSessionsGoOnAtAnEdgeThatHasLostItsDisk(t *testing.T) {
	n := start(t, onTrial)
	long, err := n.edge.StartSession(t.Context(), request("long", 20_000, 20*time.Second))
	rig.Check(t, err)
	n.fill(9000)
	n.Do(workload.Kill, "e1")
	n.Do(workload.Wipe, "e1")
	n.Do(workload.Restart, "e1")
	n.holds(9000)
	fresh := n.session("fresh", 5000)
	if n.goOn(long, fresh); fresh.Advice() == nil {
		t.Error("a session that does not fit has no advice")
	}
}

func TestALostSessionThatWasNeverBookedLeavesItsSuccessorAlone(t *testing.T) {
	n := start(t, onTrial)
	n.fill(9000)
	released, modified := n.session("released", 3000), n.session("modified", 3000)
	n.Do(workload.Kill, "e1")
	_, _ = n.loses(released), n.loses(modified)
	n.Do(workload.Restart, "e1")
	rig.Eventually(t, func() error { return n.edge.Release(t.Context(), "filler") })
	for _, id := range []string{"released", "modified"} {
		rig.Eventually(t, func() error {
			_, err := n.edge.Reserve(t.Context(), request(id, 3000, time.Minute))
			return err
		})
	}
	rig.Check(t, released.Release(t.Context()))
	if r, err := modified.Modify(t.Context(), &v1.ModifyRequest{Kbps: new(uint32(64))}); err == nil {
		t.Errorf("a session that has ended changed %v", r)
	}
	n.holds(3000, 3000)
}
