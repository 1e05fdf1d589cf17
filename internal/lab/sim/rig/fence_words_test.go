package rig_test

import (
	"strings"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
	"headroom/internal/serve/operator"
)

// These stories are about what an edge in doubt tells its operator and its readers.

func TestALaterPowerLossDoesNotHideWhereTheRestoredLogEnds(t *testing.T) {
	t.Skip("not ported yet")
}

func TestWhenAFencedEdgeWasLastHeardDoesNotFollowMaxTTL(t *testing.T) {
	inVillage(t, func(e *estranged) {
		began := e.Time().Add(-time.Minute)
		e.viewers(e.id, 1)
		e.losePower()
		heard := e.Check.Edge(e.id).Fences[0].LastHeard
		e.changeAnyway(func(net *topology.Topology) { net.MaxTTL *= 2 })
		e.settle()
		if v := e.Check.Edge(e.id); v.Plan != 2 || heard < began || heard > e.Time() || v.Fences[0].LastHeard != heard {
			e.fatalf("it was last heard at %v, and under plan %d its fence reads %+v", heard, v.Plan, v.Fences[0])
		}
	})
}

func TestALogThatIsKnownToLackRecordsIsNotKeptWhileABackupIsUnread(t *testing.T) {
	inVillage(t, func(e *estranged) {
		ids := e.viewers(e.id, 3)
		e.settle()
		e.release("unknown")
		e.settle()
		e.Machines[e.id].PowerOff()
		e.hollowOut(e.keepers[0], e.id)
		e.loseDisk(0)
		var refusal error
		e.EndFences(e.id, func(err error) { refusal = err })
		e.settle()
		if late := e.Plan().Nodes[e.keepers[1]].Name; refusal == nil || !strings.Contains(refusal.Error(), late) {
			e.fatalf("%s has the whole log, and the order gives %v", late, refusal)
		}
		e.withBoth()
		e.endFences(operator.FenceChoice{KeepRestored: true})
		e.expectOrdinary(e.id, ids)
	})
}

func TestRestoredReservationsThatExceedARefoundedLinkAreNotKept(t *testing.T) {
	inVillage(t, func(e *estranged) {
		e.viewers(e.id, 4)
		e.changeAnyway(func(net *topology.Topology) { net.Links[core].Capacity = 75 * unit.Mbps })
		e.settle()
		e.Machines[e.id].PowerOff()
		e.refoundAll(e.id)
		e.restart()
		e.settle()
		var refusal error
		e.EndFences(e.id, func(err error) { refusal = err })
		e.settle()
		if refusal == nil || !strings.Contains(refusal.Error(), "by 25000 kbps") {
			e.failf(check.Stuck, "an order that cannot be carried out gives %v", refusal)
		}
	})
}

func TestADoubtThatAnOperatorEndedMakesNoLaterFenceAnEarlierOne(t *testing.T) {
	inVillage(t, func(e *estranged) {
		ids := e.viewers(e.id, 3)
		e.losePower()
		e.endFences(operator.FenceChoice{KeepRestored: true})
		e.stop(e.id)
		e.refoundAll(e.id)
		e.restart()
		e.settle()
		if fences := e.Check.Edge(e.id).Fences; len(fences) != 1 || fences[0].Earlier {
			e.fatalf("nothing was lost before this start, and its fences are %+v", fences)
		}
		e.endFences(operator.FenceChoice{KeepRestored: true})
		e.expectOrdinary(e.id, ids)
	})
}

func TestAReaderGetsTheEventsFromBeforeAPowerLoss(t *testing.T) {
	inVillage(t, func(e *estranged) {
		cursor := e.ask(e.id, call.Request{Op: call.ListEvents}).Page.After
		e.release(e.viewers(e.id, 3)...)
		e.losePower()
		e.viewers(e.id, 1)
		e.losePower()
		e.stop(e.id)
		e.restart()
		a := e.ask(e.id, call.Request{Op: call.ListEvents, After: cursor})
		if a.Outcome != call.OK || len(a.Page.Events) != 6 {
			e.failf(check.BadEvents, "6 events were saved after the cursor, which gives %+v", a)
		}
		if a := e.ask(e.id, call.Request{Op: call.ListEvents, After: a.Page.After}); a.Outcome != call.OutOfRange {
			e.failf(check.BadEvents, "the reader is not told of the doubt: %+v", a)
		}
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

func TestATrustedDisksProofMovesWithItsFolder(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge := s.outsider()
		ids := s.viewers(edge, 3)
		s.Machines[edge].PowerOff()
		heal := s.Isolate([]unit.NodeID{edge})
		s.Start(edge)
		s.Run(time.Second)
		s.stop(edge)
		s.Move(edge)
		heal()
		s.Start(edge)
		s.expectNoFence()
		s.expectOrdinary(edge, ids)
	})
}
