package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// These stories are about the events that a reader gets across starts.

func TestAStartThatNoStewardKnowsOfShowsNoEvent(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.bystander()
		original := s.Machines[edge]
		s.obtain(2*time.Second, "an admit", edge, s.request("out", unit.Mbps, time.Second))
		s.stop(edge)
		closed := original.Disk.Image()
		s.Run(2 * time.Second)
		s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
			return from == edge && (is[*wire.CheckIn](m) || ships(m))
		}
		s.Start(edge)
		s.within(time.Second, "it has its verdict", s.inStage(edge, view.Judged))
		s.Run(100 * time.Millisecond)
		s.ask(edge, call.Request{Op: call.ListEvents}) // The expiry would have another time at the next start.
		original.PowerOff()
		s.Net.Blocked = nil
		s.Replace(edge).Disk.RollBack(closed)
		s.Start(edge)
		s.expectNoFence()
		s.Run(100 * time.Millisecond)
		if a := s.ask(edge, call.Request{Op: call.ListEvents}); a.Outcome != call.OK || len(a.Page.Events) != 2 {
			s.fatalf("it answers %+v", a)
		}
	})
}

func TestAReaderGetsTheEventsFromBeforeAPowerLoss(t *testing.T) {
	inVillage(t, func(e *estranged) {
		cursor := e.cursor(e.id)
		e.release(e.viewers(e.id, 3)...)
		e.losePower()
		e.viewers(e.id, 1)
		e.losePower()
		e.stop(e.id)
		e.restart()
		e.expectEvents(e.id, cursor, 7, 1)
	})
}

func TestAReaderThatBeginsBetweenTwoPowerLossesGetsTheEarlierEvents(t *testing.T) {
	inVillage(t, func(e *estranged) {
		e.viewers(e.id, 3)
		e.losePower()
		cursor := e.ask(e.id, call.Request{Op: call.ListEvents, Limit: 1}).Page.After
		e.losePower()
		if a := e.ask(e.id, call.Request{Op: call.ListEvents, After: cursor}); a.Outcome != call.OK || len(a.Page.Events) < 2 {
			e.failf(check.BadEvents, "2 admits were saved after the cursor, which gives %+v", a)
		}
	})
}

func TestAReaderGetsTheSavedEventsAfterAPowerLossWithAStewardAway(t *testing.T) {
	for away := range 3 {
		t.Run(fmt.Sprint(away, " backups are away too"), func(t *testing.T) {
			scriptOn(t, separateStewards, 2, func(s *stage) {
				edge := s.outsider()
				cursor := s.cursor(edge)
				for range 3 {
					s.obtain(time.Second, "an admit", edge, s.request("home", unit.Mbps, time.Hour))
				}
				s.stop(edge)
				s.startApartFrom(edge, core, s.Plan().Nodes[edge].Backups[:away]...)
				s.obtain(5*time.Second, "an admit", edge, s.request("home", unit.Mbps, time.Hour))
				s.expectEvents(edge, cursor, 4, 0)
				s.Machines[edge].Kill()
				s.Start(edge)
				s.Run(time.Second)
				s.Machines[edge].PowerOff()
				s.Net.Blocked = nil
				s.Start(edge)
				s.within(10*time.Second, "the edge serves", s.ready(edge))
				s.viewers(edge, 1)
				s.expectEvents(edge, cursor, 5, 1)
			})
		})
	}
}

func (s *stage) cursor(edge unit.NodeID) call.EventCursor {
	return s.ask(edge, call.Request{Op: call.List}).Page.After
}

// expectEvents demands so many events after a cursor, and so many leaps in their sequence, which tell of breaks.
func (s *stage) expectEvents(edge unit.NodeID, after call.EventCursor, count, breaks int) {
	s.t.Helper()
	events, outOfRange := s.readOn(edge, after)
	leaps := 0
	for i := 1; i < len(events); i++ {
		if events[i].Sequence != events[i-1].Sequence+1 {
			leaps++
		}
	}
	if outOfRange || len(events) != count || leaps != breaks {
		s.failf(check.BadEvents, "%d events with %d leaps are due, and the reader gets %+v (out of range: %v)", count, breaks, events, outOfRange)
	}
}

func TestEventsThatABackupHasOutlastTheDisk(t *testing.T) {
	inVillage(t, func(e *estranged) {
		before := e.cursor(e.id)
		e.release(e.viewers(e.id, 1)...)
		var inTail call.EventCursor
		e.loseTail(func() {
			e.viewers(e.id, 1)
			inTail = e.cursor(e.id)
		})
		e.viewers(e.id, 2)
		e.expectEvents(e.id, before, 4, 1)
		if a := e.ask(e.id, call.Request{Op: call.ListEvents, After: inTail}); a.Outcome != call.OutOfRange {
			e.failf(check.BadEvents, "a cursor from the lost tail gets %+v", a)
		}
	})
}

func TestACursorOutlastsTheRestartOfAnEdgeThatNeverHadPaths(t *testing.T) {
	onePathless := func() *topology.Topology {
		net := withOneMachine()
		net.Edges[rival].Paths = nil
		return net
	}
	scriptOn(t, onePathless, 2, func(s *stage) {
		cursor := s.cursor(rival)
		s.stop(rival)
		s.Start(rival)
		s.Run(5 * time.Second)
		s.change(func(net *topology.Topology) { net.Edges[rival].Paths = net.Edges[holder].Paths })
		s.viewers(rival, 1)
		s.expectEvents(rival, cursor, 1, 0)
	})
}
