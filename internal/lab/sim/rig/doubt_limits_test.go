package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// Each loss fences over half of what the earlier fences have left, however little is in use.
func TestKnownIssueSessionsLapseAfterManyPowerLossesOnAnAlmostEmptyLink(t *testing.T) {
	scriptOn(t, withUplinks, 1, func(s *stage) {
		open, losses := s.openSessions(1), 0
		for lapsed := 0; lapsed == 0 && losses < 12; losses++ {
			open.losePower()
			lapsed = open.renew()
		}
		s.t.Logf("the link is 1%% full, and has had %d losses", losses)
		open.expectLapses()
	})
}

// Another start from the same log may have shown other events under the same cursors.
func TestKnownIssueNewEventsNeedMoreThanOneStewardAndOneBackup(t *testing.T) {
	scriptOn(t, separateStewards, 1, func(s *stage) {
		edge := s.outsider()
		read := call.Request{Op: call.ListEvents, After: s.ask(edge, call.Request{Op: call.ListEvents}).Page.After}
		s.stop(edge)
		s.startBesideOneStewardAndBackup(edge)
		s.obtain(5*time.Second, "an admit", edge, s.request("home", unit.Mbps, time.Hour))
		s.Run(30 * time.Second)
		s.knownIssue(s.ask(edge, read).Outcome == call.Unavailable, "the event of an acknowledged admit cannot be read")
		s.Net.Blocked = nil
		s.within(10*time.Second, "the reader gets the event", func() bool {
			a := s.ask(edge, read)
			return a.Outcome == call.OK && len(a.Page.Events) == 1
		})
	})
}
