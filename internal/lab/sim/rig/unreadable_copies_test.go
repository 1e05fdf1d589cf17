package rig_test

import (
	"strings"
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
	"headroom/internal/serve/operator"
)

// badSectors has some machines fail to read an edge's copy, until it is mended or written afresh.
type badSectors struct {
	*estranged
	failing map[unit.NodeID]bool
}

type badSectorEnv struct {
	env.Env
	*badSectors
	m *world.Machine
}

var failedRead = disk.Contents{Damaged: true, Unread: true}

func (b *badSectors) log() disk.LogID { return disk.LogID{Kind: disk.Backup, N: uint32(b.id)} }

func (e badSectorEnv) Read(log disk.LogID) { e.ReadWindow(log, disk.Everything) }

func (e badSectorEnv) ReadWindow(log disk.LogID, w disk.Window) {
	if log != e.log() || !e.failing[e.m.ID] {
		e.Env.ReadWindow(log, w)
		return
	}
	e.After(tick, func() { e.m.Do(func() { e.m.Process.Loaded(log, failedRead) }) })
}

func (e badSectorEnv) Write(log disk.LogID, f disk.Frame) {
	if log == e.log() && f.Trim {
		delete(e.failing, e.m.ID)
	}
	e.Env.Write(log, f)
}

// spoil restarts some keepers on such disks.
func (e *estranged) spoil(keepers ...unit.NodeID) *badSectors {
	b, open := &badSectors{e, map[unit.NodeID]bool{}}, e.Open
	e.Open = func(boot world.Boot) (world.Process, error) {
		boot.Env = badSectorEnv{boot.Env, b, e.Machines[boot.Self]}
		if b.failing[boot.Self] {
			boot.Logs[b.log()] = failedRead
		}
		return open(boot)
	}
	for _, keeper := range keepers {
		b.failing[keeper] = true
		e.stop(keeper)
		e.Start(keeper)
		e.within(10*time.Second, "the keeper serves", e.ready(keeper))
	}
	return b
}

func (b *badSectors) expectKept(keeper unit.NodeID) {
	if !b.failing[keeper] {
		b.failf(check.Lost, "n%d has written over a copy that may be the only one", keeper)
	}
}

func TestTheOnlyCopyOutlastsFailedReadsAtItsKeepersStart(t *testing.T) {
	t.Skip("not ported yet")
}

func TestACopyThatNeverReadsHoldsUpNothingAndIsReplacedAfterTheDoubt(t *testing.T) {
	inVillage(t, func(e *estranged) {
		ids := e.viewers(e.id, 3)
		e.settle()
		e.Machines[e.id].PowerOff()
		bad := e.spoil(e.keepers[0])
		e.viewers(e.keepers[0], 1)
		e.Replace(e.id)
		e.restart()
		e.expectLive(e.id, ids)
		e.settle()
		bad.expectKept(e.keepers[0])
		e.endFences(operator.FenceChoice{Every: true})
		e.AwaitBackups(backupLimit)
	})
}

func TestAnUnreadableCopyIsKeptUntilTheOtherBackupHasAWholeOne(t *testing.T) {
	inVillage(t, func(e *estranged) {
		e.settle()
		e.onlyWith(0)
		e.viewers(e.id, 3)
		e.settle()
		bad := e.spoil(e.keepers[0])
		e.Run(time.Minute)
		bad.expectKept(e.keepers[0])
		e.withBoth()
		e.AwaitBackups(backupLimit)
	})
}

func TestAnUnreadableCopyIsKeptBesideABackupThatHasJustDied(t *testing.T) {
	inVillage(t, func(e *estranged) {
		e.viewers(e.id, 3)
		e.Run(time.Minute)
		e.away = e.keepers[:1]
		bad := e.spoil(e.keepers[0])
		e.Run(time.Minute)
		e.Machines[e.keepers[1]].PowerOff()
		e.withBoth()
		bad.expectKept(e.keepers[0])
	})
}

func TestTwoUnreadableCopiesOfASoundLogAreReplaced(t *testing.T) {
	inVillage(t, func(e *estranged) {
		e.away = e.keepers
		bad := e.spoil(e.keepers...)
		e.withBoth()
		e.AwaitBackups(backupLimit)
		if len(bad.failing) > 0 {
			e.failf(check.Stuck, "%v still have copies that cannot be read", bad.failing)
		}
	})
}

func TestAnEdgeWhoseDiskHasFailedLetsNoUnreadableCopyGo(t *testing.T) {
	inVillage(t, func(e *estranged) {
		ids := e.viewers(e.id, 3)
		e.settle()
		e.Machines[e.id].Disk.SetHealth(world.Full)
		e.away = e.keepers
		bad := e.spoil(e.keepers...)
		e.withBoth()
		e.Run(time.Minute)
		bad.expectKept(e.keepers[0])
		bad.expectKept(e.keepers[1])
		delete(bad.failing, e.keepers[1])
		e.loseDisk(1)
		e.expectLive(e.id, ids)
	})
}

func TestAStartSaysWhichBackupCannotRead(t *testing.T) {
	inVillage(t, func(e *estranged) {
		e.settle()
		e.stop(e.id)
		e.spoil(e.keepers...)
		e.Start(e.id)
		e.within(10*time.Second, "it names the disk", func() bool {
			return strings.Contains(e.Check.Edge(e.id).Waiting, "the disk of "+e.Plan().Nodes[e.keepers[0]].Name+" fails to read")
		})
	})
}
