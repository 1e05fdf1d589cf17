package trail

import (
	"bytes"
	"slices"
	"testing"

	"headroom/internal/core/disk"
	"headroom/internal/core/env"
)

var edgeLog = disk.LogID{Kind: disk.Edge}

// machine is a boot mark, and every frame that was ever handed to the disk.
type machine struct {
	env.Env
	marks  map[disk.LogID][]byte
	frames []disk.Frame
}

func (m *machine) Remember(key disk.LogID, value []byte) { m.marks[key] = bytes.Clone(value) }
func (m *machine) Write(_ disk.LogID, f disk.Frame)      { m.frames = append(m.frames, f) }

func (m *machine) open(frames int) *Trail {
	return New(m, m.marks, map[disk.LogID]disk.Contents{edgeLog: {Frames: m.frames[:frames]}})
}

// expect checks what a process would find if the log had kept none of its frames, one, and so on.
func (m *machine) expect(t *testing.T, when string, want ...Evidence) {
	t.Helper()
	var got []Evidence
	for n := range len(m.frames) + 1 {
		got = append(got, m.open(n).Found(edgeLog))
	}
	if !slices.Equal(got, want) {
		t.Errorf("%s: the evidence is %v; want %v", when, got, want)
	}
}

func TestTheMarkAcceptsJustWhatACrashCanLeave(t *testing.T) {
	m := &machine{marks: map[disk.LogID][]byte{}, frames: []disk.Frame{{Data: []byte("before the reboot")}}}
	m.expect(t, "after a reboot", Unmarked, Unmarked)

	trail := m.open(1)
	trail.BelieveWrites(edgeLog)
	trail.Write(edgeLog, disk.Frame{Data: []byte("same")})
	m.expect(t, "with the verdict in flight", Contradicts, Unmarked, Matches)

	trail.Saved(edgeLog, 1)
	trail.Write(edgeLog, disk.Frame{Data: []byte("same")})
	m.expect(t, "with a frame in flight", Contradicts, Contradicts, Matches, Matches)
}

func TestATrimmedLogStillMatches(t *testing.T) {
	m := &machine{marks: map[disk.LogID][]byte{}}
	trail := m.open(0)
	trail.Believe(edgeLog, true)
	for _, f := range []disk.Frame{{Data: []byte("old")}, {Base: true, Data: []byte("a")}, {Trim: true, Data: []byte("b")}} {
		trail.Write(edgeLog, f)
	}
	trail.Saved(edgeLog, 3)
	m.frames = m.frames[1:]
	m.expect(t, "after a trim", Contradicts, Contradicts, Matches)
}

func TestDamageMatchesOnlyFromItsAcceptanceUntilAFrameIsSaved(t *testing.T) {
	id, m := disk.LogID{Kind: disk.Plan}, &machine{marks: map[disk.LogID][]byte{}}
	open := func() *Trail { return New(m, m.marks, map[disk.LogID]disk.Contents{id: {Damaged: true}}) }
	expect := func(when string, want Evidence) {
		if got := open().Found(id); got != want {
			t.Errorf("%s: the evidence is %v; want %v", when, got, want)
		}
	}
	whole := New(m, m.marks, nil)
	whole.Believe(id, true)
	whole.AcceptDamage(id)
	expect("after a run with an empty log", Contradicts)

	trail := open()
	trail.Believe(id, true)
	expect("after a start that has only seen it", Contradicts)

	trail.AcceptDamage(id)
	expect("once accepted", Matches)

	trail = open()
	trail.Believe(id, true)
	trail.Write(id, disk.Frame{Base: true, Trim: true, Data: []byte("a newer plan")})
	expect("with a frame in flight", Matches)

	trail.Saved(id, 1)
	trail.AcceptDamage(id)
	expect("once that is saved", Contradicts)
}
