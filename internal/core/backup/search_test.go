package backup

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// uneven returns a start whose second backup has one frame more than its first.
func uneven(t *testing.T) (w *world, shorter unit.Mark) {
	t.Helper()
	w = backedUp(t, first, second)
	shorter, w.dark[first] = w.end, true
	w.append(disk.Frame{})
	w.run(time.Second)
	w.takeNumber()
	w.dark[first] = false
	return w, shorter
}

func TestAStartWaitsForADarkBackupAndTakesItsLongerCopy(t *testing.T) {
	w, shorter := uneven(t)
	w.dark[second] = true
	w.expectAwaited(second)
	if heard, all := w.search.Witnesses(); all || !slices.Equal(heard, []unit.Mark{shorter}) {
		t.Errorf("the witnesses are %+v, all = %v", heard, all)
	}
	w.dark[second] = false
	w.expectRestored(w.end)
}

func TestTheDisksOwnLogIsTakenUnlessACopyRanksHigher(t *testing.T) {
	w, shorter := uneven(t)
	if c, done := w.choose(w.end, time.Second); !done || c.End != w.end || c.Frames != nil {
		t.Errorf("chose %+v over an equal log of its own", c)
	}
	earlierRun := unit.Mark{Incarnation: 1, Run: 99}.At(1000)
	for _, own := range []unit.Mark{shorter, earlierRun} {
		if c, _ := w.choose(own, time.Second); c.End != w.end || c.From != second {
			t.Errorf("with its own log at %+v, it chose %+v", own, c.End)
		}
	}
}

func TestABackupThatIsGivenUpIsWaitedForAgainOnceItHasBeenFed(t *testing.T) {
	w, shorter := uneven(t)
	w.dark[second] = true
	if w.search.GiveUp(third) || !w.search.GiveUp(second) {
		t.Fatal("only a listed backup can be given up")
	}
	w.expectRestored(shorter)
	for _, returns := range []bool{false, true} {
		w.begin(w.end)
		w.dark[second] = !returns
		w.restate(2)
		w.run(2 * time.Second)
		w.dark[second] = true
		if w.takeNumber(); returns {
			w.expectAwaited(second)
		} else {
			w.expectRestored(w.end)
		}
	}
}

func TestARetiredBackupIsNotWaitedFor(t *testing.T) {
	w, shorter := uneven(t)
	w.dark[second] = true
	w.expectAwaited(second)
	p := planWith(first)
	p.Nodes[second].State = plan.Retired
	w.setPlan(p)
	w.expectRestored(shorter)
}

func TestABackupThatFallsSilentAfterItsSealIsWaitedFor(t *testing.T) {
	w, shorter := uneven(t)
	w.run(time.Second)
	w.dark[second] = true
	w.expectAwaited(second)
	w.hosts[second].files, w.dark[second] = [2]file{}, false
	w.hosts[second].start()
	w.expectRestored(shorter)
}

func TestAFetchTurnsToAnotherBackupWithTheSameCopy(t *testing.T) {
	for _, silent := range []unit.NodeID{first, second} {
		w := backedUp(t, first, second)
		w.takeNumber()
		w.run(time.Second)
		w.dark[silent] = true
		w.expectRestored(w.end)
	}
}

func TestALargeCopyIsLentAWindowAtATime(t *testing.T) {
	w := newWorld(t, first)
	w.size = 100_000
	for i := range 100 {
		w.append(disk.Frame{Base: i == 0, Trim: i == 0})
		w.run(100 * time.Millisecond)
	}
	w.takeNumber()
	w.expectRestored(w.end)
	if n := w.hosts[first].largest; n*w.size > 3<<20 {
		t.Errorf("%d frames were read at once", n)
	}
}

func TestWhatAStalledDiskShippedRanksAndIsNoEvidenceAgainstIt(t *testing.T) {
	w := backedUp(t, first)
	synced := w.end
	for range 2 {
		w.end = w.end.Plus(1)
		w.shipper.Append(wire.Part{End: w.end, Frame: disk.Frame{Data: w.dataAt(w.end)}, Unsynced: true})
	}
	w.run(time.Second)
	w.hosts[first].start()
	w.takeNumber()
	w.expectRestored(w.end)
	if heard, _ := w.search.Witnesses(); !slices.Equal(heard, []unit.Mark{synced}) {
		t.Errorf("the backup has heard %+v, and the disk synced %+v", heard, synced)
	}
}

func TestASealIsSyncedBeforeItIsAnswered(t *testing.T) {
	w := backedUp(t, first)
	w.hosts[first].stalled = true
	w.takeNumber()
	if w.run(sealPatience); w.search.source(first).said != nil {
		t.Fatal("the backup has not waited for its disk")
	}
	w.hosts[first].stalled = false
	if w.step(); w.search.source(first).said == nil {
		t.Error("the backup does not answer once it has synced")
	}
}

// forgetSeal has the first backup answer a seal, lose it, and take a frame of the replaced run. It is left dark.
func forgetSeal(t *testing.T) *world {
	w := backedUp(t, first, second)
	h, sealedAt := w.hosts[first], w.end
	h.stalled, w.dark[second] = true, true
	w.takeNumber()
	w.expectAwaited(second)

	w.dark[first], h.stalled = true, false
	h.start()
	w.end = w.end.Plus(1)
	late := wire.Part{End: w.end, Frame: disk.Frame{Data: w.dataAt(w.end)}}
	h.keeper.Receive(w.now, owner, &wire.Ship{Number: w.end.Number, Prev: sealedAt, Parts: []wire.Part{late}})
	w.run(5 * time.Second)

	w.dark[second] = false
	return w
}

func TestAStartTakesWhatABackupGotAfterItForgotItsSeal(t *testing.T) {
	w := forgetSeal(t)
	w.expectAwaited(first)
	w.dark[first] = false
	w.expectRestored(w.end)
}

func TestNoLesserLogReplacesACopyThatCannotBeReplayed(t *testing.T) {
	w, shorter := uneven(t)
	best, _ := w.choose(unit.Mark{}, time.Minute)
	w.search.CannotReplay(best)
	w.expectAwaited(second)
	w.search.GiveUp(second)
	w.expectRestored(shorter)
}

func TestAnEqualCopyReplacesOneThatCannotBeReplayed(t *testing.T) {
	w := backedUp(t, first, second)
	w.takeNumber()
	one, _ := w.choose(unit.Mark{}, time.Minute)
	w.search.CannotReplay(one)
	other, done := w.choose(unit.Mark{}, time.Minute)
	if !done || other.End != w.end || other.From == one.From {
		t.Fatalf("it chose %+v of node %d; done = %v", other.End, other.From, done)
	}
	w.search.CannotReplay(other)
	w.expectAwaited(first, second)
}
