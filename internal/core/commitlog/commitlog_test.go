package commitlog

import (
	"slices"
	"testing"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/invariant"
	"headroom/internal/core/unit"
)

type recorder struct {
	env.Env
	frames   []string
	answered []call.Ticket
	last     call.Outcome
}

func (r *recorder) Write(_ disk.LogID, f disk.Frame) { r.frames = append(r.frames, string(f.Data)) }
func (r *recorder) Answer(t call.Ticket, a *call.Answer) {
	r.answered, r.last = append(r.answered, t), a.Outcome
}

var ok = call.Answer{Outcome: call.OK}

func TestAnAnswerWaitsForEveryRecordAheadOfIt(t *testing.T) {
	r := &recorder{}
	l := New(r, 40)
	expect := func(when string, want ...call.Ticket) {
		t.Helper()
		if !slices.Equal(r.answered, want) {
			t.Fatalf("%s: answered %v; want %v", when, r.answered, want)
		}
	}
	l.AnswerSaved(0, 1, &ok)
	expect("with nothing unsaved", 1)
	l.Append(append(l.Spare(), "first"...))
	l.AnswerSaved(0, 2, &ok)
	l.Write(0, false, false)
	l.Append(append(l.Spare(), "second"...))
	l.AnswerSaved(0, 3, &ok)
	expect("before any sync", 1)
	l.Saved(1)
	expect("after the first sync", 1, 2)
	if !l.Due() || l.Synced() != 41 {
		t.Fatalf("due %v, synced to %d", l.Due(), l.Synced())
	}
	l.Write(0, false, false)
	l.Saved(1)
	expect("after the second", 1, 2, 3)
	if !slices.Equal(r.frames, []string{"first", "second"}) || l.Due() {
		t.Errorf("wrote %q, and due is %v", r.frames, l.Due())
	}
}

func TestAStalledDiskAcknowledgesNothing(t *testing.T) {
	r := &recorder{}
	l := New(r, 0)
	l.Touch()
	l.Write(0, false, false)
	l.Watch(l.Watch(0))
	if l.AnswerSaved(unit.Mono(StallAfter), 1, &ok); r.last != call.Unavailable {
		t.Errorf("the outcome is %d", r.last)
	}
}

func TestSlackIsGivenAwayOnlyAfterItsReleaseIsSynced(t *testing.T) {
	l := New(&recorder{}, 0)
	l.Append([]byte("a release"))
	l.NoteFreed()
	before := l.LastFree()
	l.Write(0, false, false)
	l.Append([]byte("an admit"))
	if before != 1 || l.LastFree() != 1 {
		t.Errorf("a return waits for frame %d, and then for frame %d; want 1 both times", before, l.LastFree())
	}
}

func TestNothingFollowsACloseRecord(t *testing.T) {
	l := New(&recorder{}, 0)
	l.Seal()
	defer func() {
		if _, stopped := recover().(invariant.BrokenError); !stopped {
			t.Error("a record was taken")
		}
	}()
	l.Append([]byte("late"))
}

func TestAMirroredAnswerWaitsForANewFrameOnBothDisks(t *testing.T) {
	r := &recorder{}
	l := New(r, 40)
	l.AwaitMirror(40)
	step := func(what string, do func(), answered int) {
		t.Helper()
		if do(); len(r.answered) != answered {
			t.Fatalf("after %s, %v are answered", what, r.answered)
		}
	}
	read := func() { l.AnswerSaved(0, 1, &ok); l.Write(0, false, false) }
	step("a read with nothing unsaved", read, 0)
	step("the standby's sync", func() { l.AwaitMirror(41) }, 0)
	step("both", func() { l.Saved(1) }, 1)
	step("another read", read, 1)
	step("the leader's sync", func() { l.Saved(1) }, 1)
	if l.Busy() || l.Watch(unit.Mono(2*StallAfter)) != unit.Never {
		t.Error("the disk is blamed for the standby")
	}
	step("doing without the standby", l.DropMirror, 2)
}
