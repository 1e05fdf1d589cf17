package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/rig"
)

// squeeze is a detour full of television, and one edge's calls that a cut will send there. Neither's edges lead a steward.
type squeeze struct {
	*stage
	calls, tv []*rig.Session
}

func (s *stage) fillDetour() *squeeze {
	edges := s.Others(s.leaderOf(core), s.leaderOf(detour))
	q := &squeeze{s, s.sessions(30, "calls", "out", 100*unit.Mbps, edges[0]), s.sessions(100, "tv", "side", 100*unit.Mbps, edges[1:3]...)}
	s.Run(sessionTTL / 2)
	return q
}

// keepExtending extends each of some sessions every 10 ms for a while, and counts the answers that renew or give a reason.
func (s *stage) keepExtending(d time.Duration, sessions []*rig.Session) (renewed int, reasons map[call.Reason]int) {
	reasons = map[call.Reason]int{}
	for until := s.Now() + d; s.Now() < until && s.Check.Violation() == nil; s.Run(10 * time.Millisecond) {
		for _, session := range sessions {
			s.Ask(session.Edge, call.Request{Op: call.Extend, ID: session.ID, TTL: sessionTTL}, func(a *call.Answer) {
				if reasons[a.Reason]++; a.Outcome == call.OK {
					renewed++
				}
			})
		}
	}
	return renewed, reasons
}

func refusedOf(sessions []*rig.Session) []*rig.Session {
	return slices.DeleteFunc(slices.Clone(sessions), func(s *rig.Session) bool { return len(s.RefusedAt) == 0 })
}

func (s *stage) crashFor(d time.Duration, id unit.NodeID) {
	s.Machines[id].Kill()
	s.After(d, func() { s.Start(id) })
}

func (s *stage) bounce(id unit.NodeID) { s.Machines[id].Stop(func() { s.Start(id) }) }

var squeezeFaults = map[string]func(q *squeeze){
	"the leader hands over":      func(q *squeeze) { q.bounce(q.leaderOf(detour)) },
	"the leader dies":            func(q *squeeze) { q.crashFor(10*time.Second, q.leaderOf(detour)) },
	"the calls' edge crashes":    func(q *squeeze) { q.crashFor(100*time.Millisecond, q.calls[0].Edge) },
	"the calls' edge restarts":   func(q *squeeze) { q.bounce(q.calls[0].Edge) },
	"a refusing edge crashes":    func(q *squeeze) { q.crashFor(100*time.Millisecond, q.tv[0].Edge) },
	"a refusing edge restarts":   func(q *squeeze) { q.bounce(q.tv[0].Edge) },
	"the leader and calls' edge": func(q *squeeze) { q.bounce(q.leaderOf(detour)); q.crashFor(time.Second, q.calls[0].Edge) },
}

// afterEachFault plays the rest of a story once the television has been refused, and a fault has just begun.
func afterEachFault(t *testing.T, story func(q *squeeze)) {
	t.Parallel()
	for name, fault := range squeezeFaults {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, ranked, 2, func(s *stage) {
				q := s.fillDetour()
				s.SetLinkDown(core, true)
				s.Run(sessionTTL * 2 / 5)
				fault(q)
				story(q)
			})
		})
	}
}

func TestWhatWasRefusedForTheStrandedStaysRefusedThroughAFault(t *testing.T) {
	afterEachFault(t, func(q *squeeze) {
		if renewed, _ := q.keepExtending(5*time.Second, refusedOf(q.tv)); renewed > 0 {
			q.fatalf("refused sessions were renewed %d times", renewed)
		}
		q.Run(sessionTTL)
		q.expectCarried("the calls that have moved", slices.DeleteFunc(q.calls, func(c *rig.Session) bool {
			return q.ask(c.Edge, call.Request{Op: call.Get, ID: c.ID}).Reservation.Stranded
		}), 3*unit.Gbps)
		if everRefused(q.tv) != 3*unit.Gbps {
			q.t.Errorf("%d kbps were refused", everRefused(q.tv))
		}
	})
}

func TestTheStrandedAreExtendedThroughAFault(t *testing.T) {
	afterEachFault(t, func(q *squeeze) {
		if renewed, reasons := q.keepExtending(5*time.Second, q.calls[:1]); reasons[call.LinkFull] > 0 || renewed < 300 {
			q.t.Errorf("a call was renewed %d times of 500, and the reasons were %v", renewed, reasons)
		}
	})
}

func TestTheStrandedAreExtendedWithinAFewRoundTripsOfACut(t *testing.T) {
	scriptOn(t, ranked, 3, func(s *stage) {
		q := s.fillDetour()
		s.SetLinkDown(core, true)
		if renewed, reasons := s.keepExtending(2*time.Second, q.calls[:1]); reasons[call.LinkFull] > 0 || renewed < 180 {
			s.t.Errorf("a call was renewed %d times of 200, and the reasons were %v", renewed, reasons)
		}
	})
}

func TestRefusalsEndSoonAfterTheEdgeThatTheyWereForHasDied(t *testing.T) {
	for name, fault := range map[string]func(q *squeeze){"under one leader": func(*squeeze) {}, "with the leader": squeezeFaults["the leader dies"]} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, ranked, 2, func(s *stage) {
				q := s.fillDetour()
				s.SetLinkDown(core, true)
				s.Run(3 * time.Second)
				refused := refusedOf(q.tv)
				s.Machines[q.calls[0].Edge].Kill()
				fault(q)
				s.Run(2*s.Plan().Renewal() + 4*time.Second) // A leader finds an idle edge silent only when it misses its renewals.
				if _, reasons := s.keepExtending(time.Second/10, q.tv); len(refused) == 0 || reasons[call.Kept]+reasons[call.LinkFull] > 0 {
					s.t.Errorf("%d were refused, and the reasons are now %v", len(refused), reasons)
				}
			})
		})
	}
}
