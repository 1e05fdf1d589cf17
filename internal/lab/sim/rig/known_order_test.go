package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/rig"
)

func TestKnownIssueTheOrderOfClassesLastsThroughOnlyOneBreak(t *testing.T) {
	const viewers, callers unit.NodeID = 0, 1
	breakAll := func(s *stage, edges ...unit.NodeID) {
		for _, edge := range edges {
			s.Machines[edge].PowerOff()
		}
		for _, edge := range edges {
			s.Start(edge)
		}
		for _, edge := range edges {
			s.within(5*time.Second, "it is back", func() bool { return s.Check.Edge(edge).Ready })
		}
	}
	for name, story := range map[string]struct {
		calls int
		then  func(s *stage, calls []*rig.Session)
	}{
		"a second break": {15, func(s *stage, calls []*rig.Session) {
			s.Run(sessionTTL + time.Second)
			s.expectCarried("the calls after one break", calls, 15*viewerRate)
			breakAll(s, callers)
		}},
		"fence end": {40, func(s *stage, _ []*rig.Session) { s.EndFences(viewers, func(error) {}) }},
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, untrustedRanks(plan.Whole), 1, func(s *stage) {
				tv, calls := s.sessions(50, "tv", "out", viewerRate, viewers), s.sessions(story.calls, "emergency", "out", viewerRate, callers)
				breakAll(s, viewers, callers)
				story.then(s, calls)
				s.Run(sessionTTL + time.Second)
				if s.Carried(calls) == unit.Kbps(story.calls)*viewerRate || s.Carried(tv) == 0 {
					s.fatalf("no call has lapsed beside a viewer that renews, so the issue is fixed")
				}
			})
		})
	}
}

// The viewers' edge has no call, and still keeps a cushion for one.
func TestKnownIssueARestoredCallLapsesBesideAnotherEdgesCushion(t *testing.T) {
	const viewers, callers unit.NodeID = 0, 1
	scriptOn(t, untrustedRanks(80*plan.Percent), 1, func(s *stage) {
		s.sessions(50, "tv", "out", viewerRate, viewers)
		calls := s.sessions(300, "emergency", "out", callRate, callers)
		s.Machines[viewers].PowerOff()
		s.Machines[callers].PowerOff()
		s.Start(viewers)
		s.Start(callers)
		s.Run(sessionTTL + time.Second)
		room := capacity - s.Books(core).Fenced - s.Carried(calls)
		s.knownIssue(s.Carried(calls) < 300*callRate && room >= callRate && s.Share(viewers, core).Quota >= callRate, "a call lapses beside room that nobody uses")
	})
}
