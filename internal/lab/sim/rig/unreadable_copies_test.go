package rig_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/core/backup"
	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// In these stories a backup's disk fails to read a copy whose bytes may be sound.

// badReads is a machine whose first reads of a log fail, although the bytes on its disk are sound.
type badReads struct {
	env.Env
	s    *stage
	m    *world.Machine
	left int

	failed *bool
}

func (e *badReads) ReadWindow(log disk.LogID, w disk.Window) {
	if e.left == 0 {
		e.Env.ReadWindow(log, w)
		return
	}
	e.left, *e.failed = e.left-1, true
	e.s.After(tick, func() { e.m.Do(func() { e.m.Process.Loaded(log, disk.Contents{Damaged: true, Unread: true}) }) })
}

func TestAFailedReadErasesNoCopy(t *testing.T) {
	failReads := func(s *stage) {
		open, failed := s.Open, false
		s.t.Cleanup(func() {
			if !failed {
				s.t.Error("no read has failed, so the run shows nothing")
			}
		})
		s.Open = func(b world.Boot) (world.Process, error) {
			b.Env = &badReads{b.Env, s, s.Machines[b.Self], 3, &failed}
			return open(b)
		}
	}
	scriptOn(t, eveningNetwork(plan.TrustNever), 2, func(s *stage) {
		edge := s.outsider()
		ids := s.viewers(edge, 5)
		s.swapDisk(edge)
		s.expectOrdinary(edge, ids)
	}, failReads)
}

// spoil restarts some keepers on disks that fail to read the edge's copy, and returns how to demand that those copies are still there.
func (e *estranged) spoil(keepers ...unit.NodeID) (expectKept func()) {
	had := map[unit.NodeID]unit.Mark{}
	for _, keeper := range keepers {
		e.stop(keeper)
		had[keeper] = e.BackedUp(e.id, keeper)
		e.setUnreadable(keeper, true)
		e.Start(keeper)
		e.within(10*time.Second, "the keeper serves", e.ready(keeper))
	}
	return func() {
		for keeper, end := range had {
			if e.BackedUp(e.id, keeper).Compare(end) < 0 {
				e.failf(check.CopyErased, "n%d has written over a copy that may be the only one", keeper)
			}
		}
	}
}

func TestTheOnlyCopyOutlastsFailedReadsAtItsKeepersStart(t *testing.T) {
	unreadableCopies(t, func(e *estranged) {
		stale, expect := e.onlyInSecondCopy()
		e.Machines[e.id].PowerOff()
		expectKept := e.spoil(e.keepers[1])
		e.replace()
		e.expectSilent(quarterHour, e.id, stale)
		expectKept()
		e.setUnreadable(e.keepers[1], false)
		expect()
	})
}

func TestAnUnreadableCopyIsKeptUntilTheOtherBackupHasAWholeOne(t *testing.T) {
	unreadableCopies(t, func(e *estranged) {
		e.settle()
		e.onlyWith(0)
		e.audience(e.id, 1000)
		e.settle()
		mend, expectKept := e.neverWhole(), e.spoil(e.keepers[0])
		e.Run(time.Minute)
		expectKept()
		mend()
		e.withBoth()
		e.AwaitBackups(backupLimit)
	})
}

func TestAnUnreadableCopyIsKeptBesideABackupThatHasJustDied(t *testing.T) {
	unreadableCopies(t, func(e *estranged) {
		e.audience(e.id, 1000)
		e.Run(time.Minute)
		e.away = e.keepers[:1]
		expectKept := e.spoil(e.keepers[0])
		e.Run(time.Minute)
		e.Machines[e.keepers[1]].PowerOff()
		e.neverWhole()
		e.withBoth()
		expectKept()
	})
}

func TestTwoUnreadableCopiesOfASoundLogAreReplaced(t *testing.T) {
	unreadableCopies(t, func(e *estranged) {
		ids := e.viewers(e.id, 3)
		e.away = e.keepers
		e.spoil(e.keepers...)
		e.withBoth()
		e.AwaitBackups(backupLimit)
		for _, keeper := range e.keepers {
			if log, _ := e.copyOf(e.id, keeper); e.Machines[keeper].Disk.Unreadable(log) {
				e.failf(check.Stuck, "n%d still has a copy that cannot be read", keeper)
			}
		}
		e.expectRestored(e.id, ids)
	})
}

func TestAnEdgeWhoseDiskHasFailedLetsNoUnreadableCopyGo(t *testing.T) {
	unreadableCopies(t, func(e *estranged) {
		ids := e.viewers(e.id, 3)
		e.settle()
		e.Machines[e.id].Disk.SetHealth(world.Full)
		e.away = e.keepers
		expectKept := e.spoil(e.keepers...)
		e.withBoth()
		e.Run(time.Minute)
		expectKept()
		e.setUnreadable(e.keepers[1], false)
		e.loseDisk(1)
		e.expectLive(e.id, ids)
	})
}

func (e *estranged) setUnreadable(keeper unit.NodeID, fails bool) {
	for _, log := range backup.Logs(e.id) {
		e.Machines[keeper].Disk.SetUnreadable(log, fails)
	}
}

// unreadableCopies plays a story twice: a backup has used one of its two logs, or both, and so cannot tell which has the copy.
func unreadableCopies(t *testing.T, story func(*estranged)) {
	t.Parallel()
	t.Run("one log", func(t *testing.T) { inVillage(t, story) })
	t.Run("both logs", func(t *testing.T) {
		inVillage(t, func(e *estranged) {
			e.swapDisk(e.id)
			e.settle()
			story(e)
		})
	})
}

// neverWhole lets refills begin, and not end.
func (e *estranged) neverWhole() (mend func()) {
	usual := e.Net.Blocked
	e.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		ship, ok := m.(*wire.Ship)
		return usual(from, to, m) || ok && from == e.id && slices.ContainsFunc(ship.Parts, func(p wire.Part) bool { return p.Frame.Trim })
	}
	return func() { e.Net.Blocked = usual }
}

func TestACopyThatNeverReadsIsNamedAndIsReplacedOnceItIsGivenUp(t *testing.T) {
	unreadableCopies(t, func(e *estranged) {
		ids := e.viewers(e.id, 3)
		e.settle()
		e.Machines[e.id].PowerOff()
		e.spoil(e.keepers[0])
		e.viewers(e.keepers[0], 1)
		e.replace()
		if e.settle(); !strings.Contains(e.Check.Edge(e.id).Waiting, e.Plan().Nodes[e.keepers[0]].Name) {
			e.fatalf("it waits for %s", e.Check.Edge(e.id).Waiting)
		}
		e.giveUp(0, e.id, e.keepers[0])
		e.expectBook(time.Second, e.id, ids)
		e.AwaitBackups(backupLimit)
	})
}

func TestUnreadableCopiesHoldUpNoRestart(t *testing.T) {
	unreadableCopies(t, func(e *estranged) {
		e.settle()
		e.stop(e.id)
		e.spoil(e.keepers...)
		e.Start(e.id)
		e.expectVerdict(e.id, view.ClosedLog)
	})
}
