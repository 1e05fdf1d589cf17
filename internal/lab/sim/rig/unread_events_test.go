package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// In these stories a reader never gets some events. All are expected to fail.

// An edge does not know what has been read, and refuses no request for the sake of an event.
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

// readOn follows a cursor until it has caught up or is refused.
func (s *stage) readOn(edge unit.NodeID, cursor call.EventCursor) (events int, outOfRange bool) {
	s.within(time.Minute, "the reader is done", func() bool {
		a := s.ask(edge, call.Request{Op: call.ListEvents, After: cursor})
		if outOfRange = a.Outcome == call.OutOfRange; a.Outcome != call.OK {
			return outOfRange
		}
		events, cursor = events+len(a.Page.Events), a.Page.After
		return len(a.Page.Events) == 0
	})
	return events, outOfRange
}

func TestKnownIssueEventsThatBothBackupsHaveGoWithTheDisk(t *testing.T) {
	knownBreach(t, withOneMachine, check.BadEvents, func(s *stage, running bool) {
		r := s.request("out", unit.Mbps, time.Hour)
		s.obtain(time.Second, "an admit", holder, r)
		s.obtain(time.Second, "a release", holder, call.Request{Op: call.Release, ID: r.ID})
		if s.AwaitBackups(backupLimit); !running {
			s.stop(holder)
		}
		s.wipe(holder)
		s.Start(holder)
		s.Run(5 * time.Second)
		events, _ := s.readOn(holder, call.EventCursor{})
		s.promise(events == 2, check.BadEvents, fmt.Sprintf("a reader who begins at the oldest event gets %d of 2", events))
	})
}

// No steward can tell such an edge that no other run has followed its log. It has had no events, so none is lost.
func TestKnownIssueACursorDoesNotOutlastTheRestartOfAnEdgeThatNeverHadPaths(t *testing.T) {
	onePathless := func() *topology.Topology {
		net := withOneMachine()
		net.Edges[rival].Paths = nil
		return net
	}
	knownBreach(t, onePathless, check.BadEvents, func(s *stage, pathless bool) {
		edge := holder
		if pathless {
			edge = rival
		}
		cursor := s.ask(edge, call.Request{Op: call.ListEvents}).Page.After
		s.stop(edge)
		s.Start(edge)
		s.Run(5 * time.Second)
		_, outOfRange := s.readOn(edge, cursor)
		s.promise(!outOfRange, check.BadEvents, "the cursor gives out_of_range after a clean restart")
	})
}
