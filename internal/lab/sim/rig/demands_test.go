package rig_test

import (
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// This file holds what several stories demand or wait for.

// expectOrdinary demands that each reservation is live and confirmed.
func (s *stage) expectOrdinary(edge unit.NodeID, ids []string) {
	s.t.Helper()
	for _, id := range ids {
		if a := s.get(edge, id); a.Outcome != call.OK || a.Reservation.Unconfirmed {
			s.fatalf("n%d reads %s as %+v", edge, id, a)
		}
	}
}

// expectNoFence demands that the cluster is soon in order, which no fence of an evening would allow.
func (s *stage) expectNoFence() {
	s.t.Helper()
	if !s.Await(5*time.Second, tick, func() bool { return s.Disorder() == "" }) {
		s.failf(check.Stuck, "%s", s.Disorder())
	}
}

// expectHeld demands that the core's ledger fences the viewers' bandwidth, that nobody denies them,
// and that the other edges cannot take it. The checker fails one that is confirmed without new quota.
func (s *stage) expectHeld(edge unit.NodeID, ids []string) {
	s.t.Helper()
	s.within(5*time.Second, "it is ready", s.ready(edge))
	need := unit.Kbps(len(ids)) * 25 * unit.Mbps
	if books := s.Books(core); books.Fenced < need {
		s.failf(check.EarlyReclaim, "%d kbps are live, but the core has %+v", need, books)
	}
	for _, id := range ids {
		if a := s.get(edge, id); a.Outcome != call.MaybeLost && a.Outcome != call.OK {
			s.fatalf("n%d reads %s as %+v", edge, id, a)
		}
	}
	greedy, rest := s.region("west")[0], capacity-s.Check.Live(core)
	for range 20 {
		if a := s.ask(greedy, onCore(s, rest+1)); a.Outcome != call.Rejected {
			s.fatalf("another edge is answered %+v", a)
		}
		s.Run(50 * time.Millisecond)
	}
}

func (s *stage) ready(edges ...unit.NodeID) func() bool {
	return func() bool {
		return !slices.ContainsFunc(edges, func(id unit.NodeID) bool { return !s.Node(id).Edge().Ready })
	}
}

// expectRefused asks again and again, so that any quota that the request could fetch has time to come.
func (s *stage) expectRefused(edge unit.NodeID, request func() call.Request) {
	s.t.Helper()
	for range 100 {
		if a := s.ask(edge, request()); a.Outcome != call.Rejected {
			s.fatalf("n%d answers %+v, while the core has %+v", edge, a, s.Books(core))
		}
		s.Run(20 * time.Millisecond)
	}
}

// holds picks an edge's charges that are not empty.
func holds(edge unit.NodeID) func(view.Holder) bool {
	return func(h view.Holder) bool { return h.Node == edge && h.Quota > 0 }
}

// expectRestored wipes an edge, and demands that it gets the reservations back.
func (s *stage) expectRestored(edge unit.NodeID, ids []string) {
	s.t.Helper()
	s.wipe(edge)
	s.Start(edge)
	s.Run(3 * time.Second)
	for _, id := range ids {
		if a := s.get(edge, id); a.Outcome != call.OK {
			s.failf(check.Lost, "an old admit reads as %+v", a)
		}
	}
}

func (s *stage) awaitCaughtUp(edge unit.NodeID) {
	s.t.Helper()
	s.AwaitBackups(backupLimit)
	s.within(backupLimit, "status calls the backups caught up", s.caughtUp(edge))
}

func (s *stage) caughtUp(edge unit.NodeID) func() bool {
	return func() bool {
		return !slices.ContainsFunc(s.Node(edge).Edge().Backups, func(b view.Backup) bool { return !b.CaughtUp })
	}
}

// expectBook demands that within limit an edge is ready and holds all the reservations.
func (s *stage) expectBook(limit time.Duration, edge unit.NodeID, ids []string) {
	s.t.Helper()
	s.within(limit, "it is ready", s.ready(edge))
	s.expectLive(edge, ids)
}

func (s *stage) expectLive(edge unit.NodeID, ids []string) {
	s.t.Helper()
	s.within(time.Second, "the edge answers", func() bool { return s.get(edge, ids[0]).Outcome != call.Unavailable })
	for i, id := range ids {
		if a := s.get(edge, id); a.Outcome != call.OK {
			s.fatalf("reservation %d reads as %+v", i, a)
		}
	}
}

// admitsOn reports whether a machine admits a request, which the checker may take for a violation.
func (s *stage) admitsOn(m *world.Machine, r call.Request) (admitted bool) {
	s.AskOn(m, r, func(a *call.Answer) { admitted = a.Outcome == call.OK })
	s.Run(100 * time.Millisecond)
	return admitted
}

func (s *stage) admitsMost(taker unit.NodeID) bool {
	r := s.request("out", most, time.Hour)
	admitted := false
	s.Await(10*time.Second, 100*time.Millisecond, func() bool {
		s.Ask(taker, r, func(a *call.Answer) { admitted = admitted || a.Outcome == call.OK })
		return admitted
	})
	return admitted
}

// admitsSoon reports whether a request is admitted within ten seconds of tries.
func (s *stage) admitsSoon(edge unit.NodeID, r call.Request) bool {
	return s.Await(10*time.Second, 100*time.Millisecond, func() bool { return s.ask(edge, r).Outcome == call.OK })
}

func (s *stage) expectOutcome(edge unit.NodeID, r call.Request, want call.Outcome) {
	s.t.Helper()
	if a := s.ask(edge, r); a.Outcome != want {
		s.fatalf("%+v should have the outcome %d, and is answered %+v", r, want, a)
	}
}

// expectVerdict demands that an edge is soon ready, and that its start ended in one way.
func (s *stage) expectVerdict(edge unit.NodeID, want view.Verdict) {
	s.t.Helper()
	s.within(5*time.Second, "it is ready", s.ready(edge))
	if v := s.Check.Edge(edge); v.Verdict != want {
		s.fatalf("the verdict is %q, not %q: %s", v.Verdict, want, v.Start)
	}
}

func (s *stage) awaits(edge, backup unit.NodeID) func() bool {
	return func() bool { return slices.Contains(s.Node(edge).Edge().Awaited, backup) }
}

// expectSilent demands that for some time an edge neither renews nor denies a reservation.
func (s *stage) expectSilent(d time.Duration, edge unit.NodeID, id string) {
	s.t.Helper()
	const asks = 50
	for range asks {
		s.Run(d / asks)
		s.expectOutcome(edge, call.Request{Op: call.Extend, ID: id, TTL: time.Second}, call.Unavailable)
	}
}
