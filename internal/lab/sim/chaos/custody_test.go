package chaos

import (
	"testing"

	"headroom/internal/core/backup"
	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// Each story begins with an edge that has one backup, and ends with a lie, an erasure or a choice of log.
func TestCustodyJudgesByTheDisks(t *testing.T) {
	erase := func(run *trial, edge, keeper *world.Machine) {
		for _, log := range backup.Logs(edge.ID) {
			held := keeper.Disk.Synced(log)
			keeper.Disk.Corrupt(log)
			run.custody.Synced(keeper, log, held, []disk.Frame{{Trim: true}})
		}
	}
	takeEmptyLog := func(run *trial, edge *world.Machine, own unit.Mark) {
		run.custody.checkChoice(&start{process: processOn(edge), own: own}, &view.Edge{Run: run.Check.View(edge).Run + 1})
	}
	for name, c := range map[string]struct {
		want  check.Name
		story func(run *trial, edge, keeper *world.Machine)
	}{
		"a receipt for what a wipe has taken": {check.FalseCopy, func(run *trial, edge, keeper *world.Machine) {
			had := run.BackedUp(edge.ID, keeper.ID)
			keeper.PowerOff()
			run.wipeDisk(keeper)
			run.StartOn(keeper)
			run.custody.Sent(keeper, edge.ID, &wire.Receipt{Synced: had})
		}},
		"the only copy erased": {check.CopyErased, erase},
		"a dropped backup's copy erased before another has one": {check.CopyErased, func(run *trial, edge, keeper *world.Machine) {
			run.custody.of(edge.ID).keeper(keeper.ID).dropped = true
			erase(run, edge, keeper)
		}},
		"a backup's copy passed over": {check.WorseLog, func(run *trial, edge, _ *world.Machine) { takeEmptyLog(run, edge, unit.Mark{}) }},
		"one that has been refilled since it was given up": {check.WorseLog, func(run *trial, edge, keeper *world.Machine) {
			run.custody.giveUp(edge, []unit.NodeID{keeper.ID})
			takeEmptyLog(run, edge, unit.Mark{})
		}},
		"the disk's own log passed over": {check.WorseLog, func(run *trial, edge, keeper *world.Machine) {
			keeper.PowerOff()
			run.wipeDisk(keeper)
			takeEmptyLog(run, edge, run.custody.of(edge.ID).ownLog(edge))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			if v := inOrder(c.story); v == nil || v.Name != c.want {
				t.Errorf("got %v, want %s", v, c.want)
			}
		})
	}
}

// Once the other half has taken over, the edge is unpaired, whatever the old leader still believes.
func TestABreakMayPassOverOnlyASilentHalfThatHasBeenLeftBehind(t *testing.T) {
	for _, c := range []struct{ takesOver, answers bool }{{false, false}, {true, false}, {true, true}} {
		v := pairInOrder(func(run *trial, leader, other *world.Machine) {
			if c.takesOver {
				leader.Pause()
				if !run.Await(patience, poll, func() bool { return run.Check.View(other).Ready }) {
					run.Check.Fail(check.Stuck, "there is no takeover")
				}
				leader.Unplugged = true
				leader.Resume()
				run.custody.stepped(leader)
			}
			s := &start{process: processOn(other)}
			if c.answers {
				s.answeredAt = run.Now()
			}
			run.custody.checkOtherHalf(s, &view.Edge{Run: 3})
		})
		if (v == nil) != (c.takesOver && !c.answers) || v != nil && v.Name != check.WorseLog {
			t.Errorf("%+v: an empty log gives %v", c, v)
		}
	}
}

func TestACopyFromBeforeTheKeyMayBePassedOverOnlyIfItsKeeperHasGoneBack(t *testing.T) {
	for _, wentBack := range []bool{false, true} {
		v := inOrder(func(run *trial, edge, keeper *world.Machine) {
			from := run.BackedUp(edge.ID, keeper.ID)
			from = from.Plus(100)
			run.custody.Sent(keeper, edge.ID, &wire.Register{Key: &wire.LogKey{From: from, Covered: true}})
			if wentBack {
				run.custody.of(edge.ID).keeper(keeper.ID).best = from
			}
			run.custody.checkChoice(&start{process: processOn(edge)}, &view.Edge{Run: run.Check.View(edge).Run + 1})
		})
		if (v == nil) != wentBack || v != nil && v.Name != check.WorseLog {
			t.Errorf("the keeper has gone back: %v; an empty log gives %v", wentBack, v)
		}
	}
}

func TestALoneRunMayBePassedOverOnlyForACopyThatHasWhatItLacks(t *testing.T) {
	for _, lacks := range []unit.Position{0, 1} {
		v := inOrder(func(run *trial, edge, keeper *world.Machine) {
			copied := run.BackedUp(edge.ID, keeper.ID)
			from, own := copied, copied
			from = from.Plus(-int(lacks))
			own = own.Plus(10)
			own.Run += 2
			run.custody.of(edge.ID).loneRuns = []loneRun{{own.Run, from}}
			run.custody.checkChoice(&start{process: processOn(edge), own: own}, &view.Edge{Run: copied.Number + 1, From: copied})
		})
		if (v == nil) != (lacks > 0) || v != nil && v.Name != check.WorseLog {
			t.Errorf("the disk lacks %d frames; taking the copy gives %v", lacks, v)
		}
	}
}
