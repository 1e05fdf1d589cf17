package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/serve/operator"
)

// In these stories a copy of an edge's log comes long after the edge has gone on without it.

const (
	quarterHour = 15 * time.Minute
	pastDead    = call.DeadTime + 5*time.Second
)

// village is a network so small that long waits are cheap.
func village() *topology.Topology {
	net := eveningNetwork(plan.TrustNever)()
	net.Links, net.Edges = net.Links[:1], net.Edges[:5]
	for i := range net.Edges {
		net.Edges[i].Paths = []topology.Path{{Name: "out", Links: []unit.LinkID{core}}}
	}
	return net
}

// estranged is an edge that has no dealings with some of the nodes that keep its log.
type estranged struct {
	*stage
	id      unit.NodeID
	keepers []unit.NodeID
	away    []unit.NodeID
}

func inVillage(t *testing.T, story func(e *estranged)) {
	scriptOn(t, village, 1, func(s *stage) { story(s.estrange()) })
}

func (s *stage) estrange() *estranged {
	e := &estranged{stage: s, id: s.Others(s.leaderOf(core))[0]}
	e.keepers = s.Plan().Nodes[e.id].Backups
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		return m.Class() == wire.ClassBackup && (from == e.id && slices.Contains(e.away, to) || to == e.id && slices.Contains(e.away, from))
	}
	return e
}

// onlyWith has one backup take the log from now on, and waits until it has done so.
func (e *estranged) onlyWith(keeper int) {
	e.away = []unit.NodeID{e.keepers[1-keeper]}
	e.settle()
}

func (e *estranged) settle() { e.Run(backupLimit) }

func (e *estranged) withBoth() {
	e.away = nil
	e.settle()
}

// loseDisk replaces the edge's machine, and has the new one start with only one backup's copy.
func (e *estranged) loseDisk(keeper int) {
	e.settle()
	e.Machines[e.id].PowerOff()
	e.Replace(e.id)
	e.away = []unit.NodeID{e.keepers[1-keeper]}
	e.restart()
}

func (e *estranged) losePower() {
	e.Machines[e.id].PowerOff()
	e.restart()
}

func (e *estranged) restart() {
	e.Start(e.id)
	e.within(10*time.Second, "it is ready", e.ready(e.id))
}

// hideAdmits has the edge go on without some admits, which only the second backup holds.
func (e *estranged) hideAdmits() (ids []string) {
	e.onlyWith(1)
	ids = e.viewers(e.id, 3)
	e.loseDisk(0)
	return ids
}

func (e *estranged) release(ids ...string) {
	for _, id := range ids {
		e.obtain(time.Second, "a release", e.id, call.Request{Op: call.Release, ID: id})
	}
}

func (e *estranged) expectEnded(ids ...string) {
	e.t.Helper()
	for _, id := range ids {
		if a := e.ask(e.id, call.Request{Op: call.Get, ID: id}); a.Outcome != call.NotFound && a.Outcome != call.MaybeLost {
			e.failf(check.Revived, "%s has ended, and reads as %+v", id, a)
		}
	}
}

// forfeit cuts the power, and has an operator free the quota.
func (e *estranged) forfeit() {
	e.Machines[e.id].PowerOff()
	e.within(time.Minute, "its quota is freed", func() bool {
		e.Forfeit(e.id, func() {})
		e.Run(time.Second)
		quota, _ := e.held(e.id)
		return quota == 0
	})
}

func (e *estranged) endFences(choice operator.FenceChoice) {
	e.t.Helper()
	ended := false
	e.EndChosenFences(e.id, choice, func(err error) {
		if ended = true; err != nil {
			e.t.Error(err)
		}
	})
	e.within(5*time.Second, "the order is carried out", func() bool { return ended && !e.Check.Edge(e.id).EndingFences })
}

func TestAStartThatWaitsLongForItsBackupsInheritsTheirLog(t *testing.T) {
	inVillage(t, func(e *estranged) {
		ids := e.viewers(e.id, 3)
		e.stop(e.id)
		e.Replace(e.id)
		e.away = e.keepers
		e.Start(e.id)
		e.Run(quarterHour)
		e.withBoth()
		e.expectOrdinary(e.id, ids)
	})
}

func TestACopyCountsForAsLongAsAnythingInItIsLive(t *testing.T) {
	inVillage(t, func(e *estranged) {
		ids := e.hideAdmits()
		again := e.request("out", unit.Mbps, time.Hour)
		again.ID = ids[1]
		e.obtain(time.Second, "an admit of a lost id", e.id, e.regaining(again))
		e.release(ids[:2]...)
		e.Run(quarterHour)
		e.withBoth()
		e.expectEnded(ids[:2]...)
		e.expectLive(e.id, ids[2:])
	})
}

