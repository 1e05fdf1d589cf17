package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/rig"
)

// The plan's copy of the stranded edge's quota has its television too, and stands until that edge has counted.
func TestNoCallGivesWayForACopyThatItsEdgeIsAboutToReplace(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts ", restarts), func(t *testing.T) {
			scriptOn(t, ranked, 4, func(s *stage) {
				edges := s.Others(s.leaderOf(detour))
				s.sessions(3, "emergency", "out", unit.Gbps, edges[0])
				s.sessions(5, "tv", "out", unit.Gbps, edges[0])
				s.sessions(5, "tv", "side", unit.Gbps, edges[1])
				calls := s.sessions(3, "calls", "side", unit.Gbps, edges[1])
				s.SetLinkDown(core, true)
				s.renewClosely(300*time.Millisecond, calls)
				next := placement.SettleDetours(s.Plan(), s.LeadersBooks())
				if len(next.Detours) == 0 {
					s.fatalf("the plan has no detour")
				}
				s.propose(s.Unsigned(next))
				if s.renewClosely(time.Second, calls); restarts {
					s.crashFor(3*time.Second, edges[0])
					s.renewClosely(4500*time.Millisecond, calls)
				}
			})
		})
	}
}

// renewClosely demands that no renewal of some sessions is refused, at any moment of a time.
func (s *stage) renewClosely(d time.Duration, sessions []*rig.Session) {
	for until := s.Now() + d; s.Now() < until && s.Check.Violation() == nil; s.Run(time.Millisecond) {
		for _, session := range sessions {
			s.Ask(session.Edge, call.Request{Op: call.Extend, ID: session.ID, TTL: sessionTTL}, func(a *call.Answer) {
				s.promise(a.Reason != call.Kept && a.Reason != call.LinkFull, refused, "a call has to give way")
			})
		}
	}
}
