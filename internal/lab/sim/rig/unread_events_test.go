package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// It is expected to fail. An edge does not know what has been read, and refuses no request for the sake of an event.
func TestKnownIssueEventsThatNobodyHasReadMakeWayForNewOnes(t *testing.T) {
	scriptWithFewEvents(t, func(s *stage) {
		s.Check.FewEvents = true
		cursor := s.ask(holder, call.Request{Op: call.List}).Page.After
		for range 1000 {
			r := s.request("out", unit.Mbps, time.Second)
			s.Await(time.Second, tick, func() bool { return s.ask(holder, r).Outcome == call.OK })
			s.ask(holder, call.Request{Op: call.Release, ID: r.ID})
		}
		s.knownIssue(s.ask(holder, call.Request{Op: call.ListEvents, After: cursor}).Outcome == call.OutOfRange, "the oldest events are gone")
	})
}