func TestAReleaseOutlastsFurtherLossesUntilTheCopyComes(t *testing.T) {
	inVillage(t, func(e *estranged) {
		ids := e.hideAdmits()
		e.release(ids[0])
		e.Run(quarterHour)
		e.losePower()
		e.loseDisk(0)
		e.withBoth()
		e.expectEnded(ids[0])
		e.expectLive(e.id, ids[1:])
	})
}

func TestAnIDThatAStaleCopyHasEndedIsRestoredFromALateOne(t *testing.T) {
	inVillage(t, func(e *estranged) {
		r := e.request("out", unit.Mbps, time.Hour)
		e.obtain(time.Second, "an admit", e.id, r)
		e.release(r.ID)
		e.settle()
		e.onlyWith(1)
		e.Run(pastDead)
		e.obtain(time.Second, "an admit of the same id", e.id, r)
		e.loseDisk(0)
		e.withBoth()
		e.expectLive(e.id, []string{r.ID})
	})
}

func TestAnExtensionIsRestoredAfterTheOlderTermsHaveLapsedAndThePowerHasFailed(t *testing.T) {
	inVillage(t, func(e *estranged) {
		r := e.request("out", unit.Mbps, 30*time.Second)
		e.obtain(time.Second, "an admit", e.id, r)
		e.settle()
		e.onlyWith(1)
		e.obtain(time.Second, "an extension", e.id, call.Request{Op: call.Extend, ID: r.ID, TTL: time.Hour})
		e.loseDisk(0)
		e.Run(r.TTL)
		e.losePower()
		e.withBoth()
		e.expectLive(e.id, []string{r.ID})
	})
}

func TestAReleaseInACopyThatIsNotWholeOverrulesAStaleCopy(t *testing.T) {
	inVillage(t, func(e *estranged) {
		ids := e.viewers(e.id, 3)
		e.settle()
		e.onlyWith(0)
		e.release(ids[0])
		released := e.Check.Edge(e.id).Saved.Pos
		e.settle()
		e.Machines[e.id].PowerOff()
		e.hollowOutBefore(released, e.keepers[0], e.id)
		e.Replace(e.id)
		e.startBefore(e.id, e.keepers[1], time.Second)
		e.settle()
		e.expectEnded(ids[0])
		e.expectLive(e.id, ids[1:])
	})
}

func TestEndingTheLatestFenceLeavesTheCopyOfAnEarlierOneToCome(t *testing.T) {
	inVillage(t, func(e *estranged) {
		ids := e.hideAdmits()
		own := e.viewers(e.id, 1)
		e.losePower()
		e.endFences(operator.FenceChoice{KeepRestored: true})
		e.withBoth()
		e.expectOrdinary(e.id, own)
		e.expectLive(e.id, ids)
	})
}

func TestWhatAnOperatorDroppedStaysDroppedThroughAFurtherDoubt(t *testing.T) {
	inVillage(t, func(e *estranged) {
		e.onlyWith(1)
		e.stop(e.id)
		e.restart() // The other backup never hears of this run.
		ids := e.viewers(e.id, 3)
		e.settle()
		e.Machines[e.id].PowerOff()
		e.Replace(e.id)
		e.away = e.keepers[1:]
		usual := e.Net.Blocked
		e.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool { return usual(from, to, m) || is[*wire.Standing](m) }
		e.Start(e.id)
		e.Run(time.Second) // So no steward names that run before the new incarnation has its date.
		e.Net.Blocked = usual
		e.settle()
		e.endFences(operator.FenceChoice{Every: true})
		e.losePower()
		e.withBoth()
		e.expectEnded(ids...)
	})
}

func TestALateCopyRevivesNothingOfAForfeitedEdge(t *testing.T) {
	inVillage(t, func(e *estranged) {
		e.onlyWith(1)
		ids := e.viewers(e.id, 3)
		e.settle()
		e.forfeit()
		e.loseDisk(0)
		e.withBoth()
		e.expectEnded(ids...)
		repeat := e.request("out", 25*unit.Mbps, eveningTTL/2)
		repeat.ID = ids[0]
		if a := e.ask(e.id, repeat); a.Outcome != call.MaybeLost {
			e.failf(check.Revived, "a repeat of a dropped id's Reserve is answered %+v", a)
		}
	})
}

func TestAnIDThatIsDroppedFromACopyThatWasNotWholeStaysDead(t *testing.T) {
	inVillage(t, func(e *estranged) {
		e.settle()
		r := e.request("out", unit.Mbps, time.Hour)
		e.obtain(time.Second, "an admit", e.id, r)
		admitted := e.Check.Edge(e.id).Saved.Pos
		e.settle()
		e.Machines[e.id].PowerOff()
		e.hollowOutBefore(admitted, e.keepers[0], e.id)
		e.loseDisk(0)
		e.expectLive(e.id, []string{r.ID})
		e.endFences(operator.FenceChoice{Every: true})
		if a := e.ask(e.id, r); a.Outcome != call.Ended {
			e.failf(check.Revived, "a repeat of a dropped id's Reserve is answered %+v", a)
		}
	})
}
