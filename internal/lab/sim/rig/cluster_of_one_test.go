package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// The node cannot tell this power loss from a snapshot that was put back. The checker would object to the old ledger at once.
func TestAClusterOfOneOnlyRenewsWhileItIsInDoubt(t *testing.T) {
	scriptOn(t, firstEdges(1, plan.TrustNever), 3, func(s *stage) {
		ids := s.viewers(holder, 2)
		s.cutPower([]unit.NodeID{holder})
		s.Start(holder)
		s.within(5*time.Second, "it is ready", s.ready(holder))
		s.obtain(time.Second, "a renewal", holder, call.Request{Op: call.Extend, ID: ids[0], TTL: time.Hour})
		fresh, raise := s.request("out", unit.Mbps, time.Hour), call.Request{Op: call.Modify, ID: ids[1], Rate: 100 * unit.Mbps}
		for range 20 {
			s.Run(100 * time.Millisecond)
			if a, b := s.ask(holder, fresh), s.ask(holder, raise); a.Outcome != call.Rejected || b.Outcome != call.Rejected {
				s.failf(check.Overbooked, "a Reserve is answered %+v, and a raise %+v", a, b)
			}
		}
		s.EndFences(holder, func(err error) {
			if err != nil {
				s.fatalf("%v", err)
			}
		})
		s.obtain(5*time.Second, "an admit once the fence has ended", holder, fresh)
	})
}

// The forgotten reservations may be on any link, so none that it has may come to take more of one, before or after its renewal.
func TestAClusterOfOneInDoubtLetsNoReservationTakeMoreOfAnyLink(t *testing.T) {
	scriptOn(t, firstEdges(1, plan.TrustNever), 3, func(s *stage) {
		var ids []string
		for _, group := range []string{"", "", "", "news", "news"} {
			r := s.request("home", 25*unit.Mbps, time.Hour)
			r.Group = group
			s.obtain(2*time.Second, "an admit", holder, r)
			ids = append(ids, r.ID)
		}
		s.cutPower([]unit.NodeID{holder})
		s.Start(holder)
		s.within(5*time.Second, "it is ready", s.ready(holder))
		refuses := func(what string, r call.Request) {
			if s.Await(2*time.Second, 10*tick, func() bool { return s.ask(holder, r).Outcome != call.Rejected }) {
				s.failf(check.Overbooked, "%s is not rejected", what)
			}
		}
		refuses("a change of path", call.Request{Op: call.Modify, ID: ids[0], Path: "out"})
		refuses("leaving a group", call.Request{Op: call.Modify, ID: ids[3], LeaveGroup: true})
		s.obtain(time.Second, "a renewal in a group", holder, call.Request{Op: call.Extend, ID: ids[3], TTL: time.Hour})
		refuses("leaving a group after a renewal", call.Request{Op: call.Modify, ID: ids[3], LeaveGroup: true})
		s.obtain(time.Second, "a lower rate", holder, call.Request{Op: call.Modify, ID: ids[1], Rate: unit.Mbps})

		s.changeAnyway(func(net *topology.Topology) { net.Edges[0].Paths[0].Links = []unit.LinkID{core} })
		refuses("a renewal that follows its path", call.Request{Op: call.Extend, ID: ids[2], TTL: time.Hour})
		if used := s.Share(holder, core).Used; used != 0 {
			s.failf(check.Overbooked, "%d kbps have followed their path", used)
		}
		s.EndFences(holder, func(err error) {
			if err != nil {
				s.fatalf("%v", err)
			}
		})
		s.within(10*time.Second, "all have moved once the fence has ended", func() bool { return s.Share(holder, core).Used == 76*unit.Mbps })
	})
}

func TestAClusterOfOneInDoubtRenewsNoTermsThatItsCallerHasLeftBehind(t *testing.T) {
	scriptOn(t, firstEdges(1, plan.TrustNever), 1, func(s *stage) {
		id := s.viewers(holder, 1)[0]
		restored := s.ask(holder, call.Request{Op: call.Get, ID: id}).Reservation.Revision
		s.cutPower([]unit.NodeID{holder})
		s.Start(holder)
		s.within(5*time.Second, "it is ready", s.ready(holder))
		renew := call.Request{Op: call.Extend, ID: id, TTL: time.Hour, Revision: restored.Next(s.Time())}
		if s.Await(2*time.Second, 10*tick, func() bool { return s.ask(holder, renew).Outcome != call.Rejected }) {
			s.failf(check.Overbooked, "a renewal that names a lost change is not rejected")
		}
		s.obtain(time.Second, "the lost lowering", holder, call.Request{Op: call.Modify, ID: id, Rate: unit.Mbps, Revision: restored})
		s.obtain(time.Second, "a renewal after it", holder, renew)
	})
}

// The caller names no revision, so the edge cannot tell that it had lowered its rate since the snapshot.
func TestKnownIssueAClusterOfOneThatIsPutBackRenewsARateThatWasGivenUp(t *testing.T) {
	knownIssue(t, firstEdges(1, plan.TrustNever)(), func(s *stage) bool {
		id := s.viewers(holder, 1)[0]
		putBack := s.snapshot(holder)
		s.obtain(time.Second, "a lower rate", holder, call.Request{Op: call.Modify, ID: id, Rate: unit.Mbps})
		putBack()
		s.Start(holder)
		renewed := false
		return s.Await(5*time.Second, 100*tick, func() bool {
			s.Ask(holder, call.Request{Op: call.Extend, ID: id, TTL: time.Hour}, func(a *call.Answer) { renewed = renewed || a.Reservation.Rate > unit.Mbps })
			return renewed
		})
	})
}
