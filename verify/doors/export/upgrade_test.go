package export_test

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"reflect"
	"testing"

	"headroom/verify/doors/rig"
)

func buildRelease(t *testing.T) string {
	released := filepath.Join(t.TempDir(), "headroom")
	rig.Check(t, rig.Build(rig.ReleasedSource(t, "f3e7481d"), released, "./cmd/headroom"))
	return released
}

func TestAnExportGoesOnFromTheStateFileOfARelease(t *testing.T) {
	s := newStory(t, network("e1", "e2", "e3"))
	released := buildRelease(t)

	got := history{}
	for _, program := range []string{released, rig.Binary, rig.Binary} {
		s.sessions("e1", "e2", "e3")
		out, err := exec.CommandContext(t.Context(), program, s.args("-", "--once")...).Output()
		rig.Check(t, err)
		for line := range bytes.Lines(out) {
			got.add(t, line)
		}
	}
	if !reflect.DeepEqual(got, s.made) {
		t.Errorf("the exports wrote\n%v\nand the callers made\n%v", got, s.made)
	}
}

func TestAStreamThatIsMadeAnewAroundAnUpgradeGetsEveryEvent(t *testing.T) {
	s := newStory(t, network("e1"))
	released := buildRelease(t)
	for _, runsBetween := range []bool{false, true} {
		b := newBroker(t)
		s.state += ".next"
		s.sessions("e1")
		rig.Check(t, exec.CommandContext(t.Context(), released, s.args(b.url(), "--once")...).Run())
		if s.sessions("e1"); runsBetween {
			s.onceTo(b, false)
		}
		b.remake(b.streams(), b.stream)
		s.onceTo(b, true)
		rig.Check(t, b.has(s.made))
	}
}
